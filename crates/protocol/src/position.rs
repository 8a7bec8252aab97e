//! How far a validator has got, in the forms that it writes to its disk and shows to its peers.
//! [Recovery](crate::recovery) compares the two to find out whether the disk is old.

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Epoch, Signature};

/// How far a validator's write-ahead log is synced.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    /// Counts its starts.
    pub incarnation: u64,
    /// Counts the steps that have bound it since the last.
    pub step: u64,
}

/// A position that only its own validator needs to believe, and so the only one to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPosition {
    /// The position.
    pub position: Position,
    /// The validator's signature on it.
    pub signature: Signature,
}

/// What a validator must know of itself at its next start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartState {
    /// Its position.
    pub position: Position,
    /// What it had in its archive.
    pub archived: Archived,
    /// It takes no part until its ledger has this many agreements.
    pub sit_out: u64,
    /// After a rescue, its lane stays empty in the epochs of this many first agreements.
    pub silent: u64,
}

/// What a validator's write-ahead log says that its archive must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Archived {
    /// The archive reached this far. If it now ends sooner, the validator has forgotten something.
    Before(Epoch),
    /// The validator had found that it had forgotten something, and had yet to learn from its peers
    /// how long it must sit out. No archive can make up for that.
    Forgotten,
}

impl Default for Archived {
    fn default() -> Self {
        Self::Before(Epoch(0))
    }
}
