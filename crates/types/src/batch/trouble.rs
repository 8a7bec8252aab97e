//! Which results stand in an epoch that may have lost votes.
//!
//! In an outage or an overload only some votes get through, and their majority need not be that of all the
//! votes that were sent. Nobody can count what never arrived, but only registered keys can vote. So the
//! keys that are absent show how much may be missing, and a hash stands only if its lead is too large
//! for that to explain. journal/troubled-epochs.md has the alternatives.

use borsh::{BorshDeserialize, BorshSerialize};

/// A lead must be this many standard deviations above what random losses would make of a tie.
const DEVIATIONS: u128 = 3;
/// The number that takes the cause's place in the header of an epoch that a rescue gave up.
const GIVEN_UP: u32 = 3;

/// Why an epoch may have lost votes. The worse cause is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// The validators were short of room, or had an outage that was over well before the cutoff.
    Strained,
    /// No quorum could take votes in the epoch's last quarter, or close the epoch in time.
    Stopped,
}

/// What the header of a *troubled* epoch says, so that anyone can recount its results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trouble {
    /// What went wrong.
    pub cause: Cause,
    /// How many submitters have a key in the epoch's registry.
    pub keys: u32,
    /// How many of them have a vote for this epoch in its batch.
    pub voters: u32,
    /// How many of those sent all such votes under one signature. A key that sends several requests may
    /// have lost another, so only these are taken to have lost nothing.
    pub whole: u32,
    /// Whether a rescue *gave up* the epoch. It may have had a batch that is lost, so its results are
    /// unknown. The batch with this header stands in for that one, and must not contradict it.
    pub is_given_up: bool,
}

impl Trouble {
    /// What a gap says if a rescue gave it up.
    pub const GIVEN_UP_GAP: Self = Self::from_numbers([GIVEN_UP, 0, 0, 0]);

    /// Whether a hash is published that so many of a project's counted submitters back.
    pub fn lets_stand(self, backers: u32, submitters: u32) -> bool {
        let [backers, submitters, keys, whole] =
            [backers, submitters, self.keys, self.whole].map(u128::from);
        let Some(margin) = (2 * backers).checked_sub(submitters + 1) else {
            return false;
        };
        // The votes that get through an outage are no sample, however many: they are the early ones, or
        // the liars' choice.
        let is_sample = self.cause == Cause::Strained;
        let doubt = DEVIATIONS.pow(2) * submitters * keys.saturating_sub(whole);
        !self.is_given_up && (2 * backers > keys || is_sample && margin.pow(2) * keys > doubt)
    }

    /// The numbers that stand for it in a header.
    pub(super) fn to_numbers(self) -> [u32; 4] {
        let cause = match self.is_given_up {
            true => GIVEN_UP,
            false => self.cause as u32 + 1,
        };
        [cause, self.keys, self.voters, self.whole]
    }

    pub(super) const fn from_numbers([number, keys, voters, whole]: [u32; 4]) -> Self {
        let cause = match number {
            1 => Cause::Strained,
            _ => Cause::Stopped,
        };
        Self {
            cause,
            keys,
            voters,
            whole,
            is_given_up: number == GIVEN_UP,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::Cause::{Stopped, Strained};
    use super::*;
    use crate::{Schedule, ValidatorId};

    fn among_1000(cause: Cause, voters: u32, whole: u32) -> Trouble {
        let keys = 1000;
        Trouble {
            cause,
            keys,
            voters,
            whole,
            is_given_up: false,
        }
    }

    fn fewest_unanimous(trouble: Trouble) -> u32 {
        (1..).find(|it| trouble.lets_stand(*it, *it)).unwrap()
    }

    #[test]
    fn the_more_keys_may_have_lost_votes_the_more_backers_a_hash_needs() {
        for (voters, whole, fewest) in
            [(1000, 1000, 2), (970, 970, 2), (270, 270, 9), (1000, 0, 11)]
        {
            let trouble = among_1000(Strained, voters, whole);
            assert_eq!(fewest_unanimous(trouble), fewest, "{trouble:?}");
        }
    }

    #[test]
    fn an_outage_gives_no_result_without_proof_however_many_keys_voted() {
        assert_eq!(fewest_unanimous(among_1000(Stopped, 1000, 1000)), 501);
    }

    #[test]
    fn most_of_all_the_keys_are_proof_and_no_majority_never_stands() {
        let trouble = among_1000(Stopped, 1000, 0);
        assert!(trouble.lets_stand(501, 1000));
        assert!(!trouble.lets_stand(500, 999));
        assert!(!among_1000(Strained, 1000, 1000).lets_stand(400, 800));
        assert!(!trouble.lets_stand(0, u32::MAX) && trouble.lets_stand(u32::MAX, u32::MAX));
    }

    /// Open bug: journal/troubled-epochs.md, "Wrong guesses". The 30 absent keys are the project's other voters.
    #[test]
    #[should_panic(expected = "five of 35")]
    fn an_overload_that_takes_only_one_projects_later_votes_gives_it_no_result() {
        let stands = among_1000(Strained, 970, 970).lets_stand(5, 5);
        assert!(!stands, "five of 35 voters decide");
    }

    #[test]
    fn any_trouble_can_be_put_in_a_schedule_and_taken_out_again() {
        let mut random = StdRng::seed_from_u64(1);
        for size in 4..=100 {
            let calm = Schedule {
                agreements: 0,
                floor: Default::default(),
                open: Vec::new(),
                order: (0..size).map(ValidatorId).collect(),
                handicaps_ms: (0..size).map(|_| random.random()).collect(),
                bars: Vec::new(),
            };
            let cause = [Strained, Stopped][usize::from(size % 2)];
            let trouble = Some(among_1000(cause, random.random(), random.random()));
            let troubled = calm.clone().with_trouble(trouble);
            assert_eq!((calm.trouble(), troubled.trouble()), (None, trouble));
            assert_eq!(troubled.with_trouble(None), calm);
        }
    }
}
