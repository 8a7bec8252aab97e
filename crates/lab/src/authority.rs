//! Trusts the certificate authority of a test network.

use std::path::Path;

use anyhow::{Result, ensure};
use tidemark_client::{Directory, resume_no_tls_sessions, trust_authorities_in};

pub(crate) const AUTHORITY_FILE: &str = "authority.pem";

/// Reads a network's `mesh.json`, and has this process trust the authority beside it, if there is one.
/// The clients that it plays will not resume each other's TLS sessions.
pub(crate) fn read_directory(file: &Path, must_use_tls: bool) -> Result<Directory> {
    let directory = Directory::load(file)?;
    let uses_tls = directory
        .validators
        .iter()
        .all(|it| it.starts_with("https://"));
    ensure!(
        uses_tls || !must_use_tls,
        "--tls needs https URLs in {}; `tidemark layout --tls` makes such a network",
        file.display()
    );
    let authority = file.with_file_name(AUTHORITY_FILE);
    if authority.exists() {
        trust_authorities_in(&authority);
    }
    resume_no_tls_sessions();
    Ok(directory)
}
