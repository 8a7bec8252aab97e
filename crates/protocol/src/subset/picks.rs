//! Stores the picks that peers have sent us: their own, and those that they forward.
//!
//! Votes name a pick only by its hash, and the pick is looked up here. A forwarded pick may arrive
//! before the votes that give us a reason to want it. We keep it, because its sender will not send
//! it again for more than a second.

use std::collections::BTreeMap;

use tidemark_types::{Hash, ValidatorId};

use super::ballot::{MOST_PICKS, Pick};

/// How many picks we keep from one sender. Over an epoch, an honest validator may send one more
/// than fits in a ballot: it may echo one pick from a lying favourite, and then deliver another.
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
