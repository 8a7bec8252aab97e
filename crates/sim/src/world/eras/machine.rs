//! One simulated machine in a run whose committee changes: a disk, a clock, and a process while it
//! has power.

use std::mem;
use std::sync::Arc;

use tidemark_protocol::{
    Event, Input, MakeSeat, Now, Output, ProcessSetup, ProcessStatus, Record, Request, Seats,
    Setup, ShellInput, Validator, Writes,
};
use tidemark_types::{
    AmendmentLog, Epoch, FinalBatch, Genesis, SignedAmendment, SignedHeader, ValidatorId,
};

use super::judge::Acts;
use super::{EraDue, EraWorld};
use crate::disk::{SimDisk, pry_open};
use crate::liar::{AttackPlan, Liar, Plot};
use crate::scenario::{Aftermath, Role};

type SimSeat = Box<dyn tidemark_protocol::Machine>;

pub(super) struct EraHost {
    /// The genesis, with the handovers on its disk.
    pub genesis: Arc<Genesis>,
    disk: SimDisk,
    /// The epochs in which it must never act again, since this disk has no trace that it did.
    pub forgotten: Acts,
    /// Earlier states of the disk, to roll back to. The first is as `init` left it.
    backups: Vec<(Arc<Genesis>, SimDisk, Acts)>,
    clock_ahead_ms: u64,
    life: u64,
    process: Option<EraProcess>,
    /// How many blows keep it down, and how many keep it frozen.
    crashes: u32,
    pauses: u32,
    /// It will lose power during a sync of batches, or of a seat's first records.
    pub ambush: Option<Aftermath>,
}

struct EraProcess {
    seats: Seats<SimSeat>,
    /// The eras for which it has links.
    linked: Vec<u64>,
    inbox: Vec<EraLocal>,
    step_at: u64,
    /// The writes that are on their way to the disk, and each era's output that waits for them.
    syncing: Option<(Writes, Vec<Said>)>,
}

/// What the seat in an era has to say.
type Said = (u64, Vec<Event>, Output);

/// Something that happens inside one process.
pub(super) enum EraLocal {
    Input(u64, Input),
    Submit(Request),
    Amendment(Arc<SignedAmendment>),
    News(ShellInput),
    Step,
    Synced,
}

impl EraHost {
    pub fn new(genesis: &Arc<Genesis>, clock_ahead_ms: u64) -> Self {
        Self {
            genesis: genesis.clone(),
            disk: SimDisk::first_start(),
            forgotten: Acts::new(),
            backups: vec![(genesis.clone(), SimDisk::first_start(), Acts::new())],
            clock_ahead_ms,
            life: 0,
            process: None,
            crashes: 0,
            pauses: 0,
            ambush: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some() && self.pauses == 0
    }

    pub fn learn(&mut self, header: &SignedHeader) {
        if self.genesis.is_news(header) {
            Arc::make_mut(&mut self.genesis)
                .follow(header)
                .expect("it is the next handover");
        }
    }

    pub fn batches_from(&self, first: Epoch) -> Vec<Arc<FinalBatch>> {
        self.disk
            .archive
            .range(first..)
            .map(|(_, batch)| batch.clone())
            .collect()
    }

    /// The amendments that its last batch names, if it has them all.
    pub fn amendments_named(&self) -> Vec<Arc<SignedAmendment>> {
        let mut log = AmendmentLog::default();
        self.disk
            .wal
            .iter()
            .filter_map(Record::amendment)
            .for_each(|it| _ = log.insert(it));
        let named = self
            .disk
            .last_batch()
            .map(|it| it.header().schedule.newest().editions);
        named
            .and_then(|named| log.path(self.genesis.editions(), named).ok())
            .unwrap_or_default()
    }

    /// The last era in which its write-ahead log shows that it has had a seat.
    fn last_seat(&self) -> Option<u64> {
        self.disk.wal.iter().filter_map(restart_state_in).max()
    }
}

fn restart_state_in(record: &Record) -> Option<u64> {
    let (era, record) = record.clone().split_era();
    matches!(record, Record::RestartState(_)).then_some(era)
}

impl EraWorld<'_> {
    fn clocks(&self, id: ValidatorId) -> Now {
        let unix_ms = self.unix_ms() + self.machines[id.index()].clock_ahead_ms;
        Now {
            unix_ms: unix_ms - self.scenario.skew_ms / 2,
            steady_ms: self.agenda.now(),
        }
    }

    pub(super) fn status(&self, id: ValidatorId) -> Option<ProcessStatus> {
        let machine = Some(&self.machines[id.index()]).filter(|machine| machine.is_up())?;
        Some(machine.process.as_ref()?.seats.status(self.clocks(id)))
    }

