//! Tells a folder from a copy of it, such as a restored backup.
//!
//! A *stamp* records what no copy of files can keep: the number and the time that the file system gave
//! a file when it made it. A crash, a power cut, a new owner and a rename all keep those. So does a
//! snapshot of the whole volume, which no stamp can show.

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::error::{Result, failed};
use crate::file::{self, File};

/// What sets a file apart from every copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Birth {
    /// Its number, which a later file may get again.
    pub inode: u64,
    /// When it was made, in nanoseconds since the Unix epoch, or 0 if the file system does not say.
    pub unix_ns: u128,
}

impl Birth {
    /// The birth of the file that has this metadata.
    pub fn of(file: &Metadata) -> Self {
        let made = file.created().unwrap_or(UNIX_EPOCH);
        let age = made.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            inode: file.ino(),
            unix_ns: age.as_nanos(),
        }
    }
}

/// A small file that records its own [`Birth`].
#[derive(Clone, Debug)]
pub struct Stamp(pub PathBuf);

impl Stamp {
    /// Whether the file is a copy of the one that was written, or `None` if there is no file. One that
    /// is damaged or unreadable counts as a copy.
    pub fn is_copy(&self) -> Option<bool> {
        match (fs::read(&self.0), due(&self.0)) {
            (Err(error), _) if error.kind() == ErrorKind::NotFound => None,
            (Ok(found), Ok(due)) => Some(found != due.as_bytes()),
            _ => Some(true),
        }
    }

    /// Writes the file afresh, and syncs it. A crash leaves the old stamp or the new one.
    pub fn renew(&self) -> Result<()> {
        let new = File::open(self.0.with_added_extension("new"))?;
        new.cut(0)?;
        new.append(0, due(&new.path)?.as_bytes())?;
        file::rename(&new.path, &self.0)
    }
}

/// What a stamp in this file must say. A file system that keeps no times of birth may number its files
/// anew at each mount, and a restart must never pass for a copy. So nothing is recorded there.
fn due(file: &Path) -> Result<String> {
    let metadata = fs::metadata(file).map_err(failed("read", file))?;
    Ok(match Birth::of(&metadata) {
        Birth { unix_ns: 0, .. } => "no time of birth\n".into(),
        Birth { inode, unix_ns } => format!("inode {inode}, born {unix_ns}\n"),
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_copy_is_noticed_but_a_rename_or_a_new_mode_is_not() {
        let root = tempfile::TempDir::new().unwrap();
        let [first, renamed, copied] = ["a", "b", "c"].map(|it| root.path().join(it));
        let stamp = |folder: &Path| Stamp(folder.join("stamp"));
        fs::create_dir(&first).unwrap();
        assert_eq!(stamp(&first).is_copy(), None);
        stamp(&first).renew().unwrap();

        fs::rename(&first, &renamed).unwrap();
        fs::set_permissions(stamp(&renamed).0, fs::Permissions::from_mode(0o400)).unwrap();
        let copy = Command::new("cp")
            .arg("-a")
            .args([&renamed, &copied])
            .status();
        assert!(copy.unwrap().success());
        assert_eq!(stamp(&renamed).is_copy(), Some(false));
        assert_eq!(stamp(&copied).is_copy(), Some(true));

        stamp(&copied).renew().unwrap();
        assert_eq!(stamp(&copied).is_copy(), Some(false));
        fs::write(stamp(&copied).0, []).unwrap();
        assert_eq!(stamp(&copied).is_copy(), Some(true));
    }
}
