//! What keeps a new disk `recovering` after it has begun to vote.
//!
//! Once it stops saying so, the next disk may go. So it must not stop while it lacks anything that is
//! *scarce*: held by at most f others. The protocol judges that for whole batches, by heartbeats.
//! The validator's process does so for the *remains*, which are the outlines of older batches and the
//! attestations of retired keys.

use std::ops::Range;

use tidemark_protocol::ProcessStatus;
use tidemark_types::{Epoch, PublicKey};

/// What a new disk is known to lack.
#[derive(Clone, Default)]
pub struct Refill {
    lacks_scarce_batch: bool,
    has_sat_out: bool,
    /// The peers that we hear, once we have waited a while for the rest.
    pub present: Option<Vec<PublicKey>>,
    /// The members that have yet to be asked for some attestation from before a rescue, if that is known.
    pub unasked: Option<Vec<PublicKey>>,
    /// Whether it has been found to lack no scarce outline.
    pub has_outlines: bool,
    /// Outlines from this epoch on are not scarce. While it is `None`, remains do not count.
    pub plentiful_from: Option<Epoch>,
    /// The runs of outlines that enough validators have said that they lack.
    pub lost_outlines: Vec<Range<u64>>,
    /// Whether, since this start, it has been found to lack no scarce remains.
    pub has_remains: bool,
}

impl Refill {
    /// Takes what the protocol has found.
    pub fn update(&mut self, process: &ProcessStatus) {
        self.lacks_scarce_batch = process.lacks_scarce_batch;
        self.has_sat_out = process.has_sat_out;
        self.present.clone_from(&process.present);
        self.plentiful_from = process.plentiful_from;
    }

    /// Whether remains count, and some scarce ones may be missing.
    pub fn awaits_remains(&self) -> bool {
        self.plentiful_from.is_some() && !self.has_remains
    }

    /// Whether a disk that is being refilled may lack something scarce.
    pub fn is_short(&self) -> bool {
        self.lacks_scarce_batch || self.awaits_remains() && !self.awaits_only_absentees()
    }

    /// A member that is down counts among the f itself. Were the rescued to wait for it, the whole mesh
    /// could be unready.
    fn awaits_only_absentees(&self) -> bool {
        let (Some(unasked), Some(present)) = (&self.unasked, &self.present) else {
            return false;
        };
        !self.has_sat_out && self.has_outlines && !unasked.iter().any(|it| present.contains(it))
    }
}
