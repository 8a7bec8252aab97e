//! Finds out over HTTP what no seat's peers can tell: who the committee is now, and the batches of
//! an era in which this process has no seat.
//!
//! This is how a newcomer catches up, and how a validator that has slept through its era finds the
//! present one. Nothing is taken on trust, so any server will do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tidemark_client::{Error as ClientError, Server, unix_ms};
use tidemark_protocol::News;
use tidemark_store::Error;
use tidemark_types::api::{RequestCode, State};
use tidemark_types::{FinalBatch, Genesis};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::identity::read_shares;
use crate::sources::Sources;
use crate::{Config, Handle};

/// The time between two looks at whether there is anything to find out.
const POLL: Duration = Duration::from_millis(250);
/// The time between two questions about handovers. Others' batches bring them sooner.
const HANDOVER_POLL: Duration = Duration::from_secs(1);
/// With more epochs than this to fetch, it skips to the last few, and fills in the rest afterwards.
pub const MOST_MISSED: u32 = 100;

/// Follows for as long as the disk works.
pub async fn follow(
    handle: Handle,
    config: Config,
    anchor_log: Server,
    founders: Vec<String>,
) -> Error {
    let validators = || Validators { founders: founders.clone(), servers: BTreeMap::new() };
    tokio::select! {
        error = follow_handovers(&handle, Some(anchor_log), validators()) => error,
        error = follow_handovers(&handle, None, validators()) => error,
        never = follow_batches(&handle, validators()) => never,
        error = fill_gaps(&handle, validators()) => error,
        never = follow_amendments(&handle, validators()) => never,
        never = find_shares(&handle, &config) => never,
    }
}

/// The validators' APIs.
struct Validators {
    /// The URLs of the validators of the genesis, in its order. There may be none.
    founders: Vec<String>,
    /// By URL, so that their connections last.
    servers: BTreeMap<String, Server>,
}

impl Validators {
    /// Any validator of the last two committees.
    fn any(&mut self, genesis: &Genesis) -> Option<Server> {
        self.shuffled(genesis).pop()
    }

    /// All the validators of the last two committees.
    fn shuffled(&mut self, genesis: &Genesis) -> Vec<Server> {
        let founders = &genesis.charter().validators;
        let urls = genesis.eras().iter().rev().take(2).flat_map(|era| {
            let council = era.membership.council();
            let founders = founders.iter().zip(&self.founders);
            let founders = founders.filter(|(it, _)| council.validators.contains(it));
            founders.map(|(_, url)| url).chain(council.contacts.iter().map(|it| &it.api))
        });
        let server = |url: &String| {
            Some((url.clone(), self.servers.get(url).cloned().or_else(|| Server::at(url).ok())?))
        };
        self.servers = urls.filter_map(server).collect();
        let mut servers: Vec<_> = self.servers.values().cloned().collect();
        servers.shuffle(&mut rand::rng());
        servers
    }
}

/// Asks the anchor log if it is given, and validators if not. Neither can then hold up the other.
async fn follow_handovers(
    handle: &Handle,
    log: Option<Server>,
    mut validators: Validators,
) -> Error {
    loop {
        sleep(HANDOVER_POLL).await;
        let mut genesis = Genesis::clone(&handle.history.genesis());
        let server = || log.clone().or_else(|| validators.any(&genesis));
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

async fn follow_batches(handle: &Handle, mut validators: Validators) -> Error {
    let mut source = None;
    loop {
        let (genesis, next) = (handle.history.genesis(), handle.history.next());
        let is_due = handle.report.wants_batches() && genesis.cutoff_ms(next) <= unix_ms();
        source = source.or_else(|| validators.any(&genesis)).filter(|_| is_due);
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

/// Fetches and checks the next batch that is needed, and waits until it is on the disk.
async fn fetch_next(handle: &Handle, server: &Server) -> Result<()> {
    let (genesis, next) = (handle.history.genesis(), handle.history.next());
    let mut header = server.header(next).await;
    if genesis.epoch_at(unix_ms()) > next.plus(MOST_MISSED) || is_not_kept(&header) {
        let latest = server.latest_header().await?.context("nothing is final there")?.batch;
        let first_needed = latest.header.epoch.next().minus(genesis.limits().late_window);
        if first_needed > next {
            header = server.header(first_needed).await;
        }
    }
    let signed = header?.context("it is not final there")?.batch;
    signed.verify(&genesis)?;
    let bytes = server.bytes_of(&signed).await?;
    let batch = spawn_blocking(move || FinalBatch::from_untrusted(&genesis, &bytes)).await??;
    let news = if batch.epoch() > next { News::Skip } else { News::Batch };
    handle.inbox.news(news(Arc::new(batch)));
    let mut archived = handle.history.watch();
    timeout(HANDOVER_POLL, archived.wait_for(|archived| *archived > next)).await??;
    Ok(())
}

fn is_not_kept<T>(answer: &Result<T, ClientError>) -> bool {
    matches!(answer, Err(ClientError::Problem(problem)) if problem.is(RequestCode::NotKept))
}

/// Fetches old batches while no peer does: there is no seat yet, or every peer is a newcomer too.
async fn fill_gaps(handle: &Handle, mut validators: Validators) -> Error {
    let epoch = Duration::from_millis(handle.genesis().charter().epoch_ms.into());
    let mut missing = 0;
    loop {
        sleep(epoch.max(HANDOVER_POLL)).await;
        let before = std::mem::replace(&mut missing, handle.history.status().missing);
        if missing > 0 && missing == before {
            let servers = validators.shuffled(&handle.history.genesis());
            let sources = Sources::new(handle.history.clone(), servers);
            loop {
                match sources.fill_gaps().await {
                    Ok(0) => break,
                    Ok(_) => {}
                    Err(error) => return error,
                }
            }
        }
    }
}

/// Fetches the amendments that the batches name. In a committee of newcomers, no peer would have them.
async fn follow_amendments(handle: &Handle, mut validators: Validators) -> Error {
    loop {
        sleep(POLL).await;
        let (genesis, latest) = (handle.history.genesis(), handle.history.latest().pop());
        let Some(latest) = latest.filter(|_| handle.report.wants_batches()) else { continue };
        let editions = latest.header().schedule.newest().editions;
        if let Err(missing) = handle.library().log().path(genesis.editions(), editions)
            && let Some(server) = validators.any(&genesis)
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
