//! A batch's entries in memory, at about a fifth of the size of a plain `Vec<Entry>`.
//!
//! Most submitters of a project send the same hash, so their entries differ only in the submitter.
//! Each [snapshot](Snapshot) is stored once, and an entry is a *row* of eight bytes that names it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;

use super::paged::{self, Commitment, PAGE, RangeProof};
use super::{Entry, Listing};
use crate::merkle::{self, Tree};
use crate::{Claim, Snapshot, SubmitterId};

/// How many of the latest snapshots a new entry's is compared with. An older match is stored again,
/// so a project with a million different hashes costs memory, but never a long search.
const RECENT_SNAPSHOTS: usize = 8;

/// Entries in the order of their claims, with the Merkle tree over their pages.
///
/// Collect it from entries that are already sorted. Clones share their memory.
#[derive(Clone, Debug)]
pub struct Entries {
    pub(crate) rows: Arc<Vec<EntryRow>>,
    pub(crate) snapshots: Arc<Vec<Snapshot>>,
    pub(super) tree: Arc<Tree>,
}

/// An entry's submitter, the index of its snapshot in some list, and its listing. Rows sort by those
/// three, in that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryRow(u64);

impl EntryRow {
    const LISTING_BITS: u32 = 2;

    /// A row with these fields.
    #[inline]
    pub fn new(submitter: SubmitterId, snapshot: usize, listing: Listing) -> Self {
        let low = u32::try_from(snapshot << Self::LISTING_BITS | listing as usize);
        let low = low.expect("lane limits keep a batch small");
        Self(u64::from(submitter.0) << u32::BITS | u64::from(low))
    }

    /// The entry's submitter.
    #[inline]
    pub fn submitter(self) -> SubmitterId {
        SubmitterId((self.0 >> u32::BITS) as u32)
    }

    /// The index of its snapshot.
    #[inline]
    pub fn snapshot(self) -> usize {
        (self.0 as u32 >> Self::LISTING_BITS) as usize
    }

    /// How the batch treats it.
    #[inline]
    pub fn listing(self) -> Listing {
        Listing::ALL[self.0 as usize % (1 << Self::LISTING_BITS)]
    }

    /// The whole entry, given the list of snapshots.
    #[inline]
    pub fn entry(self, snapshots: &[Snapshot]) -> Entry {
        Entry {
            claim: snapshots[self.snapshot()].claimed_by(self.submitter()),
            listing: self.listing(),
        }
    }
}

/// Some rows, which are encoded as the list of their entries.
struct RowsAsPage<'a>(&'a [EntryRow], &'a [Snapshot]);

impl BorshSerialize for RowsAsPage<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u32).serialize(writer)?;
        (self.0.iter()).try_for_each(|row| row.entry(self.1).serialize(writer))
    }
}

impl Entries {
    /// The entries of rows that are in the order of their claims. It hashes them on up to so many threads.
    pub fn new(mut rows: Vec<EntryRow>, snapshots: Vec<Snapshot>, threads: usize) -> Self {
        rows.shrink_to_fit();
        let hash = |pages: Range<usize>| {
            let rows = &rows[pages.start * PAGE..rows.len().min(pages.end * PAGE)];
            merkle::leaves(rows.chunks(PAGE).map(|page| RowsAsPage(page, &snapshots)))
        };
        let leaves = merkle::in_pieces(rows.len().div_ceil(PAGE), threads, hash);
        Self {
            tree: Tree::over(leaves, threads).into(),
            rows: rows.into(),
            snapshots: snapshots.into(),
        }
    }

