//! Finds out, whenever a validator's folders are opened, whether they are as it last left them.
//!
//! Nothing on a copy shows what the key has signed since the copy was made. So a copy counts as a lost disk,
//! unless it was [moved](crate::moving). Each folder has a [`Stamp`], which is renewed at every start and stop,
//! and in every epoch. What the stamps show is written down before they are renewed:
//!
//! - If the data folder is a copy, or the key folder has been replaced by one, the write-ahead log gets
//!   the mark of a validator that has forgotten. The protocol needs to know no more.
//! - If the key folder is a copy, or has only had a backup written over it, it may remember too few final
//!   batches. It is then *doubted* until the key votes again: it is no witness of a rescue, and does not
//!   reassure an anchor log that is a copy too. Its [`BirthRecord`] is void meanwhile.
//!
//! The release before this one has only birth records. It heeds both the mark and the void record.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tidemark_client::unix_ms;
use tidemark_history::History;
use tidemark_protocol::Record;
use tidemark_store::{BadSectors, BirthRecord, Folder, Provenance, Stamp, Wal, set_aside};
use tidemark_types::Epoch;
use tidemark_types::api::{AnchorState, AnchorStatus};
use tidemark_types::files::{erase_secret, write_whole};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::disk::{self, Writer};
use crate::identity::Identity;
use crate::keys::KeyFolder;
use crate::upgrade::programs::Shelf;
use crate::{Config, Handle};

#[derive(Clone)]
pub struct Stamps {
    key_folder: Arc<KeyFolder>,
    /// Before this time, no key has signed anything, even if its peers' clocks were a little ahead.
    idle_until_ms: u64,
    beside_key: Stamp,
    in_data: Stamp,
    refreshing: Arc<Mutex<()>>,
    key_birth: BirthRecord,
    /// It shows only that the key folder has had one. A key folder with none is then a backup from
    /// before that.
    data_birth: BirthRecord,
    /// An empty file, which says that the data folder has moved away.
    pub seal: PathBuf,
    /// An empty file, which says that the key went on elsewhere after this key folder was last used.
    pub left_behind: PathBuf,
}

/// What the stamps show, and has yet to be written down.
#[derive(Default, PartialEq)]
struct Findings {
    has_forgotten: bool,
    is_doubted: bool,
}

impl Stamps {
    pub fn new(config: &Config, identity: &Identity) -> Self {
        let (charter, data) = (identity.genesis.charter(), &config.data_dir);
        let beside_key = |name: &str| identity.key_folder.file(name);
        let own_name = format!("stamp-{:.8}", identity.key.public().to_string());
        Self {
            left_behind: beside_key(&format!("{own_name}.moved")),
            key_folder: identity.key_folder.clone(),
            idle_until_ms: charter.start_ms.saturating_sub(charter.epoch_ms.into()),
            beside_key: Stamp::at(beside_key(&own_name)),
            in_data: Stamp::with_companion(data.join("last-stamp"), Wal::end_mark_in(data)),
            refreshing: Arc::default(),
            key_birth: BirthRecord(beside_key("stamp")),
            data_birth: BirthRecord(data.join("stamp")),
            seal: data.join("MOVED"),
        }
    }

    /// Without this file, the data folder counts as a copy.
    pub fn in_data_file(&self) -> &Path {
        self.in_data.file()
    }

    /// Does without a stamp of the key folder that cannot be read. That folder is then doubted.
    fn spare_those_beside_the_key(&self) -> tidemark_store::Result<()> {
        for file in [&self.key_birth.0, self.beside_key.file()] {
            if BadSectors::are_in(file) {
                warn!(
                    ?file,
                    "this has an unreadable sector, and is set aside: check the disk"
                );
                set_aside(file)?;
                self.key_birth.void()?;
            }
        }
        Ok(())
    }

    fn findings(&self) -> tidemark_store::Result<Findings> {
        use Provenance::{Copy, Own, Unstamped, Void};
        let (key, data) = (self.beside_key.provenance()?, self.in_data.provenance()?);
        let is_replaced = match self.key_birth.provenance()? {
            Own | Void => false,
            Copy => true,
            Unstamped => self.data_birth.0.exists(),
        };
        // The data folder is stamped first, so it is from a backup if only the key folder has a stamp.
        let is_own = data == Own || data == Unstamped && key == Unstamped;
        Ok(Findings {
            // The data folder may be an original that was left behind, which only the key folder's records would show.
            has_forgotten: !is_own || is_replaced,
            is_doubted: is_replaced || !matches!(key, Own | Unstamped) || self.left_behind.exists(),
        })
    }

    /// Whether both folders are as the validator last left them.
    pub fn are_own(&self) -> Result<bool> {
        Ok(self.findings()? == Findings::default())
    }

    /// Whether the key folder may remember too little, by what has been written down.
    pub fn is_doubted(&self) -> tidemark_store::Result<bool> {
        Ok(self.key_birth.provenance()? == Provenance::Void)
    }

    pub fn refuse_a_sealed_folder(&self) -> Result<()> {
        ensure!(
            !self.seal.exists(),
            "this validator has moved, and runs elsewhere. If that copy is lost, delete {}: this folder \
             then counts as a lost disk",
            self.seal.display()
        );
        Ok(())
    }

