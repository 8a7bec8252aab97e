//! The final batches, as every thread but the driver sees them: only once they are on disk.

mod gaps;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use tidemark_http::Library;
use tidemark_store::{Archive, Error, Folder, Volumes};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, FinalBatch, Genesis, SignedHeader};
use tokio::sync::{Notify, watch};
use tracing::error;

pub use self::gaps::NotHeld;
use crate::eras::Eras;

/// The archive, in which each epoch's record is its batch in the compact form.
///
/// It may have [gaps]: epochs that were skipped, and those that the operator does not want kept.
pub struct History {
    archive: Volumes,
    /// How many of the latest epochs the operator wants kept, if not all.
    keep_epochs: Option<u64>,
    /// The amendments, which are kept apart from the batches.
    pub library: Library,
    eras: Eras,
    /// The last few batches. The protocol holds the same ones, so they cost no memory.
    recent: RwLock<VecDeque<Arc<FinalBatch>>>,
    window: usize,
    next: watch::Sender<Epoch>,

    /// Peers' copies of batches that are damaged in the archive, and each one's number there.
    patches: Archive,
    patched: RwLock<BTreeMap<Epoch, u64>>,
    /// The epochs that a read has found damaged, and that have no patch yet.
    damaged: Mutex<BTreeSet<Epoch>>,
    more_is_wanted: Notify,
    /// The furthest that the anchor log has been seen to get since this start.
    anchored_until: AtomicU64,
    /// Held while old batches are put back or dropped.
    restoring: Mutex<()>,
    /// Where the archive ended when it was opened.
    found_until: Epoch,
    /// If the disk is distrusted, the epochs that have yet to be read back.
    unchecked: Mutex<Option<Range<u64>>>,
    /// The epoch of each rescue that gave up lost entries.
    given_up: Archive,
}

impl History {
    pub fn open(
        folder: &Folder,
        genesis: &Genesis,
        keep_epochs: Option<u64>,
    ) -> Result<Self, Error> {
        let patches = Archive::open(folder, "patches")?;
        let epoch_of = |number| {
            let (signed, _) = FinalBatch::outline(&patches.read(number).ok()??).ok()?;
            Some((signed.header.epoch, number))
        };
        let mut history = Self {
            archive: Volumes::open(folder, "batches", gaps::volume_epochs(keep_epochs))?,
            keep_epochs,
            library: Library::open(folder, genesis)?,
            eras: Eras::open(folder, genesis)?,
            recent: RwLock::default(),
            window: genesis.limits().late_window as usize,
            next: watch::Sender::default(),
            patched: RwLock::new((0..patches.count()).filter_map(epoch_of).collect()),
            patches,
            damaged: Mutex::default(),
            more_is_wanted: Notify::new(),
            anchored_until: AtomicU64::new(0),
            restoring: Mutex::default(),
            found_until: Epoch(0),
            unchecked: Mutex::default(),
            given_up: Archive::open(folder, "given-up")?,
        };
        history.load_recent()?;
        history.found_until = history.next();
        Ok(history)
    }

    /// The protocol cannot go on without the last batches, so the archive is cut before any damage
    /// among them. The validator then finds that it has forgotten, and recovers.
    fn load_recent(&self) -> Result<(), Error> {
        loop {
            let next = self.archive.end();
            let after_last_gap = self.archive.gaps().last().map_or(0, |gap| gap.end);
            let last = next.saturating_sub(self.window as u64).max(after_last_gap)..next;
            match last
                .map(|epoch| self.batch(Epoch(epoch)).ok_or(epoch))
                .collect()
            {
                Ok(batches) => {
                    *self.recent.write() = batches;
                    self.next.send_replace(Epoch(next));
                    return Ok(());
                }
                Err(damaged) => {
                    self.archive.cut(damaged)?;
                    self.damaged.lock().remove(&Epoch(damaged));
                }
            }
        }
    }

    /// Syncs the next batches, and only then shows them. Any epochs that they skip become a gap.
    pub fn append(&self, batches: &[Arc<FinalBatch>]) -> Result<(), Error> {
        let mut runs = batches.chunk_by(|a, b| a.epoch().next() == b.epoch());
        runs.try_for_each(|run| self.append_run(run))
    }

    fn append_run(&self, run: &[Arc<FinalBatch>]) -> Result<(), Error> {
        let (first, next) = (run[0].epoch(), self.next());
        assert!(first >= next, "batches become final in order");
        run.iter().try_for_each(|batch| self.learn(&batch.signed))?;
        self.archive.write(
            first.0,
            &Vec::from_iter(run.iter().map(|batch| batch.to_bytes())),
        )?;

        let mut recent = self.recent.write();
        recent.extend(run.iter().cloned());
        let mut excess = recent.len().saturating_sub(self.window);
        if first > next {
            excess = excess.max(recent.len() - run.len());
            self.more_is_wanted.notify_one();
        }
        let old: Vec<_> = recent.drain(..excess).collect();
        drop(recent);
        self.next.send_replace(Epoch(self.archive.end()));
        // Freeing a large batch takes a while, and readers are waiting for the new one.
        drop(old);
        Ok(())
    }

    /// The genesis, with every era that is known here.
    pub fn genesis(&self) -> Arc<Genesis> {
        self.eras.genesis()
    }

    /// Syncs a header that has been verified, if it announces the next era.
    pub fn learn(&self, signed: &SignedHeader) -> Result<(), Error> {
        self.eras.learn(signed)
    }

    /// The epoch after the last batch.
    pub fn next(&self) -> Epoch {
        *self.next.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Epoch> {
        self.next.subscribe()
    }

    pub fn size(&self) -> u64 {
        self.archive.bytes()
    }

    /// The last `late_window` batches, or as many of them as follow the last gap, oldest first.
    pub fn latest(&self) -> Vec<Arc<FinalBatch>> {
        self.recent.read().iter().cloned().collect()
    }

    /// One of the last few batches. It never blocks.
    pub fn recent(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.recent
            .read()
            .iter()
            .find(|batch| batch.epoch() == epoch)
            .cloned()
    }

    pub fn batch(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.recent(epoch).or_else(|| {
            let batch = FinalBatch::from_bytes(&self.bytes(epoch)?);
            batch
                .map(Arc::new)
                .map_err(|error| self.note_damage(epoch, &error))
                .ok()
        })
    }

    /// A batch's header and results, without the cost of expanding its entries.
    pub fn outline(&self, epoch: Epoch) -> Option<Offer> {
        self.recent(epoch)
            .map(|batch| Offer::from(&*batch))
            .or_else(|| {
                let outline = FinalBatch::outline(&self.bytes(epoch)?);
                let (batch, results) = outline
                    .map_err(|error| self.note_damage(epoch, &error))
                    .ok()?;
                Some(Offer { batch, results })
            })
    }

    /// A batch in its compact form.
    pub fn bytes(&self, epoch: Epoch) -> Option<Vec<u8>> {
        let patch = |error| match self.patched.read().get(&epoch).copied() {
            Some(number) => self.patches.read(number),
            None => Err(error),
        };
        let bytes = self.archive.read(epoch.0).or_else(patch);
        bytes
            .map_err(|error| self.note_damage(epoch, &error))
            .ok()?
    }

    fn note_damage(&self, epoch: Epoch, error: &dyn std::error::Error) {
        if self.damaged.lock().insert(epoch) {
            error!(%epoch, %error, "the archive is damaged: peers will be asked for this batch");
            self.more_is_wanted.notify_one();
        }
    }
}
