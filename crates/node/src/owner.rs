//! Keeps root away from the files of a validator that has a user of its own.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use tidemark_store::failed;

/// Fails if this process is root's, and the file or a link of that name is another user's. Root
/// would write what that user cannot open, or run what that user has written.
pub fn refuse_root(file: &Path) -> Result<()> {
    for metadata in [file.symlink_metadata(), file.metadata()] {
        let owner = metadata.map_err(failed("read", file))?.uid();
        ensure!(
            owner == 0 || !rustix::process::geteuid().is_root(),
            "{} belongs to user {owner}: run this as that user, not as root",
            file.display()
        );
    }
    Ok(())
}
