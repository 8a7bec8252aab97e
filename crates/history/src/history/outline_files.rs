//! The files that hold the [outlines](super::outlines) of batches that are not in the archive.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;

use parking_lot::Mutex;
use tidemark_store::{Error, Folder, Volumes};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, Genesis, decode, encode};
use tracing::error;

use super::hollow_files::Runs;
use super::replaced::set_replaced_aside;
use super::volumes::volume_epochs;

pub(super) struct Outlines {
    /// Each record's number is its epoch.
    stored: Volumes,
    /// Copies of those that are damaged. `patched` has the number of each epoch's record here.
    patches: Volumes,
    patched: Mutex<BTreeMap<Epoch, u64>>,
    /// The epochs that have no outline here, or one that a read has found damaged.
    lacking: Mutex<Runs>,
    /// It is held for each write, and says whether all have worked so far.
    writing: Mutex<bool>,
}

impl Outlines {
    /// Drops those that a rescue has replaced. It creates no file until there is an outline to store.
    pub fn open(folder: &Folder, eras: &Genesis) -> Result<Self, Error> {
        let stored = Volumes::open(folder, "outlines", volume_epochs(None))?;
        let bytes = |epoch| stored.read(epoch).ok()?;
        let header_of = |it: &[u8]| Some(decode::<Offer>(it).ok()?.batch.header);
        set_replaced_aside(
            &stored,
            (folder, "replaced_outlines"),
            eras,
            bytes,
            header_of,
        )?;
        let mut lacking = Runs::default();
        for gap in (stored.gaps().into_iter()).chain(Some(stored.end()..u64::MAX)) {
            lacking.set(gap, true);
        }
        let patches = Volumes::open(folder, "outline_patches", NonZeroU64::MAX)?;
        let entry = |number| Some((read(&patches, number)?.batch.header.epoch, number));
        Ok(Self {
            patched: Mutex::new((0..patches.end()).filter_map(entry).collect()),
            lacking: Mutex::new(lacking),
            writing: Mutex::new(true),
            stored,
            patches,
        })
    }

    /// Those of these epochs whose outlines are not here, in order.
    pub fn lacking(&self, epochs: Range<u64>) -> Vec<Range<u64>> {
        self.lacking.lock().within(epochs)
    }

    pub fn holds(&self, epoch: Epoch) -> bool {
        !self.lacks(epoch) && self.stored.holds(epoch.0)
    }

    pub fn is_unreadable(&self, epoch: Epoch) -> bool {
        self.stored
            .read(epoch.0)
            .is_err_and(|it| it.is_unreadable())
    }

    fn lacks(&self, epoch: Epoch) -> bool {
        self.lacking.lock().end_of(epoch.0).is_some()
    }

    /// An epoch's outline. One that cannot be read counts as lacking from then on. It blocks.
    pub fn read(&self, eras: &Genesis, epoch: Epoch) -> Option<Offer> {
        self.stored.holds(epoch.0).then_some(())?;
        let stands = |it: &Offer| eras.replaced_from(&it.batch.header).is_none();
        let patch = || {
            let number = *self.patched.lock().get(&epoch)?;
            read(&self.patches, number).filter(stands)
        };
        let found = read(&self.stored, epoch.0).filter(stands).or_else(patch);
        if found.is_none() && !self.lacks(epoch) {
            error!(%epoch, "cannot read a batch's header and results: the anchor log will be asked");
            self.lacking.lock().set(epoch.0..epoch.next().0, true);
        }
        found
    }

    /// Syncs those of these outlines that are lacking. They must be in the order of their epochs.
    pub fn store(&self, outlines: &[Offer]) -> Result<(), Error> {
        let mut is_sound = self.writing.lock();
        // The process is stopping for an earlier failure, and the store must not be written again.
        if !std::mem::take(&mut *is_sound) {
            return Ok(());
        }
        let epoch = |it: &Offer| it.batch.header.epoch;
        let new = outlines.iter().filter(|it| self.lacks(epoch(it)));
        let (damaged, absent): (Vec<_>, Vec<_>) =
            new.partition(|it| self.stored.holds(epoch(it).0));
        for outline in damaged {
            let (epoch, number) = (epoch(outline), self.patches.end());
            self.patches.write(number, &[encode(outline)])?;
            self.patches.seal()?;
            self.patched.lock().insert(epoch, number);
            self.lacking.lock().set(epoch.0..epoch.next().0, false);
        }
        for run in absent.chunk_by(|a, b| epoch(a).next() == epoch(b)) {
            let first = epoch(run[0]).0;
            (self.stored).write(first, &Vec::from_iter(run.iter().map(encode)))?;
            self.stored.seal()?;
            (self.lacking.lock()).set(first..first + run.len() as u64, false);
        }
        *is_sound = true;
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.stored.bytes()
    }
}

fn read(volumes: &Volumes, number: u64) -> Option<Offer> {
    decode(&volumes.read(number).ok()??).ok()
}
