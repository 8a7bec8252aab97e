//! Sound copies of the anchored batches that are damaged on disk, which is never rewritten.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tidemark_store::{Continued, Error, Folder, Result};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, decode, encode};

/// The most batches to ask for at a time.
const MOST_WANTED: usize = 16;

pub struct Patches {
    copies: Continued,
    /// The number of each epoch's record among the copies.
    places: Mutex<BTreeMap<Epoch, u64>>,
    /// The epochs that a read has found damaged, and that have no sound copy yet.
    damaged: Mutex<BTreeSet<Epoch>>,
}

impl Patches {
    pub fn open(folder: &Folder) -> Result<Self> {
        let (copies, mut places) = (Continued::open(folder, "patches")?, BTreeMap::new());
        for record in copies.sound_records() {
            let (place, copy) = record?;
            places.extend(decode(&copy).map(|it: Offer| (it.batch.header.epoch, place)));
        }
        Ok(Self {
            copies,
            places: Mutex::new(places),
            damaged: Mutex::default(),
        })
    }

    fn read(&self, place: u64) -> Result<Option<Offer>> {
        match self.copies.read(place) {
            Err(Error::Damaged { .. }) => Ok(None),
            Err(error) if error.is_unreadable() => Ok(None),
            record => Ok(record?.and_then(|it| decode(&it).ok())),
        }
    }

    /// The copy of a batch that is damaged. If there is none, it is [wanted](Self::wanted) from now on.
    pub fn instead_of(&self, epoch: Epoch) -> Result<Option<Offer>> {
        let places = self.places.lock();
        let copy = places.get(&epoch).map_or(Ok(None), |&it| self.read(it))?;
        if copy.is_none() {
            self.damaged.lock().insert(epoch);
        }
        Ok(copy)
    }

    /// The last of each run of damaged batches. A copy is checked against the batch after it.
    pub fn wanted(&self) -> Vec<Epoch> {
        let damaged = self.damaged.lock();
        let ends = damaged.iter().filter(|it| !damaged.contains(&it.next()));
        ends.rev().take(MOST_WANTED).copied().collect()
    }

    pub fn lacks(&self, epoch: Epoch) -> bool {
        self.damaged.lock().contains(&epoch)
    }

    /// Syncs a copy that has been checked. Only one thread may call this.
    pub fn add(&self, copy: &Offer) -> Result<()> {
        let (epoch, place) = (copy.batch.header.epoch, self.copies.count());
        self.copies.append(&[encode(copy)])?;
        self.places.lock().insert(epoch, place);
        self.damaged.lock().remove(&epoch);
        tracing::info!(%epoch, "replaced a damaged batch with a copy");
        Ok(())
    }
}
