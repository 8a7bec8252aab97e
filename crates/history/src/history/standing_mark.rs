//! The mark that says how many batches [stand](super::standing), and its file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;
use tidemark_store::{Error, failed};
use tidemark_types::files::sync_folder_of;
use tidemark_types::{Epoch, Hash, SignedHeader, encode};
use tokio::sync::watch;

pub(super) struct Standing {
    pub before: AtomicU64,
    /// The header of the last batch that was seen in the log.
    pub last: Mutex<Option<Arc<SignedHeader>>>,
    /// Tells of each rise of `before`.
    pub risen: watch::Sender<()>,
    /// The newest era that was known at the start.
    pub started_in: AtomicU64,
    /// It has the epoch and the hash of the last batch that was seen in the log.
    pub file: PathBuf,
    is_name_synced: AtomicBool,
    /// When we last asked the log, and found that it held no batch beyond the mark.
    pub level_at: Mutex<Option<Instant>>,
}

impl Standing {
    pub fn new(folder: &Path) -> Self {
        Self {
            before: AtomicU64::new(0),
            last: Mutex::default(),
            risen: watch::Sender::default(),
            started_in: AtomicU64::new(0),
            file: folder.join("anchored"),
            is_name_synced: AtomicBool::new(false),
            level_at: Mutex::default(),
        }
    }

    /// The mark is written in place, since it fits in one sector.
    pub fn save(&self, mark: (Epoch, Hash)) -> Result<(), Error> {
        let (path, mut options) = (&self.file, File::options());
        let file = options.create(true).read(true).write(true).open(path);
        let file = file.map_err(failed("open", path))?;
        (file.write_all_at(&encode(&mark), 0)).map_err(failed("write", path))?;
        file.sync_data().map_err(failed("sync", path))?;
        if !self.is_name_synced.swap(true, SeqCst) {
            sync_folder_of(path).map_err(failed("sync", path))?;
        }
        Ok(())
    }
}
