//! Keeps a chore from taking more than a fifth of one core.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::history::History;
use crate::timers::SWEEP_PAUSE;

/// A chore rests this many times as long as it has worked, so that a backlog leaves the machine mostly free.
const REST: u32 = 4;

/// Does some blocking work, and then rests.
pub async fn at_leisure<T: Send + 'static>(
    history: &Arc<History>,
    work: impl FnOnce(&History) -> T + Send + 'static,
) -> T {
    let start = Instant::now();
    let outcome = at_once(history, work).await;
    sleep((start.elapsed() * REST).min(SWEEP_PAUSE)).await;
    outcome
}

/// The same with no rest, for a little work that someone is waiting for.
pub async fn at_once<T: Send + 'static>(
    history: &Arc<History>,
    work: impl FnOnce(&History) -> T + Send + 'static,
) -> T {
    let history = history.clone();
    match spawn_blocking(move || work(&history)).await {
        Ok(outcome) => outcome,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The process is stopping.
        Err(_) => std::future::pending().await,
    }
}
