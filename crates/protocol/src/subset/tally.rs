//! Counts one kind of message that each validator may send only once, such as its ECHO for a pick.

use std::collections::BTreeMap;

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::Fault;

/// Which validators back which value. Only a sender's first message counts, so faulty validators
/// cannot make it hold more than one entry each.
pub(super) struct Tally<T> {
    voters: ValidatorSet,
    backers: BTreeMap<T, ValidatorSet>,
}

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self {
            voters: ValidatorSet::EMPTY,
            backers: BTreeMap::new(),
        }
    }
}

impl<T: Copy + Ord> Tally<T> {
    /// Counts `from` as backing `value`. Repeating a value is harmless, and changing it is a fault.
    pub fn add(&mut self, from: ValidatorId, value: T) -> Result<(), Fault> {
        if self.voters.insert(from) {
            self.backers.entry(value).or_default().insert(from);
        }
        if self.backers(value).contains(from) {
            Ok(())
        } else {
            Err(Fault::ContradictoryBallot)
        }
    }

    pub fn has(&self, voter: ValidatorId) -> bool {
        self.voters.contains(voter)
    }

    pub fn backers(&self, value: T) -> ValidatorSet {
        self.backers.get(&value).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (T, ValidatorSet)> {
        self.backers
            .iter()
            .map(|(value, backers)| (*value, *backers))
    }

    /// A value with at least `count` backers.
    pub fn reaching(&self, count: usize) -> Option<T> {
        self.iter()
            .find(|(_, backers)| backers.len() >= count)
            .map(|(value, _)| value)
    }
}
