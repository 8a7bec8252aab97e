//! The errors of the stores. Each message is written for the operator who has to act on it.

use std::io;
use std::path::{Path, PathBuf};

pub(crate) const EIO: i32 = 5;

/// The result of anything that touches the disk.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a store failed, as one sentence for its operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Another process holds the folder's lock.
    #[error("the data folder {0} is in use by another process: stop that first")]
    InUse(PathBuf),
    /// The folder holds something else, or another version of the format.
    #[error(
        "the data folder {0} is not in a format that this program knows: run the program and \
         version that wrote it, or choose an empty folder"
    )]
    UnknownFormat(PathBuf),
    /// The folder was written for another network.
    #[error(
        "the data folder {0} belongs to another genesis: give the genesis that it was made with, \
         or choose an empty folder"
    )]
    WrongGenesis(PathBuf),
    /// The folder was written by another validator.
    #[error(
        "the data folder {0} belongs to another key: give the key that it was made with, or \
         choose an empty folder"
    )]
    WrongKey(PathBuf),
    /// A write found no room.
    #[error(
        "the disk that holds {0} is full: make room and start again; nothing confirmed is lost"
    )]
    Full(PathBuf),
    /// A record that was once synced no longer passes its checksum.
    #[error("record {index} of {path} is damaged")]
    Damaged {
        /// The archive's file.
        path: PathBuf,
        /// The first damaged record that was met while reading. It may come before the one that was
        /// asked for.
        index: u64,
    },
    /// Any other failure to read, write or sync.
    #[error("cannot {action} {path} ({cause}): check the disk and start again")]
    Io {
        /// What was tried.
        action: &'static str,
        /// On which file.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
}

impl Error {
    /// Whether the disk failed a read. That says nothing about the bytes, and the next read may work.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Io { action: "read", cause, .. } if cause.raw_os_error() == Some(EIO))
    }
}

/// Names the action and the file in an I/O error.
pub fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    move |cause| match cause.kind() {
        StorageFull | QuotaExceeded | FileTooLarge => Error::Full(path.to_owned()),
        _ => Error::Io {
            action,
            path: path.to_owned(),
            cause,
        },
    }
}
