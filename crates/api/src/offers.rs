//! The queue of those who offer old batches that are [wanted](super::wanted).

use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tidemark_http::Line;

use super::uploads::Uploads;

/// The offers of old batches that are waiting or unfinished.
pub(super) struct Offers {
    pub line: Line,
    pub uploads: Mutex<Uploads>,
    /// Whether a piece has come, or an offer has been announced, since the last turn ended.
    pub are_under_way: AtomicBool,
    /// Whether an offer has waited in vain for a turn since then.
    pub are_crowded: AtomicBool,
    pub warning: Once,
}

impl Offers {
    pub fn new() -> Self {
        Self {
            line: Line::new(1),
            uploads: Mutex::default(),
            are_under_way: AtomicBool::new(false),
            are_crowded: AtomicBool::new(false),
            warning: Once::new(),
        }
    }

    /// Whether an offer has found no turn or no room since this was last asked.
    pub fn were_turned_away(&self) -> bool {
        let have_overflowed = std::mem::take(&mut self.uploads.lock().have_overflowed);
        self.are_crowded.swap(false, SeqCst) || have_overflowed
    }
}
