//! Which batches the archive holds, which of those that it lacks are scarce, and which it may delete.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_types::{Epoch, Hash};

use super::Follower;
use crate::query::Source;

/// The most batches that we fetch although the operator does not want them, because the anchor log lacks them.
const MOST_UNWANTED: u32 = 100;

impl Follower {
    /// Replaces the list of the epochs that the archive lacks or cannot read.
    pub fn on_missing(&mut self, missing: Vec<Range<u64>>) {
        self.backfill.set_missing(missing);
        self.note_whole_from();
        self.timers.step = 0;
    }

    /// Replaces the hashes that the batches at the ends of those holes name for their predecessors.
    pub fn on_links(&mut self, links: BTreeMap<Epoch, Hash>) {
        self.backfill.set_links(links);
    }

    /// Notes whether the key folder has room for more batches.
    pub fn on_room(&mut self, has_room: bool) {
        self.horizon.lacks_room = !has_room;
        self.timers.step = 0;
    }

    /// The epoch from which we hold every batch.
    pub fn holds_from(&self) -> Epoch {
        let last_hole = self.backfill.missing().last();
        last_hole
            .map_or(Epoch(0), |it| Epoch(it.end))
            .max(self.keep_from)
    }

    /// Tells the seats from which epoch the archive has every batch's entries.
    pub(super) fn note_whole_from(&mut self) {
        self.horizon.whole_from = self.holds_from().max(self.hollow_before);
    }

    /// Notes the epoch from which a peer holds every batch, if it knows.
    pub fn on_holding(&mut self, peer: &Source, holds_from: Option<Epoch>) {
        self.sources.note_holding(peer, holds_from);
    }

    /// Whether the loss of f more disks could destroy a batch that we have yet to fetch. Once that has
    /// not been so, later losses are for those who suffer them to report.
    ///
    /// A peer that stays down counts among the f itself, and can give us nothing. So it is awaited only
    /// for a while, but counts again if it comes back. So it is with one that claims batches and gives none.
    pub fn lacks_scarce_batch(&self, now_ms: u64) -> bool {
        let mut holes = self.scarce_holes(self.awaits_the_silent(now_ms));
        holes.any(|it| !self.backfill.is_withheld(now_ms, it))
    }

    /// Whether it is too soon to take a peer that we do not hear for one that is down.
    pub fn awaits_the_silent(&self, now_ms: u64) -> bool {
        self.timers.silent_peers.is_none_or(|it| now_ms < it)
    }

    /// The runs of scarce batches that a new disk lacks.
    pub(super) fn scarce_holes(
        &self,
        awaits_the_silent: bool,
    ) -> impl Iterator<Item = Range<Epoch>> {
        let holes = self.backfill.missing().iter().filter(|_| self.is_refilling);
        let era = self.genesis.at(self.ledger.next_epoch());
        let scarce = LazyCell::new(move || self.sources.scarce(era, awaits_the_silent));
        let within = move |hole: &Range<u64>| {
            let first = scarce.start.max(self.first_wanted);
            Epoch(hole.start).max(first)..Epoch(hole.end).min(scarce.end)
        };
        holes.map(within).filter(|it| !it.is_empty())
    }

    /// The epoch from which over f peers say that they hold every batch.
    pub fn plentiful_from(&self) -> Epoch {
        let era = self.genesis.at(self.ledger.next_epoch());
        self.sources.scarce(era, false).end
    }

    /// The first epoch that the anchor log lacked when it last answered.
    pub fn anchored_before(&self) -> Epoch {
        self.anchored.unwrap_or_default()
    }

    /// The archive may delete the batches before this epoch.
    pub fn keep_from(&self) -> Epoch {
        self.keep_from
    }

    /// Our history is complete without the batches before this epoch. Until the anchor log has them we
    /// delete none, but those that are gone already are not missed: it needs only their outlines.
    pub fn kept_from(&self) -> Epoch {
        self.holds_from().min(self.unneeded_before())
    }

    /// Neither the operator nor a peer wants the batches before this one.
    fn unneeded_before(&self) -> Epoch {
        let unwanted = |keep| Epoch(self.ledger.next_epoch().0.saturating_sub(keep));
        let unwanted = self.keep_epochs.map_or(Epoch(0), unwanted);
        let unneeded = unwanted.min(self.ledger.schedule().floor);
        let mut old = self.ledger.old_batches_for(self.ledger.next_epoch());
        old.next().map_or(unneeded, |it| it.min(unneeded))
    }

    /// Lets go of the batches that the operator does not want, once neither a peer nor the anchor
    /// log can need them. Returns the first batch to fetch if it is missing. Until the log has
    /// answered we delete nothing, but nor do we fetch again all that we had deleted.
    ///
    /// A log that has lost its disk is refilled from outlines. So we fetch no batch for its sake that
    /// we have seen anchored, and only a few others.
    pub(super) fn raise_keep_from(&mut self) -> Epoch {
        let unneeded = self.unneeded_before();
        let once_deletable = unneeded.min(self.anchored_earlier.minus(self.log_tail));
        let oldest = once_deletable.max(unneeded.minus(MOST_UNWANTED));
        self.anchored.map_or(unneeded, |anchored| {
            self.keep_from = self
                .keep_from
                .max(unneeded.min(anchored.minus(self.log_tail)));
            self.keep_from.max(oldest)
        })
    }
}
