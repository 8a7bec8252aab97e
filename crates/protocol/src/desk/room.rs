//! The *waiting room* holds the bundles that have been admitted, until the [window](super::window)
//! has space for them. Nothing has been spent on them yet.
//!
//! It has two lines, which take turns: one for requests that state how long they will wait, and one
//! for the rest. In a single line, patient clients would keep the queue longer than the default
//! wait, and so shut all the others out.

use std::collections::VecDeque;

pub(super) struct Room<T> {
    /// The second is for stated waits.
    lines: [Line<T>; 2],
    /// How many more submissions have left the second line than the first, while both had some.
    advantage: i64,
}

struct Line<T> {
    /// In order of arrival, each with the number of its submissions.
    waiters: VecDeque<(T, u32)>,
    size: u64,
}

impl<T> Default for Room<T> {
    fn default() -> Self {
        let line = || Line {
            waiters: VecDeque::new(),
            size: 0,
        };
        Self {
            lines: [line(), line()],
            advantage: 0,
        }
    }
}

impl<T> Room<T> {
    /// How many submissions are in it.
    pub fn size(&self) -> u64 {
        self.lines.iter().map(|line| line.size).sum()
    }

    /// How many of them would leave before one that joined this line now.
    pub fn ahead(&self, is_stated: bool) -> u64 {
        self.size().min(2 * self.lines[usize::from(is_stated)].size)
    }

    pub fn enter(&mut self, waiter: T, size: u32, is_stated: bool) {
        let line = &mut self.lines[usize::from(is_stated)];
        line.size += u64::from(size);
        line.waiters.push_back((waiter, size));
    }

    pub fn leave(&mut self) -> Option<T> {
        let (line, sign) = match self.lines.each_ref().map(|line| line.size) {
            [_, 0] => (0, 0),
            [0, _] => (1, 0),
            _ if self.advantage > 0 => (0, -1),
            _ => (1, 1),
        };
        let (waiter, size) = self.lines[line].waiters.pop_front()?;
        self.lines[line].size -= u64::from(size);
        self.advantage += sign * i64::from(size);
        Some(waiter)
    }

    pub fn retain(&mut self, mut stays: impl FnMut(&T) -> bool) {
        for line in &mut self.lines {
            line.waiters.retain(|(waiter, _)| stays(waiter));
            line.size = line.waiters.iter().map(|(_, size)| u64::from(*size)).sum();
        }
    }
}
