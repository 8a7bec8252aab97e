//! Ranks the validators for the next epoch, which decides whose pick is preferred.
//!
//! The first in the order is the *favourite*, and an epoch is quickest when the favourite is honest
//! and well connected. The order affects only how soon an epoch ends. It never affects whether the
//! epoch ends, or ends safely.
//!
//! Each validator has a **handicap**: the lag, in milliseconds, of the slowest recent epoch in
//! which it was the favourite. The order is sorted by handicap, lowest first. So a faulty validator
//! can stay the favourite only by being as fast as the best honest validator is under attack.
//!
//! An epoch is *fair* if its lag is no more than the network's round trips explain. A validator
//! with no slow epoch is [`UNTRIED`] until it has been the favourite in a fair one. It is then
//! [`PROVEN`], and stays the favourite for as long as its epochs are fair. The digests of one epoch
//! report the lag of the epoch before, so a favourite is judged one batch late. While an untried
//! favourite waits to be judged, another validator stands in for it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Committee, Hash, Schedule, ValidatorId, ValidatorSet};

/// The greatest handicap. A handicap falls by one millisecond each epoch, so none lasts for ever.
const MOST_HANDICAP_MS: u32 = 3000;
/// The handicap of a validator that has not been judged, or whose handicap has worn off.
const UNTRIED: u32 = 1;
/// The handicap of a favourite whose epochs have been fair. The genesis's favourite starts with it.
const PROVEN: u32 = 0;

/// The digests that were chosen for a batch, and the validators whose picks were passed over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChosenSubset {
    /// The owner and hash of each digest, sorted by owner. There are at least a quorum of them.
    pub digests: Vec<(ValidatorId, Hash)>,
    /// Those ahead of the winner in the order, whose picks lost.
    pub skipped: ValidatorSet,
}

/// The timings that a validator reports in its digest, about the last epoch that it finished. The
/// default value reports nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hint {
    /// That epoch's favourite.
    pub favourite: Option<ValidatorId>,
    /// The time from the owner's closing its lane until it had the final batch.
    pub lag_ms: u32,
    /// The owner's round trip to its nearest quorum.
    pub distance_ms: u32,
}

/// The part of a [`Schedule`] that says whose picks are preferred.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// Every validator, the favourite first.
    pub validators: Vec<ValidatorId>,
    /// Each validator's handicap, by its number.
    pub handicaps_ms: Vec<u32>,
}

impl From<&Schedule> for Order {
    fn from(schedule: &Schedule) -> Self {
        Self {
            validators: schedule.order.clone(),
            handicaps_ms: schedule.clone().with_trouble(None).handicaps_ms,
        }
    }
}

