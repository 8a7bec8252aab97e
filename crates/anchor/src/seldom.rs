//! Limits the lines that a stranger's requests can add to the log's own log.

use std::time::Instant;

use parking_lot::Mutex;

use crate::timers::BETWEEN_WARNINGS;

/// When one kind of line was last written.
pub struct Seldom(Mutex<Option<Instant>>);

impl Seldom {
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Whether to write that line now.
    pub fn is_due(&self) -> bool {
        let mut last = self.0.lock();
        last.take_if(|at| at.elapsed() >= BETWEEN_WARNINGS);
        let is_due = last.is_none();
        last.get_or_insert_with(Instant::now);
        is_due
    }
}
