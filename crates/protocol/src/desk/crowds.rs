//! Clients that send to many validators at once would bring gossip amplification back.
//!
//! So each validator notes the lanes in which a submitter's submissions turn up together, its
//! crowd. One lane of the crowd, the same by everyone's reckoning, packs at once. The others wait a
//! moment, by when they hold that lane's copy and need not pack their own.

use foldhash::HashMap;
use tidemark_types::{Epoch, SubmitterId, ValidatorId, ValidatorSet};

/// At most one entry for each submitter in the registry.
#[derive(Default)]
pub(super) struct Crowds {
    /// The crowd, as of the last epoch in which there was one.
    by_submitter: HashMap<SubmitterId, (Epoch, ValidatorSet)>,
}

impl Crowds {
    pub fn observe(&mut self, epoch: Epoch, overlaps: Vec<(SubmitterId, ValidatorSet)>) {
        for (submitter, lanes) in overlaps {
            let (seen, crowd) = self.by_submitter.entry(submitter).or_insert((epoch, lanes));
            // A new overlap means that the old crowd no longer prevents them.
            *crowd = if epoch > *seen { lanes } else { *crowd | lanes };
            *seen = epoch.max(*seen);
        }
    }

    /// Whether another of the `present` lanes should pack for this submitter first.
    pub fn defers(
        &self,
        submitter: SubmitterId,
        epoch: Epoch,
        me: ValidatorId,
        present: ValidatorSet,
    ) -> bool {
        // One ranking serves all crowds, so a few lanes pack for everyone, and there are few parcels
        // whose acks the others must borrow. It is scrambled anew each epoch, to share the work.
        let rank = |lane: &ValidatorId| {
            let mixed = (epoch.0 << 8 | u64::from(lane.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let crowd = self.by_submitter.get(&submitter).map(|(_, crowd)| *crowd & present);
        crowd.and_then(|crowd| crowd.iter().min_by_key(rank)).is_some_and(|first| first != me)
    }
}
