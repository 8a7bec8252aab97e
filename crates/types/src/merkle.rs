//! Merkle trees with the shape and prefixes of RFC 6962. An empty tree's root is all zeros.

use std::ops::Range;

use borsh::BorshSerialize;
use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;

use crate::Hash;

/// The prefix bytes that distinguish the hash of a leaf from that of an inner node.
const LEAF: u8 = 0;
const NODE: u8 = 1;

/// A tree with all its levels, from which any path can be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The levels, starting with the leaves. If a level has an odd number of nodes, the last is
    /// carried up unchanged.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    /// The tree with a leaf for each item.
    pub fn new<T: BorshSerialize>(items: impl IntoIterator<Item = T>) -> Self {
        let mut builder = TreeBuilder::default();
        items.into_iter().for_each(|item| builder.push(&item));
        builder.finish()
    }

    /// The hash that commits to every leaf.
    pub fn root(&self) -> Hash {
        self.levels
            .last()
            .and_then(|top| top.first())
            .copied()
            .unwrap_or(Hash::ZERO)
    }

    /// The siblings between a leaf and the root, lowest first.
    pub fn path(&self, index: usize) -> Vec<Hash> {
        self.path_above(0, index)
    }

    /// The same for a node that is `height` levels above the leaves.
    pub(crate) fn path_above(&self, height: usize, index: usize) -> Vec<Hash> {
        self.levels
            .iter()
            .skip(height)
            .enumerate()
            .filter_map(|(depth, level)| level.get((index >> depth) ^ 1))
            .copied()
            .collect()
    }
}

/// Makes a [`Tree`] from items that come one at a time.
#[derive(Default)]
pub(crate) struct TreeBuilder {
    leaves: Hasher,
}

impl TreeBuilder {
    pub fn push(&mut self, item: &impl BorshSerialize) {
        self.leaves.push(&(LEAF, item));
    }

    pub fn finish(mut self) -> Tree {
        let mut levels = vec![self.leaves.take()];
        let mut nodes = self.leaves;
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, odd) = level.as_chunks();
            pairs
                .iter()
                .for_each(|[left, right]| nodes.push(&(NODE, left, right)));
            let mut parents = nodes.take();
            parents.extend(odd);
            levels.push(parents);
        }
        Tree { levels }
    }
}

/// Hashes the encodings of many values, several in parallel where the processor has SIMD for it.
#[derive(Default)]
struct Hasher {
    hashes: Vec<Hash>,
    /// The encodings that have yet to be hashed, concatenated. `places` has the range of each.
    waiting: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Hasher {
    /// How many messages AVX-512 hashes at once.
    const WIDTH: usize = 16;

    fn push(&mut self, value: &impl BorshSerialize) {
        let start = self.waiting.len();
        value
            .serialize(&mut self.waiting)
            .expect("writing to memory cannot fail");
        self.places.push(start..self.waiting.len());
        if self.places.len() == Self::WIDTH {
            self.hash_waiting();
        }
    }

    /// The hash of each value pushed since the last call.
    fn take(&mut self) -> Vec<Hash> {
        self.hash_waiting();
        std::mem::take(&mut self.hashes)
    }

    fn hash_waiting(&mut self) {
        let messages: Vec<_> = self
            .places
            .drain(..)
            .map(|place| &self.waiting[place])
            .collect();
        let digests = Sha256::hash_many(&messages, &Sequential);
        self.hashes
            .extend(digests.into_iter().map(|digest| Hash(digest.0)));
        self.waiting.clear();
    }
}

/// Computes the root from `item` and its Merkle `path`, taking the item as leaf `index` of
/// `leaves`. Returns `None` if the index is out of range or the path has the wrong length.
pub fn root_from(
    item: &impl BorshSerialize,
    index: u32,
    leaves: u32,
    path: &[Hash],
) -> Option<Hash> {
    root_above(Hash::of(&crate::encode(&(LEAF, item))), index, leaves, path)
}

/// The same from the hash of node `index`, in a level that has `nodes` of them.
pub(crate) fn root_above(
    mut hash: Hash,
    mut index: u32,
    mut nodes: u32,
    path: &[Hash],
) -> Option<Hash> {
    if index >= nodes {
        return None;
    }
    let mut siblings = path.iter();
    while nodes > 1 {
        if index % 2 == 1 {
            hash = node(siblings.next()?, &hash);
        } else if index + 1 < nodes {
            hash = node(&hash, siblings.next()?);
        }
        index /= 2;
        nodes = nodes.div_ceil(2);
    }
    siblings.next().is_none().then_some(hash)
}

fn node(left: &Hash, right: &Hash) -> Hash {
    let mut bytes = [NODE; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Hash::of(&bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_proves_its_own_leaf_at_its_own_place_and_nothing_else() {
        for leaves in 1..20u32 {
            let tree = Tree::new(0..leaves);
            for index in 0..leaves {
                let path = tree.path(index as usize);
                for place in 0..=leaves {
                    assert_eq!(
                        root_from(&index, place, leaves, &path) == Some(tree.root()),
                        place == index
                    );
                }
                assert_ne!(root_from(&99u32, index, leaves, &path), Some(tree.root()));
            }
        }
    }
}
