//! Merkle trees with the shape and prefixes of RFC 6962. An empty tree's root is all zeros.

use std::ops::Range;

use borsh::BorshSerialize;
use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;

use crate::{Hash, parallel};

/// The prefix bytes that distinguish the hash of a leaf from that of an inner node.
const LEAF: u8 = 0;
const NODE: u8 = 1;
/// How many leaves or nodes a thread hashes at a time, which takes a millisecond at most.
const PIECE: usize = 1 << 11;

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
        Self::over(leaves(items), 1)
    }

    /// The tree over leaves that are [hashed](leaves) already. It is built on up to so many threads.
    pub(crate) fn over(mut leaves: Vec<Hash>, threads: usize) -> Self {
        // A tree may be kept for several epochs.
        leaves.shrink_to_fit();
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let above =
                |it: Range<usize>| parents(&level[2 * it.start..level.len().min(2 * it.end)]);
            levels.push(in_pieces(level.len().div_ceil(2), threads, above));
        }
        Self { levels }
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

    /// The hashes that prove several leaves together. See [`siblings`].
    pub(crate) fn siblings(&self, indexes: Vec<usize>) -> Vec<Hash> {
        siblings(indexes, self.levels[0].len(), |level, at| {
            self.levels[level][at]
        })
    }

    /// The same as [`path`](Self::path) for a node that is `height` levels above the leaves.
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

/// So many hashes, of which `hash` gives each range, on up to so many threads. Those threads keep nothing
/// that they allocate, since fresh pages would cost them nearly as much as the hashing.
pub(crate) fn in_pieces(
    count: usize,
    threads: usize,
    hash: impl Fn(Range<usize>) -> Vec<Hash> + Sync,
) -> Vec<Hash> {
    if count <= PIECE {
        return hash(0..count);
    }
    let mut hashes = vec![Hash::ZERO; count];
    let pieces = (0..).step_by(PIECE).zip(hashes.chunks_mut(PIECE)).collect();
    parallel::map(pieces, threads, |(from, piece): (usize, &mut [Hash])| {
        piece.copy_from_slice(&hash(from..from + piece.len()))
    });
    hashes
}

/// The nodes above some of a level, which begin with a left child.
fn parents(children: &[Hash]) -> Vec<Hash> {
    let (pairs, odd) = children.as_chunks();
    let mut nodes = Hasher::for_so_many(children.len().div_ceil(2));
    (pairs.iter()).for_each(|[left, right]| nodes.push(&node_bytes(left, right)));
    let mut parents = nodes.finish();
    parents.extend(odd);
    parents
}

/// The hash of each item's leaf.
pub(crate) fn leaves<T: BorshSerialize>(items: impl IntoIterator<Item = T>) -> Vec<Hash> {
    let items = items.into_iter();
    let mut leaves = Hasher::for_so_many(items.size_hint().0);
    items.for_each(|item| leaves.push(&(LEAF, item)));
    leaves.finish()
}

/// Hashes the encodings of many values. A processor with AVX-512 takes sixteen of one length at once.
struct Hasher {
    hashes: Vec<Hash>,
    /// The encodings that have yet to be hashed, concatenated. `places` has the range of each.
    waiting: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Hasher {
    const MOST_WAITING: usize = 32;

    fn for_so_many(values: usize) -> Self {
        Self {
            hashes: Vec::with_capacity(values),
            waiting: Vec::with_capacity(128 * Self::MOST_WAITING),
            places: Vec::with_capacity(Self::MOST_WAITING),
        }
    }

    #[inline]
    fn push(&mut self, value: &impl BorshSerialize) {
        let start = self.waiting.len();
        value
            .serialize(&mut self.waiting)
            .expect("writing to memory cannot fail");
        self.places.push(start..self.waiting.len());
        if self.places.len() == Self::MOST_WAITING {
            self.hash_waiting();
        }
    }

    fn finish(mut self) -> Vec<Hash> {
        self.hash_waiting();
        self.hashes
    }

    fn hash_waiting(&mut self) {
        let messages = Vec::from_iter(self.places.drain(..).map(|place| &self.waiting[place]));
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

/// The hashes that prove the leaves with these ascending indexes, among `count`: each sibling that cannot be
/// computed from them, level by level and from left to right. `node` gives the hash at a level and an index.
pub(crate) fn siblings(
    mut indexes: Vec<usize>,
    mut count: usize,
    node: impl Fn(usize, usize) -> Hash,
) -> Vec<Hash> {
    let (mut siblings, mut level) = (Vec::with_capacity(u32::BITS as usize), 0);
    while count > 1 {
        for family in indexes.chunk_by(|a, b| a / 2 == b / 2) {
            if let [only] = family
                && only ^ 1 < count
            {
                siblings.push(node(level, only ^ 1));
            }
        }
        indexes.iter_mut().for_each(|it| *it /= 2);
        indexes.dedup();
        (count, level) = (count.div_ceil(2), level + 1);
    }
    siblings
}

/// The part of a tree that follows from some leaves and their [`siblings`]: each level's known nodes, in order.
#[derive(Debug)]
pub(crate) struct Branches(Vec<Vec<(u32, Hash)>>);

impl Branches {
    /// Returns `None` unless there are leaves, their indexes ascend and are below `count`, and the number
    /// of siblings is right.
    pub fn new(
        leaves: impl Iterator<Item = (u32, impl BorshSerialize)>,
        mut count: u32,
        siblings: &[Hash],
    ) -> Option<Self> {
        let hashed = |(index, leaf)| (index, Hash::of(&crate::encode(&(LEAF, leaf))));
        let mut computed = Vec::from_iter(leaves.map(hashed));
        if computed.last()?.0 >= count || !computed.is_sorted_by(|a, b| a.0 < b.0) {
            return None;
        }
        let (mut levels, mut siblings) = (Vec::new(), siblings.iter());
        while count > 1 {
            let mut level = Vec::with_capacity(2 * computed.len());
            for family in computed.chunk_by(|a, b| a.0 / 2 == b.0 / 2) {
                match *family {
                    [only] if only.0 % 2 == 1 => {
                        level.extend([(only.0 - 1, *siblings.next()?), only])
                    }
                    [only] if only.0 + 1 < count => {
                        level.extend([only, (only.0 + 1, *siblings.next()?)])
                    }
                    _ => level.extend(family),
                }
            }
            let parent = |family: &[(u32, Hash)]| match family {
                [left, right] => (left.0 / 2, node(&left.1, &right.1)),
                _ => (family[0].0 / 2, family[0].1),
            };
            computed = level.chunks(2).map(parent).collect();
            levels.push(level);
            count = count.div_ceil(2);
        }
        levels.push(computed);
        siblings.next().is_none().then_some(Self(levels))
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0].1
    }

    /// A node that is on the way from one of the leaves to the root, or is the sibling of one that is.
    pub fn node(&self, level: usize, index: usize) -> Hash {
        let level = &self.0[level];
        level[level.partition_point(|it| (it.0 as usize) < index)].1
    }
}

fn node(left: &Hash, right: &Hash) -> Hash {
    Hash::of(&node_bytes(left, right))
}

fn node_bytes(left: &Hash, right: &Hash) -> [u8; 65] {
    let mut bytes = [NODE; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_that_is_hashed_in_pieces_is_the_same_as_one_that_is_hashed_whole() {
        for count in [2 * PIECE + 1, 4 * PIECE, 5 * PIECE + 3] {
            let Tree { levels } = Tree::over(leaves(0..count), 3);
            assert!(levels.windows(2).all(|it| parents(&it[0]) == it[1]));
        }
    }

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
