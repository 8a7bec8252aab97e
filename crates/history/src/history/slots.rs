//! The file `attestations`, which has a slot of 64 bytes for each epoch.
//!
//! Slots are filled in any order, and are overwritten, so no store that only appends would do. Each
//! is a [`frame`], and one that is damaged reads as empty, and is then filled again. A slot
//! is overwritten only with something better, and shows it only once that is synced, since others erase
//! their secrets on the word of what we serve. One that cannot be read may still hold the last copy of an
//! attestation. So it passes for unsigned, and gives way only to one that is complete.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidemark_store::{BadSectors, Error, File, Folder, failed, frame};
use tidemark_types::attestation::{ShortSignature, SignaturePart};
use tidemark_types::{Epoch, Genesis, decode, encode};
use tracing::warn;

use super::newest::Newest;

/// The extension of the file that says how far the others have been asked.
const SOUGHT: &str = "sought";
const SLOT_BYTES: usize = 64;
/// The most that is held in memory while the file is written again.
const PIECE_BYTES: usize = 1 << 20;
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
    /// The share or the whole signature, if there is one.
    pub fn part(self) -> Option<SignaturePart> {
        match self {
            Self::Signed(part) => Some(part),
            Self::Gap | Self::Unsigned => None,
        }
    }

    /// The whole signature, if there is one.
    pub fn whole(self) -> Option<ShortSignature> {
        Some(self.part().filter(SignaturePart::is_whole)?.signature)
    }

    /// Whether it still needs others' shares.
    pub fn is_incomplete(self) -> bool {
        self != Self::Gap && self.whole().is_none()
    }

    fn worth(self) -> u8 {
        u8::from(self != Self::Unsigned) + u8::from(!self.is_incomplete())
    }
}

/// The file that has a [`Slot`] for each epoch.
pub struct Slots {
    /// What is known in memory of the newest anchored batch's attestation.
    pub newest: Newest,
    file: File,
    bad: BadSectors,
    writing: Mutex<()>,
    /// What was in the slots that are being written.
    unsynced: Mutex<BTreeMap<Epoch, Option<Slot>>>,
    /// Since this start, the others have been asked for each attestation that we lack before this epoch.
    sought_before: AtomicU64,
    /// The same for earlier starts, unless the disk has turned out old or damaged.
    sought_earlier: AtomicU64,
}

impl Slots {
    /// Syncs whatever an earlier run wrote just before it crashed.
    pub fn open(folder: &Folder) -> Result<Self, Error> {
        let file = File::open(folder.path().join("attestations"))?;
        file.sync()?;
        // A note that is lost or torn only makes us ask again.
        let note = fs::read_to_string(file.path.with_extension(SOUGHT)).ok();
        let note = note.filter(|_| file.size().is_ok_and(|it| it > 0));
        Ok(Self {
            sought_earlier: AtomicU64::new(note.and_then(|it| it.parse().ok()).unwrap_or(0)),
            file,
            newest: Newest::default(),
            bad: BadSectors::default(),
            writing: Mutex::default(),
            unsynced: Mutex::default(),
            sought_before: AtomicU64::new(0),
        })
    }

    /// Each of these epochs, with its slot unless that is empty. There is no list if the read fails,
    /// which says nothing of the slots. It blocks.
    pub fn read(&self, eras: &Genesis, epochs: Range<u64>) -> Option<Vec<(Epoch, Option<Slot>)>> {
        let length = SLOT_BYTES * epochs.clone().count();
        let bytes = self.bytes(offset(Epoch(epochs.start)), length);
        let mut bytes =
            (bytes.inspect_err(|error| warn!(%error, "cannot read the attestations"))).ok()?;
        // What lies past the file's end is zero, which is no frame.
        bytes.resize(length, 0);
        let unsynced = self.unsynced.lock().clone();
        let slot = |(epoch, bytes)| {
            let unreadable = || self.read_one(eras, epoch).err().map(|_| Slot::Unsigned);
            let stored = || parse(eras, epoch, bytes).or_else(unreadable);
            (epoch, unsynced.get(&epoch).copied().unwrap_or_else(stored))
        };
        let slots = epochs.map(Epoch).zip(bytes.chunks(SLOT_BYTES));
        Some(slots.map(slot).collect())
    }

    fn read_one(&self, eras: &Genesis, epoch: Epoch) -> Result<Option<Slot>, Error> {
        let length = self.at_most(offset(epoch), SLOT_BYTES)?;
        Ok(parse(eras, epoch, &self.file.read(offset(epoch), length)?))
    }

