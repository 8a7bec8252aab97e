//! Keeps the protocol's [`Listings`] up to date with the archive.

use std::sync::Arc;

use tidemark_protocol::Listings;

use super::History;

impl History {
    /// Which redeemable claims the batches are known to list.
    pub fn listings(&self) -> Arc<Listings> {
        self.listings.latest()
    }

    /// Reads some more batches into the listings, and returns whether there were any. This blocks.
    pub fn update_listings(&self) -> bool {
        let mut listings = Listings::clone(&self.listings());
        let shown = |epoch| (epoch < self.next()).then(|| self.batch(epoch))?;
        let has_read = listings.catch_up(&self.genesis(), shown);
        self.listings.replace(listings);
        has_read
    }

    /// The first batch that a start would read into the stored listings. If that one is missing and no longer
    /// wanted, they cannot go on, and need no batch.
    pub(super) fn first_needed_by_listings(&self) -> u64 {
        let unsaved = self.listings.unsaved();
        if unsaved.len() < self.genesis().redeemable_restarts().count() {
            return 0;
        }
        let held = unsaved.iter().filter(|it| self.archive.holds(it.0));
        held.fold(u64::MAX, |first, it| {
            first.min(it.minus(self.window as u32).0)
        })
    }
}
