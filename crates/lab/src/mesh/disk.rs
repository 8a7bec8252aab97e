//! Wipes, backs up, restores and damages a data folder. Nothing here depends on how its files are
//! laid out.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use rand::{Rng, RngExt};

const SECTOR: u64 = 512;

/// A process's data folder, or a copy of one.
pub struct DataFolder(pub(super) PathBuf);

impl DataFolder {
    /// The space that it takes.
    pub fn bytes(&self) -> u64 {
        self.files()
            .iter()
            .filter_map(|file| file.metadata().ok())
            .map(|m| m.blocks() * 512)
            .sum()
    }

    /// Empties it.
    pub fn wipe(&self) -> io::Result<()> {
        unless_gone(fs::remove_dir_all(&self.0))
    }

    /// Copies it file by file while its owner runs, as a careless backup would.
    pub fn back_up(&self, name: &str) -> io::Result<Self> {
        let backup = self.0.with_extension(name);
        fs::create_dir_all(&backup)?;
        for file in self.files() {
            let copy = backup.join(file.strip_prefix(&self.0).map_err(io::Error::other)?);
            copy.parent().map_or(Ok(()), fs::create_dir_all)?;
            unless_gone(fs::copy(&file, copy).map(drop))?;
        }
        Ok(Self(backup))
    }

    /// Takes the very folder away, as if its volume were not mounted.
    pub fn take_away(&self, name: &str) -> io::Result<Self> {
        let away = self.0.with_extension(name);
        fs::rename(&self.0, &away).map(|()| Self(away))
    }

    /// Puts a backup in its place.
    pub fn restore(&self, backup: &Self) -> io::Result<()> {
        self.wipe()?;
        fs::rename(&backup.0, &self.0)
    }

    /// Overwrites one random sector of each file. Files smaller than a sector are left alone,
    /// because a validator refuses to start on a folder whose label is unreadable, and does not try
    /// to recover it.
    pub fn damage(&self, rng: &mut impl Rng) -> io::Result<()> {
        let mut files = self.files();
        files.retain(|file| file.metadata().is_ok_and(|about| about.len() >= SECTOR));
        for path in files {
            let file = File::options().write(true).open(path)?;
            let sector = rng.random_range(0..file.metadata()?.len() / SECTOR);
            file.write_all_at(&rng.random::<[u8; SECTOR as usize]>(), sector * SECTOR)?;
        }
        Ok(())
    }

    /// The owner may be deleting files meanwhile, so what can't be listed is passed over.
    fn files(&self) -> Vec<PathBuf> {
        let entries = walkdir::WalkDir::new(&self.0)
            .sort_by_file_name()
            .into_iter()
            .flatten();
        entries
            .filter(|entry| entry.file_type().is_file())
            .map(|entry| entry.into_path())
            .collect()
    }
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if error.kind() == ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restoring_a_backup_undoes_damage_and_later_writes() {
        let folder = tempfile::tempdir().unwrap();
        let disk = DataFolder(folder.path().join("data"));
        let (old, new) = (disk.0.join("journal/old"), disk.0.join("new"));
        fs::create_dir_all(disk.0.join("journal")).unwrap();
        fs::write(&old, [7; 4096]).unwrap();
        let backup = disk.back_up("backup").unwrap();

        disk.damage(&mut rand::rng()).unwrap();
        assert_ne!(fs::read(&old).unwrap(), [7; 4096]);
        fs::write(&new, "later").unwrap();
        disk.restore(&backup).unwrap();
        assert_eq!(fs::read(&old).unwrap(), [7; 4096]);
        assert!(!new.exists());
    }
}
