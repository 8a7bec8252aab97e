//! Four real validators in lockstep, with a record of all that they say and write.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use tidemark_protocol::{
    Disk, Event, HistorySetup, Input, Now, Packet, Phase, ProcessSetup, Record, Request, Seats,
    Step, Ticket, Tuning, VERSION, Validator, Writes,
};
use tidemark_types::{Epoch, FinalBatch, Receipt, Submission, ValidatorId, ValidatorSet};

use crate::network::{COIN, EPOCH_MS, GENESIS, KEYS, submission};

/// How long every packet and job takes.
const HOP_MS: u64 = 10;

/// Two honest epochs, with a majority, a conflict, a late submission and a resend. Seeds come from
/// here, and whatever verifies must be found here, since a fuzzer cannot sign.
pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let mut mesh = Mesh::serving();
    for (to, numbers) in [(0, 0..12), (1, 12..24), (2, 30..34)] {
        mesh.submit(
            ValidatorId(to),
            numbers.map(|number| submission(Epoch(0), number)).collect(),
        );
    }
    mesh.finish(Epoch(0));
    mesh.submit(
        ValidatorId(0),
        [0, 99].map(|number| submission(Epoch(0), number)).into(),
    );
    mesh.finish(Epoch(1));
    Sample {
        stores: mesh.stores,
        packets: mesh.packets,
        receipts: mesh.receipts,
    }
});

/// What a [`Mesh`] has written and said.
pub struct Sample {
    /// Each validator's disk.
    pub stores: Vec<Store>,
    /// Every packet that a validator has sent.
    pub packets: Vec<Packet>,
    /// Every receipt given.
    pub receipts: Vec<Receipt>,
}

/// A validator's disk, which is never pruned.
#[derive(Default)]
pub struct Store {
    /// Its final batches.
    pub archive: Vec<Arc<FinalBatch>>,
    /// The records of each step.
    pub wal: Vec<Vec<Record>>,
}

impl Disk for Store {
    type Error = Infallible;

    fn sync(&mut self, writes: &Writes) -> Result<(), Infallible> {
        self.archive.extend(writes.batches.iter().cloned());
        self.wal.push(writes.records.clone());
        Ok(())
    }
}

impl Store {
    fn start(&self, me: ValidatorId, nonce: u64) -> Seats<Validator> {
        let setup = ProcessSetup {
            version: VERSION,
            genesis: GENESIS.clone(),
            key: Some(KEYS[me.index()].clone()),
            shares: vec![COIN.shares[me.index()].clone()],
            ended_before: 0,
            history: HistorySetup::default(),
            nonce,
            workers: 2,
            tuning: Tuning::default(),
        };
        let make = Box::new(Validator::new);
        Seats::new(setup, self.archive.clone(), self.wal.concat(), make)
    }
}

/// The mesh.
#[derive(Default)]
pub struct Mesh {
    /// Each validator's disk.
    pub stores: Vec<Store>,
    /// Every packet that a validator has sent.
    pub packets: Vec<Packet>,
    /// Every receipt given.
    pub receipts: Vec<Receipt>,
    /// Those whose own packets are lost.
    pub gagged: ValidatorSet,
    /// Those that a validator has blamed for anything, by validator.
    pub blamed: [ValidatorSet; 4],
    validators: Vec<Seats<Validator>>,
    pending: Vec<(ValidatorId, Input)>,
    wake_at: [u64; 4],
    clock_ms: u64,
    serial: u64,
}

impl Mesh {
    /// A new mesh, as soon as it gives receipts.
    pub fn serving() -> Self {
        let mut mesh = Self::default();
        for me in GENESIS.committee().members() {
            let store = Store {
                archive: Vec::new(),
                wal: vec![vec![Record::first_start()]],
            };
            mesh.validators.push(store.start(me, 0));
            mesh.stores.push(store);
        }
        while mesh
            .validators
            .iter()
            .map(|validator| validator.status(mesh.now()).seat)
            .any(|seat| seat.is_none_or(|(_, it)| it.phase != Phase::Serving || !it.quorum))
        {
            mesh.tick();
        }
        mesh
    }

