//! The cutoff: closing our lane and sealing our digest, with no wait for a straggler and no
//! dependence on any one clock.

use std::sync::Arc;

use tidemark_types::{Schedule, ValidatorSet};

use super::OpenEpoch;
use crate::context::Context;
use crate::evidence::Dossier;
use crate::subset::{Hint, patience_ms};
use crate::{Digest, Event, Mark, Message, Stage};

#[derive(Default)]
pub(super) struct Cutoff {
    /// When our own lane closed.
    closed_at: Option<u64>,
    /// When a quorum of closed lanes were held in full.
    quorum_at: Option<u64>,
    /// The lanes still open when the grace that followed ran out, whether or not we waited for them.
    tardy: ValidatorSet,
}

/// When to seal a digest, and what it carries besides its tips.
pub(crate) struct Sealing<'a> {
    /// The lanes worth the grace: those that are reachable, and were not tardy last time.
    pub expected: ValidatorSet,
    pub dossier: &'a Dossier,
    pub schedule: &'a Schedule,
    pub hint: Hint,
}

impl OpenEpoch {
    /// Whether the epoch is over: by our clock, or by an honest validator's.
    pub fn has_ended(&self, cx: &mut Context) -> bool {
        cx.due_by_clock(cx.genesis.cutoff_ms(self.epoch))
            || self.closed.len() > cx.committee().faults()
    }

    /// Whether our lane can take more in this epoch.
    pub fn is_packing(&self, cx: &Context) -> bool {
        !self.closed.contains(cx.me) && self.sealed.is_none()
    }

    /// Tells the subset whose picks are still worth waiting for.
    pub fn be_patient(&mut self, cx: &mut Context, reachable: ValidatorSet, distance_ms: u64) {
        let deadline = self.cutoff.closed_at.map(|closed_at| closed_at + patience_ms(distance_ms));
        let is_over = deadline.is_some_and(|deadline| cx.due(deadline));
        self.subset.wait_for(if is_over { ValidatorSet::EMPTY } else { reachable });
    }

    /// How long ago our lane closed, or zero if it is open.
    pub fn since_close_ms(&self, cx: &Context) -> u64 {
        self.cutoff.closed_at.map_or(0, |closed_at| cx.now - closed_at)
    }

    /// The lanes that were seen not to close within the grace.
    pub fn tardy(&self) -> ValidatorSet {
        self.cutoff.tardy
    }

    /// Seals the digest when its time has come. A `silent` lane counts as closed once the epoch ends.
    pub fn seal_if_due(&mut self, cx: &mut Context, silent: bool, sealing: &Sealing) {
        if !(self.closed.contains(cx.me) || silent && self.has_ended(cx)) {
            return;
        }
        let closed_at = *self.cutoff.closed_at.get_or_insert_with(|| {
            cx.report(Event::Stage(self.epoch, Stage::Closed));
            cx.now
        });
        if self.closed.len() >= cx.committee().quorum() {
            let grace_end = *self.cutoff.quorum_at.get_or_insert(cx.now) + cx.tuning.grace_ms;
            if cx.now <= grace_end {
                self.cutoff.tardy = cx.committee().everyone() - self.closed;
            }
            if self.sealed.is_none()
                && (sealing.expected.is_subset(self.closed) || cx.due(grace_end))
            {
                self.seal(cx, sealing);
            }
        } else if self.sealed.is_none()
            && cx.due(closed_at + u64::from(cx.genesis.charter().epoch_ms) / 2)
        {
            // Sealing early is always safe, and after a rescue a quorum of lanes may never close.
            cx.mark(Mark::SealedAlone);
            self.seal(cx, sealing);
        }
    }

    fn seal(&mut self, cx: &mut Context, sealing: &Sealing) {
        let digest = Digest {
            epoch: self.epoch,
            owner: cx.me,
            tips: self.lanes.iter().map(|lane| lane.tip()).collect(),
            clock: cx.genesis.epoch_at(cx.unix_ms),
            hint: sealing.hint,
            evidence: sealing.dossier.unpunished(self.epoch, sealing.schedule, &cx.limits()),
        };
        let signed = Arc::new(digest.sign(&cx.genesis, &cx.key));
        // All that it lists is held, so this same step offers it to the subset and writes it down.
        self.list(cx, cx.me, signed.clone());
        cx.broadcast(Message::Digest(signed.clone()));
        cx.report(Event::Stage(self.epoch, Stage::Sealed));
        self.sealed = Some(signed);
        self.repeat_at = Some(cx.now + cx.tuning.repeat_ms);
    }
}
