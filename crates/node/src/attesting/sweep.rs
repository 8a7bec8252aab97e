//! Chooses the epochs that a chore works on: always the newest, and the older ones in turn, round
//! and round. So a backlog delays no new batch, and nothing need be remembered across a restart.

use std::ops::Range;
use std::time::Instant;

use tidemark_types::{Epoch, Genesis};

use super::{PAGE, Slot};
use crate::history::History;
use crate::timers::SWEEP_PAUSE;

/// The most older pages that one look reads, which is 256 KiB.
const MOST_PAGES: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Sweep {
    /// The next look at the older epochs goes down from here.
    below: u64,
    looked_at: Option<Instant>,
}

impl Sweep {
    /// The wanted anchored epochs of the newest page, and perhaps of one older page. No list is empty.
    pub fn next(
        &mut self,
        (history, eras): (&History, &Genesis),
        is_wanted: impl Fn(Epoch, Option<Slot>) -> bool,
    ) -> Vec<Vec<Epoch>> {
        let wanted_in = |page| {
            let slots = history.attestations.read(eras, page)?.into_iter();
            let wanted = slots.filter(|&(epoch, slot)| is_wanted(epoch, slot));
            Some(Vec::from_iter(wanted.map(|(epoch, _)| epoch))).filter(|it| !it.is_empty())
        };
        let Some(newest) = pages(0..history.anchored_before().0).next() else {
            return Vec::new();
        };
        let mut older = None;
        if self.looked_at.is_none_or(|it| it.elapsed() >= SWEEP_PAUSE) {
            self.looked_at = Some(Instant::now());
            if self.below == 0 {
                self.below = newest.start;
            }
            let pages = pages(0..self.below).take(MOST_PAGES);
            older = (pages.inspect(|page| self.below = page.start)).find_map(wanted_in);
        }
        wanted_in(newest).into_iter().chain(older).collect()
    }

    /// Notes that the chore has achieved something, so the next look need not wait.
    pub fn hurry(&mut self) {
        self.looked_at = None;
    }
}

/// Cuts some epochs into pages, newest first.
pub fn pages(epochs: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let ends = (epochs.start + 1..=epochs.end).rev().step_by(PAGE as usize);
    ends.map(move |end| end.saturating_sub(PAGE).max(epochs.start)..end)
}
