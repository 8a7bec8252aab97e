//! Background chores on the data folder. They delete the batches that the operator does not want
//! kept, read back the archive if the disk was found old or damaged, and measure the free space.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidemark_store::Error;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::info;

use crate::Handle;

const PAUSE: Duration = Duration::from_secs(1);
/// The pause between two rounds while the archive is being read back. It leaves the disk mostly
/// free for the syncs that receipts wait for.
const PAUSE_WHILE_CHECKING: Duration = Duration::from_millis(100);

/// Repeats the chores until the disk fails, and returns that error.
pub async fn keep_up(handle: Handle, data_dir: PathBuf) -> Error {
    let (shared, mut was_complete) = (Arc::new((handle.clone(), data_dir)), true);
    loop {
        let shared = shared.clone();
        if let Ok(Err(error)) = spawn_blocking(move || do_chores(&shared.0, &shared.1)).await {
            return error;
        }
        let history = handle.history.status();
        match (
            std::mem::replace(&mut was_complete, history.complete),
            history.complete,
        ) {
            (true, false) => info!(history.missing, history.unchecked, "completing the history"),
            (false, true) => info!(from = %history.kept_from, "the history is complete"),
            _ => {}
        }
        sleep(if history.unchecked > 0 {
            PAUSE_WHILE_CHECKING
        } else {
            PAUSE
        })
        .await;
    }
}

fn do_chores(
    Handle {
        history, report, ..
    }: &Handle,
    data_dir: &Path,
) -> Result<(), Error> {
    history.check_some();
    if let Some(anchor_next) = report.anchor_next() {
        history.drop_unwanted(anchor_next)?;
    }
    report.metrics.archive_bytes.set(history.size() as i64);
    if let Ok(disk) = rustix::fs::statvfs(data_dir) {
        report
            .metrics
            .disk_free_bytes
            .set(disk.f_bavail.saturating_mul(disk.f_frsize) as i64);
        report
            .metrics
            .disk_size_bytes
            .set(disk.f_blocks.saturating_mul(disk.f_frsize) as i64);
    }
    Ok(())
}
