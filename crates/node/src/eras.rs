//! The handovers that this validator knows. They are kept apart from the batches, and for ever,
//! since they say who may sign each batch. One may be here long before its batch is.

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
    /// Damage is an error. A validator that took an era for unknown would drop its records of it.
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