impl ChosenSubset {
    /// The order for this batch's header, given the previous order and the hint in each agreed
    /// digest.
    ///
    /// Each figure that we take from several hints is the (f + 1)-th highest or lowest, so it lies
    /// between two honest validators' figures. Faulty validators alone can therefore make a
    /// favourite look neither slow nor fast. No validator moves forward unless others fall back.
    pub fn next_order(&self, previous: Order, hints: &[Hint], committee: Committee) -> Order {
        let Order {
            mut validators,
            mut handicaps_ms,
        } = previous;
        let favourite = validators[0];
        let distances_ms = sorted(hints.iter().map(|hint| hint.distance_ms));
        let fair_lag_ms = fair_lag_ms(distances_ms[committee.faults()]);

        // A favourite that is far from the others is demoted. We believe the distance that it
        // reports, since overstating it harms only itself. We compare it with the (f + 1)-th
        // greatest distance, which faulty validators cannot lower by claiming to be near.
        let usual_ms = distances_ms[distances_ms.len() - 1 - committee.faults()];
        let owners = self.digests.iter().map(|(owner, _)| *owner);
        let is_remote = (owners.clone().zip(hints))
            .any(|(owner, hint)| owner == favourite && is_far_beyond(hint.distance_ms, usual_ms));

        for (validator, handicap_ms) in committee.members().zip(&mut handicaps_ms) {
            let earned_ms = match reported_lag_ms(validator, hints, committee) {
                Some(lag_ms) if lag_ms > fair_lag_ms => lag_ms.min(MOST_HANDICAP_MS),
                _ if self.skipped.contains(validator) || (validator == favourite && is_remote) => {
                    fair_lag_ms.min(MOST_HANDICAP_MS)
                }
                Some(_) => PROVEN,
                None if validator == favourite && *handicap_ms == PROVEN => PROVEN,
                None => UNTRIED,
            };
            *handicap_ms = handicap_ms.saturating_sub(1).max(earned_ms);
        }

        // Among equal handicaps, validators whose digests came too late for this subset go last,
        // since they would make slow favourites.
        let prompt: ValidatorSet = owners.collect();
        let handicap_ms = |validator: &ValidatorId| handicaps_ms[validator.index()];
        validators.sort_by_key(|it| (handicap_ms(it), !prompt.contains(*it)));

        // An untried favourite steps aside until it is judged. The best stand-in is one that is
        // known to be only a little slow. If there is none, the next untried validator gets its
        // turn.
        if validators[0] == favourite && handicap_ms(&favourite) == UNTRIED {
            let passable = UNTRIED + 1..=fair_lag_ms.saturating_mul(3) / 2;
            let is_passable =
                |it: &ValidatorId| passable.contains(&handicap_ms(it)) && prompt.contains(*it);
            let next = (handicap_ms(&validators[1]) == UNTRIED).then_some(1);
            let place = validators
                .iter()
                .position(is_passable)
                .or(next)
                .unwrap_or(0);
            validators[..=place].rotate_right(1);
        }
        Order {
            validators,
            handicaps_ms,
        }
    }
}

/// The longest lag that counts as fair, for a round trip of `distance_ms`. An epoch takes five
/// one-way trips (close, digest, pick, echo and sign). The constant allows for the wait for slow
/// lanes, for the disks and for computing the batch.
pub(super) fn fair_lag_ms(distance_ms: u32) -> u32 {
    (distance_ms.saturating_mul(5) / 2).saturating_add(250)
}

/// Whether a distance is clearly worse than the usual one. A usual distance of zero is unknown.
fn is_far_beyond(distance_ms: u32, usual_ms: u32) -> bool {
    usual_ms > 0 && distance_ms.saturating_sub(usual_ms) > usual_ms / 8 + 10
}

/// The (f + 1)-th greatest lag among the hints that name this validator as the favourite, if that
/// many do.
fn reported_lag_ms(validator: ValidatorId, hints: &[Hint], committee: Committee) -> Option<u32> {
    let about = hints
        .iter()
        .filter(|hint| hint.favourite == Some(validator));
    let lags_ms = sorted(about.map(|hint| hint.lag_ms));
    lags_ms.into_iter().nth_back(committee.faults())
}

