//! Chooses the epochs that a chore works on: always the newest, and the older ones in turn, round
//! and round. So a backlog delays no new batch, and nothing need be remembered across a restart.

use std::ops::Range;
use std::time::Instant;

use tidemark_types::{Epoch, Genesis};

use super::rests::Rests;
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
    /// Where the newest page began at the last look.
    newest: u64,
    rests: Rests,
    rests_until: Option<Instant>,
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
        let now = Instant::now();
        self.newest = newest.start;
        if self.below == 0 && self.rests_until.is_none() {
            self.rests_until = Some(now + self.rests.after_lap(now));
        }
        if self.looked_at.is_none_or(|it| now >= it + SWEEP_PAUSE) && self.rests_until <= Some(now)
        {
            self.looked_at = Some(now);
            if self.rests_until.take().is_some() {
                self.below = newest.start;
            }
            let pages = pages(0..self.below).take(MOST_PAGES);
            older = (pages.inspect(|page| self.below = page.start)).find_map(wanted_in);
        }
        wanted_in(newest).into_iter().chain(older).collect()
    }

    /// Notes that other servers have been asked for the page with this epoch, and whether that helped.
    pub fn note_asked(&mut self, epoch: Epoch, has_gained: bool) {
        if epoch.0 < self.newest {
            self.rests.note_asked(Instant::now(), has_gained);
        }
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
