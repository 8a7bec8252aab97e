//! The anchor log: a service that publishes final batches in an append-only record. It stands in
//! for a blockchain.
//!
//! The log trusts nobody. It accepts the next batch from anyone, provided that a quorum signed it
//! and that it names the previous batch's hash. It syncs a batch to disk before it answers or shows
//! the batch to a reader. Offering a batch again succeeds and changes nothing. A signed batch that
//! contradicts the log, a *rival*, is rejected and recorded.
//!
//! The log also decides whether a *rescue* happens. It takes one only if it goes on from the log's
//! last batch, so no anchored batch is ever replaced.
//!
//! The validators reach agreement without the log. If it loses its disk, they fill it again. So
//! at each start it holds a *roll call* before it takes a batch, or says that one is missing. It
//! keeps *spare handovers* apart from that disk, so that it still knows whose answers count. If it
//! has lost those too, it waits for its operator's [word](vouch).

mod awaited;
mod batches;
mod bridge;
mod config;
mod eras;
mod founding;
mod log;
mod overdue;
mod patches;
mod pins;
mod roll_call;
mod routes;
mod seldom;
mod spares;
mod stalls;
mod stamp;
mod state;
mod survivors;
mod testimonies;
mod timers;
mod word;

use std::sync::Arc;
use std::time::Duration;

pub use config::Config;
pub use log::FORMAT;
use tidemark_http::{Ports, ServerLimits};
use tidemark_types::BusyReason;
use tidemark_types::api::MAX_OFFER_BYTES;
use tidemark_types::files::read_whole_genesis;
use tokio::sync::mpsc;
pub use word::give as vouch;

use crate::log::{Log, Rejection};
use crate::timers::{WAIT_FOR_VALIDATORS, WORD_POLL};

/// Runs the anchor log until `stop` resolves or its disk fails.
pub async fn run(config: &Config, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let genesis = read_whole_genesis(&config.genesis)?;
    let saved = eras::read_saved(&genesis, &config.handovers)?;
    // Bind the port before opening the folder, so that nothing on disk changes if the port is
    // taken.
    let address = config.listen;
    let ports = Ports::open(address, "listen", config.tls.as_ref())?;
    let log = Arc::new(Log::open(genesis, config, saved.as_ref())?);
    tracing::info!(%address, next = log.next().0, state = ?log.state(), roll_call = %log.roll_call, "the anchor log is listening");

    let (failure, mut failed) = mpsc::channel(1);
    let limits = ServerLimits {
        body_bytes: MAX_OFFER_BYTES,
        ..ServerLimits::default()
    };
    let busy = Arc::<routes::BusyCounts>::default();
    let router = routes::router(log.clone(), busy.clone(), failure);
    let count_busy = move |reason: BusyReason| *busy.lock().entry(reason.name()).or_default() += 1;
    tokio::select! {
        error = keep_the_stamp_fresh(&log) => Err(error.into()),
        () = tidemark_http::serve(ports, router, limits, count_busy, stop) => Ok(()),
        Some(error) = failed.recv() => Err(error.into()),
        Err(Rejection::Disk(error)) = hear_operator(log.clone()) => Err(error.into()),
        Err(Rejection::Disk(error)) = end_wait(log.clone()) => Err(error.into()),
    }
}

/// Renews the stamp in every epoch, so that a backup of a running log shows too. It returns only if the
/// disk fails.
async fn keep_the_stamp_fresh(log: &Log) -> tidemark_store::Error {
    loop {
        tokio::time::sleep(Duration::from_millis(
            log.genesis().charter().epoch_ms.into(),
        ))
        .await;
        let stamp = log.stamp.latest.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || stamp.refresh()).await {
            return error;
        }
    }
}

async fn end_wait(log: Arc<Log>) -> Result<(), Rejection> {
    tokio::time::sleep(WAIT_FOR_VALIDATORS).await;
    let ended = tokio::task::spawn_blocking(move || log.end_wait()).await;
    // The task is cancelled only when the process is stopping.
    ended.unwrap_or(Ok(()))
}

/// Takes the word if it is given for this start. It returns only if the disk fails.
async fn hear_operator(log: Arc<Log>) -> Result<(), Rejection> {
    loop {
        tokio::time::sleep(WORD_POLL).await;
        let log = log.clone();
        let look = move || word::answer(log.folder.path(), log.roll_call, || log.take_word());
        tokio::task::spawn_blocking(look).await.unwrap_or(Ok(()))?;
    }
}
