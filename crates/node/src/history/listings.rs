//! Keeps the protocol's [`Listings`] up to date with the archive, and in a file that outlasts its batches.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use tidemark_protocol::Listings;
use tidemark_types::files::write_whole;
use tidemark_types::{Epoch, Hash, decode, encode};
use tracing::warn;

use super::History;

const FILE: &str = "listings";
/// The file is written again after this many batches. A start reads those from the archive once more.
const SAVE_EVERY: u64 = 16;

pub(super) struct StoredListings {
    path: PathBuf,
    latest: RwLock<Arc<Listings>>,
    /// How far the file's copy has read, for each rescue.
    saved: Mutex<Vec<Epoch>>,
}

impl StoredListings {
    pub fn open(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let listings = load(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                warn!(%error, "cannot read {path:?}, so it will be made again from the archive");
            }
            Listings::default()
        });
        Self {
            path,
            saved: Mutex::new(listings.unread().collect()),
            latest: RwLock::new(Arc::new(listings)),
        }
    }
}

fn checksum(bytes: &[u8]) -> [u8; 32] {
    Hash::tagged("tidemark/listings", &bytes).0
}

fn load(path: &Path) -> io::Result<Listings> {
    let file = fs::read(path)?;
    let sound = (file.split_first_chunk()).filter(|(sum, rest)| **sum == checksum(rest));
    let (_, bytes) = sound.ok_or(io::ErrorKind::InvalidData)?;
    decode(bytes).map_err(io::Error::other)
}

impl History {
    /// Which redeemable claims the batches are known to list.
    pub fn listings(&self) -> Arc<Listings> {
        self.listings.latest.read().clone()
    }

    /// Reads some more batches into the listings, and returns whether there were any. This blocks.
    pub fn update_listings(&self) -> bool {
        let (stored, mut listings) = (&self.listings, Listings::clone(&self.listings()));
        let shown = |epoch| (epoch < self.next()).then(|| self.batch(epoch))?;
        let has_read = listings.catch_up(&self.genesis(), shown);
        let (unread, saved) = (
            Vec::from_iter(listings.unread()),
            stored.saved.lock().clone(),
        );
        *stored.latest.write() = Arc::new(listings);

        let is_stale = |(now, then): (&Epoch, &Epoch)| now.0.abs_diff(then.0) >= SAVE_EVERY;
        if unread.len() != saved.len() || unread.iter().zip(&saved).any(is_stale) {
            let bytes = encode(&*self.listings());
            match write_whole(&stored.path, &[&checksum(&bytes), &bytes[..]].concat()) {
                Ok(()) => *stored.saved.lock() = unread,
                Err(error) => warn!(%error, "no more batches can be deleted until this is written"),
            }
        }
        has_read
    }

    /// The first batch that a start would read into the stored listings. If that one is missing and no longer
    /// wanted, they cannot go on, and need no batch.
    pub(super) fn first_needed_by_listings(&self) -> u64 {
        let saved = self.listings.saved.lock();
        if saved.len() < self.genesis().redeemable_restarts().count() {
            return 0;
        }
        let held = saved.iter().filter(|it| self.archive.holds(it.0));
        held.fold(u64::MAX, |first, it| {
            first.min(it.minus(self.window as u32).0)
        })
    }
}
