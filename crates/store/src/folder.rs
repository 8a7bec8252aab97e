//! A data folder. It is locked, so that only one process uses it at a time. It also has a label, so
//! that it cannot be used with another network, key or format by mistake. A spare copy of the label
//! stands in for one that is damaged.

use std::fs::{self, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Acquire, Ordering::Release};

use crate::error::{Error, Result, failed};
use crate::file::{self, File};

const LABEL: &str = "LABEL";
const SPARE: &str = "LABEL.spare";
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
    label: Label,
    /// Whether the label on disk is still that of an earlier format.
    is_earlier: AtomicBool,
    lock: fs::File,
}

impl Folder {
    /// Locks the folder and checks its label. A missing or empty folder is given the label. A
    /// folder that has other files and not this label is refused, and left as it was.
    pub fn open(path: &Path, label: Label) -> Result<Self> {
        Self::upgrade(path, label, &[])
    }

    /// Whether its label names a key.
    pub fn has_owner(&self) -> bool {
        self.label.key.is_some()
    }

    /// Like [`Self::open`], but also takes a folder in one of the `earlier` formats, whose files
    /// must all be valid in the new one. Its label is raised before anything else is written, so
    /// that an earlier program refuses the folder and does not misread it.
    pub fn upgrade(path: &Path, label: Label, earlier: &[&'static str]) -> Result<Self> {
        let folder = Self::open_unraised(path, label, earlier)?;
        folder.raise_label()?;
        Ok(folder)
    }

    /// The same, but an earlier label stays until [`Self::raise_label`] is called. Until then, write
    /// only what the earlier program can read.
    pub fn open_unraised(path: &Path, label: Label, earlier: &[&'static str]) -> Result<Self> {
        file::create_dir(path)?;
        // The directory itself is locked, so that a refusal leaves no lock file behind.
        let lock = fs::File::open(path).map_err(failed("open", path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(path.to_owned()),
            TryLockError::Error(cause) => failed("lock", path)(cause),
        })?;
        let found = read_label(path, |it| label.check(path, it, earlier).is_ok())?;
        let is_earlier = found.as_ref().map(|it| label.check(path, it, earlier));
        let folder = Self {
            path: path.to_owned(),
            label,
            is_earlier: (is_earlier.transpose()? == Some(true)).into(),
            lock,
        };
        match found {
            None => folder.claim(label)?,
            Some(text) => folder.write_label(&text)?,
        }
        Ok(folder)
    }

    /// Checks that a folder has a label that [`Self::upgrade`] takes. It may be in use.
    pub fn check(path: &Path, label: Label, earlier: &[&'static str]) -> Result<()> {
        let found = read_label(path, |it| label.check(path, it, earlier).is_ok())?;
        let found = found.ok_or_else(|| Error::UnknownFormat(path.to_owned()))?;
        label.check(path, &found, earlier).map(drop)
    }

    /// Whether some process has the folder open.
    pub fn is_in_use(path: &Path) -> bool {
        fs::File::open(path).is_ok_and(|it| it.try_lock().is_err())
    }

    /// Replaces the label of an earlier format, if the folder still has one.
    pub fn raise_label(&self) -> Result<()> {
        if self.is_earlier.load(Acquire) {
            self.write_label(&self.label.text())?;
            self.is_earlier.store(false, Release);
        }
        Ok(())
    }

    /// Takes the key out of its label, and unlocks it. That key can never open it again.
    pub fn disown(self) -> Result<()> {
        let mut label = self.label;
        label.key = None;
        self.write_label(&label.text())
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn claim(&self, label: Label) -> Result<()> {
        let harmless = |path: &PathBuf| path.ends_with(NEW_LABEL) || path.ends_with("lost+found");
        if !file::list(&self.path)?.iter().all(harmless) {
            return Err(Error::UnknownFormat(self.path.clone()));
        }
        self.write_label(&label.text())
    }

    /// Writes whichever of the label and its spare differs from this.
    fn write_label(&self, text: &str) -> Result<()> {
        self.replace(LABEL, text)?;
        match self.replace(SPARE, text) {
            // The next start tries again.
            Err(Error::Full(_)) => Ok(()),
            written => written,
        }
    }

    fn replace(&self, name: &str, text: &str) -> Result<()> {
        let path = self.path.join(name);
        let old = fs::read(&path).unwrap_or_default();
        if old == text.as_bytes() {
            return Ok(());
        }
        let new = File::open(self.path.join(NEW_LABEL))?;
        new.cut(0)?;
        match new.append(0, text.as_bytes()) {
            // A label is raised when its folder is moved off a full disk, and that changes one digit.
            Err(Error::Full(_)) if old.len() == text.len() => {
                let old = File::open(path)?;
                old.write(0, text.as_bytes()).and_then(|()| old.sync())
            }
            written => written.and_then(|()| file::rename(&new.path, &path)),
        }
    }
}

/// A child process that is being started shares the descriptor for a moment, and would keep the lock.
impl Drop for Folder {
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

/// The folder's label, or its spare if that shows the label to be damaged. The spare may be damaged
/// itself, so it is used only for a reader that `wants` it.
fn read_label(folder: &Path, wants: impl Fn(&str) -> bool) -> Result<Option<String>> {
    let read =
        |name| fs::read(folder.join(name)).map(|it| String::from_utf8_lossy(&it).into_owned());
    let spare = || read(SPARE).ok().filter(|it| wants(it));
    match read(LABEL) {
        Ok(found) if wants(&found) => Ok(Some(found)),
        Ok(found) => Ok(spare().filter(|it| !is_another(&found, it)).or(Some(found))),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(spare()),
        Err(cause) => (spare().map(Some)).ok_or_else(|| failed("read", &folder.join(LABEL))(cause)),
    }
}

/// Whether a label was written on purpose to differ from the spare, by a program that keeps no spare.
fn is_another(found: &str, spare: &str) -> bool {
    let starts = ["tidemark ", "genesis ", "key "];
    let lines = Vec::from_iter(found.lines().zip(spare.lines()));
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b" \n".contains(&it);
    let is_well_formed = found.bytes().all(is_plain)
        && found.ends_with('\n')
        && lines.len() == starts.len()
        && lines
            .iter()
            .zip(starts)
            .all(|(it, start)| it.0.starts_with(start));
    let bits = |(a, b): (&str, &str)| {
        let flipped = a
            .bytes()
            .zip(b.bytes())
            .map(|(a, b)| (a ^ b).count_ones() as usize);
        flipped.sum::<usize>() + 8 * a.len().abs_diff(b.len())
    };
    // Two formats may differ in one digit, but two hashes or keys differ nearly everywhere.
    is_well_formed && (bits(lines[0]) > 1 || bits(lines[1]) + bits(lines[2]) > 32)
}

impl Label {
    /// Checks the label that was `found` in a folder, and returns whether its format is an earlier one.
    fn check(self, folder: &Path, found: &str, earlier: &[&'static str]) -> Result<bool> {
        let mut earlier = earlier.iter().map(|format| Self { format, ..self });
        let earlier = earlier.find(|it| found.starts_with(&it.lines()[0]));
        let mut found = found.split_inclusive('\n');
        let errors = [Error::UnknownFormat, Error::WrongGenesis, Error::WrongKey];
        for (line, error) in earlier.unwrap_or(self).lines().iter().zip(errors) {
            if found.next() != Some(line) {
                return Err(error(folder.to_owned()));
            }
        }
        Ok(earlier.is_some())
    }

    fn text(&self) -> String {
        self.lines().concat()
    }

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
