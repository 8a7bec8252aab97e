//! Keeps the votes that were refused for want of a quorum, in case one returns before their cutoff.
//! By then their clients may have given up, or be waiting to try again.
//!
//! A client may have left its vote with many validators, who must not all pack it. So each validator
//! sweeps the [`Ring`] from its own starting point, at first so slowly that the first to reach a vote has shown
//! it to the others before they do. What is left has few holders, so the sweep then speeds up.

use std::collections::BTreeMap;
use std::ops::Deref;

use tidemark_types::{Bundle, Epoch, Submission};

use crate::Ring;

/// The most submissions that are kept. They take about 25 MB.
const MOST: usize = 131_072;

/// The bundles of the epoch in progress that are on standby. Their signatures have not been checked.
#[derive(Default)]
pub struct Standby {
    epoch: Epoch,
    /// By their places in the ring, and then by signature. Each has whether its request asked to keep a
    /// first hash.
    bundles: BTreeMap<(u32, [u8; 64]), (Bundle, bool)>,
    size: usize,
    /// When the sweep began.
    since: Option<u64>,
}

impl Standby {
    /// Whether it has nothing for this epoch, which is in progress. What it had for any other is dropped.
    pub fn is_empty_in(&mut self, epoch: Epoch) -> bool {
        if self.epoch != epoch {
            *self = Self {
                epoch,
                ..Self::default()
            };
        }
        self.bundles.is_empty()
    }

    /// Keeps a bundle, if it is for the epoch in progress. When there are too many, those go that our
    /// sweep would reach last.
    pub fn keep(
        &mut self,
        now: Epoch,
        ring: Ring,
        bundle: &Bundle<impl Deref<Target = [Submission]>>,
        keeps_first: bool,
    ) {
        self.is_empty_in(now);
        if bundle.epoch() == now {
            let key = (ring.place(bundle.submitter()), bundle.signature().0);
            let kept = self.bundles.entry(key).or_insert_with(|| {
                self.size += bundle.len();
                (bundle.shared(), false)
            });
            kept.1 |= keeps_first;
        }
        while self.size > MOST
            && let Some((_, (last, _))) = self.bundles.pop_last()
        {
            self.size -= last.len();
        }
    }

    /// Notes that nothing can be packed, so that the sweep begins again.
    pub fn pause(&mut self) {
        self.since = None;
    }

    /// Takes the next bundle that the sweep has reached. `lap_ms` is how long a parcel takes to be seen
    /// by the other validators. The first lap reaches the next lane's starting point, the second passes two
    /// more, the third three, and so on.
    pub fn next_due(&mut self, now: u64, ring: Ring, lap_ms: u64) -> Option<(Bundle, bool)> {
        let swept_ms = now - *self.since.get_or_insert(now);
        let laps = swept_ms as f64 / lap_ms.max(1) as f64;
        let reached = f64::from(ring.spacing) * laps * (laps + 1.0) / 2.0;
        let next = self.bundles.first_entry()?;
        let due = (f64::from(next.key().0) < reached).then(|| next.remove())?;
        self.size -= due.0.len();
        Some(due)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidemark_types::{Claim, Hash, ProjectId, Signature, SubmitterId, ValidatorId};

    use super::*;

    fn vote(submitter: u32, epoch: u64) -> Bundle {
        let claim = Claim {
            project: ProjectId(0),
            epoch: Epoch(epoch),
            submitter: SubmitterId(submitter),
            hash: Hash::ZERO,
        };
        let signature = Signature([0; 64]);
        Submission { claim, signature }.into()
    }

    #[test]
    fn validators_that_all_hold_the_same_votes_take_each_once_in_the_first_lap() {
        let mut taken = Vec::new();
        for lane in 0..4 {
            let (ring, mut standby) = (Ring::new(ValidatorId(lane), 4), Standby::default());
            (0..2000).for_each(|it| standby.keep(Epoch(1), ring, &vote(it % 1000, 1), false));
            assert!(standby.next_due(500, ring, 100).is_none());
            taken.extend(std::iter::from_fn(|| standby.next_due(600, ring, 100)));
        }
        let submitters = BTreeSet::from_iter(taken.iter().map(|it| it.0.submitter()));
        assert_eq!((taken.len(), submitters.len()), (1000, 1000));
    }

    #[test]
    fn one_validator_of_twenty_five_that_alone_holds_votes_has_taken_all_in_seven_laps() {
        let (ring, mut standby) = (Ring::new(ValidatorId(3), 25), Standby::default());
        (0..1000).for_each(|it| standby.keep(Epoch(1), ring, &vote(it, 1), false));
        assert!(standby.next_due(500, ring, 100).is_none());
        while standby.next_due(1200, ring, 100).is_some() {}
        assert!(standby.is_empty_in(Epoch(1)));
    }

    #[test]
    fn a_vote_keeps_a_first_hash_only_if_a_request_with_it_asked() {
        for (asks, keeps_first) in [([false; 3], false), ([false, true, false], true)] {
            let (ring, mut standby) = (Ring::new(ValidatorId(0), 4), Standby::default());
            for asks in asks {
                standby.keep(Epoch(1), ring, &vote(0, 1), asks);
            }
            standby.next_due(0, ring, 100);
            assert_eq!(standby.next_due(900, ring, 100).unwrap().1, keeps_first);
        }
    }

    #[test]
    fn it_keeps_a_bounded_number_of_votes_and_none_past_their_cutoff() {
        let (ring, mut standby) = (Ring::new(ValidatorId(0), 4), Standby::default());
        for epoch in [0, 2] {
            standby.keep(Epoch(1), ring, &vote(0, epoch), false);
        }
        assert!(standby.is_empty_in(Epoch(1)));
        (0..=MOST as u32).for_each(|it| standby.keep(Epoch(1), ring, &vote(it, 1), false));
        assert_eq!((standby.size, standby.bundles.len()), (MOST, MOST));
        assert!(standby.is_empty_in(Epoch(2)));
    }
}
