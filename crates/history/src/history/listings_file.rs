//! The file that keeps the protocol's [`Listings`] for longer than the batches that they were read from.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use tidemark_protocol::Listings;
use tidemark_types::files::write_whole;
use tidemark_types::{Epoch, Hash, decode, encode};
use tracing::warn;

const FILE: &str = "listings";
/// The file is written again after this many batches. A start reads those from the archive once more.
const SAVE_EVERY: u64 = 16;

pub(super) struct StoredListings {
    path: PathBuf,
    latest: RwLock<Arc<Listings>>,
    /// How far the file's copy has read, for each rescue.
    saved: Mutex<Vec<Epoch>>,
    /// Whoever makes the next listings from the latest holds this.
    pub updating: Mutex<()>,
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
            updating: Mutex::default(),
            saved: Mutex::new(listings.unread().collect()),
            latest: RwLock::new(Arc::new(listings)),
        }
    }

    pub fn latest(&self) -> Arc<Listings> {
        self.latest.read().clone()
    }

    /// For each rescue, the batch from which a start would read on.
    pub fn unsaved(&self) -> Vec<Epoch> {
        self.saved.lock().clone()
    }

    /// Takes newer listings, and writes them if the file has fallen behind. This blocks.
    pub fn replace(&self, listings: Listings) {
        let (unread, saved) = (Vec::from_iter(listings.unread()), self.unsaved());
        *self.latest.write() = Arc::new(listings);
        let is_stale = |(now, then): (&Epoch, &Epoch)| now.0.abs_diff(then.0) >= SAVE_EVERY;
        if unread.len() != saved.len() || unread.iter().zip(&saved).any(is_stale) {
            let bytes = encode(&*self.latest());
            match write_whole(&self.path, &[&checksum(&bytes), &bytes[..]].concat()) {
                Ok(()) => *self.saved.lock() = unread,
                Err(error) => warn!(%error, "no more batches can be deleted until this is written"),
            }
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
