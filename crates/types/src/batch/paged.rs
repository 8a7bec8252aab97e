//! Sorted lists with a Merkle tree, in which an item can be proved present or absent.
//!
//! Each Merkle leaf is a page of 16 items. That makes the tree a sixteenth of the size, which
//! matters because building it adds to the lag: it happens after the agreement and before the batch
//! can be signed.

use std::cmp::Ordering;
use std::ops::Range;

use borsh::BorshSerialize;

use crate::merkle::{self, Tree};
use crate::{Hash, Invalid, data, encodable};

/// How many items a page holds. The last page may hold fewer.
pub const PAGE: usize = 16;

data! {
    /// Commits to a sorted list.
    #[derive(Copy)]
    pub struct Commitment {
        /// How many items there are.
        pub count: u32,
        /// The Merkle root of their pages.
        pub root: Hash,
    }
}

encodable! {
    /// One page of a list, with the Merkle path that proves it.
    #[derive(utoipa::ToSchema)]
    pub struct Page<T> {
        /// The page's index in the list.
        pub index: u32,
        /// Its items.
        pub items: Vec<T>,
        /// Its Merkle path.
        pub path: Vec<Hash>,
    }

    /// Proof that an item is in a sorted list, or is not. It is the page that holds the item, or
    /// the one or two pages with the items on either side of where it would be.
    #[derive(utoipa::ToSchema)]
    #[serde(transparent)]
    pub struct RangeProof<T>(pub Vec<Page<T>>);
}

impl Commitment {
    /// The commitment to a list.
    pub fn of<T: BorshSerialize>(items: &[T]) -> Self {
        Self::with(items.len(), &Tree::new(items.chunks(PAGE)))
    }

    pub(super) fn with(count: usize, tree: &Tree) -> Self {
        Self {
            count: count.try_into().expect("lane limits keep a batch small"),
            root: tree.root(),
        }
    }
}

/// A sorted list with its tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paged<T> {
    items: Vec<T>,
    pub(super) tree: Tree,
}

impl<T: BorshSerialize + Clone> Paged<T> {
    /// Builds the tree over items that are already sorted.
    pub fn new(items: Vec<T>) -> Self {
        Self {
            tree: Tree::new(items.chunks(PAGE)),
            items,
        }
    }

    /// The count and Merkle root of this list, as a batch's header holds them.
    pub fn commitment(&self) -> Commitment {
        Commitment::with(self.items.len(), &self.tree)
    }

    /// Proves that the list has an item for which `compare` returns `Equal`, or that it has none.
    pub fn prove(&self, compare: impl FnMut(&T) -> Ordering) -> RangeProof<T> {
        let items = |places: Range<usize>| self.items[places].to_vec();
        prove(
            &self.tree,
            self.items.len(),
            self.items.binary_search_by(compare),
            items,
        )
    }
}

/// Builds the proof for the result of a binary search, `found`, in a list of `count` items.
pub(super) fn prove<T>(
    tree: &Tree,
    count: usize,
    found: Result<usize, usize>,
    items: impl Fn(Range<usize>) -> Vec<T>,
) -> RangeProof<T> {
    let Some(last) = count.checked_sub(1) else {
        return RangeProof(Vec::new());
    };
    let (from, to) = match found {
        Ok(at) => (at, at),
        Err(at) => (at.saturating_sub(1), at.min(last)),
    };
    let page = |index: usize| Page {
        index: index as u32,
        items: items(index * PAGE..count.min((index + 1) * PAGE)),
        path: tree.path(index),
    };
    RangeProof((from / PAGE..=to / PAGE).map(page).collect())
}

impl<T> std::ops::Deref for Paged<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T: BorshSerialize> RangeProof<T> {
    /// Verifies the proof against `list`, and returns the item for which `compare` returns `Equal`,
    /// or `None` if the proof shows that there is no such item.
    pub fn find(
        &self,
        list: &Commitment,
        compare: impl Fn(&T) -> Ordering,
    ) -> Result<Option<&T>, Invalid> {
        let pages = list.count.div_ceil(PAGE as u32);
        if self.0.iter().any(|page| {
            merkle::root_from(&page.items, page.index, pages, &page.path) != Some(list.root)
        }) {
            return Err(Invalid::Contents);
        }
        let items = || self.0.iter().flat_map(|page| &page.items);
        if let Some(item) = items().find(|item| compare(item).is_eq()) {
            return Ok(Some(item));
        }
        // To prove absence, the pages must be consecutive, and on each side of the missing item
        // they must reach either another item or the end of the list.
        let unbroken = self.0.is_sorted_by(|a, b| a.index + 1 == b.index);
        let below = self.0.first().is_some_and(|page| page.index == 0)
            || items().any(|item| compare(item).is_lt());
        let above = self.0.last().is_some_and(|page| page.index + 1 == pages)
            || items().any(|item| compare(item).is_gt());
        if pages == 0 || (unbroken && below && above) {
            Ok(None)
        } else {
            Err(Invalid::Coverage)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn odd_numbers(count: u32) -> Paged<u32> {
        Paged::new((0..count).map(|i| 2 * i + 1).collect())
    }

    #[test]
    fn every_key_is_proved_present_or_absent() {
        for count in [0, 1, 16, 17, 50] {
            let list = odd_numbers(count);
            for key in 0..2 * count + 3 {
                let proof = list.prove(|item| item.cmp(&key));
                assert_eq!(
                    proof.find(&list.commitment(), |item| item.cmp(&key)),
                    Ok(list.iter().find(|&&i| i == key))
                );
            }
        }
    }

    #[test]
    fn no_choice_of_other_pages_proves_a_listed_key_absent() {
        let list = odd_numbers(64);
        let page = |index: u32| list.prove(|item| item.cmp(&(32 * index + 1))).0.remove(0);
        for others in [
            vec![],
            vec![0],
            vec![2],
            vec![0, 2],
            vec![2, 0],
            vec![2, 3],
            vec![0, 3],
        ] {
            let proof = RangeProof(others.into_iter().map(page).collect());
            assert_eq!(
                proof.find(&list.commitment(), |item| item.cmp(&41)),
                Err(Invalid::Coverage)
            );
        }
    }
}
