//! Keeps the protocol's [`Listings`] up to date with the archive.

use std::sync::Arc;

use tidemark_protocol::Listings;
use tidemark_types::FinalBatch;

use super::History;

impl History {
    /// Which redeemable claims the batches are known to list.
    pub fn listings(&self) -> Arc<Listings> {
        self.listings.latest()
    }

    /// Reads some more batches into the listings, and returns whether there were any. `fetched` are batches
    /// of this chain that the archive does not keep. This blocks.
    pub fn update_listings(&self, fetched: &[Arc<FinalBatch>]) -> bool {
        let _updating = self.listings.updating.lock();
        let mut listings = Listings::clone(&self.listings());
        let given = |epoch| fetched.iter().find(|it| it.epoch() == epoch).cloned();
        let shown = |epoch| (epoch < self.next()).then(|| self.batch(epoch))?;
        let has_read = listings.catch_up(&self.genesis(), |it| shown(it).or_else(|| given(it)));
        self.listings.replace(listings);
        has_read
    }

    /// The first batch that a start would read into the stored listings. If that one is missing and no longer
    /// wanted, they go on from other validators' copies, and need none of ours.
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
