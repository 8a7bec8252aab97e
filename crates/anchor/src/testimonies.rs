//! Keeps each validator's last [`Testimony`], in a file of its own.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use tidemark_store::Folder;
use tidemark_types::files::write_whole;
use tidemark_types::{Genesis, Hash, PublicKey, SignedTestimony, Testimony, decode, encode};

/// Syncs a testimony that has been verified.
pub fn keep(folder: &Folder, signed: &SignedTestimony) -> io::Result<()> {
    write_whole(&file(folder, &signed.approval.key), &encode(signed)).map_err(io::Error::other)
}

/// What this validator has said of the rescue with this hash, unless that is lost or damaged.
pub fn read(
    folder: &Folder,
    eras: &Genesis,
    rescue: Hash,
    key: &PublicKey,
) -> io::Result<Option<Testimony>> {
    let signed = match fs::read(file(folder, key)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => decode::<SignedTestimony>(&bytes?).ok(),
    };
    let sound = signed.filter(|it| it.rescue == rescue && it.is_genuine(eras));
    Ok(sound.map(|it| it.testimony))
}

fn file(folder: &Folder, key: &PublicKey) -> PathBuf {
    folder.path().join(format!("testimony-{key}"))
}
