//! Who is preferred next time.
//!
//! The order decides only how soon an epoch ends, never whether it ends or ends safely. It is a
//! queue that nobody can jump: the only move is to the back. So a sound favourite keeps its seat
//! for good, and a faulty one costs an epoch or two, and then waits behind everyone else.

use tidemark_types::{Committee, Hash, ValidatorId, ValidatorSet};

/// A subset, and how it was chosen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// A quorum or more, sorted by owner.
    pub digests: Vec<(ValidatorId, Hash)>,
    /// Those ahead of the winner in the order, whose picks lost.
    pub skipped: ValidatorSet,
}

impl Outcome {
    /// The order for this batch's header, given the last one and the hints in the agreed digests.
    ///
    /// The skipped go to the very back. Just ahead of them go those whom f+1 hints call tardy, which
    /// unseats a favourite that is always late but never quite too late. Liars alone are too few to
    /// accuse anyone, and too few to protect one of their own from all the honest.
    pub fn next_order(
        &self,
        previous: &[ValidatorId],
        hints: &[ValidatorSet],
        committee: Committee,
    ) -> Vec<ValidatorId> {
        let accusers = |validator| hints.iter().filter(|hint| hint.contains(validator)).count();
        let mut order = previous.to_vec();
        order.sort_by_cached_key(|&it| {
            (self.skipped.contains(it), accusers(it) > committee.faults())
        });
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(skipped: u128, hints: [u128; 3]) -> Vec<u8> {
        let outcome = Outcome { digests: Vec::new(), skipped: ValidatorSet(skipped) };
        let previous = [2, 0, 3, 1].map(ValidatorId);
        let order =
            outcome.next_order(&previous, &hints.map(ValidatorSet), Committee::new(4).unwrap());
        order.into_iter().map(|validator| validator.0).collect()
    }

    #[test]
    fn liars_alone_cannot_change_the_order() {
        assert_eq!(next(0, [0b0101, 0, 0]), [2, 0, 3, 1]);
    }

    #[test]
    fn the_skipped_go_behind_the_tardy_who_go_behind_the_rest() {
        assert_eq!(next(0b0100, [0b0001, 0b0001, 0]), [3, 1, 0, 2]);
    }
}
