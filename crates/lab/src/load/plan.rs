//! What a load is to send, to which mesh, and with how many threads.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidemark_client::{Directory, Options};
use tidemark_types::{Epoch, Genesis, SubmitterId};

use super::Shard;
use crate::workload::{Collector, Manners, Trace, submitter_key};

/// A sending thread is not worth having for fewer submitters than this.
const SUBMITTERS_PER_SENDER: u32 = 5000;

/// The same for submitters with connections of their own, which all get their outcomes at once.
const CONNECTED_SUBMITTERS_PER_SENDER: u32 = 2000;

/// What to send, where and when.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// How clients reach it. One whose first validator is `v` uses the directory at `v` modulo
    /// their number, and the reader uses the first.
    pub directories: Vec<Directory>,
    /// The traffic.
    pub trace: Trace,
    /// How the clients behave.
    pub manners: Manners,
    /// What the submitters' keys are made from.
    pub seed: u64,
    /// The mesh's epoch that stands for the trace's epoch 0. It should be a second or more away.
    pub first_epoch: Epoch,
    /// The folder for the record, if one is to be kept.
    pub record: Option<PathBuf>,
    /// Which of the submitters this process plays.
    pub shard: Shard,
    /// The least number of connections to spread the requests over.
    pub connections: usize,
    /// How long a client keeps trying for a receipt.
    pub patience: Duration,
    /// How many cores the senders may keep busy.
    pub cores: usize,
}

impl Plan {
    /// A plan to play every submitter, keep no record, and leave most of the machine to the mesh.
    pub fn new(
        genesis: Arc<Genesis>,
        directories: Vec<Directory>,
        trace: Trace,
        seed: u64,
        first_epoch: Epoch,
    ) -> Self {
        Self {
            genesis,
            directories,
            trace,
            seed,
            first_epoch,
            manners: Manners::default(),
            record: None,
            shard: Shard::first_of(1),
            connections: 1,
            patience: Options::default().patience,
            cores: all_cores() / 3,
        }
    }

    pub(super) fn check(&self) -> Result<()> {
        let (spec, charter) = (&self.trace.spec, self.genesis.charter());
        ensure!(!self.directories.is_empty(), "the load needs a directory");
        ensure!(
            spec.epoch_ms == u64::from(charter.epoch_ms),
            "the trace has epochs of {} ms, but the mesh's are {} ms",
            spec.epoch_ms,
            charter.epoch_ms
        );
        ensure!(
            spec.projects <= charter.projects,
            "the trace has more projects than the mesh"
        );
        let registered = |index| {
            self.genesis.registry().key(SubmitterId(index))
                == Some(&submitter_key(self.seed, index).public())
        };
        ensure!(
            registered(0) && registered(spec.submitters.saturating_sub(1)),
            "the mesh's registry does not begin with the {} keys of seed {}; `tidemark load \
             --print-registry` lists them",
            spec.submitters,
            self.seed
        );
        Ok(())
    }

    pub(super) fn measured(&self) -> Range<Epoch> {
        self.first_epoch..Epoch(self.first_epoch.0.saturating_add(self.trace.spec.epochs))
    }

    pub(super) fn collectors(&self) -> impl Iterator<Item = Collector> {
        self.manners.collectors(self.genesis.committee().size())
    }

    /// Whether some clients have connections of their own, which no pool limits.
    pub(super) fn has_private_connections(&self) -> bool {
        self.trace.spec.await_outcomes || self.collectors().next().is_some()
    }

    /// How many sending threads to use. It depends on the number of submitters and not on the
    /// average rate, so that there are enough for a burst or a fan-out.
    pub(super) fn senders(&self) -> usize {
        let spec = &self.trace.spec;
        let each = if spec.await_outcomes {
            CONNECTED_SUBMITTERS_PER_SENDER
        } else {
            SUBMITTERS_PER_SENDER
        };
        let most = (spec.submitters / self.shard.stride() / each) as usize;
        most.min(self.cores).max(1)
    }
}

pub(super) fn all_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}
