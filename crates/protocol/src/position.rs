//! A validator's *position* is a counter of how far its write-ahead log has got. The validator
//! writes the position to its own disk, and signs it for its peers to remember. At each start,
//! [recovery](crate::recovery) compares the two, to find out whether the disk has been rolled back.

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Epoch, Signature};

/// How far a validator's write-ahead log is synced.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    /// Counts the validator's starts.
    pub incarnation: u64,
    /// Counts the steps since the last start whose writes committed the validator to something.
    pub step: u64,
}

/// A position, signed by the validator that it describes. Peers store it without checking the
/// signature, since only that validator relies on it, and checks it when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPosition {
    /// The position.
    pub position: Position,
    /// The validator's signature on it.
    pub signature: Signature,
}

/// What a validator writes down about itself, to read at its next start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartState {
    /// Its position.
    pub position: Position,
    /// What it had in its archive.
    pub archived: Archived,
    /// The validator takes no part until the chain has this many agreements.
    pub sit_out: u64,
}

/// What a validator's write-ahead log says that its archive must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Archived {
    /// The archive held the batches before this epoch. If it now ends sooner, the validator has
    /// lost data.
    Before(Epoch),
    /// The validator had found that it had lost data, but had not yet learned from its peers how
    /// long it must sit out. It counts as having forgotten, whatever the archive now holds.
    Forgotten,
}

impl Default for Archived {
    fn default() -> Self {
        Self::Before(Epoch(0))
    }
}
