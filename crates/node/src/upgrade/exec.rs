//! Runs this process's command again, with this program or another.

use std::env;
use std::ffi::CString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use nix::unistd::execve;
use serde::{Deserialize, Serialize};

use super::programs::OWN_FILE;
use crate::release::{between_peers, formats};
use crate::signals::unless_stopped;

/// The variable by which one program tells the next of an [`Installed`].
const INSTALLED: &str = "_TIDEMARK_INSTALLED";

/// The program that this process was started as, before that handed it to a copy.
#[derive(Serialize, Deserialize)]
pub struct Installed {
    pub file: PathBuf,
    pub peer_format: String,
}

impl Installed {
    pub fn this() -> Self {
        Self {
            file: own_file(),
            peer_format: between_peers(&formats()).into(),
        }
    }

    /// The one that has left word of itself, if any.
    pub fn left_word() -> Option<Self> {
        serde_json::from_str(&env::var(INSTALLED).ok()?).ok()
    }
}

/// Replaces this process with the same command, run by this program. It returns only if that fails.
///
/// The standard library's `exec` would first make SIGPIPE fatal to every thread, even if it then failed.
pub fn exec(program: PathBuf) -> io::Error {
    exec_leaving(program, None)
}

/// The same, but leaves word of a program to come back to.
pub fn exec_leaving(program: PathBuf, installed: Option<Installed>) -> io::Error {
    let words = [program.into()].into_iter().chain(env::args_os().skip(1));
    let words: Result<Vec<_>, _> = words.map(|it| CString::new(it.into_vec())).collect();
    let word = installed.and_then(|it| serde_json::to_string(&it).ok());
    let variables: Result<Vec<_>, _> = env::vars_os()
        .filter(|it| it.0 != INSTALLED)
        .chain(word.map(|it| (INSTALLED.into(), it.into())))
        .map(|(name, value)| CString::new([name.into_vec(), value.into_vec()].join(&b'=')))
        .collect();
    match (words, variables) {
        (Ok(words), Ok(variables)) => {
            unless_stopped(|| execve(&words[0], &words, &variables).unwrap_err().into())
        }
        (Err(error), _) | (_, Err(error)) => error.into(),
    }
}

/// This program's file. One that has been replaced or deleted has only a name under `/proc` left.
pub fn own_file() -> PathBuf {
    let file = env::current_exe().ok().filter(|it| it.exists());
    file.unwrap_or_else(|| OWN_FILE.into())
}
