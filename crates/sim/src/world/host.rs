//! One simulated machine: a disk, a clock, and a process that drives a [`Machine`] while it has
//! power.

use std::collections::VecDeque;

use tidemark_protocol::{Event, Input, Machine, Now, Output, Unsynced, Validator, Writes};
use tidemark_types::{ValidatorId, ValidatorSet};

use super::inbox::SimInbox;
use super::processor::Threads;
use crate::disk::SimDisk;
use crate::liar::Liar;
use crate::scenario::{Aftermath, Trigger};

pub(super) struct Host {
    pub id: ValidatorId,
    /// If it is a twin, the part of the mesh that it talks to.
    pub reach: Option<ValidatorSet>,
    pub disk: SimDisk,
    /// How many of the latest batches its operator keeps, if not all.
    pub keep_epochs: Option<u32>,
    /// Earlier states of the disk, to roll back to.
    pub backups: Vec<SimDisk>,
    /// What its clock showed when epoch 0 began.
    pub origin_ms: u64,
    /// How far that clock has been stepped since.
    pub stepped_ms: i64,
    /// How many times it has started. Events that were scheduled for an earlier process are
    /// ignored.
    pub life: u64,
    pub process: Option<SimProcess>,
    /// How many blows keep it down, and how many keep it frozen.
    pub crashes: u32,
    pub pauses: u32,
    /// When it was suspended, if it is.
    pub suspended_at: Option<u64>,
    pub ambush: Option<(Trigger, Aftermath)>,
}

pub(super) struct SimProcess {
    pub program: Program,
    pub inbox: SimInbox,
    pub threads: Threads,
    /// When its steady clock showed zero. Time spent suspended moves this on.
    pub started_at: u64,
    /// When the next step is due. It waits for the one being computed, if there is one.
    pub step_at: u64,
    pub computing: Option<Steps>,
    /// The steps that wait for the sync under way.
    pub unsynced: VecDeque<Steps>,
    pub syncing: Option<Syncing>,
    /// What has fallen due while it was frozen.
    pub backlog: Vec<Local>,
}

pub(super) enum Program {
    Honest(Box<Validator>),
    Lying(Box<Liar>),
}

impl Program {
    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Honest(validator) => &mut **validator,
            Self::Lying(liar) => &mut **liar,
        }
    }
}

/// One step, or consecutive steps that will share a sync.
pub(super) struct Steps {
    pub unsynced: Unsynced,
    pub events: Vec<Event>,
}

/// Steps whose writes are on their way to the disk.
pub(super) struct Syncing {
    pub writes: Writes,
    pub events: Vec<Event>,
    pub output: Output,
}

/// Something that happens inside one process.
pub(super) enum Local {
    Input(Input),

    Step,
    Computed,
    Synced,
}

impl Host {
    pub fn new(id: ValidatorId, origin_ms: u64) -> Self {
        Self {
            id,
            reach: None,
            disk: SimDisk::first_start(),
            keep_epochs: None,
            backups: vec![SimDisk::first_start()],
            origin_ms,
            stepped_ms: 0,
            life: 0,
            process: None,
            crashes: 0,
            pauses: 0,
            suspended_at: None,
            ambush: None,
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
