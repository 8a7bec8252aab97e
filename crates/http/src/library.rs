//! A server's store of amendments. They are kept on disk for ever, and the current membership is
//! computed from them.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_store::{Archive, Error, Folder};
use tidemark_types::{
    AmendmentLog, Editions, Membership, MissingAmendments, SignedAmendment, decode, encode,
};
use tokio::sync::watch;

/// The amendments in a data folder. They are kept apart from the batches, so that the membership
/// can be rebuilt whichever batches the folder has.
pub struct Library {
    archive: Mutex<Archive>,
    /// The amendments that are synced to disk, and so may be served.
    log: watch::Sender<AmendmentLog>,
    /// The newest membership that anyone has asked for.
    newest: Mutex<Arc<Membership>>,
}

impl Library {
    /// Reads every amendment. One that is damaged is left out, and so is fetched again like any
    /// that is missing.
    pub fn open(folder: &Folder, founding: &Membership) -> Result<Self, Error> {
        let (archive, mut log) = (
            Archive::open(folder, "amendments")?,
            AmendmentLog::default(),
        );
        for number in 0..archive.count() {
            match archive.read(number) {
                Ok(bytes) => bytes
                    .and_then(|it| decode(&it).ok())
                    .into_iter()
                    .for_each(|it| _ = log.insert(it)),
                Err(error @ Error::Damaged { .. }) => {
                    tracing::warn!(%error, "an amendment is damaged")
                }
                Err(error) => return Err(error),
            }
        }
        let (archive, newest) = (Mutex::new(archive), Mutex::new(Arc::new(founding.clone())));
        Ok(Self {
            archive,
            log: watch::Sender::new(log),
            newest,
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

    /// The membership at the editions of a final header, or a later membership if one has been
    /// computed already. It blocks.
    pub fn membership(&self, editions: Editions) -> Result<Arc<Membership>, MissingAmendments> {
        let mut newest = self.newest.lock();
        let path = self.log().path(newest.editions(), editions)?;
        if !path.is_empty() {
            *newest = Arc::new(newest.after(&path));
        }
        Ok(newest.clone())
    }
}
