//! Asks other servers for the entries that were given up here after a rescue. That is how they spread
//! from an observer or a validator that comes back with them.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use tidemark_client::{Error, Server};
use tidemark_history::History;
use tidemark_history::urls::urls_of;
use tidemark_protocol::HistorySetup;
use tidemark_types::Epoch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::debug;

use crate::timers::{RECLAIMING_TURN, round};

/// A turn also ends after this many requests that bring nothing, since the entries may be gone for good.
const MOST_IN_VAIN: usize = 8;

/// Asks one server in each [`round`], while any entries are given up. It never returns.
pub async fn reclaim_entries(history: Arc<History>, setup: HistorySetup) {
    let epoch = Duration::from_millis(history.genesis().charter().epoch_ms.into());
    let mut urls = Vec::new();
    loop {
        sleep(round(epoch)).await;
        let mut runs = history.given_up();
        if runs.is_empty() {
            continue;
        }
        if urls.is_empty() {
            let genesis = history.genesis();
            let eras = genesis.eras().iter();
            urls.extend(eras.flat_map(|it| urls_of(&genesis, it, &setup.founders)));
            urls.extend(setup.preferred.iter().chain(&setup.observers).cloned());
            urls.sort();
            urls.dedup();
            urls.shuffle(&mut rand::rng());
        }
        runs.shuffle(&mut rand::rng());
        if let Some(server) = urls.pop().and_then(|it| Server::unconfirmed(&it).ok())
            && let Err(error) = reclaim(&history, &server, runs).await
        {
            debug!(%error, "cannot ask for the entries that were given up");
        }
    }
}

/// Takes what this server has of these runs. What it wants itself is not asked for.
pub(crate) async fn reclaim(
    history: &Arc<History>,
    server: &Server,
    runs: Vec<Range<Epoch>>,
) -> Result<(), Error> {
    let (started, mut in_vain) = (Instant::now(), 0);
    let lacking = server.wanted().await?;
    for Range { mut start, end } in runs {
        while start < end && in_vain < MOST_IN_VAIN && started.elapsed() < RECLAIMING_TURN {
            if let Some(run) = lacking.iter().find(|it| (it.from..=it.to).contains(&start)) {
                start = run.to.min(end).next();
                continue;
            }
            let shared = history.clone();
            let Ok(Some(ours)) = spawn_blocking(move || shared.outline(start)).await else {
                (start, in_vain) = (start.next(), in_vain + 1);
                continue;
            };
            let (shared, next) = (history.clone(), start.next());
            let (is_taken, next) = match server.bytes_of(&ours.batch).await {
                Ok(bytes) => {
                    let taken = spawn_blocking(move || shared.take_entries(&[bytes.into()]));
                    (taken.await.is_ok_and(|it| it > 0), next)
                }
                Err(Error::Problem(it)) => (false, it.next_held.unwrap_or(end).max(next)),
                Err(error) => return Err(error),
            };
            (start, in_vain) = (next, in_vain + usize::from(!is_taken));
        }
    }
    Ok(())
}
