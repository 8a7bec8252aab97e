//! Tells the folder on which the log was last ready from a copy of it, such as a restored backup.
//!
//! A *stamp* records what no copy can keep: the file system's own numbers and times for two files.
//! A snapshot of the whole volume does keep them, so the log also holds a roll call at every start.
//!
//! The operator's word that the folder is no snapshot is for one start, but may have been left in a
//! service's file. So once the log is ready, the stamp says that the word is *spent*, and goes on saying
//! so until a start without it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidemark_store::{Continued, Folder, Result};

const SPENT: &[u8] = b"spent";

pub struct Stamp {
    /// The last record counts. An empty one says that the log has yet to be ready on this folder.
    records: Continued,
    folder: PathBuf,
    /// Whether this start was given the operator's word.
    has_word: bool,
}

/// What a stamp shows of a folder.
pub struct Findings {
    pub is_own: bool,
    pub is_word_spent: bool,
}

/// The stamp that was due before a folder was opened, which may raise its label.
pub struct Unopened(Option<Vec<u8>>);

impl Unopened {
    pub fn look_at(folder: &Path) -> Self {
        Self(due(folder))
    }
}

impl Stamp {
    pub fn open(
        folder: &Folder,
        Unopened(found): Unopened,
        has_word: bool,
    ) -> Result<(Self, Findings)> {
        let stamp = Self {
            records: Continued::open(folder, "stamps")?,
            folder: folder.path().to_owned(),
            has_word,
        };
        let last = stamp.last().unwrap_or_default();
        let is_own = Some(last.strip_suffix(SPENT).unwrap_or(&last)) == found.as_deref();
        let is_word_spent = stamp.is_word_spent();
        // The label may just have been raised.
        let own = due(&stamp.folder).filter(|_| is_own);
        stamp.write(own, is_word_spent)?;
        Ok((
            stamp,
            Findings {
                is_own,
                is_word_spent,
            },
        ))
    }

    /// Records that the folder may lack batches.
    pub fn void(&self) -> Result<()> {
        self.write(None, self.is_word_spent())
    }

    /// Records that the log is ready on this folder.
    pub fn renew(&self) -> Result<()> {
        self.write(due(&self.folder), self.has_word)
    }

    fn is_word_spent(&self) -> bool {
        self.has_word && self.last().is_some_and(|it| it.ends_with(SPENT))
    }

    fn write(&self, own: Option<Vec<u8>>, is_word_spent: bool) -> Result<()> {
        let mut stamp = own.unwrap_or_default();
        if is_word_spent {
            stamp.extend(SPENT);
        }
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
    let (label, batches) = (read("LABEL")?, read("batches.records")?);
    let label = (label.ino(), label.ctime(), label.ctime_nsec());
    let born = batches.created().ok();
    let born = born.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    let batches = (batches.ino(), born.unwrap_or_default().as_nanos());
    Some(tidemark_types::encode(&(label, batches)))
}
