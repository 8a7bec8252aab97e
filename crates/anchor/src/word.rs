//! How the operator tells a running log what its disk cannot show.
//!
//! The *word* is an empty file in the data folder, so no stranger can give it. Its name has the number of
//! the roll call, which is new at every start, so no snapshot or service's file can give it again. The
//! log answers by renaming the file.

use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use tidemark_store::failed;
use tidemark_types::Hash;

use crate::timers::{WORD_PATIENCE, WORD_POLL};

/// The names of the file when it is given, once it is taken, and once it is refused.
fn files(folder: &Path, roll_call: Hash) -> [PathBuf; 3] {
    ["given", "taken", "refused"].map(|it| folder.join(format!("current-{roll_call}.{it}")))
}

/// Tells the log that runs on this folder, and holds this roll call, that it knows of every change of
/// committee and every rescue, and that its folder is no snapshot. It blocks until the log has taken that.
pub fn give(folder: &Path, roll_call: Hash) -> anyhow::Result<()> {
    let ([given, taken, refused], shown) = (files(folder, roll_call), folder.display());
    fs::File::create_new(&given).with_context(|| {
        format!("cannot write in {shown}: run this as the log's user, with the log's settings")
    })?;
    let deadline = Instant::now() + WORD_PATIENCE;
    while given.exists() && Instant::now() < deadline {
        thread::sleep(WORD_POLL / 10);
    }
    if fs::remove_file(&given).is_err() && fs::remove_file(taken).is_ok() {
        return Ok(());
    }
    ensure!(
        fs::remove_file(refused).is_ok(),
        "no anchor log on {shown} has answered to that roll call: check that it is running, and \
         take the number from `tidemark status`, since it is new at every start"
    );
    bail!(
        "{shown} is not the folder that the log left, so it needs a quorum of validators. If none can \
         reach it, start it with --handovers, and vouch again"
    )
}

/// Calls `take` if the word has been given for this roll call, and answers as that says.
pub fn answer<E>(
    folder: &Path,
    roll_call: Hash,
    take: impl Fn() -> Result<bool, E>,
) -> Result<(), E> {
    let [given, taken, refused] = files(folder, roll_call);
    if given.exists() {
        let answer = if take()? { taken } else { refused };
        if let Err(error) = fs::rename(&given, answer).map_err(failed("rename", &given)) {
            tracing::warn!(%error, "cannot answer the operator's word");
        }
    }
    Ok(())
}
