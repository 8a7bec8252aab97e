//! Keeps the votes that were refused for want of a quorum, in case one returns before their cutoff.
//! By then their clients may have given up, or be waiting to try again.
//!
//! A client may have left its vote with many validators, who must not all pack it. So each validator
//! sweeps the [`Ring`] from its own starting point, at first so slowly that the first to reach a vote has shown
//! it to the others before they do. What is left has few holders, so the sweep then speeds up.

use std::collections::BTreeMap;
use std::ops::Deref;

use foldhash::HashMap;
use tidemark_types::{Bundle, Epoch, Submission, SubmitterId};

use crate::Ring;

/// The most submissions that are kept. They take about 25 MB.
const MOST: usize = 131_072;
/// Up to this many are kept unchecked. If all are forged, they hold up the sweep for a third of a second.
const MOST_UNCHECKED: usize = 4096;

/// A bundle's epoch, its place in the ring, and its signature.
type Key = (Epoch, u32, [u8; 64]);

/// The bundles that are on standby, for the epoch in progress or for the next.
#[derive(Default)]
pub struct Standby {
    epoch: Epoch,
    /// Each has whether its request asked to keep a first hash.
    bundles: BTreeMap<Key, (Bundle, bool)>,
    size: usize,
    /// How many submissions each submitter is known to have signed.
    proved: HashMap<(Epoch, SubmitterId), u32>,
    /// When the sweep began.
    since: Option<u64>,
}

fn key(ring: Ring, bundle: &Bundle<impl Deref<Target = [Submission]>>) -> Key {
    let place = ring.place(bundle.submitter());
    (bundle.epoch(), place, bundle.signature().0)
}

impl Standby {
    /// Whether it has nothing for this epoch, which is in progress. What it had for earlier ones is dropped.
    pub fn is_empty_in(&mut self, epoch: Epoch) -> bool {
        if self.epoch != epoch {
            self.bundles.retain(|key, _| key.0 == epoch);
            self.proved.retain(|key, _| key.0 == epoch);
            self.size = self.bundles.values().map(|it| it.0.len()).sum();
            (self.epoch, self.since) = (epoch, None);
        }
        (self.bundles.first_key_value()).is_none_or(|(key, _)| key.0 != epoch)
    }

    /// Whether a stranger's bundle must be checked before it is kept, since it could take another's place.
    pub fn needs_proof(&self, ring: Ring, bundle: &Bundle<&[Submission]>) -> bool {
        match self.bundles.get(&key(ring, bundle)) {
            Some((twin, _)) => **twin != **bundle,
            None => self.size + bundle.len() > MOST_UNCHECKED,
        }
    }

    /// Counts a genuine bundle against its submitter's allowance. Returns whether it may be kept.
    pub fn prove(&mut self, ring: Ring, bundle: &Bundle, allowance: u32) -> bool {
        if let Some((twin, _)) = self.bundles.get(&key(ring, bundle)) {
            if **twin == **bundle {
                return true;
            }
            // It is a forgery, by someone who has seen this signature.
            self.size -= twin.len();
            self.bundles.remove(&key(ring, bundle));
        }
        let count = self.proved.entry((bundle.epoch(), bundle.submitter()));
        let count = count.or_default();
        *count += bundle.len() as u32;
        *count <= allowance
    }

    /// Keeps a bundle, if it is for the epoch in progress or the next. When there are too many, those go
    /// that our sweep would reach last.
    pub fn keep(
        &mut self,
        now: Epoch,
        ring: Ring,
        bundle: &Bundle<impl Deref<Target = [Submission]>>,
        keeps_first: bool,
    ) {
        self.is_empty_in(now);
        if (now..=now.next()).contains(&bundle.epoch()) {
            let kept = self.bundles.entry(key(ring, bundle)).or_insert_with(|| {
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
        let is_due = next.key().0 == self.epoch && f64::from(next.key().1) < reached;
        let due = is_due.then(|| next.remove())?;
        self.size -= due.0.len();
        self.proved.remove(&(self.epoch, due.0.submitter()));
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