fn sorted(values: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With these, a lag of 500 ms is fair.
    const QUIET: Hint = Hint {
        favourite: None,
        lag_ms: 0,
        distance_ms: 100,
    };

    fn slow(favourite: u8, lag_ms: u32) -> Hint {
        Hint {
            favourite: Some(ValidatorId(favourite)),
            lag_ms,
            ..QUIET
        }
    }

    /// The order after 2, 0, 3, 1 and the new handicaps, given the hints of validators 0, 2 and 3.
    fn next(handicaps_ms: [u32; 4], skipped: u128, hints: [Hint; 3]) -> (Vec<u8>, Vec<u32>) {
        let digests = [0, 2, 3]
            .map(|owner| (ValidatorId(owner), Hash::ZERO))
            .into();
        let outcome = ChosenSubset {
            digests,
            skipped: ValidatorSet(skipped),
        };
        let validators = [2, 0, 3, 1].map(ValidatorId).into();
        let previous = Order {
            validators,
            handicaps_ms: handicaps_ms.into(),
        };
        let order = outcome.next_order(previous, &hints, Committee::new(4).unwrap());
        (
            order
                .validators
                .iter()
                .map(|validator| validator.0)
                .collect(),
            order.handicaps_ms,
        )
    }

    #[test]
    fn a_proven_favourite_keeps_its_seat_while_its_lags_are_fair() {
        for hint in [QUIET, slow(2, 500)] {
            assert_eq!(
                next([0; 4], 0, [hint; 3]),
                (vec![2, 0, 3, 1], vec![1, 1, 0, 1])
            );
        }
    }

    #[test]
    fn an_untried_favourite_gives_way_until_its_epoch_is_found_fair() {
        assert_eq!(next([1; 4], 0, [QUIET; 3]), (vec![0, 2, 3, 1], vec![1; 4]));
        assert_eq!(
            next([1; 4], 0, [slow(0, 500); 3]),
            (vec![0, 2, 3, 1], vec![0, 1, 1, 1])
        );
    }

    #[test]
    fn one_that_is_known_to_be_only_a_little_slow_stands_in_before_one_that_is_untried() {
        assert_eq!(next([1, 601, 1, 751], 0, [QUIET; 3]).0, [3, 2, 0, 1]);
        assert_eq!(next([1, 601, 1, 752], 0, [QUIET; 3]).0, [0, 2, 1, 3]);
    }

    #[test]
    fn liars_alone_can_neither_accuse_nor_excuse() {
        let accusing = Hint {
            distance_ms: 0,
            ..slow(0, u32::MAX)
        };
        assert_eq!(
            next([1; 4], 0, [accusing, slow(0, 400), slow(0, 400)]).1,
            [0, 1, 1, 1]
        );
        let excusing = Hint {
            distance_ms: u32::MAX,
            ..slow(0, 0)
        };
        let after = next([1; 4], 0, [excusing, slow(0, 700), slow(0, 800)]);
        assert_eq!(after.1, [700, 1, 1, 1]);
        assert_eq!(next([1; 4], 0, [slow(0, 0), QUIET, QUIET]).1, [1; 4]);
    }

    #[test]
    fn a_slow_favourite_serves_again_if_the_others_were_slower() {
        let after = next([0, 901, 801, 1001], 0, [slow(0, 700); 3]);
        assert_eq!(after, (vec![0, 2, 1, 3], vec![700, 900, 800, 1000]));
        assert_eq!(
            next([901, 901, 801, 901], 0, [QUIET; 3]).0[0],
            2,
            "the best takes no turns"
        );
    }

    #[test]
    fn those_who_were_passed_over_fall_back_at_once() {
        assert_eq!(
            next([0; 4], 0b0101, [QUIET; 3]),
            (vec![3, 1, 2, 0], vec![500, 1, 500, 1])
        );
    }

    #[test]
    fn a_favourite_that_is_far_from_a_quorum_falls_back_and_nobody_else_does() {
        let far = Hint {
            distance_ms: 150,
            ..QUIET
        };
        assert_eq!(next([0; 4], 0, [QUIET, far, QUIET]).0, [0, 3, 1, 2]);
        assert_eq!(next([0; 4], 0, [far, QUIET, QUIET]).0, [2, 0, 3, 1]);
    }

    #[test]
    fn one_whose_digest_was_not_agreed_does_not_get_the_next_turn() {
        let digests = [1, 2, 3]
            .map(|owner| (ValidatorId(owner), Hash::ZERO))
            .into();
        let outcome = ChosenSubset {
            digests,
            skipped: ValidatorSet::EMPTY,
        };
        let previous = Order {
            validators: [2, 0, 3, 1].map(ValidatorId).into(),
            handicaps_ms: vec![1; 4],
        };
        let order = outcome.next_order(previous, &[QUIET; 3], Committee::new(4).unwrap());
        assert_eq!(order.validators, [3, 2, 1, 0].map(ValidatorId));
    }

    #[test]
    fn an_outage_is_not_held_against_a_favourite_for_ever() {
        assert_eq!(
            next([0; 4], 0, [slow(0, u32::MAX); 3]).1[0],
            MOST_HANDICAP_MS
        );
    }
}
