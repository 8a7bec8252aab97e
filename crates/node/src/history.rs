//! The final batches, as every thread but the driver sees them: only once they are on disk.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidemark_store::{Archive, Error, Folder};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, FinalBatch, Genesis};
use tokio::sync::watch;
use tracing::error;

/// The archive, in which each epoch's record is its batch in the compact form.
pub struct History {
    archive: Archive,
    /// The last few batches. The protocol holds the same ones, so they cost no memory.
    recent: RwLock<VecDeque<Arc<FinalBatch>>>,
    window: usize,
    next: watch::Sender<Epoch>,
    /// The first epoch that a reader found damaged.
    damage: Mutex<Option<u64>>,
}

impl History {
    pub fn open(folder: &Folder, genesis: &Genesis) -> Result<Self, Error> {
        let history = Self {
            archive: Archive::open(folder, "batches")?,
            recent: RwLock::default(),
            window: genesis.limits().late_window as usize,
            next: watch::Sender::default(),
            damage: Mutex::default(),
        };
        history.mend()?;
        Ok(history)
    }

    /// Whether a reader has met damage since the last [`mend`](Self::mend).
    pub fn is_damaged(&self) -> bool {
        self.damage.lock().is_some()
    }

    /// Cuts the archive before any known damage, and loads its last batches. Peers have the rest.
    pub fn mend(&self) -> Result<(), Error> {
        loop {
            let damage = self.damage.lock().take();
            if let Some(epoch) = damage {
                self.archive.cut(epoch)?;
            }
            let next = self.archive.count();
            self.recent.write().clear();
            let last = next.saturating_sub(self.window as u64)..next;
            let batches = last.map(|epoch| self.batch(Epoch(epoch)));
            if let Some(batches) = batches.collect() {
                *self.recent.write() = batches;
                self.next.send_replace(Epoch(next));
                return Ok(());
            }
        }
    }

    /// Syncs the next batches, and only then shows them.
    pub fn append(&self, batches: &[Arc<FinalBatch>]) -> Result<(), Error> {
        let epochs = batches.iter().map(|batch| batch.epoch().0);
        let next = self.archive.count();
        assert!(epochs.eq(next..next + batches.len() as u64), "batches become final in order");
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
            batch.map(Arc::new).map_err(|error| self.damaged(epoch.0, &error)).ok()
        })
    }

    /// A batch's header and results, without the cost of expanding its entries.
    pub fn outline(&self, epoch: Epoch) -> Option<Offer> {
        self.recent(epoch).map(|batch| Offer::from(&*batch)).or_else(|| {
            let outline = FinalBatch::outline(&self.bytes(epoch)?);
            let (batch, results) = outline.map_err(|error| self.damaged(epoch.0, &error)).ok()?;
            Some(Offer { batch, results })
        })
    }

    /// A batch in its compact form.
    pub fn bytes(&self, epoch: Epoch) -> Option<Vec<u8>> {
        let unreadable = |error| match error {
            Error::Damaged { index, .. } => self.damaged(index, &error),
            _ => self.damaged(epoch.0, &error),
        };
        self.archive.read(epoch.0).map_err(unreadable).ok()?
    }

    fn damaged(&self, epoch: u64, error: &dyn std::error::Error) {
        let mut damage = self.damage.lock();
        if damage.is_none_or(|known| epoch < known) {
            error!(epoch, %error, "the archive is damaged: it will be cut, and refilled from peers");
            *damage = Some(epoch);
        }
    }
}
