//! The signals that a server obeys, even while it replaces its program.
//!
//! The next program knows nothing of a signal that this one has caught, and begins with no handlers.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use nix::sys::signal::{SigSet, Signal};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;
use tokio::signal::unix::{SignalKind, signal};

static IS_TOLD_TO_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_BEING_REPLACED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Resolves on SIGTERM or SIGINT.
pub async fn terminated() {
    let listen = |number| {
        flag::register(number, IS_TOLD_TO_STOP.clone())?;
        flag::register_conditional_shutdown(number, 0, IS_BEING_REPLACED.clone())?;
        signal(SignalKind::from_raw(number))
    };
    let [mut term, mut int] =
        [SIGTERM, SIGINT].map(|it| listen(it).expect("these signals can be caught"));
    tokio::select! {
        _ = term.recv() => {}
        _ = int.recv() => {}
    }
}

/// Keeps SIGHUP, which asks a server to reload its certificate, from ending one that has none or is
/// still starting. Call it before any thread is started.
pub fn survive_hangups() -> io::Result<()> {
    flag::register(SIGHUP, Arc::default())?;
    Ok(SigSet::from(Signal::SIGHUP).thread_unblock()?)
}

/// Runs `exec`, but ends the process if it is told to stop at any time before that succeeds.
/// SIGHUP waits until the next program calls [`survive_hangups`].
pub fn unless_stopped(exec: impl FnOnce() -> io::Error) -> io::Error {
    let hangups = SigSet::from(Signal::SIGHUP);
    hangups.thread_block().expect("it can be blocked");
    IS_BEING_REPLACED.store(true, SeqCst);
    if IS_TOLD_TO_STOP.load(SeqCst) {
        std::process::exit(0);
    }
    let error = exec();
    IS_BEING_REPLACED.store(false, SeqCst);
    hangups.thread_unblock().expect("it can be unblocked");
    error
}
