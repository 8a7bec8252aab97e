//! The anchor log: an append-only record of final batches, standing in for a chain.
//!
//! It trusts nobody and decides nothing. It takes the next batch from whoever has it, if a quorum
//! signed it and it links to the last; syncs before it answers or shows it to anyone; takes a repeat
//! as success; and rejects and records a rival. Agreement never leans on it, and if it loses its disk
//! the validators fill it again.

mod config;
mod log;
mod routes;

use anyhow::Context;
pub use config::Config;
use tidemark_http::Limits;
use tidemark_types::Genesis;
use tidemark_types::api::MAX_OFFER_BYTES;
use tokio::sync::mpsc;

use crate::log::Log;

/// Runs the anchor log until `stop` resolves or its disk fails.
pub async fn run(config: &Config, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let genesis = read_genesis(config)
        .with_context(|| format!("cannot use {} as the genesis", config.genesis.display()))?;
    // The port comes before the folder, so that a taken port changes nothing on disk.
    let listener = tidemark_http::listen(config.listen).with_context(|| {
        format!("cannot listen on {}: free that port or choose another", config.listen)
    })?;
    let log = Log::open(genesis, &config.data_dir)?;
    tracing::info!(address = %config.listen, next = log.next().0, "the anchor log is listening");

    let (failure, mut failed) = mpsc::channel(1);
    let limits = Limits { body_bytes: MAX_OFFER_BYTES, held_bytes: 1 << 30, ..Limits::default() };
    tokio::select! {
        () = tidemark_http::serve(listener, routes::router(log, failure), limits, stop) => Ok(()),
        Some(error) = failed.recv() => Err(error.into()),
    }
}

fn read_genesis(config: &Config) -> anyhow::Result<Genesis> {
    Ok(Genesis::new(serde_json::from_slice(&std::fs::read(&config.genesis)?)?)?)
}
