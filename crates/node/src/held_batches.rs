//! The key folder's copy of the last final batches, so that a rescue need replace none of them although
//! every data folder is lost.
//!
//! It has what the anchor log would need: each batch's header and results, and the amendments that those
//! name. In place of the entries it has the lanes' agreed tips, which say what parcels they came from.
//! All that is in one file of checksummed frames, which grows by appending. Now and
//! then it is replaced by one without the batches that have been anchored.
//!
//! Whoever reads a batch from here verifies it, so an old or damaged file can only lack some.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_store::{Error, failed, frame};
use tidemark_types::api::Offer;
use tidemark_types::files::{sync_folder_of, write_whole};
use tidemark_types::{
    AmendmentKind, AmendmentLog, BatchHeader, Epoch, Genesis, Hash, SignedAmendment, decode, encode,
};
use tracing::warn;

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    Batch(Box<Offer>),
    /// An amendment, and the epoch of the first batch here that names it.
    Amendment(Epoch, Arc<SignedAmendment>),
    Tips(Epoch, Vec<Hash>),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Batch,
    Amendment,
    Tips,
}

/// An item's kind, its epoch, and the hash of its header, amendment or tips.
type Name = (Kind, Epoch, Hash);

impl Item {
    fn name(&self) -> Name {
        match self {
            Self::Batch(it) => (Kind::Batch, it.batch.header.epoch, it.batch.header.hash()),
            Self::Amendment(epoch, it) => (Kind::Amendment, *epoch, it.amendment.hash()),
            Self::Tips(epoch, it) => (Kind::Tips, *epoch, Hash::of(&encode(it))),
        }
    }
}

pub struct HeldBatches {
    path: PathBuf,
    /// Where each item's frame is.
    places: BTreeMap<Name, Range<u64>>,
    /// Where the next frame goes.
    end: u64,
    /// The file, once this run has written to it.
    file: Option<File>,
    /// The hashes of the amendments that the last batch names.
    named: BTreeSet<Hash>,
    /// The amendments that a batch here names, and that are not here.
    awaited: BTreeMap<Hash, Epoch>,
}

impl HeldBatches {
    /// Finds what the file holds, and passes over whatever cannot be read. This writes nothing.
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        let mut held = Self {
            path,
            places: BTreeMap::new(),
            end: 0,
            file: None,
            named: BTreeSet::new(),
            awaited: BTreeMap::new(),
        };
        let file = match File::open(&held.path) {
            Err(why) if why.kind() == ErrorKind::NotFound => return Ok(held),
            file => file.map_err(failed("open", &held.path))?,
        };
        let mut start = 0;
        while let Ok(bytes) = read_frame(&file, start) {
            let place = start..start + bytes.len() as u64;
            if let Some(item) = parse(&bytes, start) {
                held.note(&item, place.clone());
            }
            start = place.end;
        }
        Ok(held)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn note(&mut self, item: &Item, place: Range<u64>) {
        let name @ (_, epoch, hash) = item.name();
        match item {
            Item::Batch(offer) => {
                let editions = offer.batch.header.schedule.newest().editions;
                let named = BTreeSet::from(AmendmentKind::ALL.map(|it| editions.of(it).hash));
                (self.awaited).extend(named.difference(&self.named).map(|it| (*it, epoch)));
                self.named = named;
            }
            Item::Amendment(..) => _ = self.awaited.remove(&hash),
            Item::Tips(..) => {}
        }
        self.end = place.end;
        self.places.insert(name, place);
    }

    pub fn holds(&self, header: &BatchHeader) -> bool {
        (self.places).contains_key(&(Kind::Batch, header.epoch, header.hash()))
    }

    /// Syncs these batches and tips, and each amendment that a batch here names and that `find` gives.
    pub fn hold(
        &mut self,
        batches: impl IntoIterator<Item = Offer>,
        tips: &[(Epoch, Vec<Hash>)],
        find: impl Fn(&Hash) -> Option<Arc<SignedAmendment>>,
    ) -> Result<(), Error> {
        let (start, mut bytes) = (self.end, Vec::new());
        for offer in batches {
            self.frame(&Item::Batch(offer.into()), &mut bytes);
        }
        for (epoch, tips) in tips {
            self.frame(&Item::Tips(*epoch, tips.clone()), &mut bytes);
        }
        for (hash, epoch) in self.awaited.clone() {
            if let Some(signed) = find(&hash) {
                self.frame(&Item::Amendment(epoch, signed), &mut bytes);
            }
        }
        if bytes.is_empty() {
            return Ok(());
        }
        let written = self.write_at(&bytes, start);
        written.map_err(failed("write", &self.path))
    }

    fn frame(&mut self, item: &Item, bytes: &mut Vec<u8>) {
        let before = bytes.len();
        frame::write(bytes, self.end, &[&encode(item)]);
        self.note(item, self.end..self.end + (bytes.len() - before) as u64);
    }

    fn write_at(&mut self, bytes: &[u8], start: u64) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => {
                let mut options = File::options();
                let file = (options.write(true).create(true).truncate(false)).open(&self.path)?;
                sync_folder_of(&self.path)?;
                self.file.insert(file)
            }
        };
        file.write_all_at(bytes, start)?;
        file.sync_data()
    }

    /// Drops all that is from before this epoch, unless more would have to be copied than goes.
    pub fn sweep(&mut self, before: Epoch) -> Result<(), Error> {
        let mut kept = Vec::from_iter(self.places.iter().filter(|it| it.0.1 >= before));
        if 2 * kept.iter().map(|it| it.1.end - it.1.start).sum::<u64>() >= self.end {
            return Ok(());
        }
        kept.sort_by_key(|it| it.1.start);
        let items = Vec::from_iter(kept.into_iter().filter_map(|it| self.read(it.1)));
        (self.places, self.awaited, self.named, self.end, self.file) = Default::default();
        let mut bytes = Vec::new();
        items.iter().for_each(|it| self.frame(it, &mut bytes));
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
        self.places.range(names).filter_map(|it| self.read(it.1))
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

    /// The tips of an epoch's batch, and of any that a rescue replaced by it.
    pub fn tips(&self, epoch: Epoch) -> Vec<Vec<Hash>> {
        let tips = |item| match item {
            Item::Tips(_, tips) => Some(tips),
            _ => None,
        };
        Vec::from_iter(self.items(Kind::Tips, epoch..epoch.next()).filter_map(tips))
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

/// The bytes that the frame at this place claims to have, if the file is that long.
fn read_frame(file: &File, start: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; frame::HEADER];
    file.read_exact_at(&mut bytes, start)?;
    let left = file.metadata()?.len().saturating_sub(start);
    let size = frame::claimed_size(&bytes).filter(|it| *it as u64 <= left);
    bytes.resize(size.ok_or(ErrorKind::UnexpectedEof)?, 0);
    file.read_exact_at(&mut bytes, start).map(|()| bytes)
}

fn parse(bytes: &[u8], start: u64) -> Option<Item> {
    decode(frame::parse(bytes, start)?).ok()
}
