//! Tells the folder on which the log was last ready from a copy of it, such as a restored backup.
//!
//! The log's *stamp* records the [`Birth`] of its file of batches, and when its label last changed.
//! A backup that is written into the same files may keep both, which the [store's stamp](tidemark_store::Stamp)
//! shows. A snapshot of the whole volume keeps all three, so the log also holds a roll call at every start.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidemark_store::{BadSectors, Birth, Continued, Folder, Provenance, Result, set_aside};

pub struct Stamp {
    /// The last record counts. An empty one says that the log has yet to be ready on this folder.
    records: Continued,
    folder: PathBuf,
    /// It is renewed at every start, and in every epoch.
    pub latest: tidemark_store::Stamp,
}

/// The stamp that was due before a folder was opened, which may raise its label.
pub struct Unopened(Option<Vec<u8>>);

impl Unopened {
    pub fn look_at(folder: &Path) -> Self {
        Self(due(folder))
    }
}

impl Stamp {
    /// Opens the stamp, and says whether the folder is the log's own.
    pub fn open(folder: &Folder, Unopened(found): Unopened) -> Result<(Self, bool)> {
        let file = folder.path().join("last-stamp");
        let is_lost = BadSectors::are_in(&file);
        let stamp = Self {
            records: Continued::open(folder, "stamps")?,
            folder: folder.path().to_owned(),
            latest: tidemark_store::Stamp::at(file.clone()),
        };
        // A stored record may have a note after the stamp.
        let is_own = (stamp.last().zip(found)).is_some_and(|(last, it)| last.starts_with(&it))
            && !is_lost
            && stamp.latest.provenance()? != Provenance::Copy;
        // The label may just have been raised.
        match is_own {
            true => stamp.renew()?,
            false => stamp.void()?,
        }
        if is_lost {
            set_aside(&file)?;
        }
        stamp.latest.renew()?;
        Ok((stamp, is_own))
    }

    /// Records that the folder may lack batches.
    pub fn void(&self) -> Result<()> {
        self.write(Vec::new())
    }

    /// Records that the log is ready on this folder.
    pub fn renew(&self) -> Result<()> {
        self.write(due(&self.folder).unwrap_or_default())
    }

    fn write(&self, stamp: Vec<u8>) -> Result<()> {
        if self.last().as_ref() == Some(&stamp) {
            return Ok(());
        }
        self.records.append(&[stamp])
    }

    /// A record that cannot be read counts as another folder's.
    fn last(&self) -> Option<Vec<u8>> {
        let last = self.records.newest().count().checked_sub(1)?;
        self.records.newest().read(last).ok()?
    }
}

/// Only an upgrade writes the label again, so its time of change shows a copy that was made over it.
fn due(folder: &Path) -> Option<Vec<u8>> {
    let read = |name| fs::metadata(folder.join(name)).ok();
    let (label, batches) = (read("LABEL")?, Birth::of(&read("batches.records")?));
    let label = (label.ino(), label.ctime(), label.ctime_nsec());
    Some(tidemark_types::encode(&(
        label,
        (batches.inode, batches.unix_ns),
    )))
}
