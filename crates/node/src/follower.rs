//! Finds out over HTTP what no seat's peers can tell: who the committee is now, and the batches of
//! an era in which this process has no seat.
//!
//! This is how a newcomer catches up, and how a validator that has slept through its era finds the
//! present one. Nothing is taken on trust, so any server will do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use tidemark_client::{Server, unix_ms};
use tidemark_protocol::News;
use tidemark_store::Error;
use tidemark_types::api::State;
use tidemark_types::{FinalBatch, Genesis};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::identity::read_shares;
use crate::{Config, Handle};

/// The time between two looks at whether there is anything to find out.
const POLL: Duration = Duration::from_millis(250);
/// The time between two questions about handovers. Others' batches bring them sooner.
const HANDOVER_POLL: Duration = Duration::from_secs(1);

/// Follows for as long as the disk works.
pub async fn follow(
    handle: Handle,
    config: Config,
    anchor_log: Server,
    founders: Vec<String>,
) -> Error {
    let sources = || Sources { founders: founders.clone(), servers: BTreeMap::new() };
    tokio::select! {
        error = follow_handovers(&handle, Some(anchor_log), sources()) => error,
        error = follow_handovers(&handle, None, sources()) => error,
        never = follow_batches(&handle, sources()) => never,
        never = follow_amendments(&handle, sources()) => never,
        never = find_shares(&handle, &config) => never,
    }
}

/// The validators' APIs.
struct Sources {
    /// The URLs of the validators of the genesis, in its order. There may be none.
    founders: Vec<String>,
    /// By URL, so that their connections last.
    servers: BTreeMap<String, Server>,
}

impl Sources {
    /// Any validator of the last two committees.
    fn any(&mut self, genesis: &Genesis) -> Option<Server> {
        let founders = &genesis.charter().validators;
        let urls = genesis.eras().iter().rev().take(2).flat_map(|era| {
            let council = era.membership.council();
            let founders = founders.iter().zip(&self.founders);
            let founders = founders.filter(|(it, _)| council.validators.contains(it));
            founders.map(|(_, url)| url).chain(council.contacts.iter().map(|it| &it.api))
        });
        let url = urls.choose(&mut rand::rng())?.clone();
        if !self.servers.contains_key(&url) {
            self.servers.insert(url.clone(), Server::at(&url).ok()?);
        }
        self.servers.get(&url).cloned()
    }
}

/// Asks the anchor log if it is given, and validators if not. Neither can then hold up the other.
async fn follow_handovers(handle: &Handle, log: Option<Server>, mut sources: Sources) -> Error {
    loop {
        sleep(HANDOVER_POLL).await;
        let mut genesis = Genesis::clone(&handle.history.genesis());
        let server = || log.clone().or_else(|| sources.any(&genesis));
        let Some(server) = (handle.state() != State::Ready).then(server).flatten() else {
            continue;
        };
        for header in server.handovers(genesis.newest().number()).await.unwrap_or_default() {
            if genesis.follow(&header) != Ok(true) {
                break;
            }
            // The protocol writes records for an era only once the disk knows of it.
            let (history, header) = (handle.history.clone(), Arc::new(header));
            let kept = header.clone();
            if let Ok(Err(error)) = spawn_blocking(move || history.learn(&kept)).await {
                return error;
            }
            handle.inbox.news(News::Handover(header));
        }
    }
}

async fn follow_batches(handle: &Handle, mut sources: Sources) -> Error {
    let mut source = None;
    loop {
        let (genesis, next) = (handle.history.genesis(), handle.history.next());
        let is_due = handle.report.wants_batches() && genesis.cutoff_ms(next) <= unix_ms();
        source = source.or_else(|| sources.any(&genesis)).filter(|_| is_due);
        if let Some(server) = &source {
            match fetch_next(handle, server).await {
                Ok(()) => continue,
                Err(error) => debug!(url = server.url(), %error, "no batch came"),
            }
        }
        source = None;
        sleep(POLL).await;
    }
}

/// Fetches and checks the next batch, and waits until it is on the disk.
async fn fetch_next(handle: &Handle, server: &Server) -> Result<()> {
    let (genesis, epoch) = (handle.history.genesis(), handle.history.next());
    let signed = server.header(epoch).await?.context("it is not final there")?.batch;
    signed.verify(&genesis)?;
    let bytes = server.bytes_of(&signed).await?;
    let batch = spawn_blocking(move || FinalBatch::from_untrusted(&genesis, &bytes)).await??;
    handle.inbox.news(News::Batch(Arc::new(batch)));
    let mut next = handle.history.watch();
    timeout(HANDOVER_POLL, next.wait_for(|next| *next > epoch)).await??;
    Ok(())
}

/// Fetches the amendments that the batches name. In a committee of newcomers, no peer would have them.
async fn follow_amendments(handle: &Handle, mut sources: Sources) -> Error {
    loop {
        sleep(POLL).await;
        let (genesis, latest) = (handle.history.genesis(), handle.history.latest().pop());
        let Some(latest) = latest.filter(|_| handle.report.wants_batches()) else { continue };
        let editions = latest.header().schedule.newest().editions;
        if let Err(missing) = handle.library().log().path(genesis.editions(), editions)
            && let Some(server) = sources.any(&genesis)
        {
            let found = server.amendments(missing).await.into_iter().flatten();
            found.for_each(|signed| handle.inbox.news(News::Amendment(signed)));
        }
    }
}

/// A share is made after the process has started, so it is looked for when a seat lacks it.
async fn find_shares(handle: &Handle, config: &Config) -> Error {
    loop {
        sleep(POLL).await;
        if handle.report.lacks_share() {
            handle.inbox.news(News::Shares(read_shares(config)));
        }
    }
}
