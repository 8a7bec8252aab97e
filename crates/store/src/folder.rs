//! A data folder. It is locked, so that only one process uses it at a time. It also has a label, so
//! that it cannot be used with another network, key or format by mistake.

use std::fs::{self, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::error::{Error, Result, failed};
use crate::file::{self, File};

const LABEL: &str = "LABEL";
const NEW_LABEL: &str = "LABEL.new";

/// What a folder holds, and whose it is.
#[derive(Clone, Copy, Debug)]
pub struct Label {
    /// What is kept there and in which version of its format, such as `"validator 1"`.
    pub format: &'static str,
    /// The hash of the genesis.
    pub genesis: [u8; 32],
    /// The owner's public key, if it has one.
    pub key: Option<[u8; 32]>,
}

/// A folder that this process alone may use, until the value is dropped.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    _lock: fs::File,
}

impl Folder {
    /// Locks the folder and checks its label. A missing or empty folder is given the label. A
    /// folder that has other files and not this label is refused, and left as it was.
    pub fn open(path: &Path, label: Label) -> Result<Self> {
        Self::upgrade(path, label, &[])
    }

    /// Like [`Self::open`], but also takes a folder in one of the `earlier` formats, whose files
    /// must all be valid in the new one. Its label is raised before anything else is written, so
    /// that an earlier program refuses the folder and does not misread it.
    pub fn upgrade(path: &Path, label: Label, earlier: &[&'static str]) -> Result<Self> {
        file::create_dir(path)?;
        // The directory itself is locked, so that a refusal leaves no lock file behind.
        let lock = fs::File::open(path).map_err(failed("open", path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(path.to_owned()),
            TryLockError::Error(cause) => failed("lock", path)(cause),
        })?;
        let folder = Self {
            path: path.to_owned(),
            _lock: lock,
        };
        match fs::read(path.join(LABEL)) {
            Ok(found) => {
                let found = String::from_utf8_lossy(&found);
                let mut earlier = earlier.iter().map(|format| Label { format, ..label });
                let earlier = earlier.find(|it| found.starts_with(&it.lines()[0]));
                folder.check(&found, earlier.unwrap_or(label))?;
                if earlier.is_some() {
                    folder.write_label(label)?;
                }
            }
            Err(cause) if cause.kind() == ErrorKind::NotFound => folder.claim(label)?,
            Err(cause) => return Err(failed("read", &path.join(LABEL))(cause)),
        }
        Ok(folder)
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn check(&self, found: &str, label: Label) -> Result<()> {
        let mut found = found.split_inclusive('\n');
        let errors = [Error::UnknownFormat, Error::WrongGenesis, Error::WrongKey];
        for (line, error) in label.lines().iter().zip(errors) {
            if found.next() != Some(line) {
                return Err(error(self.path.clone()));
            }
        }
        Ok(())
    }

    fn claim(&self, label: Label) -> Result<()> {
        let harmless = |path: &PathBuf| path.ends_with(NEW_LABEL) || path.ends_with("lost+found");
        if !file::list(&self.path)?.iter().all(harmless) {
            return Err(Error::UnknownFormat(self.path.clone()));
        }
        self.write_label(label)
    }

    fn write_label(&self, label: Label) -> Result<()> {
        let new = File::open(self.path.join(NEW_LABEL))?;
        new.cut(0)?;
        new.append(0, label.lines().concat().as_bytes())?;
        file::rename(&new.path, &self.path.join(LABEL))
    }
}

impl Label {
    fn lines(&self) -> [String; 3] {
        [
            format!("tidemark {}\n", self.format),
            format!("genesis {}\n", const_hex::encode(self.genesis)),
            format!(
                "key {}\n",
                self.key.map_or("none".into(), const_hex::encode)
            ),
        ]
    }
}
