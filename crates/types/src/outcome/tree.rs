//! The tree of a batch's entries by submitter.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use borsh::BorshSerialize;

use super::proof::{Leaf, OutcomeProof, PlacedLeaf, Row, ascending};
use super::statement::{SignedStatement, Statement};
use crate::merkle::{self, Tree};
use crate::{
    Batch, BatchHeader, Commitment, Entries, Entry, EntryRow, Fate, FinalBatch, Listing,
    ProjectResult, Snapshot, SubmitterId, parallel,
};

/// How many bits of the submitters' numbers are sorted in one pass.
const DIGIT: u32 = 11;

/// A batch's entries by submitter, with the Merkle tree over their [leaves](Leaf). It takes 72 bytes
/// for each leaf, and 8 for each entry.
pub struct OutcomeTree {
    leaves: Leaves,
    tree: Tree,
    statement: Statement,
}

struct Leaves {
    /// Each of the batch's snapshots, with the fate of a claim of it under each [`Listing`].
    snapshots: Vec<(Snapshot, [Fate; 3])>,
    /// The entries, in the order of their submitters.
    entries: Vec<EntryRow>,
    /// Each leaf's first submitter, and where its entries begin.
    starts: Vec<(SubmitterId, u32)>,
}

/// All that a server needs to prove the outcomes of one batch.
#[derive(Clone, Debug)]
pub struct Outcomes {
    /// The tree's statement, with the committee's signature.
    pub statement: SignedStatement,
    /// The tree.
    pub tree: Arc<OutcomeTree>,
}

impl OutcomeTree {
    /// Sorts and hashes a batch's entries, on several cores.
    ///
    /// # Panics
    /// If the batch is hollow.
    pub fn new(batch: Arc<FinalBatch>) -> Self {
        assert!(!batch.is_hollow(), "it would prove every vote absent");
        Self::of(batch.header(), &batch.results, &batch.entries)
    }

    /// The same for a batch that has yet to be signed.
    pub fn of_draft(batch: &Batch) -> Self {
        Self::of(&batch.header, &batch.results, &batch.entries)
    }

    fn of(header: &BatchHeader, results: &[ProjectResult], entries: &Entries) -> Self {
        let (leaves, threads) = (Leaves::new(results, entries), parallel::all_cores());
        let count = leaves.starts.len();
        let hash =
            |indexes: Range<usize>| merkle::leaves(indexes.map(|it| EncodedLeaf(&leaves, it)));
        let tree = Tree::over(merkle::in_pieces(count, threads, hash), threads);
        let voters = (0..count).filter(|it| leaves.rows(*it).len() > 0).count();
        let statement = Statement {
            epoch: header.epoch,
            batch: header.hash(),
            voters: voters as u32,
            leaves: Commitment {
                count: count as u32,
                root: tree.root(),
            },
        };
        Self {
            leaves,
            tree,
            statement,
        }
    }

    /// What validators sign of it.
    pub fn statement(&self) -> Statement {
        self.statement
    }
}

impl Leaves {
    fn new(results: &[ProjectResult], entries: &Entries) -> Self {
        let with_fates = |snapshot: &Snapshot| {
            let place = results.binary_search_by_key(&snapshot.project, |it| it.project);
            let result = place.ok().and_then(|it| results[it].hash);
            let claim = snapshot.claimed_by(SubmitterId(0));
            let fate = |listing| Fate::of(&Entry { claim, listing }, result);
            (*snapshot, Listing::ALL.map(fate))
        };
        let (sorted, mut starts, mut start) = (by_submitter(&entries.rows), Vec::new(), 0);
        // The first number that no leaf has yet, unless they all have one.
        let mut next = Some(SubmitterId(0));
        for own in sorted.chunk_by(|a, b| a.submitter() == b.submitter()) {
            let submitter = own[0].submitter();
            if let Some(first) = next.filter(|it| *it < submitter) {
                starts.push((first, start));
            }
            starts.push((submitter, start));
            next = submitter.0.checked_add(1).map(SubmitterId);
            start += own.len() as u32;
        }
        starts.extend(next.map(|first| (first, start)));
        Self {
            snapshots: entries.snapshots.iter().map(with_fates).collect(),
            entries: sorted,
            starts,
        }
    }

    /// A leaf's first submitter, and its last.
    fn span(&self, leaf: usize) -> (SubmitterId, SubmitterId) {
        let last = self.starts.get(leaf + 1).map_or(u32::MAX, |it| it.0.0 - 1);
        (self.starts[leaf].0, SubmitterId(last))
    }

    fn rows(&self, leaf: usize) -> impl ExactSizeIterator<Item = Row> {
        let end = (self.starts.get(leaf + 1)).map_or(self.entries.len(), |it| it.1 as usize);
        let entries = &self.entries[self.starts[leaf].1 as usize..end];
        entries.iter().map(|entry| {
            let (snapshot, fates) = &self.snapshots[entry.snapshot()];
            Row {
                project: snapshot.project,
                epoch: snapshot.epoch,
                hash: snapshot.hash,
                fate: fates[entry.listing() as usize],
            }
        })
    }

    fn placed(&self, index: usize) -> PlacedLeaf {
        let ((first, last), rows) = (self.span(index), self.rows(index).collect());
        PlacedLeaf {
            index: index as u32,
            leaf: Leaf { first, last, rows },
        }
    }
}

/// Encodes as the [`Leaf`] with this index does, and allocates nothing.
struct EncodedLeaf<'a>(&'a Leaves, usize);

impl BorshSerialize for EncodedLeaf<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut rows = self.0.rows(self.1);
        (self.0.span(self.1), rows.len() as u32).serialize(writer)?;
        rows.try_for_each(|row| row.serialize(writer))
    }
}

impl Outcomes {
    /// The proof for these submitters, unless it would have more than so many rows. This hashes nothing.
    pub fn prove(&self, submitters: &[SubmitterId], most_rows: usize) -> Option<OutcomeProof> {
        let OutcomeTree { leaves, tree, .. } = &*self.tree;
        let leaf_of = |sought| leaves.starts.partition_point(|it| it.0 <= sought) - 1;
        let indexes = ascending(submitters.iter().copied().map(leaf_of).collect());
        let rows: usize = indexes.iter().map(|it| leaves.rows(*it).len()).sum();
        (rows <= most_rows).then(|| OutcomeProof {
            statement: self.statement,
            leaves: indexes.iter().map(|it| leaves.placed(*it)).collect(),
            siblings: tree.siblings(indexes),
        })
    }
}

/// A radix sort by submitter. It is stable, so each submitter's entries stay in the batch's order.
fn by_submitter(entries: &[EntryRow]) -> Vec<EntryRow> {
    let highest = entries.iter().map(|it| it.submitter().0).max().unwrap_or(0);
    let (mut entries, mut sorted) = (entries.to_vec(), vec![EntryRow::default(); entries.len()]);
    for shift in (0..u32::BITS - highest.leading_zeros()).step_by(DIGIT as usize) {
        let digit = |entry: &EntryRow| (entry.submitter().0 >> shift) as usize % (1 << DIGIT);
        let (mut places, mut start) = ([0; 1 << DIGIT], 0);
        entries.iter().for_each(|it| places[digit(it)] += 1);
        for place in &mut places {
            start += std::mem::replace(place, start);
        }
        for entry in &entries {
            sorted[places[digit(entry)]] = *entry;
            places[digit(entry)] += 1;
        }
        std::mem::swap(&mut entries, &mut sorted);
    }
    entries
}

impl fmt::Debug for OutcomeTree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("OutcomeTree").field(&self.statement).finish()
    }
}
