//! Runs this process's command again, with this program or another.

use std::env;
use std::ffi::CString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use super::programs::OWN_FILE;
use crate::signals::unless_stopped;

/// Replaces this process with the same command, run by this program. It returns only if that fails.
///
/// The standard library's `exec` would first make SIGPIPE fatal to every thread, even if it then failed.
pub fn exec(program: PathBuf) -> io::Error {
    let words = [program.into()].into_iter().chain(env::args_os().skip(1));
    let words: Result<Vec<_>, _> = words.map(|it| CString::new(it.into_vec())).collect();
    unless_stopped(|| {
        let Err(error) = words
            .map_err(io::Error::from)
            .and_then(|words| Ok(nix::unistd::execv(&words[0], &words)?));
        error
    })
}

/// This program's file. One that has been replaced or deleted has only a name under `/proc` left.
pub fn own_file() -> PathBuf {
    let file = env::current_exe().ok().filter(|it| it.exists());
    file.unwrap_or_else(|| OWN_FILE.into())
}
