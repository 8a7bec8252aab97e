//! The mark that says how many batches [stand](super::standing).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use parking_lot::Mutex;
use tidemark_types::SignedHeader;
use tokio::sync::watch;

#[derive(Default)]
pub(super) struct Standing {
    pub before: AtomicU64,
    /// The header of the last batch that was seen in the log.
    pub last: Mutex<Option<Arc<SignedHeader>>>,
    /// Tells of each rise of `before`.
    pub risen: watch::Sender<()>,
    /// The newest era that was known at the start.
    pub started_in: AtomicU64,
    /// When we last asked the log, and found that it held no batch beyond the mark.
    pub level_at: Mutex<Option<Instant>>,
}
