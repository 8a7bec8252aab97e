//! Some leaves of an [`OutcomeTree`](super::OutcomeTree), with the hashes that prove them.

use super::statement::SignedStatement;
use crate::merkle::{self, Branches};
use crate::{Claim, Epoch, Fate, Hash, Invalid, ProjectId, SubmitterId, data};

data! {
    /// One entry of a batch, without its submitter.
    #[derive(Copy)]
    pub struct Row {
        /// The claim's project.
        pub project: ProjectId,
        /// The claim's epoch.
        pub epoch: Epoch,
        /// The claim's hash.
        pub hash: Hash,
        /// What became of it.
        pub fate: Fate,
    }

    /// All that a batch lists of the submitters from `first` to `last`. That is either one submitter with
    /// its rows, or a whole run of submitters that have none. So every number is in exactly one leaf, and a
    /// proof of absence shows nobody else's rows.
    pub struct Leaf {
        /// The first submitter.
        pub first: SubmitterId,
        /// The last submitter.
        pub last: SubmitterId,
        /// The entries, in the batch's order.
        pub rows: Vec<Row>,
    }

    /// A leaf and its place in the tree.
    pub struct PlacedLeaf {
        /// How many leaves come before it.
        pub index: u32,
        /// The leaf.
        pub leaf: Leaf,
    }

    /// Proves what one final batch says of every vote of some submitters.
    pub struct OutcomeProof {
        /// The statement of the tree's root.
        pub statement: SignedStatement,
        /// The submitters' leaves, in order.
        pub leaves: Vec<PlacedLeaf>,
        /// The hashes that cannot be computed from those leaves: the lowest level's first, and from left to
        /// right. For one leaf, that is its Merkle path.
        pub siblings: Vec<Hash>,
    }
}

/// A proof whose leaves are known to be under its statement's root. **The statement's signature must be
/// [verified](SignedStatement::verify) too.** That is left to the caller, which may have done so before.
#[derive(Debug)]
pub struct Excerpt {
    statement: SignedStatement,
    leaves: Vec<PlacedLeaf>,
    branches: Branches,
}

impl Row {
    /// The size of its encoding.
    pub const BYTES: usize = 45;
}

impl Leaf {
    /// The claim of each row, with its fate.
    pub fn claims(&self) -> impl Iterator<Item = (Claim, Fate)> {
        self.rows.iter().map(|row| {
            let claim = Claim {
                project: row.project,
                epoch: row.epoch,
                submitter: self.first,
                hash: row.hash,
            };
            (claim, row.fate)
        })
    }
}

impl OutcomeProof {
    /// Checks the leaves against the statement's root.
    pub fn unfold(self) -> Result<Excerpt, Invalid> {
        // A retired committee's key could otherwise state what became of a later epoch's votes.
        let mut rows = self.leaves.iter().flat_map(|it| &it.leaf.rows);
        if rows.any(|it| it.epoch > self.statement.statement.epoch) {
            return Err(Invalid::Contents);
        }
        let tree = self.statement.statement.leaves;
        let leaves = self.leaves.iter().map(|it| (it.index, &it.leaf));
        let branches = Branches::new(leaves, tree.count, &self.siblings);
        let branches = branches.filter(|it| it.root() == tree.root);
        Ok(Excerpt {
            statement: self.statement,
            branches: branches.ok_or(Invalid::Contents)?,
            leaves: self.leaves,
        })
    }
}

impl Excerpt {
    /// The statement that it rests on.
    pub fn statement(&self) -> &SignedStatement {
        &self.statement
    }

    /// The leaves, in order.
    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.leaves.iter().map(|it| &it.leaf)
    }

    /// The claim's fate, if the batch lists it. It fails if the submitter's leaf is not shown.
    pub fn read(&self, claim: &Claim) -> Result<Option<Fate>, Invalid> {
        let place = self.place_of(claim.submitter).ok_or(Invalid::Coverage)?;
        let rows = &self.leaves[place].leaf.rows;
        let sought = (claim.project, claim.epoch, claim.hash);
        let found = rows.binary_search_by_key(&sought, |it| (it.project, it.epoch, it.hash));
        Ok(found.ok().map(|at| rows[at].fate))
    }

    /// The proof for some of its submitters, as the whole tree would give it. This hashes nothing.
    pub fn prove(&self, submitters: &[SubmitterId]) -> Option<OutcomeProof> {
        let places = submitters.iter().map(|it| self.place_of(*it));
        let places = ascending(places.collect::<Option<_>>()?);
        let leaves = Vec::from_iter(places.iter().map(|&at| self.leaves[at].clone()));
        let indexes = leaves.iter().map(|it| it.index as usize).collect();
        let count = self.statement.statement.leaves.count as usize;
        Some(OutcomeProof {
            statement: self.statement,
            siblings: merkle::siblings(indexes, count, |level, at| self.branches.node(level, at)),
            leaves,
        })
    }

    fn place_of(&self, submitter: SubmitterId) -> Option<usize> {
        let place = self.leaves.partition_point(|it| it.leaf.last < submitter);
        (self.leaves.get(place)?.leaf.first <= submitter).then_some(place)
    }
}

pub(super) fn ascending(mut places: Vec<usize>) -> Vec<usize> {
    places.sort_unstable();
    places.dedup();
    places
}
