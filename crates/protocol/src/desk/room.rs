//! The *waiting room* holds the bundles that have been admitted, in order of arrival, until the
//! [window](super::window) has space for them. Nothing has been spent on them yet.

use std::collections::VecDeque;

pub(super) struct Room<T> {
    /// Each with the number of its submissions.
    waiters: VecDeque<(T, u64)>,
    size: u64,
}

impl<T> Default for Room<T> {
    fn default() -> Self {
        Self {
            waiters: VecDeque::new(),
            size: 0,
        }
    }
}

impl<T> Room<T> {
    /// How many submissions are in it.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn enter(&mut self, waiter: T, size: u64) {
        self.size += size;
        self.waiters.push_back((waiter, size));
    }

    pub fn leave(&mut self) -> Option<T> {
        let (waiter, size) = self.waiters.pop_front()?;
        self.size -= size;
        Some(waiter)
    }

    pub fn turn_out(&mut self, must_go: impl Fn(&T) -> bool) -> Vec<T> {
        let mut gone = Vec::new();
        for (waiter, size) in std::mem::take(self).waiters {
            if must_go(&waiter) {
                gone.push(waiter);
            } else {
                self.enter(waiter, size);
            }
        }
        gone
    }
}
