//! Keeps the parcels that operators hand in when they sign a rescue.
//!
//! The one disk that has a receipt's parcel may not be running when the rescued mesh finishes that
//! epoch. So each signer leaves its parcels here, and each validator fetches them when it starts.
//!
//! Parcels prove themselves, so they are taken from anyone. The log keeps one chain for each lane of
//! each open epoch, in a file of its own, and only ever lengthens it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidemark_types::files::sync_folder_of;
use tidemark_types::{Epoch, Parcel, ValidatorId, decode, encode};

const PREFIX: &str = "parcels-";

pub struct Survivors {
    /// The lock is held while a file is replaced.
    folder: Mutex<PathBuf>,
}

impl Survivors {
    pub fn new(folder: &Path) -> Self {
        Self {
            folder: Mutex::new(folder.to_owned()),
        }
    }

    /// The chain that is kept for a lane. It is empty if there is none, or if it is damaged.
    pub fn read(&self, epoch: Epoch, lane: ValidatorId) -> io::Result<Vec<Parcel>> {
        let file = file_in(&self.folder.lock(), epoch, lane);
        read(&file)
    }

    /// Keeps a lane's verified chain if it lengthens the one that is kept, and drops those of the
    /// epochs before `next`.
    pub fn add(&self, chain: &[Parcel], next: Epoch) -> io::Result<()> {
        let Some(header) = chain.first().map(Parcel::header) else {
            return Ok(());
        };
        let folder = self.folder.lock();
        for entry in fs::read_dir(&*folder)? {
            let path = entry?.path();
            if epoch_of(&path).is_some_and(|epoch| epoch < next) {
                fs::remove_file(path)?;
            }
        }
        let file = file_in(&folder, header.epoch, header.lane);
        let kept = read(&file)?;
        let is_same = |(ours, new): (&Parcel, &Parcel)| ours.header() == new.header();
        if kept.len() < chain.len() && kept.iter().zip(chain).all(is_same) {
            let draft = file.with_extension("new");
            let mut written = File::create(&draft)?;
            written.write_all(&encode(&chain))?;
            written.sync_all()?;
            fs::rename(draft, &file)?;
            sync_folder_of(&file)?;
        }
        Ok(())
    }
}

fn file_in(folder: &Path, epoch: Epoch, lane: ValidatorId) -> PathBuf {
    folder.join(format!("{PREFIX}{}-{}", epoch.0, lane.0))
}

fn epoch_of(file: &Path) -> Option<Epoch> {
    let name = file.file_name()?.to_str()?.strip_prefix(PREFIX)?;
    name.split_once('-')?.0.parse().ok()
}

fn read(file: &Path) -> io::Result<Vec<Parcel>> {
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(decode(&bytes?).unwrap_or_default()),
    }
}
