//! The simulated shell, which feeds a validator its inputs, runs its jobs and syncs its writes, as
//! a real node does. The scenario's weather adds a random delay to each of those.

use std::collections::VecDeque;
use std::mem;

use tidemark_protocol::{Event, Input, Output, Phase, Request, Setup, Step, Validator, Writes};
use tidemark_types::Epoch;

use super::host::{Local, Program, SimProcess, Steps, Syncing};
use super::inbox::SimInbox;
use super::processor::{STEP_NS, Threads, metered};
use super::{Due, World};
use crate::disk::pry_open;
use crate::founding::EPOCH_MS;
use crate::liar::{AttackPlan, Liar, Plot};
use crate::log::Brief;
use crate::scenario::{Role, Scale};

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
        let workers = match self.scenario.scale {
            Scale::Toy => self.dice.pick(&[1, 2, 8]),
            Scale::Full { .. } => 2,
        };
        let program = self.boot(index, workers);
        let host = &mut self.hosts[index];
        host.life += 1;
        host.process = Some(SimProcess {
            program,
            inbox: SimInbox::default(),
            threads: Threads::new(workers),
            started_at: now,
            step_at: now,
            computing: None,
            unsynced: VecDeque::new(),
            syncing: None,
            backlog: Vec::new(),
        });
        self.later(now, index, Local::Step);
        self.tend_archive(index);
        for peer in (0..self.hosts.len()).filter(|&peer| peer != index) {
            let (peer_id, at) = (self.hosts[peer].id, now + self.dice.magnitude(200));
            if peer_id != id && self.hosts[peer].process.is_some() {
                self.later(at, index, Local::Input(Input::Connected(peer_id)));
                self.later(at, peer, Local::Input(Input::Connected(id)));
            }
        }
    }

    fn boot(&mut self, index: usize, workers: usize) -> Program {
        let (host, founding) = (&self.hosts[index], &self.founding);
        let setup = Setup {
            genesis: founding.genesis.clone(),
            key: founding.keys[host.id.index()].clone(),
            coin: founding.coins[host.id.index()].clone(),
            version: 1,
            nonce: self.dice.roll(0..=u64::MAX),
            workers,
            tuning: self.scenario.tuning,
        };
        let recent = host.disk.recent(founding.genesis.limits().late_window);
        let records = host.disk.wal.clone();
        let plan = match &self.scenario.roles[host.id.index()] {
            Role::Honest | Role::WrongClock => {
                return Program::Honest(Box::new(Validator::new(setup, recent, records)));
            }
            Role::Liar(attacks) => AttackPlan::Only(attacks.clone()),
            Role::Plotter(plan) => plan.clone(),
            Role::Twins => AttackPlan::Only(Vec::new()),
        };
        let plot = Plot {
            seed: self.scenario.seed,
            accomplices: self.liars,
            from: if let AttackPlan::Fixed(tactics) = &plan {
                tactics.from_epoch
            } else {
                Epoch(0)
            },
            submitters: founding.liars_submitters(),
            plan,
        };
        Program::Lying(Box::new(Liar::new(plot, setup, recent, records)))
    }

    pub(super) fn later(&mut self, at: u64, index: usize, local: Local) {
        self.agenda
            .add(at, Due::Local(index, self.hosts[index].life, local));
    }

    /// Delivers an event to a process. The event is dropped if that process has died, and waits if
    /// it is frozen.
    pub(super) fn happen(&mut self, index: usize, life: u64, local: Local) {
        let now = self.agenda.now();
        let host = &mut self.hosts[index];
        let Some(process) = host.process.as_mut().filter(|_| host.life == life) else {
            return;
        };
        match local {
            Local::Input(input) => {
                process.inbox.put(input);
                self.wake(index);
            }
            _ if host.pauses > 0 => process.backlog.push(local),
            Local::Computed => self.commit(index),
            Local::Synced => self.finish_sync(index),
            Local::Step if process.computing.is_some() || now < process.step_at => {}
            Local::Step => self.step(index),
        }
    }

    /// Asks for a step as soon as the voting thread is free.
    pub(super) fn wake(&mut self, index: usize) {
        let now = self.agenda.now();
        if mem::replace(&mut self.process(index).step_at, now) > now {
            self.later(now, index, Local::Step);
        }
    }

    /// One turn of the voting thread. Its effects are held back for as long as its work would take.
    fn step(&mut self, index: usize) {
        let (now, host) = (self.agenda.now(), &mut self.hosts[index]);
        let (id, clocks, weather) = (host.id, host.now(now), self.network.weather(now));
        let process = host.process.as_mut().expect("the host is up");
        let (inputs, intake_ns) = process.inbox.take();
        for input in &inputs {
            if let Input::Packet(from, packet) = input {
                self.log
                    .note(id, format_args!("hears v{from}: {}", Brief(packet)));
            }
        }
        let machine = process.program.machine();
        let (
            Step {
                jobs,
                events,
                wake_at,
                unsynced,
            },
            work_ns,
        ) = metered(|| {
            inputs
                .into_iter()
                .for_each(|input| machine.handle(clocks, input));
            machine.step(clocks)
        });
        let wake_at = process.started_at.saturating_add(wake_at).max(now + 1);
        process.step_at = if process.inbox.is_empty() {
            wake_at
        } else {
            now
        };

        // Liars have as many processors as they like.
        let charged = |cost_ns| if self.liars.contains(id) { 0 } else { cost_ns };
        let computed_at = process
            .threads
            .vote(now, charged(STEP_NS + intake_ns + work_ns));
        self.longest_step_ms = self.longest_step_ms.max(computed_at - now);
        for job in jobs {
            let (done, cost_ns) = metered(|| job.run());
            let at = process.threads.work(charged(cost_ns)) + self.dice.magnitude(weather.job_ms);
            self.agenda.add(
                at,
                Due::Local(index, host.life, Local::Input(Input::Done(done))),
            );
        }

        process.computing = Some(Steps { unsynced, events });
        self.later(computed_at, index, Local::Computed);
        self.pose_as_client(index);
    }

    /// Hands a step to the disk. As in the real shell, the voting thread goes on meanwhile, and the
    /// steps that it takes during one sync share the next.
    fn commit(&mut self, index: usize) {
        let process = self.process(index);
        let Steps {
            unsynced,
            mut events,
        } = process.computing.take().expect("a step was begun");
        let left_over = match process.unsynced.back_mut() {
            Some(earlier) => {
                let left_over = earlier.unsynced.absorb(unsynced);
                if left_over.is_none() {
                    earlier.events.append(&mut events);
                }
                left_over
            }
            None => Some(unsynced),
        };
        process
            .unsynced
            .extend(left_over.map(|unsynced| Steps { unsynced, events }));
        let step_at = process.step_at;
        self.start_sync(index);
        self.later(step_at, index, Local::Step);
    }

    fn start_sync(&mut self, index: usize) {
        let now = self.agenda.now();
        while self.process(index).syncing.is_none()
            && let Some(Steps { unsynced, events }) = self.process(index).unsynced.pop_front()
        {
            let has_writes = unsynced.has_writes();
            let (writes, output) = pry_open(unsynced);
            if has_writes {
                self.process(index).syncing = Some(Syncing {
                    writes,
                    events,
                    output,
                });
                let at = now + self.dice.magnitude(self.network.weather(now).sync_ms);
                self.later(at, index, Local::Synced);
            } else {
                self.release(index, events, output);
            }
        }
    }

    /// Makes the requests that a liar sends to other validators' APIs.
    fn pose_as_client(&mut self, index: usize) {
        let Program::Lying(liar) = &mut self.process(index).program else {
            return;
        };
        for (to, submissions) in liar.take_requests() {
            let at = self.agenda.now() + self.network.distance_ms(self.hosts[index].id, to);
            let request = Request {
                ticket: self.clients.unheeded_ticket(),
                submissions,
                sole: true,
            };
            self.later(at, to.index(), Local::Input(Input::Submit(request)));
        }
    }

    fn finish_sync(&mut self, index: usize) {
        let ambush = self.ambush(index);
        if let Some(aftermath) = ambush.filter(|_| self.dice.percent(30)) {
            return self.spring(index, aftermath);
        }
        let Syncing {
            writes,
            events,
            output,
        } = self
            .process(index)
            .syncing
            .take()
            .expect("a sync is under way");
        self.write(index, &writes);
        self.release(index, events, output);
        match ambush {
            Some(aftermath) => self.spring(index, aftermath),
            None => self.start_sync(index),
        }
    }

    pub(super) fn write(&mut self, index: usize, writes: &Writes) {
        let host = &mut self.hosts[index];
        let may_roll_back =
            self.scenario.scale == Scale::Toy && self.agenda.now() < self.scenario.calm_at;
        if may_roll_back && self.dice.percent(5) {
            host.backups.push(host.disk.clone());
        }
        host.disk.write(writes, &mut self.dice);
        self.watch
            .writes(host.id, &host.disk, writes, &mut self.log);
        writes
            .batches
            .iter()
            .for_each(|batch| self.report(index, batch));
        if !writes.batches.is_empty() {
            self.tend_archive(index);
        }
    }

    fn release(&mut self, index: usize, events: Vec<Event>, output: Output) {
        events
            .into_iter()
            .for_each(|event| self.observe(index, event));
        output
            .old_batches
            .iter()
            .for_each(|run| self.fill_gap(index, run));
        let now = self.agenda.now();
        let host = &self.hosts[index];
        let read = |epoch| host.disk.archive.get(&epoch).map(|batch| batch.to_bytes());
        let served: Vec<_> = output
            .serves
            .iter()
            .map(|serve| serve.answer(read))
            .collect();
        for envelope in output.packets.into_iter().chain(served) {
            let host = &self.hosts[index];
            self.watch.sends(
                (host.id, envelope.to),
                &host.disk,
                &envelope.packet,
                &mut self.log,
            );
            self.send(index, envelope);
        }
        for reply in output.replies {
            let retry = self.clients.hear(now, index, reply, &mut self.log);
            retry
                .into_iter()
                .for_each(|(at, call)| self.agenda.add(at, Due::Call(call)));
        }
    }

    fn observe(&mut self, index: usize, event: Event) {
        let id = self.hosts[index].id;
        self.log.note(id, format_args!("{event:?}"));
        self.watch.event(id, event, &mut self.log);
        self.follow_recovery(id, event);
        if event == Event::Phase(Phase::Serving) {
            self.begins_to_serve(index);
        }
        if let Event::Mark(mark) = event
            && !self.liars.contains(id)
        {
            *self.marks.entry(mark).or_default() += 1;
        }
    }

    pub(super) fn process(&mut self, index: usize) -> &mut SimProcess {
        self.hosts[index].process.as_mut().expect("the host is up")
    }
}
