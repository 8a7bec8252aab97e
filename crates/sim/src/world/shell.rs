//! What the real shell does for a validator, with every wait stretched by the weather.

use std::mem;

use tidemark_protocol::{Envelope, Event, Input, Machine, Output, Setup, Step, Validator, Writes};
use tidemark_types::Epoch;

use super::host::{Local, Process, Syncing};
use super::{Due, World};
use crate::disk::pry_open;
use crate::founding::EPOCH_MS;
use crate::liar::{Liar, Plan, Plot};
use crate::log::Brief;
use crate::scenario::Role;

/// As far as a wrong clock goes, either way: about thirty years.
const WRONGEST_MS: u64 = 1 << 40;

impl World<'_> {
    /// Starts a process on whatever its disk holds.
    pub(super) fn start(&mut self, index: usize) {
        let (now, id) = (self.agenda.now(), self.hosts[index].id);
        self.log.note(id, format_args!("starts"));
        if self.scenario.roles[id.index()] == Role::WrongClock {
            let start_ms = self.founding.genesis.charter().start_ms;
            let most_ms = self.dice.pick(&[10 * EPOCH_MS, WRONGEST_MS]);
            let error_ms = self.dice.magnitude(most_ms);
            self.hosts[index].origin_ms =
                self.dice.pick(&[start_ms - error_ms, start_ms + error_ms]);
        }
        let machine = self.boot(index);
        let host = &mut self.hosts[index];
        host.life += 1;
        host.process = Some(Process {
            machine,
            started_at: now,
            step_at: now,
            syncing: None,
            backlog: Vec::new(),
        });
        self.later(now, index, Local::Step);
        for peer in (0..self.hosts.len()).filter(|&peer| peer != index) {
            let (peer_id, at) = (self.hosts[peer].id, now + self.dice.magnitude(200));
            if peer_id != id && self.hosts[peer].process.is_some() {
                self.later(at, index, Local::Input(Input::Connected(peer_id)));
                self.later(at, peer, Local::Input(Input::Connected(id)));
            }
        }
    }

    fn boot(&mut self, index: usize) -> Box<dyn Machine> {
        let (host, founding) = (&self.hosts[index], &self.founding);
        let setup = Setup {
            genesis: founding.genesis.clone(),
            key: founding.keys[host.id.index()].clone(),
            coin: founding.coins[host.id.index()].clone(),
            nonce: self.dice.roll(0..=u64::MAX),
            workers: self.dice.pick(&[1, 2, 8]),
            tuning: self.scenario.tuning,
        };
        let archive = &host.platter.archive;
        let recent = archive.len().saturating_sub(founding.genesis.limits().late_window as usize);
        let (recent, records) = (archive[recent..].to_vec(), host.platter.journal.clone());
        let attacks = match &self.scenario.roles[host.id.index()] {
            Role::Honest | Role::WrongClock => {
                return Box::new(Validator::new(setup, recent, records));
            }
            Role::Liar(attacks) => attacks.clone(),
            Role::Twins => Vec::new(),
        };
        let plot = Plot {
            seed: self.scenario.seed,
            accomplices: self.scenario.liars(),
            from: Epoch(0),
            plan: Plan::Only(attacks),
        };
        Box::new(Liar::new(plot, setup, recent, records))
    }

    pub(super) fn later(&mut self, at: u64, index: usize, local: Local) {
        self.agenda.add(at, Due::Local(index, self.hosts[index].life, local));
    }

    /// Lets something happen to a process, unless it is gone or frozen.
    pub(super) fn happen(&mut self, index: usize, life: u64, local: Local) {
        let now = self.agenda.now();
        let host = &mut self.hosts[index];
        let clocks = host.now(now);
        let Some(process) = host.process.as_mut().filter(|_| host.life == life) else { return };
        if host.pauses > 0 {
            return process.backlog.push(local);
        }
        let input = match local {
            Local::Input(input) => input,
            Local::Run(job) => Input::Done(job.run()),
            Local::Synced => return self.finish_sync(index),
            Local::Step if process.syncing.is_some() || now < process.step_at => return,
            Local::Step => {
                let step = process.machine.step(clocks);
                process.step_at = (process.started_at.saturating_add(step.wake_at)).max(now + 1);
                return self.carry_out(index, step);
            }
        };
        if let Input::Packet(from, packet) = &input {
            self.log.note(host.id, format_args!("hears v{from}: {}", Brief(packet)));
        }
        process.machine.handle(clocks, input);
        if mem::replace(&mut process.step_at, now) > now {
            self.later(now, index, Local::Step);
        }
    }

    fn carry_out(&mut self, index: usize, step: Step) {
        let now = self.agenda.now();
        let weather = self.network.weather(now);
        for job in step.jobs {
            let at = now + self.dice.magnitude(weather.job_ms);
            self.later(at, index, Local::Run(job));
        }

        let (writes, output) = pry_open(step.unsynced);
        if writes.batches.is_empty() && writes.records.is_empty() {
            return self.release(index, step.events, output);
        }
        self.process(index).syncing = Some(Syncing { writes, events: step.events, output });
        let at = now + self.dice.magnitude(weather.sync_ms);
        self.later(at, index, Local::Synced);
    }

    fn finish_sync(&mut self, index: usize) {
        let ambush = self.ambush(index);
        if let Some(aftermath) = ambush.filter(|_| self.dice.percent(30)) {
            return self.spring(index, aftermath);
        }
        let Syncing { writes, events, output } =
            self.process(index).syncing.take().expect("a sync is under way");
        self.write(index, &writes);
        self.release(index, events, output);
        if let Some(aftermath) = ambush {
            self.spring(index, aftermath);
        }
    }

    pub(super) fn write(&mut self, index: usize, writes: &Writes) {
        let host = &mut self.hosts[index];
        if self.agenda.now() < self.scenario.calm_at && self.dice.percent(5) {
            host.backups.push(host.platter.clone());
        }
        host.platter.write(writes, &mut self.dice);
        self.watch.writes(host.id, &host.platter, writes, &mut self.log);
        writes.batches.iter().for_each(|batch| self.report(index, batch));
    }

    fn release(&mut self, index: usize, events: Vec<Event>, output: Output) {
        events.into_iter().for_each(|event| self.observe(index, event));
        let now = self.agenda.now();
        let host = &self.hosts[index];
        let read = |epoch: Epoch| {
            Some(host.platter.archive.get(usize::try_from(epoch.0).ok()?)?.to_bytes())
        };
        let served: Vec<_> = output.serves.iter().map(|serve| serve.answer(read)).collect();
        for envelope in output.packets.into_iter().chain(served) {
            let host = &self.hosts[index];
            self.watch.sends(
                (host.id, envelope.to),
                &host.platter,
                &envelope.packet,
                &mut self.log,
            );
            self.send(index, envelope);
        }
        for reply in output.replies {
            let retry = self.clients.hear(now, index, reply, &mut self.log);
            retry.into_iter().for_each(|(at, call)| self.agenda.add(at, Due::Call(call)));
        }
        let at = self.process(index).step_at;
        self.later(at, index, Local::Step);
    }

    fn send(&mut self, index: usize, Envelope { to, channel, packet }: Envelope) {
        let (sender, now) = (&self.hosts[index], self.agenda.now());
        if !self.network.connects(sender.id, to) {
            return;
        }
        let second_twins = self.committee.size()..self.hosts.len();
        for other in second_twins.chain([to.index()]) {
            if self.hosts[other].id == to && sender.talks_to(&self.hosts[other]) {
                for at in self.network.arrivals(now, (sender.id, to, channel)).into_iter().flatten()
                {
                    self.agenda.add(at, Due::Arrival(other, sender.id, packet.clone()));
                }
            }
        }
    }

    fn observe(&mut self, index: usize, event: Event) {
        let id = self.hosts[index].id;
        self.log.note(id, format_args!("{event:?}"));
        self.watch.event(id, event, &mut self.log);
        self.follow_recovery(id, event);
        if let Event::Mark(mark) = event
            && !self.scenario.liars().contains(id)
        {
            *self.marks.entry(mark).or_default() += 1;
        }
    }

    pub(super) fn process(&mut self, index: usize) -> &mut Process {
        self.hosts[index].process.as_mut().expect("the host is up")
    }
}