    pub(super) fn start(&mut self, id: ValidatorId) {
        self.log.note(id, format_args!("starts"));
        let make = self.program(id);
        let machine = &mut self.machines[id.index()];
        let setup = ProcessSetup {
            genesis: machine.genesis.clone(),
            key: self.operators.keys[id.index()].clone(),
            shares: self.operators.shares_of(id),
            version: u32::MAX,
            nonce: self.dice.roll(0..=u64::MAX),
            workers: 2,
            tuning: self.scenario.tuning,
        };
        let recent = machine.disk.recent(self.genesis.limits().late_window);
        let seats = Seats::new(setup, recent, machine.disk.wal.clone(), make);
        let (linked, inbox) = (Vec::new(), Vec::new());
        machine.process = Some(EraProcess {
            seats,
            linked,
            inbox,
            step_at: 0,
            syncing: None,
        });
        machine.life += 1;
        self.soon(0, id, EraLocal::Step);
    }

    fn program(&self, id: ValidatorId) -> MakeSeat<SimSeat> {
        let Role::Liar(attacks) = self.scenario.roles[id.index()].clone() else {
            return Box::new(|setup, recent, records| {
                Box::new(Validator::new(setup, recent, records))
            });
        };
        let (seed, submitters) = (
            self.scenario.seed,
            self.operators.founding.liars_submitters(),
        );
        let liars = self.scenario.liars().iter();
        let liars: Vec<_> = liars
            .map(|liar| self.operators.keys[liar.index()].public())
            .collect();
        Box::new(move |setup: Setup, recent, records| {
            let accomplices = liars
                .iter()
                .filter_map(|it| setup.genesis.validator_with(it))
                .collect();
            let (submitters, plan) = (submitters.clone(), AttackPlan::Only(attacks.clone()));
            let plot = Plot {
                seed,
                accomplices,
                from: Epoch(0),
                submitters,
                plan,
            };
            Box::new(Liar::new(plot, setup, recent, records))
        })
    }

    pub(super) fn soon(&mut self, delay_ms: u64, id: ValidatorId, local: EraLocal) {
        let life = self.machines[id.index()].life;
        self.agenda
            .add(self.agenda.now() + delay_ms, EraDue::Local(id, life, local));
    }

    pub(super) fn happen(&mut self, id: ValidatorId, life: u64, local: EraLocal) {
        let (now, machine) = (self.agenda.now(), &mut self.machines[id.index()]);
        let Some(process) = machine.process.as_mut().filter(|_| machine.life == life) else {
            return;
        };
        match local {
            EraLocal::Synced => self.finish_sync(id),
            EraLocal::Step
                if machine.pauses > 0 || process.syncing.is_some() || now < process.step_at => {}
            EraLocal::Step => self.step(id),
            input => {
                process.inbox.push(input);
                if mem::replace(&mut process.step_at, now) > now {
                    self.soon(0, id, EraLocal::Step);
                }
            }
        }
    }

    fn step(&mut self, id: ValidatorId) {
        let (now, weather) = (self.clocks(id), self.network.weather(self.agenda.now()));
        let process = self.machines[id.index()]
            .process
            .as_mut()
            .expect("it is up");
        for local in mem::take(&mut process.inbox) {
            match local {
                EraLocal::Input(era, input) => process.seats.handle(now, era, input),
                EraLocal::Submit(request) => process.seats.submit(now, request),
                EraLocal::Amendment(signed) => process.seats.hand_in(now, signed),
                EraLocal::News(news) => process.seats.hear(now, news),
                EraLocal::Step | EraLocal::Synced => unreachable!("these are not inputs"),
            }
        }
        let (mut all_writes, mut outputs, mut jobs) = (None, Vec::new(), Vec::new());
        process.step_at = u64::MAX;
        for (era, step) in process.seats.step(now) {
            let (writes, output) = pry_open(step.unsynced);
            assert!(
                all_writes.is_none() || writes.records.is_empty(),
                "the first step has all writes"
            );
            all_writes.get_or_insert(writes);
            outputs.push((era, step.events, output));
            jobs.extend(step.jobs.into_iter().map(|job| (era, job)));
            process.step_at = process.step_at.min(step.wake_at.max(now.steady_ms + 1));
        }
        let writes = all_writes.expect("there is always a step");
        let has_writes = !writes.records.is_empty() || !writes.batches.is_empty();
        process.syncing = Some((writes, outputs));
        for (era, job) in jobs {
            let delay_ms = self.dice.magnitude(weather.job_ms);
            self.soon(delay_ms, id, EraLocal::Input(era, Input::Done(job.run())));
        }
        let sync_ms = if has_writes {
            self.dice.magnitude(weather.sync_ms)
        } else {
            0
        };
        self.soon(sync_ms, id, EraLocal::Synced);
    }

