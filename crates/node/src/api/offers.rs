//! The queue of those who offer old batches that are [wanted](super::wanted).

use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tidemark_http::Line;

use super::uploads::Uploads;

/// The offers of old batches that are waiting or unfinished.
pub(super) struct Offers {
    pub line: Line,
    pub uploads: Mutex<Uploads>,
    /// Whether a piece has come, or an offer has been announced, since the last turn ended.
    pub are_under_way: AtomicBool,
}

impl Offers {
    pub fn new() -> Self {
        Self {
            line: Line::new(1),
            uploads: Mutex::default(),
            are_under_way: AtomicBool::new(false),
        }
    }
}