    /// The epoch in progress.
    pub fn epoch(&self) -> Epoch {
        GENESIS.epoch_at(self.clock_ms)
    }

    /// Gives a validator an input at the next tick.
    pub fn give(&mut self, to: ValidatorId, input: Input) {
        self.pending.push((to, input));
    }

    /// Asks a validator for receipts.
    pub fn submit(&mut self, to: ValidatorId, submissions: Vec<Submission>) {
        self.serial += 1;
        let request = Request {
            ticket: Ticket(self.serial),
            submissions,
            sole: false,
            crowd: ValidatorSet::EMPTY,
            wait_ms: None,
            keeps_first: false,
        };
        self.give(to, Input::Submit(request));
    }

    /// Starts a validator again from its disk.
    pub fn restart(&mut self, me: ValidatorId) {
        self.serial += 1;
        self.pending.retain(|(to, _)| *to != me);
        self.validators[me.index()] = self.stores[me.index()].start(me, self.serial);
        self.wake_at[me.index()] = 0;
    }

    /// Runs until a quorum has finalized an epoch, which must not take long.
    pub fn finish(&mut self, epoch: Epoch) {
        let deadline = self.clock_ms.max(GENESIS.cutoff_ms(epoch)) + 10 * u64::from(EPOCH_MS);
        let quorum = GENESIS.committee().quorum();
        while self.stores[..quorum]
            .iter()
            .any(|store| store.archive.len() as u64 <= epoch.0)
        {
            assert!(self.clock_ms < deadline, "epoch {epoch} has stalled");
            self.tick();
        }
    }

    /// Delivers what is pending, and steps each validator that has cause to.
    pub fn tick(&mut self) {
        self.clock_ms += HOP_MS;
        let now = self.now();
        for (to, input) in std::mem::take(&mut self.pending) {
            match input {
                Input::Submit(request) => self.validators[to.index()].submit(now, request),
                input => self.validators[to.index()].handle(now, 0, input),
            }
            self.wake_at[to.index()] = 0;
        }
        for me in GENESIS.committee().members() {
            if self.wake_at[me.index()] <= self.clock_ms {
                self.wake_at[me.index()] = u64::MAX;
                for (_, step) in self.validators[me.index()].step(now) {
                    self.carry_out(me, step);
                }
            }
        }
    }

    fn carry_out(&mut self, me: ValidatorId, step: Step) {
        assert!(step.wake_at > self.clock_ms, "it would spin");
        self.wake_at[me.index()] = step.wake_at.min(self.wake_at[me.index()]);
        self.pending.extend(
            step.jobs
                .into_iter()
                .map(|job| (me, Input::Done(job.run()))),
        );
        for event in step.events {
            if let Event::Fault(peer, _) | Event::Forked(peer, _) = event {
                self.blamed[me.index()].insert(peer);
            }
        }

        let store = &mut self.stores[me.index()];
        let Ok(output) = step.unsynced.sync(store);
        let read = |epoch: Epoch| Some(store.archive.get(epoch.0 as usize)?.to_bytes());
        let served = output
            .serves
            .into_iter()
            .map(|serve| serve.answer(read, |_| None));
        for envelope in output.packets.into_iter().chain(served) {
            self.packets.push(envelope.packet.clone());
            if !self.gagged.contains(me) {
                self.pending
                    .push((envelope.to, Input::Packet(me, envelope.packet)));
            }
        }
        self.receipts.extend(
            output
                .replies
                .into_iter()
                .flat_map(|reply| reply.answers)
                .flatten(),
        );
    }

    fn now(&self) -> Now {
        Now {
            unix_ms: self.clock_ms,
            steady_ms: self.clock_ms,
        }
    }
}

/// The sample run's batches.
pub fn batches() -> &'static [Arc<FinalBatch>] {
    &SAMPLE.stores[0].archive
}
