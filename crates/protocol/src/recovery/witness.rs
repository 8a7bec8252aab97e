//! The part that a validator plays in its peers' recovery.
//!
//! It remembers the latest position that each peer has sent. When that peer restarts and asks, the
//! answer tells it whether its disk is old.

use std::collections::BTreeMap;

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::position::SignedPosition;
use crate::record::Record;

/// The positions that we remember for our peers.
#[derive(Default)]
pub(crate) struct Witness {
    /// For each peer, the last position that we saw in its previous incarnation, and the last in
    /// its latest incarnation.
    positions: BTreeMap<ValidatorId, [Option<SignedPosition>; 2]>,
    /// The peers whose latest position is not on our disk yet.
    unwritten: ValidatorSet,
}

impl Witness {
    pub fn see(&mut self, peer: ValidatorId, seen: SignedPosition) {
        let [earlier, latest] = self.positions.entry(peer).or_default();
        if latest.is_none_or(|latest| seen.position > latest.position) {
            *earlier = latest
                .replace(seen)
                .filter(|old| old.position.incarnation < seen.position.incarnation)
                .or(*earlier);
            self.unwritten.insert(peer);
        }
    }

    pub fn of(&self, peer: ValidatorId) -> [Option<SignedPosition>; 2] {
        self.positions.get(&peer).copied().unwrap_or_default()
    }

    /// Writes the positions that have changed. They are added to a sync that is needed anyway. So
    /// whenever something that we did because of a peer's message is on disk, that message's
    /// position is too.
    pub fn write_moved(&mut self, cx: &mut Context) {
        for peer in std::mem::take(&mut self.unwritten).iter() {
            self.of(peer)[1]
                .into_iter()
                .for_each(|position| cx.write(Record::Witnessed(peer, position)));
        }
    }

    /// Writes every position again, so that older records of them can be pruned from the
    /// write-ahead log.
    pub fn write_all(&mut self, cx: &mut Context) {
        self.unwritten = ValidatorSet::EMPTY;
        for (peer, positions) in &self.positions {
            positions
                .iter()
                .flatten()
                .for_each(|position| cx.write(Record::Witnessed(*peer, *position)));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::Signature;

    use super::*;
    use crate::position::Position;

    #[test]
    fn a_new_incarnation_does_not_erase_how_far_the_one_before_it_got() {
        let (mut witness, peer) = (Witness::default(), ValidatorId(0));
        let at = |incarnation, step| SignedPosition {
            position: Position { incarnation, step },
            signature: Signature([0; 64]),
        };
        for seen in [at(1, 5), at(1, 9), at(2, 1), at(1, 7), at(2, 3)] {
            witness.see(peer, seen);
        }
        assert_eq!(witness.of(peer), [Some(at(1, 9)), Some(at(2, 3))]);
    }
}
