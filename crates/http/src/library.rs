//! A server's store of amendments. They are kept on disk for ever, and the current membership is
//! computed from them.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_store::{Continued, Error, Folder};
use tidemark_types::{
    AmendmentKind, AmendmentLog, Edition, Editions, Genesis, Membership, MissingAmendments,
    SignedAmendment, decode, encode,
};
use tokio::sync::watch;

/// The amendments in a data folder. They are kept apart from the batches, so that the membership
/// can be rebuilt whichever batches the folder has.
pub struct Library {
    archive: Mutex<Continued>,
    /// The amendments that are synced to disk, and so may be served.
    log: watch::Sender<AmendmentLog>,
    /// The council of the genesis, with the newest registry that anyone has asked for.
    newest: Mutex<Membership>,
    /// The registry's amendments up to this one have been found rightly signed.
    signed_until: Mutex<Edition>,
}

impl Library {
    /// Reads every amendment. One that is damaged or cannot be read is left out, and so is fetched again
    /// like any that is missing.
    pub fn open(folder: &Folder, founding: &Membership) -> Result<Self, Error> {
        let (archive, mut log) = (
            Continued::open(folder, "amendments")?,
            AmendmentLog::default(),
        );
        let mut lost = archive.count();
        for record in archive.sound_records() {
            if let Ok(signed) = decode(&record?.1) {
                log.insert(signed);
                lost -= 1;
            }
        }
        if lost > 0 {
            tracing::warn!(lost, "an amendment is damaged");
        }
        let (archive, newest) = (Mutex::new(archive), Mutex::new(founding.clone()));
        Ok(Self {
            archive,
            log: watch::Sender::new(log),
            newest,
            signed_until: Mutex::new(founding.editions().registry),
        })
    }

    /// Writes and syncs the amendments that are new, and only then makes them visible. It blocks.
    pub fn add(
        &self,
        amendments: impl IntoIterator<Item = Arc<SignedAmendment>>,
    ) -> Result<(), Error> {
        let (archive, mut log) = (self.archive.lock(), self.log());
        let new = amendments
            .into_iter()
            .filter(|signed| log.insert(signed.clone()));
        let records: Vec<_> = new.map(|signed| encode(&signed)).collect();
        if !records.is_empty() {
            archive.append(&records)?;
            self.log.send_replace(log);
        }
        Ok(())
    }

    /// The amendments that are on disk.
    pub fn log(&self) -> AmendmentLog {
        self.log.borrow().clone()
    }

    /// A channel that follows [`log`](Self::log).
    pub fn watch(&self) -> watch::Receiver<AmendmentLog> {
        self.log.subscribe()
    }

    /// The first of the registry's amendments, up to a final header's editions, whose copy here lacks its
    /// signatures. It fails if some are not here at all. It blocks.
    pub fn first_unsigned(
        &self,
        eras: &Genesis,
        editions: Editions,
    ) -> Result<Option<MissingAmendments>, MissingAmendments> {
        let mut signed_until = self.signed_until.lock();
        let from = editions.with(AmendmentKind::Registry, *signed_until);
        for copy in self.log().path(from, editions)? {
            let (number, hash) = (copy.amendment.number, copy.amendment.hash());
            if !eras.has_authorized(&copy) {
                let after = signed_until.number;
                return Ok(Some(MissingAmendments { last: hash, after }));
            }
            *signed_until = Edition { number, hash };
        }
        Ok(None)
    }

    /// The council of the newest of these eras, with the registry that a final header's editions
    /// name, or a later registry if one has been computed already. It blocks.
    pub fn membership(
        &self,
        eras: &Genesis,
        editions: Editions,
    ) -> Result<Membership, MissingAmendments> {
        let mut newest = self.newest.lock();
        let (held, registry) = (newest.editions(), editions.registry);
        *newest = newest.after(&self.log().path(held, Editions { registry, ..held })?);
        Ok(newest.with_council_of(&eras.newest().membership))
    }
}
