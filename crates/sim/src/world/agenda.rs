//! The simulator's event queue, which also keeps the simulated time.

use std::collections::BTreeMap;

/// Scheduled events. Those that are due at the same time come in the order in which they were
/// added.
pub(super) struct Agenda<T> {
    now: u64,
    added: u64,
    due: BTreeMap<(u64, u64), T>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self {
            now: 0,
            added: 0,
            due: BTreeMap::new(),
        }
    }

    pub fn now(&self) -> u64 {
        self.now
    }

    pub fn add(&mut self, at: u64, item: T) {
        self.added += 1;
        self.due.insert((at.max(self.now), self.added), item);
    }

    /// Moves time on to the next thing.
    pub fn advance(&mut self) -> Option<T> {
        let ((at, _), item) = self.due.pop_first()?;
        self.now = at;
        Some(item)
    }
}