    /// So many bytes, or fewer if the file ends.
    fn bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        let bytes = (self.bad).read(&*self.file.hold()?, offset, self.at_most(offset, length)?);
        bytes.map_err(failed("read", &self.file.path))
    }

    fn at_most(&self, offset: u64, length: usize) -> Result<usize, Error> {
        Ok(self.file.size()?.saturating_sub(offset).min(length as u64) as usize)
    }

    /// Writes and syncs those of these slots that are known to be better than what is there, and returns
    /// whether there were any.
    pub fn write(&self, eras: &Genesis, slots: &[(Epoch, Slot)]) -> Result<bool, Error> {
        let _writing = self.writing.lock();
        let improvement = |&(epoch, new): &(Epoch, Slot)| {
            let old = match self.read_one(eras, epoch) {
                Ok(old) => old,
                Err(_) if new.is_incomplete() => return None,
                Err(_) => Some(Slot::Unsigned),
            };
            (old.map(Slot::worth) < Some(new.worth())).then_some(((epoch, old), (epoch, Some(new))))
        };
        let (old, new): (BTreeMap<_, _>, BTreeMap<_, _>) =
            slots.iter().filter_map(improvement).unzip();
        if old.is_empty() {
            return Ok(false);
        }
        self.unsynced.lock().clone_from(&old);
        // After a failed sync, the kernel's cache would show the next run slots that no disk has.
        (self.put(eras, &new)).inspect_err(|_| _ = self.put(eras, &old))?;
        self.unsynced.lock().clear();
        if let Some(whole) = new
            .iter()
            .rev()
            .find_map(|(epoch, slot)| Some((*epoch, (*slot)?.whole()?)))
        {
            self.newest.note_whole(whole);
        }
        Ok(true)
    }

    fn put(&self, eras: &Genesis, slots: &BTreeMap<Epoch, Option<Slot>>) -> Result<(), Error> {
        for (&epoch, slot) in slots {
            let mut bytes = Vec::new();
            match slot {
                Some(slot) => frame::write(&mut bytes, place(eras, epoch), &[&encode(slot)]),
                None => bytes.resize(SLOT_BYTES, 0),
            }
            assert!(bytes.len() <= SLOT_BYTES);
            self.file.write(offset(epoch), &bytes)?;
        }
        self.file.sync()
    }

    /// Writes the whole file again, and syncs it. A sync alone would pass over the pages that an earlier
    /// run failed to sync.
    pub fn make_durable(&self) -> Result<(), Error> {
        for offset in (0..).step_by(PIECE_BYTES) {
            let _writing = self.writing.lock();
            let bytes = self.bytes(offset, PIECE_BYTES)?;
            if bytes.is_empty() {
                break;
            }
            // Zeros may stand for what could not be read.
            let slots = bytes.chunks(SLOT_BYTES).zip((offset..).step_by(SLOT_BYTES));
            for (slot, at) in slots.filter(|(slot, _)| slot.iter().any(|&it| it != 0)) {
                self.file.write(at, slot)?;
            }
            self.file.sync()?;
        }
        Ok(())
    }

    /// The attestations before this epoch have been sought from the other validators.
    pub fn sought_before(&self) -> Epoch {
        Epoch(
            self.sought_before
                .load(SeqCst)
                .max(self.sought_earlier.load(SeqCst)),
        )
    }

    /// Spares later starts the wait for these epochs. It blocks.
    pub fn remember_sought(&self, before: Epoch) -> Result<(), Error> {
        let path = self.file.path.with_extension(SOUGHT);
        fs::write(&path, before.0.to_string()).map_err(failed("write", &path))
    }

    /// Forgets what earlier runs have sought, since the disk is old or damaged.
    pub fn distrust(&self) {
        self.sought_earlier.store(0, SeqCst);
    }

    /// Notes how far this run has sought.
    pub fn note_sought(&self, before: Epoch) {
        self.sought_before.store(before.0, SeqCst);
    }
}

fn parse(eras: &Genesis, epoch: Epoch, bytes: &[u8]) -> Option<Slot> {
    decode(frame::parse(bytes, place(eras, epoch))?).ok()
}

fn offset(epoch: Epoch) -> u64 {
    epoch.0 * SLOT_BYTES as u64
}

/// A frame's place covers its era. So if a rescue gives up anchored batches, their slots read as empty.
fn place(eras: &Genesis, epoch: Epoch) -> u64 {
    epoch.0 ^ eras.at(epoch).number().rotate_left(32)
}
