//! What keeps a new disk `recovering` after it has begun to vote.
//!
//! Once it stops saying so, the next disk may go. So it must not stop while it lacks anything that is
//! *scarce*: held by at most f others. The protocol judges that for whole batches, by heartbeats.
//! [`refilling`](crate::refilling) does for the *remains*, which are the outlines of older batches and the
//! attestations of retired keys.

use std::ops::Range;

use tidemark_protocol::ProcessStatus;
use tidemark_types::Epoch;

#[derive(Clone, Default)]
pub struct Refill {
    lacks_scarce_batch: bool,
    /// Whether attestations count. After a rescue they do not: every member must answer for those, so one
    /// that is absent would keep the whole mesh unready.
    pub needs_attestations: bool,
    /// Outlines from this epoch on are not scarce. While it is `None`, remains do not count.
    pub plentiful_from: Option<Epoch>,
    /// The runs of outlines that enough validators have said that they lack.
    pub lost_outlines: Vec<Range<u64>>,
    /// Whether, since this start, it has been found to lack no scarce remains.
    pub has_remains: bool,
}

impl Refill {
    pub fn update(&mut self, process: &ProcessStatus) {
        self.lacks_scarce_batch = process.lacks_scarce_batch;
        self.needs_attestations = process.has_sat_out;
        self.plentiful_from = process.plentiful_from;
    }

    pub fn awaits_remains(&self) -> bool {
        self.plentiful_from.is_some() && !self.has_remains
    }

    /// Whether a disk that is being refilled may lack something scarce.
    pub fn is_short(&self) -> bool {
        self.lacks_scarce_batch || self.awaits_remains()
    }
}
