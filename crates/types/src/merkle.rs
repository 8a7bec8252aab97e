//! Merkle trees with the shape and prefixes of RFC 6962. An empty tree's root is all zeros.

use borsh::BorshSerialize;

use crate::Hash;

/// A tree with all its levels, from which any path can be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The leaves first. A level's odd last node is carried up unchanged.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    /// The tree with a leaf for each item.
    pub fn new<T: BorshSerialize>(items: impl IntoIterator<Item = T>) -> Self {
        let mut buffer = Vec::new();
        let mut levels =
            vec![items.into_iter().map(|item| leaf(&item, &mut buffer)).collect::<Vec<_>>()];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parent = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| node(&pair[0], right));
            levels.push(level.chunks(2).map(parent).collect());
        }
        Self { levels }
    }

    /// The hash that commits to every leaf.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// The siblings between a leaf and the root, lowest first.
    pub fn path(&self, index: usize) -> Vec<Hash> {
        self.levels
            .iter()
            .enumerate()
            .filter_map(|(depth, level)| level.get((index >> depth) ^ 1))
            .copied()
            .collect()
    }
}

/// The root that `path` leads to from `item`, as leaf `index` of `leaves`; none if it cannot be such a path.
pub fn root_from(
    item: &impl BorshSerialize,
    mut index: u32,
    mut leaves: u32,
    path: &[Hash],
) -> Option<Hash> {
    if index >= leaves {
        return None;
    }
    let mut hash = leaf(item, &mut Vec::new());
    let mut siblings = path.iter();
    while leaves > 1 {
        if index % 2 == 1 {
            hash = node(siblings.next()?, &hash);
        } else if index + 1 < leaves {
            hash = node(&hash, siblings.next()?);
        }
        index /= 2;
        leaves = leaves.div_ceil(2);
    }
    siblings.next().is_none().then_some(hash)
}

fn leaf(item: &impl BorshSerialize, buffer: &mut Vec<u8>) -> Hash {
    buffer.clear();
    (0u8, item).serialize(buffer).expect("writing to memory cannot fail");
    Hash::of(buffer)
}

fn node(left: &Hash, right: &Hash) -> Hash {
    let mut bytes = [1; 65];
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