    /// Writes down what the stamps show, and renews them. It must come before the key signs anything.
    /// The `history` is opened only if it is needed.
    pub fn settle(
        &self,
        folder: &Folder,
        history: impl FnOnce() -> Result<Arc<History>>,
    ) -> Result<()> {
        self.refuse_a_sealed_folder()?;
        let voided_at = self
            .key_birth
            .0
            .metadata()
            .and_then(|it| it.modified())
            .ok();
        let is_newer = (voided_at.zip(self.in_data.renewed_at())).is_some_and(|it| it.0 > it.1);
        // A birth record is voided just before the data folder is stamped. So this key folder was found to be a
        // copy beside some other data folder, and this one may be an original that was left behind.
        let has_met_another = is_newer && self.is_doubted().is_ok_and(|it| it);
        self.spare_those_beside_the_key()?;
        let mut found = self.findings()?;
        found.has_forgotten |= has_met_another;
        let is_blank = !self.key_birth.0.exists() && !self.key_folder.has_started();
        if found.has_forgotten || is_blank {
            let (mut writer, records) = Writer::open(folder, history()?)?;
            // A key folder with no trace of `init` or of a start is a backup from just after the ceremony.
            found.is_doubted |= is_blank && records.is_empty();
            // No backup can lack anything before the network has begun.
            if records == [Record::first_start()] && unix_ms() < self.idle_until_ms {
                return Ok(self.renew(false)?);
            }
            if found.has_forgotten && !records.is_empty() {
                writer.forget(&records)?;
                warn!(
                    "the data folder or the key folder is a copy, which may be old: it counts as a lost \
                     disk. See \"Moving and restoring\" in docs/operators.md"
                );
            }
        }
        self.renew(found.is_doubted || self.is_doubted()?)?;
        if self.left_behind.exists() {
            erase_secret(&self.left_behind)?;
        }
        Ok(())
    }

    /// Takes both folders for the validator's own.
    pub fn renew(&self, is_doubted: bool) -> tidemark_store::Result<()> {
        // A birth record from before the first stamp is written again too, since a backup may have it.
        let is_stamped = self.beside_key.provenance()? != Provenance::Unstamped;
        match (is_doubted, self.key_birth.provenance()?) {
            (true, Provenance::Void) => {}
            (true, _) => self.key_birth.void()?,
            (false, Provenance::Own) if is_stamped => {}
            (false, _) => self.key_birth.renew()?,
        }
        if !self.data_birth.0.exists() {
            self.data_birth.renew()?;
        }
        self.in_data.renew()?;
        self.beside_key.renew()
    }

    /// Makes the data folder count as a copy for good, and the key folder as one that may remember too little.
    pub fn disown(&self) -> Result<()> {
        self.in_data.void()?;
        Ok(write_whole(&self.left_behind, &[])?)
    }

    /// Removes the stamps of folders on which the last release is running. It does not renew them, so they
    /// would take a disk that it has long since recovered on for a backup.
    pub fn remove(&self) -> tidemark_store::Result<()> {
        if self.in_data.provenance()? != Provenance::Void {
            self.beside_key.remove()?;
            self.in_data.remove()?;
        }
        Ok(())
    }

    /// Renews the stamps in every epoch, so that a backup of a running validator shows too. It returns only
    /// if the disk fails.
    pub async fn keep_fresh(self, handle: Handle) -> tidemark_store::Error {
        let epoch = Duration::from_millis(handle.history.genesis().charter().epoch_ms.into());
        loop {
            sleep(epoch).await;
            let this = self.clone();
            match spawn_blocking(move || this.refresh()).await {
                Ok(Ok(is_doubted)) => handle.report.set_is_copy(is_doubted),
                Ok(Err(error)) => return error,
                // The task is cancelled only when the process is stopping.
                Err(_) => {}
            }
        }
    }

    /// Renews the stamps of a running validator, and returns whether the key folder is still doubted.
    pub fn refresh(&self) -> tidemark_store::Result<bool> {
        let _refreshing = self.refreshing.lock();
        if !self.in_data.refresh()? {
            warn!(
                "the data folder has been replaced or written over, and will count as a lost disk: restart the validator"
            );
        }
        self.beside_key.refresh()?;
        if self.key_folder.has_voted_in_this_run() && self.is_doubted()? {
            self.key_birth.renew()?;
            info!("the key has voted, so its folder no longer counts as a copy");
        }
        self.is_doubted()
    }

    /// Whether a rescue's signer may answer this log's roll call. Two copies may be from one backup, so
    /// neither shows that the other lacks nothing, unless the operator `gives_up` whatever came later.
    /// It fails if the log could get no further without the answer.
    pub fn may_answer(&self, log: &AnchorStatus, gives_up: bool) -> Result<bool> {
        let may_answer = gives_up || !(log.is_copy && self.is_doubted()?);
        ensure!(
            may_answer || log.state == AnchorState::Behind,
            "nothing was signed: this key folder is a copy, and the anchor log's folder is a copy or \
             empty, so neither can tell whether later batches were final. Bring back the log's own \
             disk, or sign again after a quorum whose key folders are no copies. Only if neither is \
             left, name every observer with --from, and repeat this with --give-up-before {}",
            log.next.max(Epoch(1))
        );
        Ok(may_answer)
    }
}

/// Settles the stamps before the process may be handed to a release that would not look at them.
pub fn settle_for_an_earlier_release(config: &Config) -> Result<()> {
    // A new disk has no copy of that release, and a start that is refused must leave it untouched.
    if disk::earlier_format(config)?.is_none() || !Shelf::of(config).has_copies() {
        return Ok(());
    }
    let identity = Identity::read(config)?;
    let folder = disk::claim(config, &identity.genesis, identity.key.public())?;
    let history = || disk::history_in(&folder, config.keep_epochs, &identity.genesis, &|_, _| None);
    Stamps::new(config, &identity).settle(&folder, history)
}
