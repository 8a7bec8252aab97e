//! The file in which a key folder keeps its copy of the last batches.
//!
//! It is a run of checksummed frames, and grows by appending. Now and then it is replaced by one without
//! what has been anchored. Whoever takes a batch from here verifies it, so an old or damaged file can
//! only lack some.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_protocol::Recipe;
use tidemark_store::{Error, failed, frame};
use tidemark_types::api::Offer;
use tidemark_types::files::{folder_of, sync_folder_of, write_whole};
use tidemark_types::{
    AmendmentKind, AmendmentLog, Epoch, Genesis, Hash, SignedAmendment, decode, encode,
};
use tracing::warn;

/// The file's greatest size. With 2,000 projects, that lasts through a day and a half without the anchor log.
const MOST_BYTES: u64 = 1 << 30;
/// The most that a sweep or a start writes again, since the validator waits for it.
const MOST_COPIED: u64 = 64 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    Batch(Box<Offer>),
    /// An amendment, and the epoch of the first batch here that names it.
    Amendment(Epoch, Arc<SignedAmendment>),
    Recipe(Recipe),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Batch,
    Amendment,
    Recipe,
}

/// An item's kind, its epoch, and the hash of its header, amendment or recipe.
type Name = (Kind, Epoch, Hash);

impl Item {
    fn name(&self) -> Name {
        match self {
            Self::Batch(it) => (Kind::Batch, it.batch.header.epoch, it.batch.header.hash()),
            Self::Amendment(epoch, it) => (Kind::Amendment, *epoch, it.amendment.hash()),
            Self::Recipe(it) => (Kind::Recipe, it.epoch, Hash::of(&encode(it))),
        }
    }
}

/// A key folder's batches, and an index of them.
pub struct HeldBatches {
    path: PathBuf,
    pub(super) most_bytes: u64,
    index: Index,
}

#[derive(Default)]
struct Index {
    /// Where each item's frame is.
    places: BTreeMap<Name, Range<u64>>,
    /// Where the next frame goes.
    end: u64,
    /// The hashes of the amendments here.
    amendments: BTreeSet<Hash>,
    /// The amendments that a batch here names, and that are not here.
    awaited: BTreeMap<Hash, Epoch>,
}

impl Index {
    fn note(&mut self, item: &Item, place: Range<u64>) {
        let name @ (_, epoch, hash) = item.name();
        match item {
            Item::Batch(offer) => {
                let terms = offer.batch.header.schedule.open.last().into_iter();
                let named = terms.flat_map(|it| AmendmentKind::ALL.map(|of| it.editions.of(of)));
                for edition in named.filter(|it| !self.amendments.contains(&it.hash)) {
                    self.awaited.entry(edition.hash).or_insert(epoch);
                }
            }
            Item::Amendment(..) => {
                self.awaited.remove(&hash);
                self.amendments.insert(hash);
            }
            Item::Recipe(_) => {}
        }
        self.end = place.end;
        self.places.insert(name, place);
    }

    /// Frames an item after `bytes`, unless the file has it. Returns false if the file would outgrow `room`.
    fn add(&mut self, item: &Item, bytes: &mut Vec<u8>, room: u64) -> bool {
        if self.places.contains_key(&item.name()) {
            return true;
        }
        let payload = encode(item);
        let place = self.end..self.end + (frame::HEADER + payload.len()) as u64;
        let fits = place.end <= room;
        if fits {
            frame::write(bytes, place.start, &[&payload]);
            self.note(item, place);
        }
        fits
    }
}

