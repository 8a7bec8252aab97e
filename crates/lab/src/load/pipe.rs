//! What a load and its worker processes tell each other.
//!
//! ```text
//! worker:  READY                          Some(Finished)…  None
//! load:           the last cutoff, in ms  Some(Slice)…     None
//! ```

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::request::PlannedRequest;
use crate::workload::Manners;

/// What a worker writes when it is ready.
pub(super) const READY: u8 = b'R';

/// What a worker needs to play lone clients as the load itself would.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WorkerSetup {
    /// The network's `mesh.json`.
    pub mesh: PathBuf,
    /// The table of round trips. Each worker has its own links, since those use sockets too.
    pub rtt: Option<PathBuf>,
    pub seed: u64,
    pub manners: Manners,
    pub patience_ms: u64,
}

/// The requests that one of a worker's two senders is to make in one short stretch of time.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Slice {
    pub is_flood: bool,
    pub requests: Vec<PlannedRequest>,
}

/// Sends a value in one write.
pub(super) fn send(mut pipe: impl Write, value: &impl BorshSerialize) -> Result<()> {
    pipe.write_all(&borsh::to_vec(value)?)?;
    Ok(pipe.flush()?)
}