    fn finish_sync(&mut self, id: ValidatorId) {
        let machine = &mut self.machines[id.index()];
        let (last_seat, ambush) = (
            machine.ambush.and_then(|_| machine.last_seat()),
            machine.ambush,
        );
        let process = machine.process.as_mut().expect("it is up");
        let (writes, _) = process.syncing.as_ref().expect("a sync is under way");
        let is_delicate = !writes.batches.is_empty()
            || writes
                .records
                .iter()
                .any(|it| restart_state_in(it) > last_seat);
        if let Some(aftermath) = ambush.filter(|_| is_delicate && self.dice.percent(50)) {
            self.crash(id, aftermath);
            let at = self.agenda.now() + self.dice.magnitude(200);
            return self
                .agenda
                .add(at.min(self.scenario.calm_at), EraDue::Revive(id));
        }

        let (writes, outputs) = process.syncing.take().expect("a sync is under way");
        let (eras, step_at) = (Vec::from_iter(process.seats.eras()), process.step_at);
        let linked = mem::replace(&mut process.linked, eras.clone());
        self.write(id, &writes);
        eras.into_iter()
            .filter(|era| !linked.contains(era))
            .for_each(|era| self.link(id, era));
        outputs
            .into_iter()
            .for_each(|(era, events, output)| self.release(id, era, &events, output));
        if step_at < u64::MAX {
            self.soon(
                step_at.saturating_sub(self.agenda.now()),
                id,
                EraLocal::Step,
            );
        }
    }

    /// Tells a new seat, and its peers, of their connections.
    fn link(&mut self, id: ValidatorId, era: u64) {
        self.log
            .note(id, format_args!("takes its seat in era {era}"));
        let membership = &self.era(era).membership;
        let me = self
            .operators
            .seat_of(membership, id)
            .expect("it has a seat");
        for peer in membership.committee().members().filter(|peer| *peer != me) {
            let machine = self
                .operators
                .machine_of(membership, peer)
                .expect("it is a member");
            let delay_ms = self.dice.magnitude(200);
            self.soon(delay_ms, id, EraLocal::Input(era, Input::Connected(peer)));
            self.soon(
                delay_ms,
                machine,
                EraLocal::Input(era, Input::Connected(me)),
            );
        }
    }

    fn write(&mut self, id: ValidatorId, writes: &Writes) {
        let machine = &mut self.machines[id.index()];
        if !writes.batches.is_empty() && self.agenda.now() < self.scenario.calm_at {
            machine.backups.push((
                machine.genesis.clone(),
                machine.disk.clone(),
                machine.forgotten.clone(),
            ));
        }
        writes
            .batches
            .iter()
            .for_each(|batch| machine.learn(&batch.signed));
        machine.disk.write(writes, &mut self.dice);
        writes
            .batches
            .iter()
            .for_each(|batch| self.report(id, batch));
    }

    fn release(&mut self, id: ValidatorId, era: u64, events: &[Event], output: Output) {
        events
            .iter()
            .for_each(|event| self.observe(id, era, *event));
        let archive = &self.machines[id.index()].disk.archive;
        let read = |epoch| archive.get(&epoch).map(|batch| batch.to_bytes());
        let served: Vec<_> = output
            .serves
            .iter()
            .map(|serve| serve.answer(read))
            .collect();
        for envelope in output.packets.into_iter().chain(served) {
            self.watch(id, &envelope);
            self.send(id, envelope);
        }
        output
            .replies
            .into_iter()
            .for_each(|reply| self.hear(id, reply));
    }

    pub(super) fn set_paused(&mut self, id: ValidatorId, paused: bool) {
        let pauses = &mut self.machines[id.index()].pauses;
        *pauses = if paused { *pauses + 1 } else { *pauses - 1 };
        self.soon(0, id, EraLocal::Step);
    }

    pub(super) fn crash(&mut self, id: ValidatorId, aftermath: Aftermath) {
        self.log.note(id, format_args!("loses power"));
        let machine = &mut self.machines[id.index()];
        machine.crashes += 1;
        if let Some((writes, _)) = machine.process.take().and_then(|process| process.syncing) {
            let torn = SimDisk::torn(writes, &mut self.dice);
            self.write(id, &torn);
        }
        self.judge.hang_up(id);
        if aftermath == Aftermath::Intact
            || !self.judge.can_afford_to_lose(id, &self.scenario.terms)
        {
            return;
        }
        let machine = &mut self.machines[id.index()];
        (machine.genesis, machine.disk, machine.forgotten) = match aftermath {
            Aftermath::Wiped => (
                machine.backups[0].0.clone(),
                SimDisk::default(),
                Acts::new(),
            ),
            _ => self.dice.pick(&machine.backups),
        };
        let left = machine.last_seat();
        self.log.note(
            id,
            format_args!("is {aftermath:?}, and last remembers era {left:?}"),
        );
        machine.forgotten.extend(self.judge.loses_disk(id, left));
    }

    pub(super) fn revive(&mut self, id: ValidatorId) {
        let machine = &mut self.machines[id.index()];
        machine.crashes -= 1;
        if machine.crashes == 0 {
            self.start(id);
        }
    }
}
