//! A batch's entries in memory, at about a fifth of the size of a plain `Vec<Entry>`.
//!
//! Most submitters of a project send the same hash, so their entries differ only in the submitter.
//! The shared part, a *statement*, is stored once. Each entry is then a submitter's number and the
//! index of a statement.

use std::ops::Range;

use super::paged::{self, Commitment, PAGE, RangeProof};
use super::{Entry, Listing};
use crate::merkle::{Tree, TreeBuilder};
use crate::{Claim, Epoch, Hash, ProjectId, SubmitterId};

/// How many of the latest statements a new entry is compared with. An older match is stored again,
/// so a project with a million different hashes costs memory, but never a long search.
const RECENT_STATEMENTS: usize = 8;

/// Entries in the order of their claims, with the Merkle tree over their pages.
///
/// Collect it from entries that are already sorted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entries {
    pub(super) rows: Vec<EntryRow>,
    pub(super) statements: Vec<Statement>,
    pub(super) tree: Tree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct EntryRow {
    pub submitter: SubmitterId,
    pub statement: u32,
}

/// Every field of an entry except its submitter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Statement {
    pub hash: Hash,
    pub listing: Listing,
    pub project: ProjectId,
    pub epoch: Epoch,
}

impl Entries {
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
        rows.iter().map(|row| self.entry(row))
    }

    /// Every entry, expanded to its full size.
    pub fn to_vec(&self) -> Vec<Entry> {
        self.iter().collect()
    }

    /// The index of the entry with this claim, or else the index at which it would be inserted.
    pub fn position(&self, claim: &Claim) -> Result<usize, usize> {
        self.rows
            .binary_search_by(|row| self.entry(row).claim.cmp(claim))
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

    fn entry(&self, row: &EntryRow) -> Entry {
        let Statement {
            hash,
            listing,
            project,
            epoch,
        } = self.statements[row.statement as usize];
        Entry {
            claim: Claim {
                project,
                epoch,
                submitter: row.submitter,
                hash,
            },
            listing,
        }
    }
}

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

/// Builds [`Entries`] from entries in sorted order. It hashes each page as soon as the page is
/// full, while it is still in the processor's cache.
pub struct EntriesBuilder {
    rows: Vec<EntryRow>,
    statements: Vec<Statement>,
    page: Vec<Entry>,
    tree: TreeBuilder,
}

impl EntriesBuilder {
    /// A builder with room for this many entries.
    pub fn with_capacity(entries: usize) -> Self {
        Self {
            rows: Vec::with_capacity(entries),
            statements: Vec::new(),
            page: Vec::with_capacity(PAGE),
            tree: TreeBuilder::default(),
        }
    }

    /// Adds the next entry.
    #[inline]
    pub fn push(&mut self, entry: Entry) {
        let Entry {
            claim:
                Claim {
                    project,
                    epoch,
                    submitter,
                    hash,
                },
            listing,
        } = entry;
        let statement = Statement {
            hash,
            listing,
            project,
            epoch,
        };
        let mut recent = self
            .statements
            .iter()
            .enumerate()
            .rev()
            .take(RECENT_STATEMENTS);
        let place = recent
            .find(|(_, known)| **known == statement)
            .map(|(place, _)| place);
        let place = place.unwrap_or_else(|| {
            self.statements.push(statement);
            self.statements.len() - 1
        });
        let statement = place.try_into().expect("lane limits keep a batch small");
        self.rows.push(EntryRow {
            submitter,
            statement,
        });

        self.page.push(entry);
        if self.page.len() == PAGE {
            self.close_page();
        }
    }

    /// The entries, with their tree.
    pub fn finish(mut self) -> Entries {
        if !self.page.is_empty() {
            self.close_page();
        }
        Entries {
            rows: self.rows,
            statements: self.statements,
            tree: self.tree.finish(),
        }
    }

    fn close_page(&mut self) {
        self.tree.push(&self.page);
        self.page.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Paged;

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
        assert_eq!(entries.statements.len(), 2 * 1000 / 50);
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
