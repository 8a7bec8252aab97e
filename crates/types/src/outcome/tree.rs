//! The tree of a batch's entries by submitter.

use std::fmt;
use std::sync::Arc;

use super::proof::{Leaf, OutcomeProof, PlacedLeaf, Row, ascending};
use super::statement::{SignedStatement, Statement};
use crate::merkle::{Tree, TreeBuilder};
use crate::{Claim, Commitment, Entry, Fate, FinalBatch, SubmitterId, encode};

/// How many of the latest rows an entry's is compared with. An older match is stored again.
const RECENT_ROWS: usize = 8;
/// How many bits of the submitters' numbers are sorted in one pass.
const DIGIT: u32 = 11;

/// A final batch's entries by submitter, with the Merkle tree over their [leaves](Leaf). It takes 72 bytes
/// for each leaf, and 4 for each entry.
pub struct OutcomeTree {
    /// The different rows. Most submitters of a project have the same one.
    rows: Vec<Row>,
    /// The index of each entry's row, in the order of their submitters.
    order: Vec<u32>,
    /// Each leaf's first submitter, and where its rows begin in `order`.
    starts: Vec<(SubmitterId, u32)>,
    tree: Tree,
    statement: Statement,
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
    /// Sorts and hashes a batch's entries.
    ///
    /// # Panics
    /// If the batch is hollow.
    pub fn new(batch: Arc<FinalBatch>) -> Self {
        assert!(!batch.is_hollow(), "it would prove every vote absent");
        let (rows, entries) = tabulate(&batch);
        let sorted = by_submitter(entries);
        let encode = |row| <[u8; Row::BYTES]>::try_from(encode(row)).expect("that is its size");
        let encoded = Vec::from_iter(rows.iter().map(encode));
        let (mut starts, mut builder) = (Vec::new(), TreeBuilder::default());
        let order = Vec::from_iter(sorted.iter().map(|it| it.1));
        let (mut own_rows, mut voters, mut start) = (Vec::new(), 0, 0);
        // The first number that no leaf has yet, unless they all have one.
        let mut next = Some(0);
        let mut push = |first, last, start: usize, rows: &[[u8; Row::BYTES]]| {
            starts.push((SubmitterId(first), start as u32));
            // This is how a `Leaf` is encoded.
            builder.push(&(first, last, rows));
        };
        for own in sorted.chunk_by(|a, b| a.0 == b.0) {
            let submitter = own[0].0;
            if let Some(first) = next.filter(|it| *it < submitter) {
                push(first, submitter - 1, start, &[]);
            }
            own_rows.clear();
            own_rows.extend(own.iter().map(|it| encoded[it.1 as usize]));
            push(submitter, submitter, start, &own_rows);
            (next, voters, start) = (submitter.checked_add(1), voters + 1, start + own.len());
        }
        if let Some(first) = next {
            push(first, u32::MAX, start, &[]);
        }
        let tree = builder.finish();
        let statement = Statement {
            epoch: batch.epoch(),
            batch: batch.header().hash(),
            voters,
            leaves: Commitment {
                count: starts.len() as u32,
                root: tree.root(),
            },
        };
        Self {
            rows,
            order,
            starts,
            tree,
            statement,
        }
    }

    /// What validators sign of it.
    pub fn statement(&self) -> Statement {
        self.statement
    }

    /// The indexes of the rows in a leaf.
    fn entries_in(&self, leaf: usize) -> &[u32] {
        let end = (self.starts.get(leaf + 1)).map_or(self.order.len(), |it| it.1 as usize);
        &self.order[self.starts[leaf].1 as usize..end]
    }

    fn leaf(&self, index: usize) -> PlacedLeaf {
        let last = self.starts.get(index + 1).map_or(u32::MAX, |it| it.0.0 - 1);
        let rows = self.entries_in(index).iter();
        let leaf = Leaf {
            first: self.starts[index].0,
            last: SubmitterId(last),
            rows: rows.map(|it| self.rows[*it as usize]).collect(),
        };
        let index = index as u32;
        PlacedLeaf { index, leaf }
    }
}

impl Outcomes {
    /// The proof for these submitters, unless it would have more than so many rows. This hashes nothing.
    pub fn prove(&self, submitters: &[SubmitterId], most_rows: usize) -> Option<OutcomeProof> {
        let tree = &*self.tree;
        let leaf_of = |sought| tree.starts.partition_point(|it| it.0 <= sought) - 1;
        let leaves = ascending(submitters.iter().copied().map(leaf_of).collect());
        let rows: usize = leaves.iter().map(|it| tree.entries_in(*it).len()).sum();
        (rows <= most_rows).then(|| OutcomeProof {
            statement: self.statement,
            leaves: leaves.iter().map(|it| tree.leaf(*it)).collect(),
            siblings: tree.tree.siblings(leaves),
        })
    }
}

/// The batch's different rows, and each entry as its submitter and the index of its row.
fn tabulate(batch: &FinalBatch) -> (Vec<Row>, Vec<(u32, u32)>) {
    let (mut rows, mut results) = (Vec::new(), batch.results.iter().peekable());
    let place = |entry: Entry| {
        let Claim {
            project,
            epoch,
            submitter,
            hash,
        } = entry.claim;
        while results.next_if(|it| it.project < project).is_some() {}
        let result = results.peek().filter(|it| it.project == project);
        let fate = Fate::of(&entry, result.and_then(|it| it.hash));
        let row = Row {
            project,
            epoch,
            hash,
            fate,
        };
        let age = rows
            .iter()
            .rev()
            .take(RECENT_ROWS)
            .position(|it| *it == row);
        if age.is_none() {
            rows.push(row);
        }
        (submitter.0, (rows.len() - 1 - age.unwrap_or(0)) as u32)
    };
    let entries = batch.entries.iter().map(place).collect();
    (rows, entries)
}

/// A radix sort by submitter. It is stable, so each submitter's entries stay in the batch's order.
fn by_submitter(mut entries: Vec<(u32, u32)>) -> Vec<(u32, u32)> {
    let highest = entries.iter().map(|it| it.0).max().unwrap_or(0);
    let mut sorted = vec![(0, 0); entries.len()];
    for shift in (0..u32::BITS - highest.leading_zeros()).step_by(DIGIT as usize) {
        let digit = |entry: &(u32, u32)| (entry.0 >> shift) as usize % (1 << DIGIT);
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
