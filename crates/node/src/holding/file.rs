//! The file in which a key folder keeps its copy of the last batches.
//!
//! It is a run of checksummed frames, and grows by appending. Now and then it is replaced by one without
//! what has been anchored. Whoever takes a batch from here verifies it, so an old or damaged file can
//! only lack some. Damage costs the frames that it touches, and a read that fails is an error.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_protocol::Recipe;
use tidemark_store::{Error, failed};
use tidemark_types::api::Offer;
use tidemark_types::files::{folder_of, sync_folder_of, write_whole};
use tidemark_types::{AmendmentLog, BatchHeader, Epoch, Genesis, Hash, SignedAmendment};
use tracing::warn;

use super::items::{Index, Item, Kind, Name};
use super::scanning::{Medium, item_at, scan};

/// The most that a sweep or a start writes again, since the validator waits for it.
const MOST_COPIED: u64 = 64 << 20;

/// A key folder's batches, and an index of them.
pub struct HeldBatches {
    path: PathBuf,
    /// Tests lower this in place of the disk's size.
    pub(super) most_bytes: u64,
    index: Index,
    /// The file as it was when we last read or wrote it.
    version: Option<Version>,
}

/// A file's inode, its length, and when it was last written.
type Version = (u64, u64, (i64, i64));

impl HeldBatches {
    /// Finds what the file holds. This writes nothing.
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        let mut this = Self {
            path,
            most_bytes: u64::MAX,
            index: Index::default(),
            version: None,
        };
        this.read_again().map(|()| this)
    }

    pub(super) fn read_again(&mut self) -> Result<(), Error> {
        let (version, mut index) = (self.present_version()?, Index::default());
        if let Some((_, length, _)) = version {
            let damage;
            (index, damage) = self.reading(|file| scan(file, length))?;
            damage.iter().for_each(|it| self.report_damage(it));
        }
        (self.version, self.index) = (version, index);
        Ok(())
    }

    /// The epochs whose batches are here, and lead up to this header without a break.
    pub(super) fn run_before(&self, header: &BatchHeader) -> Range<u64> {
        let back = |it: &Hash| self.index.previous.get(it).copied();
        let run = std::iter::successors(back(&header.previous), back);
        header.epoch.0 - run.count() as u64..header.epoch.0
    }

    /// Where the file is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Writes the end of the file again, and syncs it. An earlier run may have stopped before its sync, or
    /// because that failed, after which Linux never writes those pages by itself.
    pub(super) fn sync_again(&mut self) -> Result<(), Error> {
        let end = self.index.end.saturating_sub(MOST_COPIED)..self.index.end;
        if end.is_empty() {
            return Ok(());
        }
        self.write_at(&self.reading(|file| file.read(end.clone()))?, end.start)
    }

    /// Whether someone else has written, replaced or deleted the file.
    pub(super) fn has_changed(&self) -> Result<bool, Error> {
        Ok(self.present_version()? != self.version)
    }

    fn present_version(&self) -> Result<Option<Version>, Error> {
        match self.path.metadata() {
            Ok(it) => Ok(Some((it.ino(), it.len(), (it.mtime(), it.mtime_nsec())))),
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
            Err(why) => Err(failed("read", &self.path)(why)),
        }
    }

    /// Syncs these recipes and batches, and each amendment that a batch here names and that `find` gives.
    /// It stops at the first batch that would take the file past `room` bytes, and returns its epoch.
    pub fn hold(
        &mut self,
        recipes: &[Recipe],
        batches: impl IntoIterator<Item = Offer>,
        find: impl Fn(&Hash) -> Option<Arc<SignedAmendment>>,
        room: u64,
    ) -> Result<Option<Epoch>, Error> {
        let (start, mut bytes) = (self.index.end, Vec::new());
        for recipe in recipes {
            (self.index).add(&Item::Recipe(recipe.clone()), &mut bytes, u64::MAX);
        }
        let missed = batches.into_iter().find_map(|offer| {
            let epoch = offer.batch.header.epoch;
            (!self.index.add(&Item::Batch(offer.into()), &mut bytes, room)).then_some(epoch)
        });
        for (hash, epoch) in self.index.awaited.clone() {
            if let Some(signed) = find(&hash) {
                (self.index).add(&Item::Amendment(epoch, signed), &mut bytes, u64::MAX);
            }
        }
        if !bytes.is_empty() {
            self.write_at(&bytes, start)?;
        }
        Ok(missed)
    }

    /// The size at which the file takes as much as it leaves free. The rest is for the batches that are
    /// already on their way, for a sweep, and for the key folder's other files.
    pub(super) fn room(&self) -> Result<u64, Error> {
        Ok((self.most_bytes).min(self.index.end.midpoint(self.free_bytes()?)))
    }

    pub(super) fn is_full(&self) -> Result<bool, Error> {
        Ok(self.index.end >= self.room()?)
    }

    fn free_bytes(&self) -> Result<u64, Error> {
        let folder = folder_of(&self.path);
        let volume = rustix::fs::statvfs(folder).map_err(io::Error::from);
        let volume = volume.map_err(failed("read", folder))?;
        Ok(match volume.f_blocks {
            // Some file systems, such as ramfs, tell no size.
            0 => u64::MAX,
            _ => volume.f_bavail.saturating_mul(volume.f_frsize),
        })
    }

    fn write_at(&mut self, bytes: &[u8], start: u64) -> Result<(), Error> {
        let write = || {
            let mut options = File::options();
            let file =
                (options.read(true).write(true).create(true).truncate(false)).open(&self.path)?;
            file.write_all_at(bytes, start)?;
            file.sync_data()?;
            match start {
                0 => sync_folder_of(&self.path),
                _ => Ok(()),
            }
        };
        write().map_err(failed("write", &self.path))?;
        self.present_version().map(|it| self.version = it)
    }

    /// Drops the batches before `anchored.end`, and all else before `anchored.start`. It does nothing
    /// unless more goes than has to be copied, or the file is full. So one that only grows is never written twice.
    /// Returns false if something that should stay has been damaged since it was written.
    pub fn sweep(&mut self, anchored: Range<Epoch>) -> Result<bool, Error> {
        let stays = |(kind, epoch, _): &Name| match kind {
            Kind::Batch => *epoch >= anchored.end,
            Kind::Amendment | Kind::Recipe => *epoch >= anchored.start,
        };
        let kept = self.index.places.iter().filter(|it| stays(it.0));
        let mut kept = Vec::from_iter(kept.map(|it| it.1));
        let size: u64 = kept.iter().map(|it| it.end - it.start).sum();
        let is_worth_it = size < self.index.end / 2 || size < self.index.end && self.is_full()?;
        if !is_worth_it || size >= MOST_COPIED.min(self.free_bytes()? / 2) {
            return Ok(true);
        }
        kept.sort_by_key(|it| it.start);
        let (mut index, mut bytes) = (Index::default(), Vec::new());
        for place in &kept {
            if let Some(item) = self.read(place)? {
                index.add(&item, &mut bytes, u64::MAX);
            }
        }
        let written = write_whole(&self.path, &bytes).map_err(io::Error::other);
        written.map_err(failed("write", &self.path))?;
        let is_whole = index.places.len() == kept.len();
        (self.version, self.index) = (self.present_version()?, index);
        Ok(is_whole)
    }

    fn reading<T>(&self, read: impl FnOnce(&File) -> io::Result<T>) -> Result<T, Error> {
        (File::open(&self.path).and_then(|it| read(&it))).map_err(failed("read", &self.path))
    }

    fn read(&self, place: &Range<u64>) -> Result<Option<Item>, Error> {
        let item = self.reading(|file| item_at(file, place))?;
        if item.is_none() {
            self.report_damage(place);
        }
        Ok(item)
    }

    fn report_damage(&self, bytes: &Range<u64>) {
        warn!(file = %self.path.display(), ?bytes, "these bytes are damaged or were never written whole, and may have held a batch");
    }

    /// The items of one kind from these epochs, in order.
    fn items(&self, kind: Kind, epochs: Range<Epoch>) -> impl Iterator<Item = Result<Item, Error>> {
        let names = (kind, epochs.start, Hash::ZERO)..(kind, epochs.end, Hash::ZERO);
        (self.index.places.range(names)).filter_map(|it| self.read(it.1).transpose())
    }

    /// The batches of these epochs, in order, less those that a rescue among these eras has replaced.
    pub fn batches(
        &self,
        epochs: Range<Epoch>,
        eras: &Genesis,
    ) -> impl Iterator<Item = Result<Offer, Error>> {
        self.items(Kind::Batch, epochs).filter_map(|it| match it {
            Ok(Item::Batch(it)) if eras.replaced_from(&it.batch.header).is_none() => Some(Ok(*it)),
            other => other.err().map(Err),
        })
    }

    /// The recipes of the batches that were computed here for these epochs, whether or not they became final.
    pub fn recipes(&self, epochs: Range<Epoch>) -> Result<Vec<Recipe>, Error> {
        let recipe = |item| match item {
            Ok(Item::Recipe(recipe)) => Some(Ok(recipe)),
            other => other.err().map(Err),
        };
        Result::from_iter(self.items(Kind::Recipe, epochs).filter_map(recipe))
    }

    /// Adds every amendment here to a log of them.
    pub fn add_amendments_to(&self, log: &mut AmendmentLog) -> Result<(), Error> {
        for item in self.items(Kind::Amendment, Epoch(0)..Epoch(u64::MAX)) {
            if let Item::Amendment(_, signed) = item?
                && log.get(&signed.amendment.hash()).is_none()
            {
                log.insert(signed);
            }
        }
        Ok(())
    }
}
