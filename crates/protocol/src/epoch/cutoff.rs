//! When to seal our digest: late enough to list every honest lane in full, and with no wait that a
//! straggler or a liar can stretch.

use tidemark_types::{Epoch, ValidatorSet};

use crate::context::Context;
use crate::event::{Event, Mark, Stage};

/// For how many graces more a lane that came in time may keep the digest waiting for our own checks.
const GRACES_FOR_CHECKS: u64 = 3;

#[derive(Default)]
pub(super) struct Cutoff {
    /// When our own lane closed.
    closed_at: Option<u64>,
    /// When a quorum of lanes had closed as well.
    quorum_at: Option<u64>,
    /// When the grace for the remaining lanes ends. It is set once a quorum of lanes have closed.
    deadline: Option<u64>,
    /// The lanes still open when the grace ran out, whether or not we waited for them.
    closed_late: ValidatorSet,
}

/// How far the lanes have got.
pub(super) struct Closings {
    /// Those worth the grace: they are reachable, and were not tardy in the last epoch.
    pub expected: ValidatorSet,
    /// Those whose closing parcel has come.
    pub arrived: ValidatorSet,
    /// Those that are held up to it.
    pub held: ValidatorSet,
    /// Those of which, besides, no parcel still waits for a check.
    pub judged: ValidatorSet,
}

impl Cutoff {
    pub fn closed_at(&self) -> Option<u64> {
        self.closed_at
    }

    pub fn closed_late(&self) -> ValidatorSet {
        self.closed_late
    }

    /// Whether a quorum of lanes have closed, and ours has.
    pub fn is_in_grace(&self) -> bool {
        self.deadline.is_some()
    }

    /// Notes that our own lane is closed.
    pub fn close(&mut self, cx: &mut Context, epoch: Epoch) {
        self.closed_at.get_or_insert_with(|| {
            cx.report(Event::Stage(epoch, Stage::Closed));
            cx.now
        });
    }

    /// Whether it is time to seal. `distance_ms` is the round trip to a quorum.
    pub fn is_due(&mut self, cx: &mut Context, lanes: &Closings, distance_ms: u64) -> bool {
        let Some(closed_at) = self.closed_at else {
            return false;
        };
        if lanes.held.len() < cx.committee().quorum() {
            // Sealing early is always safe, and after a rescue a quorum of lanes may never close.
            let alone = cx.due(closed_at + cx.epoch_ms() / 2);
            if alone {
                cx.mark(Mark::SealedAlone);
            }
            return alone;
        }
        // Liars that close early make up a quorum with the nearest honest lanes. The farthest one
        // still gets the time that its closing parcel needs to travel.
        let grace_ms = cx.tuning.grace_ms;
        let quorum_at = *self.quorum_at.get_or_insert(cx.now);
        // The distance is read afresh each time. While honest peers are out of reach, liars choose it.
        let deadline = quorum_at.max(closed_at + distance_ms * 3 / 4) + grace_ms;
        self.deadline = Some(deadline);
        self.note_arrivals(cx, lanes.arrived);
        (lanes.expected.is_subset(lanes.arrived) || cx.due(deadline))
            && (lanes.arrived.is_subset(lanes.judged)
                || cx.due(deadline + GRACES_FOR_CHECKS * grace_ms))
    }

    /// Notes which lanes have closed in time. One that we did not wait for can earn its place back.
    pub fn note_arrivals(&mut self, cx: &Context, arrived: ValidatorSet) {
        if self.deadline.is_some_and(|deadline| cx.now <= deadline) {
            self.closed_late = cx.committee().everyone() - arrived;
        }
    }
}
