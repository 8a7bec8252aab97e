//! Tells the folder on which the log was last ready from a copy of it, such as a restored backup.
//!
//! A *stamp* records what no copy can keep: the file system's own numbers and times for two files.
//! A snapshot of the whole volume does keep them, so the log also holds a roll call at every start.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidemark_store::{Archive, Folder, Result};

pub struct Stamp {
    /// The last record counts. An empty one says that the log has yet to be ready on this folder.
    records: Archive,
    folder: PathBuf,
}

/// The stamp that was due before a folder was opened, which may raise its label.
pub struct Unopened(Option<Vec<u8>>);

impl Unopened {
    pub fn look_at(folder: &Path) -> Self {
        Self(due(folder))
    }
}

impl Stamp {
    /// Returns the stamp, and whether the folder is the log's own.
    pub fn open(folder: &Folder, Unopened(found): Unopened) -> Result<(Self, bool)> {
        let stamp = Self {
            records: Archive::open(folder, "stamps")?,
            folder: folder.path().to_owned(),
        };
        let is_own = found.is_some() && stamp.last() == found;
        if !is_own {
            stamp.void()?;
        } else if due(&stamp.folder) != found {
            // The label has just been raised.
            stamp.renew()?;
        }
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
        let last = self.records.count().checked_sub(1)?;
        self.records.read(last).ok()?
    }
}

/// Only an upgrade writes the label again, so its time of change shows a copy that was made over it.
fn due(folder: &Path) -> Option<Vec<u8>> {
    let read = |name| fs::metadata(folder.join(name)).ok();
    let (label, batches) = (read("LABEL")?, read("batches.records")?);
    let label = (label.ino(), label.ctime(), label.ctime_nsec());
    let born = batches.created().ok();
    let born = born.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    let batches = (batches.ino(), born.unwrap_or_default().as_nanos());
    Some(tidemark_types::encode(&(label, batches)))
}
