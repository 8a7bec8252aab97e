//! One simulated machine: a disk, a clock, and a process that drives its [`Seats`] while it has
//! power.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidemark_admission::Sign;
use tidemark_protocol::{
    Event, Freshness, Input, Machine, MachineStatus, Now, Output, ProcessStatus, Pulse, Query,
    Request, Seats, Server, ShellInput, Step, Unsynced, Validator, Writes,
};
use tidemark_types::{Epoch, Evidence, Genesis, ValidatorId, ValidatorSet};

use super::door::Door;
use super::history::Retention;
use super::inbox::{Arrival, SimInbox};
use super::processor::Threads;
use super::syncs::SyncClock;
use crate::disk::SimDisk;
use crate::liar::{Liar, Relics};
use crate::scenario::{Aftermath, Trigger};

pub(super) struct Host {
    /// Its operator.
    pub id: ValidatorId,
    /// If it is a twin, the part of the mesh that it talks to.
    pub reach: Option<ValidatorSet>,
    pub disk: SimDisk,
    pub retention: Retention,
    /// Earlier states of the disk, to roll back to.
    pub backups: Vec<SimDisk>,
    /// What its clock showed when epoch 0 began.
    pub origin_ms: u64,
    /// How far that clock has been stepped since.
    pub stepped_ms: i64,
    /// How many times it has started. Events that were scheduled for an earlier process are
    /// ignored.
    pub life: u64,
    /// The nonce of its last start.
    pub nonce: u64,
    pub process: Option<SimProcess>,
    /// How many blows keep it down, and how many keep it frozen.
    pub crashes: u32,
    pub pauses: u32,
    /// When it was suspended, if it is.
    pub suspended_at: Option<u64>,
    pub ambush: Option<(Trigger, Aftermath)>,
    /// Whether it is a liar that keeps to an old era, and wants no news.
    pub lingers: bool,
    /// A liar's disk as it was at the last rescue, and what its seats have kept.
    pub replaced: Option<SimDisk>,
    pub relics: Relics,
}

pub(super) struct SimProcess {
    pub seats: Seats<Program>,
    /// The eras for which it has links.
    pub linked: Vec<u64>,
    /// The queries that are on their way.
    pub asking: Vec<(Server, Query)>,
    /// Whether the anchor log has told it how far the log has got.
    pub has_heard_log: bool,
    /// What it was last told that its archive lacks.
    pub missing: Vec<Range<u64>>,
    /// When its status is next looked at, by its steady clock, if nothing happens sooner.
    pub status_due: u64,
    /// From the last status that it published. Its API goes by this until the next.
    pub freshness: Freshness,
    /// The final batch that it lacks, and when a read of that arrived.
    pub read: Option<(Epoch, Now)>,
    pub pulse: Pulse,
    pub door: Door,
    pub inbox: SimInbox,
    pub threads: Threads,
    /// When its steady clock showed zero. Time spent suspended moves this on.
    pub started_at: u64,
    /// When the next step is due. It waits for the one being computed, if there is one.
    pub step_at: u64,
    /// What each seat did in the turn that is being computed.
    pub computing: Vec<Steps>,
    /// The steps that wait for the sync under way.
    pub unsynced: VecDeque<Steps>,
    pub syncing: Option<Syncing>,
    pub sync_clock: SyncClock,
    /// What has fallen due while it was frozen.
    pub backlog: Vec<Local>,
}

/// What runs in one seat.
pub(super) enum Program {
    Honest(Box<Validator>),
    Lying(Box<Liar>),
}

impl Program {
    fn machine(&self) -> &dyn Machine {
        match self {
            Self::Honest(validator) => &**validator,
            Self::Lying(liar) => &**liar,
        }
    }

    fn machine_mut(&mut self) -> &mut dyn Machine {
        match self {
            Self::Honest(validator) => &mut **validator,
            Self::Lying(liar) => &mut **liar,
        }
    }
}

impl Machine for Program {
    fn handle(&mut self, now: Now, input: Input) {
        self.machine_mut().handle(now, input);
    }

    fn step(&mut self, now: Now) -> Step {
        self.machine_mut().step(now)
    }

    fn status(&self, now: Now) -> MachineStatus {
        self.machine().status(now)
    }

    fn needed_batch(&self) -> Option<Epoch> {
        self.machine().needed_batch()
    }

    fn doze(&self) -> Option<tidemark_protocol::Doze> {
        self.machine().doze()
    }

    fn evidence(&self) -> Vec<Evidence> {
        self.machine().evidence()
    }
}

/// One step, or consecutive steps that will share a sync.
pub(super) struct Steps {
    pub unsynced: Unsynced,
    pub notes: Vec<Note>,
}

/// What a process shows of a step, once the step is synced.
pub(super) enum Note {
    /// Of the seat in an era.
    Event(u64, Event),
    Status(Box<ProcessStatus>),
}

/// Steps whose writes are on their way to the disk.
pub(super) struct Syncing {
    pub writes: Writes,
    pub notes: Vec<Note>,
    pub output: Output,
}

/// Something that happens inside one process.
pub(super) enum Local {
    /// A client's request has been read.
    Request(Request),
    /// Its API has shown a sign of strain.
    Strained(Sign),
    /// It is time to look at the requests that the rate limit holds.
    Release,
    Input(Arrival),
    /// A query has had its answer, or has failed.
    Answered((Server, Query), Option<ShellInput>),
    Step,
    Computed,
    /// A sync that was put off may begin.
    SyncDue,
    Synced,
    /// It has learned of a rescue.
    Restart,
}

impl Host {
    pub fn new(
        id: ValidatorId,
        genesis: &Arc<Genesis>,
        origin_ms: u64,
        retention: Retention,
    ) -> Self {
        Self {
            id,
            reach: None,
            disk: SimDisk::first_start(genesis),
            retention,
            backups: vec![SimDisk::first_start(genesis)],
            origin_ms,
            stepped_ms: 0,
            life: 0,
            nonce: 0,
            process: None,
            crashes: 0,
            pauses: 0,
            suspended_at: None,
            ambush: None,
            lingers: false,
            replaced: None,
            relics: Relics::default(),
        }
    }

    pub fn talks_to(&self, other: &Self) -> bool {
        match (self.reach, other.reach) {
            (None, None) => true,
            (Some(reach), None) => reach.contains(other.id),
            (None, Some(reach)) => reach.contains(self.id),
            (Some(ours), Some(theirs)) => ours == theirs,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() && self.pauses == 0
    }

    /// The state of its process, unless that is down or frozen.
    pub fn status(&self, now: u64) -> Option<ProcessStatus> {
        let process = self.process.as_ref().filter(|_| self.pauses == 0)?;
        Some(process.seats.status(self.now(now)))
    }

    /// The time by this host's clocks. The steady one begins anew with each process.
    pub fn now(&self, now: u64) -> Now {
        let started_at = self
            .process
            .as_ref()
            .map_or(now, |process| process.started_at);
        let unix_ms = (self.origin_ms + now).saturating_add_signed(self.stepped_ms);
        Now {
            unix_ms,
            steady_ms: now - started_at,
        }
    }
}
