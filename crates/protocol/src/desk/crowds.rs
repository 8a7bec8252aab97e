//! Clients that send to many validators at once would bring gossip amplification back.
//!
//! So each validator notes the lanes in which a submitter's submissions turn up together: its
//! *crowd*. One lane of the crowd, the same by everyone's reckoning, packs at once. The others wait a
//! moment, by when they hold that lane's copy and need not pack their own.
//!
//! Liars can join any crowd, by copying what they see. So a lane that has kept a submitter waiting
//! is never waited for again on its behalf, and nobody waits past the cutoff.

use foldhash::HashMap;
use tidemark_types::{Epoch, SubmitterId, ValidatorId, ValidatorSet};

use crate::context::Context;

/// At most one entry for each submitter in the registry.
#[derive(Default)]
pub(super) struct Crowds {
    by_submitter: HashMap<SubmitterId, Crowd>,
}

#[derive(Default)]
struct Crowd {
    /// The lanes, as of the last epoch in which there was more than one.
    lanes: ValidatorSet,
    seen: Epoch,
    passed_over: ValidatorSet,
}

impl Crowds {
    pub fn observe(&mut self, epoch: Epoch, overlaps: Vec<(SubmitterId, ValidatorSet)>) {
        for (submitter, lanes) in overlaps {
            let crowd = self.by_submitter.entry(submitter).or_default();
            // A new overlap means that the old crowd no longer prevents them.
            crowd.lanes = if epoch > crowd.seen { lanes } else { crowd.lanes | lanes };
            crowd.seen = epoch.max(crowd.seen);
        }
    }

    /// Which of the `present` lanes should pack for this submitter first, if it has a crowd.
    pub fn first(
        &self,
        submitter: SubmitterId,
        epoch: Epoch,
        present: ValidatorSet,
    ) -> Option<ValidatorId> {
        // One ranking serves all crowds, so a few lanes pack for everyone, and there are few parcels
        // whose acks the others must borrow. It is scrambled anew each epoch, to share the work.
        let rank = |lane: &ValidatorId| {
            let mixed = (epoch.0 << 8 | u64::from(lane.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let crowd = self.by_submitter.get(&submitter)?;
        ((crowd.lanes & present) - crowd.passed_over).iter().min_by_key(rank)
    }

    /// Notes that a lane did not pack for a submitter in time. If more than f have not, some of them
    /// were only slow, so the list starts again.
    pub fn pass_over(&mut self, cx: &Context, submitter: SubmitterId, lane: ValidatorId) {
        let passed_over = &mut self.by_submitter.entry(submitter).or_default().passed_over;
        if passed_over.insert(lane) && passed_over.len() > cx.committee().faults() {
            *passed_over = ValidatorSet::of(lane);
        }
    }
}
