//! The picks that peers have sent us, their own and those that they pass on.
//!
//! A pick that is passed on may arrive before the votes that give us a reason to want it. It is
//! kept until then, because its sender will not send it again for more than a second.

use std::collections::BTreeMap;

use tidemark_types::{Hash, ValidatorId};

use super::ballot::{MOST_PICKS, Pick};

/// An honest validator sends one pick more than a ballot can hold, if it echoes one pick of the
/// favourite's and another is delivered.
const MOST_FROM_EACH: usize = MOST_PICKS + 1;

/// Picks by their hashes, a few from each sender.
#[derive(Default)]
pub(super) struct Picks {
    by_hash: BTreeMap<Hash, Pick>,
    counts: BTreeMap<ValidatorId, usize>,
}

impl Picks {
    pub fn add(&mut self, from: ValidatorId, pick: &Pick) {
        let count = self.counts.entry(from).or_default();
        if *count < MOST_FROM_EACH {
            self.by_hash.entry(pick.hash()).or_insert_with(|| {
                *count += 1;
                pick.clone()
            });
        }
    }

    pub fn get(&self, hash: Hash) -> Option<&Pick> {
        self.by_hash.get(&hash)
    }
}
