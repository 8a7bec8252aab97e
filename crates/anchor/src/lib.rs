//! The anchor log: an append-only record of final batches, standing in for a chain.
//!
//! It trusts nobody and decides nothing. It takes the next batch from whoever has it, if a quorum
//! signed it and it links to the last; syncs before it answers or shows it to anyone; takes a repeat
//! as success; and rejects and records a rival. Agreement never leans on it, and if it loses its disk
//! the validators fill it again.

mod config;
mod log;
mod routes;

use std::sync::Arc;

use anyhow::anyhow;
pub use config::Config;
use tidemark_http::ServerLimits;
use tidemark_types::BusyReason;
use tidemark_types::api::MAX_OFFER_BYTES;
use tidemark_types::files::read_genesis;
use tokio::sync::mpsc;

use crate::log::Log;

/// Runs the anchor log until `stop` resolves or its disk fails.
pub async fn run(config: &Config, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let genesis = read_genesis(&config.genesis)?;
    // The port comes before the folder, so that a taken port changes nothing on disk.
    let address = config.listen;
    let listener = tidemark_http::listen(address).map_err(|error| {
        anyhow!("cannot listen on {address} ({error}): free that port, or change `listen`")
    })?;
    let log = Log::open(genesis, &config.data_dir)?;
    tracing::info!(%address, next = log.next().0, "the anchor log is listening");

    let (failure, mut failed) = mpsc::channel(1);
    let limits = ServerLimits {
        body_bytes: MAX_OFFER_BYTES,
        ..ServerLimits::default()
    };
    let busy = Arc::<routes::BusyCounts>::default();
    let router = routes::router(log, busy.clone(), failure);
    let count_busy = move |reason: BusyReason| *busy.lock().entry(reason.name()).or_default() += 1;
    tokio::select! {
        () = tidemark_http::serve(listener, router, limits, count_busy, stop) => Ok(()),
        Some(error) = failed.recv() => Err(error.into()),
    }
}
