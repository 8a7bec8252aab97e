//! Why a file cannot be used.

use std::io;
use std::path::PathBuf;

/// Why a file cannot be used, in one sentence that never quotes a secret.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum FileError {
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, io::Error),
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, io::Error),
    #[error("cannot erase {0}: {1}")]
    Erase(PathBuf, io::Error),
    #[error("{0} is not text in UTF-8, or in UTF-16 with a byte order mark: see its line {1}")]
    NotText(PathBuf, usize),
    #[error("{0} does not hold whole certificates in PEM")]
    NotCertificates(PathBuf),
    #[error("{0} is not a valid genesis: {1}")]
    NotGenesis(PathBuf, String),
    #[error(
        "{0} does not hold the kind of secret that is needed here: one line of hex digits, 64 for a key, and no JSON, PEM, name or quotes"
    )]
    NotSecret(PathBuf),
    #[error("that looks like a secret itself: give the path of the file that holds it")]
    NotAPath,
    #[error("{0} already holds another secret, and is left as it is")]
    Taken(PathBuf),
}
