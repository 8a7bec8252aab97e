//! The anchored batches on disk.
//!
//! A copy of a damaged batch is believed if the next batch names its hash. Signatures are not enough,
//! since lost disks are just what can make a quorum sign twice. But the last batch has no next. The
//! archive cuts a damaged end back to its last mark, so only a batch just before a mark can be both last
//! and damaged at a start. The hash of each such batch is stored apart, as a *landmark*.
//! Any last batch may be unreadable, though, since that cuts nothing off. So its hash is noted too.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use tidemark_store::{Archive, Continued, Error, Folder, Result, failed, frame};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, Hash, SignedHeader, decode, encode};

use crate::patches::Patches;

pub const OURS: &str = "the log decodes what it encoded";

pub struct Batches {
    /// Each record's number is its batch's epoch.
    archive: Archive,
    path: PathBuf,
    /// Each record is an epoch and the hash of its batch.
    landmarks: Continued,
    /// It has the epoch and hash of the last batch. It is not synced, and counts only while the archive is
    /// as long as it was then.
    tip: PathBuf,
    pub patches: Patches,
}

impl Batches {
    pub fn open(folder: &Folder) -> Result<Self> {
        let this = Self {
            archive: Archive::open_tallied(folder, "batches")?,
            path: folder.path().join("batches.records"),
            landmarks: Continued::open(folder, "landmarks")?,
            tip: folder.path().join("batches.tip"),
            patches: Patches::open(folder)?,
        };
        this.require_a_working_disk()?;
        // An older program wrote no landmarks, and a crash may have come before the last.
        if let Some(epoch) = (0..this.next().0).map(Epoch).rfind(|it| is_landmark(*it))
            && let Some(Offer { batch, .. }) = unless_damaged(this.read(epoch))?
            && this.landmark(epoch) != Some(batch.header.hash())
        {
            this.landmarks.append(&[landmark_of(&batch)])?;
        }
        if let Some(last) = this
            .last_sound()?
            .filter(|it| it.header.epoch.next() == this.next())
        {
            this.note_tip(&last)?;
        }
        Ok(this)
    }

    fn note_tip(&self, last: &SignedHeader) -> Result<()> {
        let mut bytes = Vec::new();
        frame::write(&mut bytes, self.bytes(), &[&landmark_of(last)]);
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(&self.tip);
        (file.and_then(|mut it| it.write_all(&bytes))).map_err(failed("write", &self.tip))
    }

    /// The hash of a last batch that cannot be read or is damaged, if it is known.
    pub fn lost_tip(&self) -> Option<Hash> {
        let last = self.next().minus(1);
        let noted = || {
            self.archive
                .read(last.0)
                .err()
                .filter(Error::is_unreadable)?;
            let bytes = fs::read(&self.tip).ok()?;
            let (epoch, hash): (Epoch, Hash) = decode(frame::parse(&bytes, self.bytes())?).ok()?;
            (epoch == last).then_some(hash)
        };
        self.landmark(last).or_else(noted)
    }

    /// One bad sector spoils the batches only between the marks around it. If more fail, the disk is away.
    fn require_a_working_disk(&self) -> Result<()> {
        let (end, spoilt) = (self.next().0, 2 * u64::from(Archive::MOST_UNPROVED));
        let last = end.checked_sub(spoilt + 1).map_or(0..0, |it| it..end);
        let reads = last.map(|it| unless_damaged(self.archive.read(it)).map(drop));
        reads.reduce(Result::or).unwrap_or(Ok(()))
    }

    /// The first epoch that is not here.
    pub fn next(&self) -> Epoch {
        Epoch(self.archive.count())
    }

    /// How much of the disk the batches take.
    pub fn bytes(&self) -> u64 {
        self.archive.bytes()
    }

    /// Appends batches that have been checked, and syncs them.
    pub fn append(&self, offers: &[Offer]) -> Result<()> {
        self.archive
            .append(&Vec::from_iter(offers.iter().map(encode)))?;
        offers
            .last()
            .map_or(Ok(()), |it| self.note_tip(&it.batch))?;
        let marked = offers
            .iter()
            .filter(|it| is_landmark(it.batch.header.epoch));
        self.landmarks
            .append(&Vec::from_iter(marked.map(|it| landmark_of(&it.batch))))
    }

    /// The hash of the batch that was last anchored for this epoch, if it has a landmark.
    fn landmark(&self, epoch: Epoch) -> Option<Hash> {
        let landmarks = self.landmarks.newest();
        for number in (0..landmarks.count()).rev() {
            // An earlier record may be for a batch that was cut off since.
            let Ok(Some(record)) = landmarks.read(number) else {
                break;
            };
            let (marked, hash): (Epoch, Hash) = decode(&record).expect(OURS);
            if marked <= epoch {
                return (marked == epoch).then_some(hash);
            }
        }
        None
    }

    /// An anchored batch.
    pub fn read(&self, epoch: Epoch) -> Result<Offer> {
        let record = match self.archive.read(epoch.0) {
            Err(error @ Error::Damaged { .. }) => {
                return self.patches.instead_of(epoch)?.ok_or(error);
            }
            // A copy overwrites nothing, so it does no harm if the next read works.
            Err(error) if error.is_unreadable() => {
                let damaged = Error::Damaged {
                    path: self.path.clone(),
                    index: epoch.0,
                };
                return self.patches.instead_of(epoch)?.ok_or(damaged);
            }
            record => record?.expect("only anchored epochs are read"),
        };
        Ok(decode(&record).expect(OURS))
    }

    /// The last batch that can be read. Validators will be asked for any after it.
    pub fn last_sound(&self) -> Result<Option<SignedHeader>> {
        for epoch in (0..self.next().0).rev() {
            if let Some(offer) = unless_damaged(self.read(Epoch(epoch)))? {
                return Ok(Some(offer.batch));
            }
        }
        Ok(None)
    }
}

fn is_landmark(epoch: Epoch) -> bool {
    epoch.next().0.is_multiple_of(Archive::MOST_UNPROVED.into())
}

fn landmark_of(batch: &SignedHeader) -> Vec<u8> {
    encode(&(batch.header.epoch, batch.header.hash()))
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}
