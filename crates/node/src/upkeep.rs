//! Background chores on the data folder, which the driver must not wait for. They store the old
//! batches that the protocol has fetched, delete those that it no longer needs, and tell it which
//! are missing. They also read back a disk that was found old or damaged, and measure the free
//! space.

use std::ops::Range;
use std::path::{Path, PathBuf};

use tidemark_protocol::{OldBatch, ShellInput};
use tidemark_store::Error;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::info;

use crate::Handle;
use crate::timers::{READ_BACK_PAUSE, UPKEEP_PAUSE};

/// Repeats the chores until the disk fails, and returns that error.
pub async fn keep_up(
    handle: Handle,
    data_dir: PathBuf,
    mut fetched: mpsc::Receiver<Vec<OldBatch>>,
) -> Error {
    let (mut run, mut told, mut was_complete) = (Vec::new(), None::<Vec<Range<u64>>>, true);
    let mut amendments = handle.history.library.watch();
    loop {
        let (shared, has_run) = ((handle.clone(), data_dir.clone()), !run.is_empty());
        if let Ok(Err(error)) = spawn_blocking(move || do_chores(&shared.0, &shared.1, &run)).await
        {
            return error;
        }
        let missing = handle.history.missing();
        if told.replace(missing.clone()).as_ref() != Some(&missing) || has_run {
            let history = handle.history.clone();
            if let Ok(links) = spawn_blocking(move || history.links()).await {
                handle.inbox.news(ShellInput::Links(links));
            }
            handle.inbox.news(ShellInput::Missing(missing));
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
        let pause = match history.unchecked {
            0 => UPKEEP_PAUSE,
            _ => READ_BACK_PAUSE,
        };
        run = tokio::select! {
            Some(run) = fetched.recv() => run,
            () = handle.history.more_is_missing() => Vec::new(),
            Ok(()) = amendments.changed() => Vec::new(),
            () = sleep(pause) => Vec::new(),
        };
    }
}

fn do_chores(handle: &Handle, data_dir: &Path, run: &[OldBatch]) -> Result<(), Error> {
    let (history, metrics) = (&handle.history, &handle.report.metrics);
    history.check_writes()?;
    history.check_signatures();
    if run.is_empty() {
        history.check_some();
    }
    history.restore(run)?;
    history.drop_unwanted()?;
    metrics.archive_bytes.set(history.size() as i64);
    if let Ok(disk) = rustix::fs::statvfs(data_dir) {
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize) as i64;
        metrics.disk_free_bytes.set(bytes(disk.f_bavail));
        metrics.disk_size_bytes.set(bytes(disk.f_blocks));
    }
    Ok(())
}
