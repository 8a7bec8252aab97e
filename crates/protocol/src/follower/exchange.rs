//! What the follower and the rest of the process tell each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Epoch, FinalBatch, Handover, SignedAmendment, ValidatorId, ValidatorSet};

use crate::job::Job;
use crate::query::Source;
use crate::{Mark, OldBatch, Query, Server};

/// What the follower has decided, for the process to carry out.
#[derive(Default)]
pub(crate) struct Findings {
    /// New links of the chain, which go to the disk and to every seat.
    pub handovers: Vec<Handover>,
    pub batches: Vec<Arc<FinalBatch>>,
    /// Amendments that the chain names and the disk holds. A seat may lack those that another fetched.
    pub amendments: Vec<Arc<SignedAmendment>>,
    pub old_batches: Vec<Vec<OldBatch>>,
    /// The requests for batches that the seats should send: the era, the peer and the first epoch.
    pub asks: Vec<(u64, ValidatorId, Epoch)>,
    pub queries: Vec<(Server, Query)>,
    pub introductions: Vec<(u64, ValidatorId)>,
    /// The peers that sent something false, with their eras.
    pub blamed: Vec<(u64, ValidatorId)>,
    pub jobs: Vec<Job>,
    pub marks: Vec<Mark>,
}

/// How the process's seats are doing.
pub(crate) struct Seating {
    /// The peers of each seat, by era.
    pub peers: Vec<(u64, ValidatorSet)>,
    /// Whether a seat in the next epoch's era is voting with a quorum. If not, peers cannot be
    /// relied on: their era may have ended while we were away.
    pub is_voting: bool,
    /// Whether a seat has lost its disk. It counts among the f until it votes, so it skips at once.
    pub is_recovering: bool,
    /// How long a quorum of peers may take to answer.
    pub patience_ms: u64,
    /// The usual round trip to each peer, where that has been measured.
    pub round_trips: BTreeMap<Source, u64>,
}
