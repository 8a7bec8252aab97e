//! What the tasks that make attestations need from the process that runs them.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_types::Epoch;
use tidemark_types::api::Status;

use crate::history::History;
use crate::refill::Refill;

/// A running validator or observer.
pub trait Host: Sync {
    /// Its final batches.
    fn history(&self) -> &Arc<History>;

    /// Its view of itself and of the mesh.
    fn status(&self) -> Status;

    /// Whether it has heard lately that its history is up to date.
    fn is_current(&self) -> bool;

    /// Has the protocol make the statement of one of the last batches.
    fn want_statement(&self, epoch: Epoch);

    /// How far it has got with refilling a new disk.
    fn refill(&self) -> &Mutex<Refill>;
}

/// A validator's secret shares of coins, with which it signs attestations.
pub trait Shares: Send + Sync {
    /// Reads every share. This blocks.
    fn read(&self) -> Vec<Vec<u8>>;

    /// Lets these shares, and no others, be erased once their eras have ended.
    fn release(&self, shares: &[Vec<u8>]);
}
