//! The file `attestations`, which has a slot of 64 bytes for each epoch.
//!
//! Slots are filled in any order, and are overwritten, so no store that only appends would do. Each
//! is a [`frame`], and one that is damaged reads as empty, and is then filled again.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_store::{Error, Folder, failed, frame};
use tidemark_types::attestation::{ShortSignature, SignaturePart};
use tidemark_types::files::sync_folder_of;
use tidemark_types::{Epoch, Genesis, decode, encode};
use tracing::warn;

const SLOT_BYTES: usize = 64;
/// The most epochs that are worked on, or asked for, at once.
pub const PAGE: u64 = tidemark_client::SignatureParts::PAGE;

/// What is known of an anchored batch's attestation.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Slot {
    /// The epoch was skipped, and gets none.
    Gap,
    /// We hold no share of its committee's key.
    Unsigned,
    /// Our own share of the signature, or the whole, which has been verified.
    Signed(SignaturePart),
}

impl Slot {
    pub fn part(self) -> Option<SignaturePart> {
        match self {
            Self::Signed(part) => Some(part),
            Self::Gap | Self::Unsigned => None,
        }
    }

    pub fn whole(self) -> Option<ShortSignature> {
        Some(self.part().filter(SignaturePart::is_whole)?.signature)
    }

    /// Whether it still needs others' shares.
    pub fn is_incomplete(self) -> bool {
        self != Self::Gap && self.whole().is_none()
    }
}

pub struct Slots {
    path: PathBuf,
    file: File,
}

impl Slots {
    pub fn open(folder: &Folder) -> Result<Self, Error> {
        let (path, mut options) = (folder.path().join("attestations"), File::options());
        let file = options.read(true).write(true).create(true).open(&path);
        Ok(Self {
            file: file.map_err(failed("open", &path))?,
            path,
        })
    }

    /// Each of these epochs, with its slot unless that is empty. It blocks.
    pub fn read(&self, eras: &Genesis, epochs: Range<u64>) -> Vec<(Epoch, Option<Slot>)> {
        let mut bytes = vec![0; SLOT_BYTES * epochs.clone().count()];
        // What lies past the file's end stays zero, which is no frame.
        if let Err(error) = self.file.read_at(&mut bytes, offset(Epoch(epochs.start))) {
            warn!(%error, "cannot read the attestations");
        }
        let parse = |(epoch, bytes)| {
            let payload = frame::parse(bytes, place(eras, epoch));
            (epoch, payload.and_then(|it| decode(it).ok()))
        };
        let slots = epochs.map(Epoch).zip(bytes.chunks(SLOT_BYTES));
        slots.map(parse).collect()
    }

    /// Writes and syncs some slots, and returns whether there were any.
    pub fn write(&self, eras: &Genesis, slots: &[(Epoch, Slot)]) -> Result<bool, Error> {
        if slots.is_empty() {
            return Ok(false);
        }
        for &(epoch, slot) in slots {
            let mut bytes = Vec::new();
            frame::write(&mut bytes, place(eras, epoch), &[&encode(&slot)]);
            assert!(bytes.len() <= SLOT_BYTES);
            let written = self.file.write_all_at(&bytes, offset(epoch));
            written.map_err(failed("write", &self.path))?;
        }
        self.file.sync_data().map_err(failed("sync", &self.path))?;
        Ok(true)
    }

    /// Syncs the file's name too, and whatever an earlier run wrote just before it crashed.
    pub fn make_durable(&self) -> Result<(), Error> {
        let synced = (self.file.sync_all()).and_then(|()| sync_folder_of(&self.path));
        synced.map_err(failed("sync", &self.path))
    }
}

fn offset(epoch: Epoch) -> u64 {
    epoch.0 * SLOT_BYTES as u64
}

/// A frame's place covers its era. So if a rescue gives up anchored batches, their slots read as empty.
fn place(eras: &Genesis, epoch: Epoch) -> u64 {
    epoch.0 ^ eras.at(epoch).number().rotate_left(32)
}
