//! Fetches from the anchor log the header and results of each old batch that a validator will not get
//! whole: its operator keeps less than that, or nobody gives it. The validator can then refill the log,
//! and sign that batch's attestation.
//!
//! The log is the only source. If it lacks a batch, or finds it damaged when we ask, the other
//! validators give it theirs.

use std::ops::Range;
use std::sync::Arc;

use futures_util::future::join_all;
use tidemark_client::{Error, Server};
use tidemark_types::api::{BatchReply, Offer, RequestCode};
use tidemark_types::{Epoch, Genesis};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::debug;

use crate::Handle;
use crate::history::History;
use crate::timers::OUTLINE_POLL;

/// How many batches are asked for at a time.
const AT_ONCE: usize = 16;

/// Keeps fetching the outlines that are missing. It never returns.
pub async fn fetch_outlines(
    Handle {
        history, report, ..
    }: Handle,
    log: Server,
) {
    loop {
        sleep(OUTLINE_POLL).await;
        let mut wanted = report.wanted.lock().clone();
        wanted.push(Epoch(0)..history.kept_from());
        for epochs in wanted {
            for hole in history.missing_outlines(epochs.start.0..epochs.end.0) {
                fill(&history, &log, hole).await;
            }
        }
    }
}

/// Fills a hole from its start, until the log fails. It passes over what the log cannot read.
async fn fill(history: &Arc<History>, log: &Server, mut hole: Range<u64>) {
    while !hole.is_empty() {
        let asked = hole.clone().take(AT_ONCE).map(|it| log.batch(Epoch(it)));
        let replies = join_all(asked).await;
        match &replies[0] {
            Err(Error::Problem(it)) if it.is(RequestCode::Unreadable) => hole.start += 1,
            Err(error) => return debug!(%error, "cannot fetch old results from the anchor log"),
            Ok(_) => {
                let history = history.clone();
                match spawn_blocking(move || take(&history, replies)).await {
                    Ok(taken @ 1..) => hole.start += taken,
                    _ => return debug!(epoch = hole.start, "the anchor log's batch is not ours"),
                }
            }
        }
    }
}

/// Stores the replies up to the first that fails, and returns how many that is.
fn take(history: &History, replies: Vec<Result<BatchReply, Error>>) -> u64 {
    let eras = history.genesis();
    let run = Vec::from_iter(
        replies
            .into_iter()
            .map_while(|it| verified(&eras, it.ok()?)),
    );
    match history.restore_outlines(&run) {
        true => run.len() as u64,
        false => 0,
    }
}

fn verified(eras: &Genesis, reply: BatchReply) -> Option<Offer> {
    let (batch, results) = (reply.batch, reply.results?);
    batch.verify(eras).ok()?;
    batch.header.verify_results(&results).ok()?;
    Some(Offer { batch, results })
}
