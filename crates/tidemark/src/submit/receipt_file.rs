//! The file of `submit --out`, which is made before the vote, so that its receipt has a place to go.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidemark_types::Receipt;
use tidemark_types::files::sync_folder_of;

/// So many spaces keep room on the disk. A receipt takes a few thousand bytes.
const RESERVED_BYTES: usize = 64 << 10;

/// A locked file of spaces. Dropping it deletes it, unless it has been filled.
pub struct ReceiptFile {
    path: PathBuf,
    file: File,
    is_filled: bool,
}

impl ReceiptFile {
    /// Fails if the file exists, unless it is blank, as a run that was killed leaves it.
    pub fn reserve(path: &Path) -> Result<Self> {
        let reserve = || {
            let reserved = Self {
                path: path.into(),
                file: lock_blank(path)?,
                is_filled: false,
            };
            reserved.write(&vec![b' '; RESERVED_BYTES])?;
            sync_folder_of(path)?;
            anyhow::Ok(reserved)
        };
        reserve()
            .with_context(|| format!("cannot create {}, so nothing was signed", path.display()))
    }

    /// If it fails after all, the error holds the receipt.
    pub fn fill(mut self, receipt: &Receipt) -> Result<()> {
        let json = serde_json::to_string_pretty(receipt)? + "\n";
        self.write(json.as_bytes()).with_context(|| {
            let (path, receipt) = (self.path.display(), serde_json::json!(receipt));
            format!("the vote has the receipt {receipt} but it cannot be saved in {path}")
        })?;
        self.is_filled = true;
        Ok(())
    }

    fn write(&self, bytes: &[u8]) -> std::io::Result<()> {
        self.file.write_all_at(bytes, 0)?;
        self.file.set_len(bytes.len() as u64)?;
        self.file.sync_all()
    }
}

impl Drop for ReceiptFile {
    fn drop(&mut self) {
        if !self.is_filled {
            // If a blank file stays, the next run takes it over.
            _ = fs::remove_file(&self.path);
        }
    }
}

fn lock_blank(path: &Path) -> Result<File> {
    const TAKEN: &str = "it exists, and may hold an earlier receipt";
    let file = match File::create_new(path) {
        Err(why) if why.kind() == ErrorKind::AlreadyExists => {
            ensure!(path.symlink_metadata()?.is_file(), TAKEN);
            File::options().read(true).write(true).open(path)?
        }
        created => created?,
    };
    // The run that had the lock may have deleted the file since we opened it.
    let is_ours = match file.try_lock() {
        Err(fs::TryLockError::Error(why)) => return Err(why.into()),
        locked => locked.is_ok() && file.metadata()?.ino() == path.symlink_metadata()?.ino(),
    };
    ensure!(is_ours, "another run is about to save its receipt there");
    let mut held = Vec::new();
    ((&file).take(RESERVED_BYTES as u64 + 1)).read_to_end(&mut held)?;
    let is_blank = held.len() <= RESERVED_BYTES && held.iter().all(|&it| it == b' ');
    ensure!(is_blank, TAKEN);
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_blank_file_that_no_other_run_holds_is_taken_over() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("receipt.json");
        fs::write(path, "   ").unwrap();
        let first = ReceiptFile::reserve(path).unwrap();
        assert!(ReceiptFile::reserve(path).is_err() && path.exists());
        drop(first);
        assert!(!path.exists());

        fs::write(path, " {}").unwrap();
        assert!(ReceiptFile::reserve(path).is_err());
        assert_eq!(fs::read(path).unwrap(), b" {}");
    }
}
