//! Replaces the old batches that the archive cannot give back with peers' copies.
//!
//! The protocol only fetches them, and goes on voting. It needs just the last few batches, and a
//! validator that sat out for rot in older ones could stop the mesh: rot builds up unseen on many
//! disks, and one client reading history finds it on all of them at once.

use std::sync::Arc;
use std::time::Duration;

use tidemark_store::Error;
use tidemark_types::FinalBatch;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::info;

use crate::Handle;
use crate::history::History;

/// After this long without a copy, a hole is left until a reader finds it again, and the next is tried.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// Consecutive old batches from a peer, checked.
pub type Copies = Vec<Arc<FinalBatch>>;

/// Has a copy fetched for each hole in turn, until the disk fails.
pub async fn mend_holes(handle: Handle, mut fetched: mpsc::Receiver<Copies>) -> Error {
    loop {
        let hole = handle.history.next_hole().await;
        handle.report.metrics.archive_holes.inc();
        handle.inbox.want_old_batch(Some(hole));
        match timeout(GIVE_UP_AFTER, fetched.recv()).await {
            Ok(Some(copies)) => {
                let history = handle.history.clone();
                if let Ok(Err(error)) = spawn_blocking(move || patch(&history, &copies)).await {
                    return error;
                }
            }
            Ok(None) => std::future::pending().await,
            Err(_) => {
                handle.inbox.want_old_batch(None);
                handle.history.close_hole(hole);
            }
        }
    }
}

/// Patches the first batch's hole, and any that follow it without a break.
fn patch(history: &History, copies: &Copies) -> Result<(), Error> {
    for batch in copies {
        let epoch = batch.epoch();
        if epoch >= history.next() || history.bytes(epoch).is_some() {
            history.close_hole(epoch);
            break;
        }
        history.patch(epoch, &batch.to_bytes())?;
        info!(%epoch, "replaced a damaged batch with a peer's copy");
    }
    Ok(())
}
