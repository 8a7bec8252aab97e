//! Writes files and folders so that a power cut cannot take back what a program has reported.
//!
//! A file gets its name only after its bytes are synced. Syncing it later would not do, since Linux
//! forgets what a failed sync was to write, and lets the next one succeed.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use super::FileError;
use crate::Hash;

/// Writes a file so that a kill or a power cut leaves all of it, or what was there before.
pub fn write_whole(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let unfinished = path.with_added_extension(format!("{}.unfinished", std::process::id()));
    let write = || {
        // Others may write in the folder, and could have left a link there to one of our secrets.
        let _ = fs::remove_file(&unfinished);
        let mut file = fs::File::create_new(&unfinished)?;
        // Whoever could use the old file must be able to use the new one. Only root can give it away.
        if let Ok(old) = path.metadata() {
            if !old.is_file() {
                return Err(io::Error::other("it exists, and is not a plain file"));
            }
            let _ = fchown(&file, Some(old.uid()), Some(old.gid()))
                .or_else(|_| fchown(&file, None, Some(old.gid())));
            let _ = file.set_permissions(old.permissions());
        }
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&unfinished, path)?;
        sync_folder_of(path)
    };
    write().map_err(|why| {
        // Otherwise each try on a full disk would leave one more.
        let _ = fs::remove_file(&unfinished);
        FileError::Write(path.into(), why)
    })
}

/// Like [`write_whole`], but fails if the file exists.
pub fn create_whole(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    // The same bytes get the same name, so the next try removes the copy of a secret that a kill left.
    let hash = Hash::tagged(
        "tidemark/unfinished",
        &(path.file_name().map(|it| it.as_encoded_bytes()), bytes),
    );
    let name = format!("{hash:.16}.unfinished");
    let _ = fs::remove_file(path.with_file_name(&name));
    let mut file = tempfile::Builder::new()
        .prefix(&name)
        .rand_bytes(0)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder_of(path))?;
    file.as_file_mut().write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    sync_folder_of(path)
}

/// Syncs a file that is there already, and its name. Call it before relying on a file that an
/// earlier run wrote, since that run may have ended before its last sync.
pub fn make_durable(path: &Path) -> Result<(), FileError> {
    let sync = || (path.canonicalize()?.ancestors().take(2)).try_for_each(sync_if_ours);
    // A pipe has nothing to sync, and a file with no name cannot outlast a power cut.
    let lasts = path
        .metadata()
        .is_ok_and(|it| it.is_file() && it.nlink() > 0);
    let synced = if lasts { sync() } else { Ok(()) };
    synced.map_err(|why| FileError::Write(path.into(), why))
}

/// Makes a folder, and any that are missing above it. It syncs them even if they were there.
pub fn make_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    path.canonicalize()?.ancestors().try_for_each(sync_if_ours)
}

/// Passes over what we cannot have written, such as a key that is mounted read-only.
fn sync_if_ours(path: &Path) -> io::Result<()> {
    match File::open(path).and_then(|it| it.sync_all()) {
        Err(why) if [PermissionDenied, ReadOnlyFilesystem, InvalidInput].contains(&why.kind()) => {
            Ok(())
        }
        synced => synced,
    }
}

/// The folder that a file is in.
pub fn folder_of(file: &Path) -> &Path {
    let folder = file.parent().filter(|it| !it.as_os_str().is_empty());
    folder.unwrap_or(Path::new("."))
}

/// Makes it durable that this file was created, renamed or deleted.
pub fn sync_folder_of(file: &Path) -> io::Result<()> {
    fs::File::open(folder_of(file))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    #[test]
    fn a_write_that_fails_leaves_nothing_behind() {
        let folder = tempfile::tempdir().unwrap();
        let taken = folder.path().join("taken");
        std::fs::create_dir(&taken).unwrap();
        super::write_whole(&taken, b"text").unwrap_err();
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn only_a_plain_file_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("socket");
        let _listener = std::os::unix::net::UnixListener::bind(&socket).unwrap();
        super::write_whole(&socket, b"text").unwrap_err();
        assert!(!socket.is_file());
    }

    #[test]
    fn a_file_with_no_name_needs_no_sync() {
        let file = tempfile::tempfile().unwrap();
        super::make_durable(format!("/dev/fd/{}", file.as_raw_fd()).as_ref()).unwrap();
    }
}
