//! Clients that send to many validators at once would bring gossip amplification back.
//!
//! So each validator notes the lanes in which a submitter's submissions turn up together: its
//! *crowd*. One lane of the crowd, the same by everyone's reckoning, packs at once. The others wait a
//! moment, by when they hold that lane's copy and need not pack their own.
//!
//! Liars can make up a crowd for any submitter, by copying what they see. What they cannot do is
//! deliver a copy of a submission that they were never sent. So a crowd is *proven* once waiting for
//! it has paid off, and only a small share of submissions are made to wait for an unproven one. A
//! lane that has kept a submitter waiting is not waited for again on its behalf, and nobody waits
//! past the cutoff.

use std::mem;

use foldhash::HashMap;
use tidemark_types::{Epoch, SubmitterId, ValidatorId, ValidatorSet};

use crate::context::Context;

/// What it costs to wait for an unproven crowd. Each submission earns 1, so at most one in this many
/// waits in vain.
const TRIAL_COST: u64 = 256;

/// At most one entry for each submitter in the registry.
#[derive(Default)]
pub(super) struct Crowds {
    by_submitter: HashMap<SubmitterId, Crowd>,
    /// What may be spent on waiting for unproven crowds.
    budget: u64,
}

#[derive(Default)]
struct Crowd {
    /// The lanes, as of the last epoch in which there was more than one.
    lanes: ValidatorSet,
    /// The most lanes that held a single submission in that epoch.
    widest: usize,
    seen: Epoch,
    passed_over: ValidatorSet,
    proven: bool,
    /// Whether it has ever been proven. Liars' own submitters can earn us a reward only once each.
    rewarded: bool,
}

impl Crowds {
    pub fn observe(&mut self, epoch: Epoch, overlaps: Vec<(SubmitterId, ValidatorSet)>) {
        for (submitter, lanes) in overlaps {
            let crowd = self.by_submitter.entry(submitter).or_default();
            // A new overlap means that the old crowd no longer prevents them.
            crowd.lanes = if epoch > crowd.seen {
                lanes
            } else {
                crowd.lanes | lanes
            };
            crowd.widest = if epoch > crowd.seen {
                lanes.len()
            } else {
                crowd.widest.max(lanes.len())
            };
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
        ((crowd.lanes & present) - crowd.passed_over)
            .iter()
            .min_by_key(rank)
    }

    /// Notes that so many more submissions have come. The budget never saves up more than a trial for
    /// each crowd.
    pub fn earn(&mut self, amount: u64) {
        self.budget = (self.budget + amount).min(TRIAL_COST * self.by_submitter.len() as u64);
    }

    /// Whether a submission may start to wait for its crowd. Liars and the one honest lane that they
    /// copied are at most f + 1, so a larger crowd needs no trial.
    pub fn may_wait(&mut self, cx: &Context, submitter: SubmitterId) -> bool {
        let is_real = |crowd: &Crowd| crowd.proven || crowd.widest > cx.committee().faults() + 1;
        self.by_submitter.get(&submitter).is_some_and(is_real)
            || self
                .budget
                .checked_sub(TRIAL_COST)
                .map(|left| self.budget = left)
                .is_some()
    }

    /// Notes that a submission waited, and another lane's copy came. A trial that succeeds pays for
    /// two more, so real crowds are all proven within a few round trips.
    pub fn prove(&mut self, submitter: SubmitterId) {
        let crowd = self.by_submitter.entry(submitter).or_default();
        if !mem::replace(&mut crowd.proven, true) {
            let trials = if mem::replace(&mut crowd.rewarded, true) {
                1
            } else {
                2
            };
            self.earn(trials * TRIAL_COST);
        }
    }

    /// Notes that a lane did not pack for a submitter in time. If more than f have not, some of them
    /// were only slow, so the list starts again.
    pub fn pass_over(&mut self, cx: &Context, submitter: SubmitterId, lane: ValidatorId) {
        let Crowd {
            passed_over,
            proven,
            ..
        } = self.by_submitter.entry(submitter).or_default();
        *proven = false;
        if passed_over.insert(lane) && passed_over.len() > cx.committee().faults() {
            *passed_over = ValidatorSet::of(lane);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Network;

    /// A thousand submitters, each with a crowd of so many lanes.
    fn crowds_of(lanes: u32) -> Crowds {
        let (mut crowds, lanes) = (Crowds::default(), ValidatorSet((1 << lanes) - 1));
        crowds.observe(
            Epoch(0),
            (0..1000).map(|id| (SubmitterId(id), lanes)).collect(),
        );
        crowds
    }

    fn waiting(crowds: &mut Crowds, cx: &Context) -> Vec<SubmitterId> {
        (0..1000)
            .map(SubmitterId)
            .filter(|submitter| crowds.may_wait(cx, *submitter))
            .collect()
    }

    #[test]
    fn few_submissions_wait_for_a_crowd_that_liars_could_have_made_up() {
        let (cx, mut crowds) = (&Network::of(25).context(), crowds_of(9));
        crowds.earn(1000);
        assert_eq!(waiting(&mut crowds, cx).len(), 3);
        assert_eq!(waiting(&mut crowds_of(10), cx).len(), 1000);
    }

    #[test]
    fn real_crowds_are_all_proven_within_ten_rounds_of_trials() {
        let (cx, mut crowds) = (&Network::of(25).context(), crowds_of(3));
        crowds.earn(TRIAL_COST);
        for _ in 0..10 {
            waiting(&mut crowds, cx)
                .into_iter()
                .for_each(|submitter| crowds.prove(submitter));
        }
        assert_eq!(waiting(&mut crowds, cx).len(), 1000);
    }
}
