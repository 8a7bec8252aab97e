//! The tree of a batch's entries by submitter.

use std::fmt;
use std::sync::Arc;

use super::proof::{Leaf, OutcomeProof, PlacedLeaf, Row, ascending};
use super::statement::{SignedStatement, Statement};
use crate::merkle::{Tree, TreeBuilder};
use crate::{Commitment, Entry, Fate, FinalBatch, SubmitterId};

/// A final batch's entries by submitter, with the Merkle tree over their [leaves](Leaf). The rows stay in
/// the batch, so it takes 72 bytes for each leaf, and 5 for each entry.
pub struct OutcomeTree {
    batch: Arc<FinalBatch>,
    /// Each entry's fate, in the batch's order.
    fates: Vec<Fate>,
    /// The entries' indexes, in the order of their submitters.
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
        let (fates, sorted) = by_submitter(&batch);
        let (mut starts, mut builder) = (Vec::new(), TreeBuilder::default());
        let order = Vec::from_iter(sorted.iter().map(|it| *it as u32));
        let (mut rows, mut voters, mut start) = (Vec::new(), 0, 0);
        // The first number that no leaf has yet, unless they all have one.
        let mut next = Some(0);
        let mut push = |first, last, start: usize, rows: &[Row]| {
            starts.push((SubmitterId(first), start as u32));
            // This is how a `Leaf` is encoded.
            builder.push(&(first, last, rows));
        };
        for own in sorted.chunk_by(|a, b| a >> 32 == b >> 32) {
            let submitter = (own[0] >> 32) as u32;
            if let Some(first) = next.filter(|it| *it < submitter) {
                push(first, submitter - 1, start, &[]);
            }
            rows.clear();
            rows.extend(own.iter().map(|it| row(&batch, &fates, *it as u32)));
            push(submitter, submitter, start, &rows);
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
            batch,
            fates,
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

    /// The indexes of the entries in a leaf.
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
            rows: rows.map(|it| row(&self.batch, &self.fates, *it)).collect(),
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

/// Each entry's fate, and the entries as sorted numbers: the submitter in the upper half, and the entry's
/// index in the lower.
fn by_submitter(batch: &FinalBatch) -> (Vec<Fate>, Vec<u64>) {
    let count = batch.entries.len();
    let (mut fates, mut sorted) = (Vec::with_capacity(count), Vec::with_capacity(count));
    let mut results = batch.results.iter().peekable();
    for (index, entry) in (0..).zip(batch.entries.iter()) {
        let project = entry.claim.project;
        while results.next_if(|it| it.project < project).is_some() {}
        let result = results.peek().filter(|it| it.project == project);
        fates.push(Fate::of(&entry, result.and_then(|it| it.hash)));
        sorted.push(u64::from(entry.claim.submitter.0) << 32 | index);
    }
    sorted.sort_unstable();
    (fates, sorted)
}

fn row(batch: &FinalBatch, fates: &[Fate], index: u32) -> Row {
    let index = index as usize;
    let entry = batch.entries.range(index..index + 1).next();
    let Entry { claim, .. } = entry.expect("the index is the batch's own");
    Row {
        project: claim.project,
        epoch: claim.epoch,
        hash: claim.hash,
        fate: fates[index],
    }
}

impl fmt::Debug for OutcomeTree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("OutcomeTree").field(&self.statement).finish()
    }
}
