//! Offers validators the old batches that they want. A process with no seat does this, because the
//! validators may not know its URL: it is an observer, or has retired.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Error, Server};
use tidemark_history::urls::validator_urls;
use tidemark_history::{History, first_run};
use tidemark_types::api::Piece;
use tidemark_types::{FinalBatch, Hash, RefusalCode, encode};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;
use tracing::debug;

use crate::Handle;
use crate::timers::{OFFER_RETRY, SHORTEST_OFFER_ROUND};

/// The most that one offer holds, which leaves room in a request for the batches' lengths.
pub(crate) const MOST_BYTES: usize = 1000 << 10;
/// How often a piece is sent to a busy validator before its whole upload is left for the next round.
const TRIES: usize = 5;

/// The time between two rounds. Validators wait for two epochs before they give entries up.
pub(crate) fn round(epoch: Duration) -> Duration {
    (epoch / 4).max(SHORTEST_OFFER_ROUND)
}

/// Asks each validator in each [`round`]. It never returns.
pub async fn offer_history(handle: Handle, founders: Vec<String>) {
    let epoch = Duration::from_millis(handle.genesis().charter().epoch_ms.into());
    // Each has a task of its own, so that one which wants everything holds up no other.
    let mut served = BTreeMap::<String, (Server, JoinHandle<()>)>::new();
    loop {
        sleep(round(epoch)).await;
        if handle.report.status().validator.is_some() {
            continue;
        }
        for url in validator_urls(&handle.history.genesis(), &founders) {
            let server = match served.get(&url) {
                Some((server, task)) => task.is_finished().then(|| server.clone()),
                None => Server::at(&url).ok(),
            };
            let Some(server) = server else {
                continue;
            };
            let (history, validator) = (handle.history.clone(), server.clone());
            let task = tokio::spawn(async move {
                if let Err(error) = offer_wanted(&history, &validator).await {
                    debug!(%error, "cannot offer old batches");
                }
            });
            served.insert(url, (server, task));
        }
    }
}

pub(crate) async fn offer_wanted(history: &Arc<History>, validator: &Server) -> Result<(), Error> {
    let mut most_bytes = MOST_BYTES;
    for mut wanted in validator.wanted().await? {
        while wanted.from <= wanted.to && wanted.from < history.next() {
            let shared = history.clone();
            let read = move || {
                let (run, rest) = first_run(&shared, wanted, most_bytes);
                let mut batches = run.iter().filter_map(|it| FinalBatch::from_bytes(it).ok());
                (batches.any(|it| !it.entries.is_empty()), run, rest)
            };
            let Ok((has_entries, run, rest)) = spawn_blocking(read).await else {
                return Ok(());
            };
            // An empty offer keeps the entries from being given up while they are on their way. If
            // it fails we go on, since the next round would begin again with the largest offers.
            if has_entries && let Err(error) = validator.offer_wanted(&[]).await {
                debug!(%error, "cannot say that old batches are on their way");
            }
            let sent = match &run[..] {
                [] => Ok(()),
                [batch] if batch.len() > most_bytes => {
                    offer_in_pieces(batch, most_bytes, validator).await
                }
                run => validator.offer_wanted(run).await,
            };
            match sent {
                // Every validator is sent the same at once, and our link may not carry that in time.
                Err(Error::Unreachable { .. }) if most_bytes > Piece::LEAST_BYTES => {
                    most_bytes = Piece::LEAST_BYTES.max(most_bytes / 4);
                }
                sent => wanted.from = sent.map(|()| rest)?,
            }
            sleep(OFFER_RETRY).await;
        }
    }
    Ok(())
}

async fn offer_in_pieces(batch: &[u8], most_bytes: usize, validator: &Server) -> Result<(), Error> {
    let (upload, total) = (Hash(rand::random()), batch.len() as u64);
    // The first piece must hold the whole header.
    let size = most_bytes.max(encode(&FinalBatch::header_of(batch)?).len());
    for (bytes, offset) in batch.chunks(size).zip((0..).step_by(size)) {
        let piece = Piece {
            upload,
            total,
            offset,
            bytes: bytes.to_vec(),
        };
        let mut tries = 1;
        while let Err(error) = validator.offer_piece(&piece).await {
            if tries == TRIES || !matches!(&error, Error::Problem(it) if it.is(RefusalCode::Busy)) {
                return Err(error);
            }
            tries += 1;
            sleep(OFFER_RETRY).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is stopped just before a round, and begins with a whole one when it is back.
    #[test]
    fn an_observer_that_is_away_for_an_epoch_still_offers_within_the_two_that_validators_wait() {
        let epoch = Duration::from_secs(12);
        assert!(round(epoch) + epoch + round(epoch) < 2 * epoch);
    }
}
