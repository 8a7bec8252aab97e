//! The anchored batches on disk.

use tidemark_store::{Archive, Error, Folder, Result};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, SignedHeader, decode, encode};

use crate::patches::Patches;

pub struct Batches {
    /// Each record's number is its batch's epoch.
    archive: Archive,
    pub patches: Patches,
}

impl Batches {
    pub fn open(folder: &Folder) -> Result<Self> {
        Ok(Self {
            archive: Archive::open(folder, "batches")?,
            patches: Patches::open(folder)?,
        })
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
            .append(&Vec::from_iter(offers.iter().map(encode)))
    }

    /// An anchored batch.
    pub fn read(&self, epoch: Epoch) -> Result<Offer> {
        let record = match self.archive.read(epoch.0) {
            Err(error @ Error::Damaged { .. }) => {
                return self.patches.instead_of(epoch)?.ok_or(error);
            }
            record => record?.expect("only anchored epochs are read"),
        };
        Ok(decode(&record).expect("the log decodes what it encoded"))
    }

    /// The last batch that can be read. Validators will be asked for any after it.
    pub fn last_sound(&self) -> Result<Option<SignedHeader>> {
        for epoch in (0..self.next().0).rev() {
            match self.read(Epoch(epoch)) {
                Err(Error::Damaged { .. }) => {}
                read => return Ok(Some(read?.batch)),
            }
        }
        Ok(None)
    }
}
