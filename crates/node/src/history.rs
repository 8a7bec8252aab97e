//! The final batches, as every thread but the driver sees them: only once they are on disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::RwLock;
use tidemark_http::Library;
use tidemark_store::{Archive, Error, Folder};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, FinalBatch, Genesis, SignedHeader};
use tokio::sync::watch;
use tracing::error;

use crate::eras::Eras;

/// The archive, in which each epoch's record is its batch in the compact form.
pub struct History {
    archive: Archive,
    /// The amendments, which are kept apart from the batches.
    pub library: Library,
    eras: Eras,
    /// Peers' copies of batches that are damaged in the archive, and each one's number there.
    patches: Archive,
    patched: RwLock<BTreeMap<Epoch, u64>>,
    /// The epochs that a reader has found damaged.
    holes: watch::Sender<BTreeSet<Epoch>>,
    /// The last few batches. The protocol holds the same ones, so they cost no memory.
    recent: RwLock<VecDeque<Arc<FinalBatch>>>,
    window: usize,
    next: watch::Sender<Epoch>,
}

impl History {
    pub fn open(folder: &Folder, genesis: &Genesis) -> Result<Self, Error> {
        let patches = Archive::open(folder, "patches")?;
        let epoch_of = |number| {
            let (signed, _) = FinalBatch::outline(&patches.read(number).ok()??).ok()?;
            Some((signed.header.epoch, number))
        };
        let history = Self {
            archive: Archive::open(folder, "batches")?,
            library: Library::open(folder, genesis)?,
            eras: Eras::open(folder, genesis)?,
            patched: RwLock::new((0..patches.count()).filter_map(epoch_of).collect()),
            patches,
            holes: watch::Sender::default(),
            recent: RwLock::default(),
            window: genesis.limits().late_window as usize,
            next: watch::Sender::default(),
        };
        history.load_recent()?;
        Ok(history)
    }

    /// The protocol cannot go on without the last batches, so the archive is cut before any damage
    /// among them. The validator then finds that it has forgotten, and recovers.
    fn load_recent(&self) -> Result<(), Error> {
        loop {
            let next = self.archive.count();
            let last = next.saturating_sub(self.window as u64)..next;
            match last.map(|epoch| self.batch(Epoch(epoch)).ok_or(epoch)).collect() {
                Ok(batches) => {
                    *self.recent.write() = batches;
                    self.next.send_replace(Epoch(next));
                    return Ok(());
                }
                Err(damaged) => {
                    self.archive.cut(damaged)?;
                    self.close_hole(Epoch(damaged));
                }
            }
        }
    }

    /// Syncs the next batches, and only then shows them.
    pub fn append(&self, batches: &[Arc<FinalBatch>]) -> Result<(), Error> {
        let epochs = batches.iter().map(|batch| batch.epoch().0);
        let next = self.archive.count();
        assert!(epochs.eq(next..next + batches.len() as u64), "batches become final in order");
        batches.iter().try_for_each(|batch| self.learn(&batch.signed))?;
        self.archive.append(&batches.iter().map(|batch| batch.to_bytes()).collect::<Vec<_>>())?;

        let mut recent = self.recent.write();
        recent.extend(batches.iter().cloned());
        let excess = recent.len().saturating_sub(self.window);
        let old: Vec<_> = recent.drain(..excess).collect();
        drop(recent);
        self.next.send_replace(Epoch(self.archive.count()));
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

    /// The first epoch that has no batch here.
    pub fn next(&self) -> Epoch {
        *self.next.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Epoch> {
        self.next.subscribe()
    }

    pub fn size(&self) -> u64 {
        self.archive.bytes()
    }

    /// The last `late_window` batches, oldest first.
    pub fn latest(&self) -> Vec<Arc<FinalBatch>> {
        self.recent.read().iter().cloned().collect()
    }

    /// One of the last few batches. It never blocks.
    pub fn recent(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.recent.read().iter().find(|batch| batch.epoch() == epoch).cloned()
    }

    pub fn batch(&self, epoch: Epoch) -> Option<Arc<FinalBatch>> {
        self.recent(epoch).or_else(|| {
            let batch = FinalBatch::from_bytes(&self.bytes(epoch)?);
            batch.map(Arc::new).map_err(|error| self.damaged(epoch, &error)).ok()
        })
    }

    /// A batch's header and results, without the cost of expanding its entries.
    pub fn outline(&self, epoch: Epoch) -> Option<Offer> {
        self.recent(epoch).map(|batch| Offer::from(&*batch)).or_else(|| {
            let outline = FinalBatch::outline(&self.bytes(epoch)?);
            let (batch, results) = outline.map_err(|error| self.damaged(epoch, &error)).ok()?;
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
        bytes.map_err(|error| self.damaged(epoch, &error)).ok()?
    }

    /// Waits until some batch is known to be damaged, and names the oldest.
    pub async fn next_hole(&self) -> Epoch {
        let mut holes = self.holes.subscribe();
        let holes = holes.wait_for(|holes| !holes.is_empty()).await.expect("we hold the sender");
        *holes.first().expect("there is one")
    }

    /// Keeps a checked copy of a damaged batch, to be read in its place. One thread calls this.
    pub fn patch(&self, epoch: Epoch, bytes: &[u8]) -> Result<(), Error> {
        let number = self.patches.count();
        self.patches.append(&[bytes])?;
        self.patched.write().insert(epoch, number);
        self.close_hole(epoch);
        Ok(())
    }

    /// Takes an epoch off the list of holes, until a reader finds it damaged again.
    pub fn close_hole(&self, epoch: Epoch) {
        self.holes.send_if_modified(|holes| holes.remove(&epoch));
    }

    fn damaged(&self, epoch: Epoch, error: &dyn std::error::Error) {
        if self.holes.send_if_modified(|holes| holes.insert(epoch)) {
            error!(%epoch, %error, "the archive is damaged: peers will be asked for this batch");
        }
    }
}
