//! Stores the *handovers* that this validator knows of: the signed batch headers that announce each
//! new committee. They say who may sign each batch, so they are kept for ever, apart from the
//! batches. A handover may be stored here long before its batch is in the archive.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidemark_store::{Archive, Error, Folder};
use tidemark_types::{Genesis, SignedHeader, decode, encode};
use tracing::info;

pub struct Eras {
    handovers: Mutex<Archive>,
    genesis: RwLock<Arc<Genesis>>,
}

impl Eras {
    /// Loads the stored handovers. A damaged one is an error, because a validator that did not know
    /// of an era would drop its own records of that era.
    pub fn open(folder: &Folder, genesis: &Genesis) -> Result<Self, Error> {
        let (handovers, mut genesis) = (Archive::open(folder, "handovers")?, genesis.clone());
        for record in (0..).map_while(|number| handovers.read(number).transpose()) {
            let followed = decode(&record?).and_then(|signed| genesis.follow_trusted(&signed));
            followed.map_err(|_| Error::UnknownFormat(folder.path().to_owned()))?;
        }
        Ok(Self {
            handovers: Mutex::new(handovers),
            genesis: RwLock::new(Arc::new(genesis)),
        })
    }

    pub fn genesis(&self) -> Arc<Genesis> {
        self.genesis.read().clone()
    }

    pub fn learn(&self, signed: &SignedHeader) -> Result<(), Error> {
        let handovers = self.handovers.lock();
        let mut genesis = Genesis::clone(&self.genesis());
        if genesis.follow_trusted(signed) == Ok(true) {
            handovers.append(&[encode(signed)])?;
            let era = genesis.newest();
            let validators = era.membership.committee().size();
            info!(era = era.number(), from = %era.first_epoch, validators, "the committee changes");
            *self.genesis.write() = Arc::new(genesis);
        }
        Ok(())
    }
}