impl HeldBatches {
    /// Finds what the file holds, and passes over whatever cannot be read. This writes nothing.
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        let mut index = Index::default();
        let file = match File::open(&path) {
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            file => Some(file.map_err(failed("open", &path))?),
        };
        let mut start = 0;
        while let Some(bytes) = file.as_ref().and_then(|it| read_frame(it, start).ok()) {
            let place = start..start + bytes.len() as u64;
            if let Some(item) = parse(&bytes, start) {
                index.note(&item, place.clone());
            }
            start = place.end;
        }
        Ok(Self {
            path,
            most_bytes: MOST_BYTES,
            index,
        })
    }

    /// Where the file is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Writes the end of the file again, and syncs it. An earlier run may have stopped before its sync, or
    /// because that failed, after which Linux never writes those pages by itself.
    pub(super) fn sync_again(&self) -> Result<(), Error> {
        let start = self.index.end.saturating_sub(MOST_COPIED);
        let mut bytes = vec![0; (self.index.end - start) as usize];
        if bytes.is_empty() {
            return Ok(());
        }
        let read = File::open(&self.path).and_then(|it| it.read_exact_at(&mut bytes, start));
        read.map_err(failed("read", &self.path))?;
        (self.write_at(&bytes, start)).map_err(failed("write", &self.path))
    }

    /// Whether someone has deleted the file, or copied an older one over it.
    pub(super) fn has_shrunk(&self) -> bool {
        self.path.metadata().map_or(0, |it| it.len()) < self.index.end
    }

    /// Syncs these recipes and batches, and each amendment that a batch here names and that `find` gives.
    /// Returns the epoch of the first batch for which there was no room.
    ///
    /// The file never takes more than it leaves free, since a full key folder would stop the validator.
    pub fn hold(
        &mut self,
        recipes: &[Recipe],
        batches: impl IntoIterator<Item = Offer>,
        find: impl Fn(&Hash) -> Option<Arc<SignedAmendment>>,
    ) -> Result<Option<Epoch>, Error> {
        let (start, mut bytes) = (self.index.end, Vec::new());
        let room = self.most_bytes.min((start + self.free_bytes()?) / 2);
        let mut add = |item| self.index.add(&item, &mut bytes, room);
        (recipes.iter()).for_each(|it| _ = add(Item::Recipe(it.clone())));
        let missed = batches.into_iter().find_map(|offer| {
            let epoch = offer.batch.header.epoch;
            (!add(Item::Batch(offer.into()))).then_some(epoch)
        });
        for (hash, epoch) in self.index.awaited.clone() {
            if let Some(signed) = find(&hash) {
                (self.index).add(&Item::Amendment(epoch, signed), &mut bytes, room);
            }
        }
        if !bytes.is_empty() {
            let written = self.write_at(&bytes, start);
            written.map_err(failed("write", &self.path))?;
        }
        Ok(missed)
    }

    fn free_bytes(&self) -> Result<u64, Error> {
        let folder = folder_of(&self.path);
        let volume = rustix::fs::statvfs(folder).map_err(io::Error::from);
        let volume = volume.map_err(failed("read", folder))?;
        Ok(match volume.f_blocks {
            // Some file systems, such as ramfs, tell no size.
            0 => 2 * self.most_bytes,
            _ => volume.f_bavail.saturating_mul(volume.f_frsize),
        })
    }

    fn write_at(&self, bytes: &[u8], start: u64) -> io::Result<()> {
        let mut options = File::options();
        let file =
            (options.read(true).write(true).create(true).truncate(false)).open(&self.path)?;
        file.write_all_at(bytes, start)?;
        file.sync_data()?;
        match start {
            0 => sync_folder_of(&self.path),
            _ => Ok(()),
        }
    }

    /// Drops the batches before `anchored.end`, and all else before `anchored.start`. It does nothing
    /// unless more goes than has to be copied, so a file that only grows is never written twice.
    pub fn sweep(&mut self, anchored: Range<Epoch>) -> Result<(), Error> {
        let stays = |(kind, epoch, _): &Name| match kind {
            Kind::Batch => *epoch >= anchored.end,
            Kind::Amendment | Kind::Recipe => *epoch >= anchored.start,
        };
        let kept = self.index.places.iter().filter(|it| stays(it.0));
        let mut kept = Vec::from_iter(kept.map(|it| it.1));
        let size: u64 = kept.iter().map(|it| it.end - it.start).sum();
        if size >= MOST_COPIED.min(self.index.end / 2) || size >= self.free_bytes()? / 2 {
            return Ok(());
        }
        kept.sort_by_key(|it| it.start);
        let (mut index, mut bytes) = (Index::default(), Vec::new());
        for item in kept.into_iter().filter_map(|it| self.read(it)) {
            index.add(&item, &mut bytes, u64::MAX);
        }
        self.index = index;
        let written = write_whole(&self.path, &bytes).map_err(io::Error::other);
        written.map_err(failed("write", &self.path))
    }

    fn read(&self, place: &Range<u64>) -> Option<Item> {
        let bytes = File::open(&self.path).and_then(|it| read_frame(&it, place.start));
        let item = bytes.ok().and_then(|it| parse(&it, place.start));
        if item.is_none() {
            warn!(file = %self.path.display(), place.start, "cannot read a copy in the key folder");
        }
        item
    }

    /// The items of one kind from these epochs, in order.
    fn items(&self, kind: Kind, epochs: Range<Epoch>) -> impl DoubleEndedIterator<Item = Item> {
        let names = (kind, epochs.start, Hash::ZERO)..(kind, epochs.end, Hash::ZERO);
        (self.index.places.range(names)).filter_map(|it| self.read(it.1))
    }

    /// The batches of these epochs, in order, less those that a rescue among these eras has replaced.
    pub fn batches(
        &self,
        epochs: Range<Epoch>,
        eras: &Genesis,
    ) -> impl DoubleEndedIterator<Item = Offer> {
        self.items(Kind::Batch, epochs).filter_map(|it| match it {
            Item::Batch(it) if eras.replaced_from(&it.batch.header).is_none() => Some(*it),
            _ => None,
        })
    }

    /// The recipes of the batches that were computed here for these epochs, whether or not they became final.
    pub fn recipes(&self, epochs: Range<Epoch>) -> Vec<Recipe> {
        let recipe = |item| match item {
            Item::Recipe(recipe) => Some(recipe),
            _ => None,
        };
        Vec::from_iter(self.items(Kind::Recipe, epochs).filter_map(recipe))
    }

    /// Adds every amendment here to a log of them.
    pub fn add_amendments_to(&self, log: &mut AmendmentLog) {
        for item in self.items(Kind::Amendment, Epoch(0)..Epoch(u64::MAX)) {
            if let Item::Amendment(_, signed) = item
                && log.get(&signed.amendment.hash()).is_none()
            {
                log.insert(signed);
            }
        }
    }
}

/// The bytes that the frame at this place claims to have, if the file is that long. No item is empty.
fn read_frame(file: &File, start: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; frame::HEADER];
    file.read_exact_at(&mut bytes, start)?;
    let left = file.metadata()?.len().saturating_sub(start);
    let size = frame::claimed_size(&bytes).filter(|it| *it > frame::HEADER && *it as u64 <= left);
    bytes.resize(size.ok_or(ErrorKind::UnexpectedEof)?, 0);
    file.read_exact_at(&mut bytes, start).map(|()| bytes)
}

fn parse(bytes: &[u8], start: u64) -> Option<Item> {
    decode(frame::parse(bytes, start)?).ok()
}
