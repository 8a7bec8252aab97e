//! Turns Ctrl-C and SIGTERM into a clean shutdown.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Runs `work` on a new runtime. A signal drops it, which stops its processes and clears up after
/// them, and gives `None`.
pub fn run<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    // The load and the links bring their own threads.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            done = work => done.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    })
}
