//! Short proofs of what became of a submitter's votes.
//!
//! A batch is sorted by project, so one submitter's entries lie far apart, and each needs a proof of its
//! own. Once a batch is final, validators therefore derive a second Merkle tree from it, with one leaf for
//! each submitter, and threshold-sign a [`Statement`] of its root. One leaf, its path and that signature
//! prove the fate of all the submitter's votes, in about 900 bytes.

mod proof;
mod statement;
#[cfg(test)]
mod tests;
mod tree;

pub use proof::{Excerpt, Leaf, OutcomeProof, PlacedLeaf, Row};
pub use statement::{SignedStatement, Statement};
pub use tree::{OutcomeTree, Outcomes};
