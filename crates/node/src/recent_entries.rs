//! Keeps the last few batches' entries in the key folder. A rescued mesh that lacks those would list a vote
//! again, and the anchor log keeps none.
//!
//! No signature vouches for these files, so no step waits for them, and one that cannot be written stops
//! nothing. A batch's header shows whether a file holds its entries. The files take turns and are written
//! in place, since one that vanishes while the folder is being copied makes the backup fail.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tidemark_types::api::Deposit;
use tidemark_types::{BatchHeader, Entries, Epoch, FinalBatch, Genesis};
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::Handle;

/// The file for an epoch, beside the key folder's file of batches.
fn file_for(batches: &Path, genesis: &Genesis, epoch: Epoch) -> PathBuf {
    let limits = genesis.limits();
    let turn = epoch.0 % u64::from(limits.window + limits.late_window);
    batches.with_extension(format!("entries-{turn}"))
}

/// The entries of the batch with this header, if the key folder has them whole.
pub fn read(batches: &Path, genesis: &Genesis, header: &BatchHeader) -> Option<Entries> {
    let bytes = fs::read(file_for(batches, genesis, header.epoch)).ok()?;
    header.read_entries(&bytes).ok()
}

fn write(batches: &Path, genesis: &Genesis, batch: &FinalBatch) -> io::Result<()> {
    let mut file = File::create(file_for(batches, genesis, batch.epoch()))?;
    file.write_all(&batch.entries.to_bytes())?;
    file.sync_data()
}

/// Copies the entries of each new batch. It returns when the validator stops.
pub async fn keep(handle: Handle, batches: PathBuf) {
    let (mut next, mut is_failing) = (handle.next(), false);
    let mut copied_before = *next.borrow_and_update();
    while next.changed().await.is_ok() {
        let (history, batches) = (handle.history.clone(), batches.clone());
        let last = Deposit::last_anchored(&history.genesis(), *next.borrow_and_update());
        let new = std::mem::replace(&mut copied_before, last.end)
            .max(last.start)
            .0..last.end.0;
        let copy = move || {
            let new = new.filter_map(|it| history.recent(Epoch(it)));
            (new.filter(|it| !it.entries.is_empty()))
                .try_for_each(|it| write(&batches, &history.genesis(), &it))
        };
        let failure = spawn_blocking(copy).await.ok().and_then(Result::err);
        if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
            warn!(%error, "cannot copy the last batch's entries to the key folder, so a rescue may list its votes again");
        }
        is_failing = failure.is_some();
    }
}