    /// How many entries there are.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Every entry, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Entry> + DoubleEndedIterator + Clone {
        self.range(0..self.len())
    }

    /// The entries with these indexes. Indexes past the end are ignored.
    pub fn range(
        &self,
        places: Range<usize>,
    ) -> impl ExactSizeIterator<Item = Entry> + DoubleEndedIterator + Clone {
        let rows = self
            .rows
            .get(places.start..places.end.min(self.len()))
            .unwrap_or_default();
        rows.iter().map(|row| row.entry(&self.snapshots))
    }

    /// Every entry, expanded to its full size.
    pub fn to_vec(&self) -> Vec<Entry> {
        self.iter().collect()
    }

    /// The index of the entry with this claim, or else the index at which it would be inserted.
    pub fn position(&self, claim: &Claim) -> Result<usize, usize> {
        self.rows
            .binary_search_by(|row| row.entry(&self.snapshots).claim.cmp(claim))
    }

    /// The count and Merkle root of this list, as a batch's header holds them.
    pub fn commitment(&self) -> Commitment {
        Commitment::with(self.len(), &self.tree)
    }

    /// Proves that a claim is among the entries, or that it is not.
    pub fn prove(&self, claim: &Claim) -> RangeProof<Entry> {
        let items = |places| self.range(places).collect();
        paged::prove(&self.tree, self.len(), self.position(claim), items)
    }
}

/// Equal lists may number their snapshots differently.
impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter()) && self.tree == other.tree
    }
}

impl Eq for Entries {}

impl Default for Entries {
    fn default() -> Self {
        EntriesBuilder::with_capacity(0).finish()
    }
}

impl FromIterator<Entry> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let entries = entries.into_iter();
        let mut builder = EntriesBuilder::with_capacity(entries.size_hint().0);
        entries.for_each(|entry| builder.push(entry));
        builder.finish()
    }
}

/// Builds [`Entries`] from entries in sorted order.
pub struct EntriesBuilder {
    rows: Vec<EntryRow>,
    snapshots: Vec<Snapshot>,
}

impl EntriesBuilder {
    /// A builder with room for this many entries.
    pub fn with_capacity(entries: usize) -> Self {
        Self {
            rows: Vec::with_capacity(entries),
            snapshots: Vec::new(),
        }
    }

    /// Adds the next entry.
    #[inline]
    pub fn push(&mut self, Entry { claim, listing }: Entry) {
        let (snapshot, count) = (Snapshot::from(&claim), self.snapshots.len());
        let mut recent = (0..count).rev().take(RECENT_SNAPSHOTS);
        let known = recent.find(|index| self.snapshots[*index] == snapshot);
        if known.is_none() {
            self.snapshots.push(snapshot);
        }
        let row = EntryRow::new(claim.submitter, known.unwrap_or(count), listing);
        self.rows.push(row);
    }

    /// The entries, with their tree.
    pub fn finish(self) -> Entries {
        Entries::new(self.rows, self.snapshots, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Hash, Paged, ProjectId};

    /// Fifty submitters for each project, who take turns among `hashes` different hashes.
    fn plain(count: u32, hashes: u32) -> Vec<Entry> {
        let entry = |i: u32| Entry {
            claim: Claim {
                project: ProjectId(i / 50),
                epoch: Epoch(7),
                submitter: SubmitterId(2 * i + 1),
                hash: Hash([(i % hashes) as u8; 32]),
            },
            listing: if i.is_multiple_of(11) {
                Listing::Conflict
            } else {
                Listing::Counted
            },
        };
        (0..count).map(entry).collect()
    }

    #[test]
    fn entries_read_commit_and_prove_as_a_plain_list_does() {
        for (count, hashes) in [(0, 1), (1, 1), (16, 2), (17, 3), (333, 2), (333, 20)] {
            let plain = Paged::new(plain(count, hashes));
            let entries: Entries = plain.iter().copied().collect();
            assert_eq!(entries.to_vec(), *plain);
            assert_eq!(entries.commitment(), plain.commitment());
            for Entry { claim, .. } in plain.iter() {
                for submitter in claim.submitter.0 - 1..=claim.submitter.0 + 1 {
                    let claim = Claim {
                        submitter: SubmitterId(submitter),
                        ..*claim
                    };
                    assert_eq!(
                        entries.prove(&claim),
                        plain.prove(|entry| entry.claim.cmp(&claim))
                    );
                }
            }
        }
    }

    #[test]
    fn what_many_submitters_say_is_stored_once() {
        let entries: Entries = plain(1000, 1).into_iter().collect();
        assert_eq!(entries.snapshots.len(), 1000 / 50);
    }

    #[test]
    fn a_range_stops_at_the_end() {
        let entries: Entries = plain(20, 1).into_iter().collect();
        assert_eq!(
            (entries.range(15..99).len(), entries.range(21..99).len()),
            (5, 0)
        );
    }
}
