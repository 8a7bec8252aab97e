//! The *follower* fetches over HTTP what the protocol cannot get from its peers: changes of
//! committee, and the batches and amendments of an era in which this process has no seat.
//!
//! This is how a newcomer catches up, and how a validator that was down for the rest of its era
//! finds the current one. Everything that is fetched is verified, so any server will do.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidemark_client::{Error as ClientError, Server, unix_ms};
use tidemark_protocol::ShellInput;
use tidemark_store::Error;
use tidemark_types::api::{RequestCode, State};
use tidemark_types::{Epoch, FinalBatch, Genesis};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tracing::debug;

use crate::identity::read_shares;
use crate::sources::Sources;
use crate::{Config, Handle};

/// The time between two checks of whether there is anything to fetch.
const POLL: Duration = Duration::from_millis(250);
/// The time between two requests for handovers. This can be long, because a handover usually
/// arrives sooner in a batch.
const HANDOVER_POLL: Duration = Duration::from_secs(1);
/// How long a batch waits for the anchor log's header. A silent log must not keep a newcomer
/// behind.
const LOG_PATIENCE: Duration = Duration::from_millis(500);
/// If more epochs than this are missing, we skip to the last few batches, and fill in the rest
/// afterwards.
pub const MOST_MISSED: u32 = 100;

/// Runs the follower's tasks. It returns only if the disk fails.
pub async fn follow(
    handle: Handle,
    config: Config,
    anchor_log: Server,
    founders: Vec<String>,
) -> Error {
    let validators = || Validators {
        founders: founders.clone(),
        servers: BTreeMap::new(),
    };
    tokio::select! {
        error = follow_handovers(&handle, Some(anchor_log.clone()), validators()) => error,
        error = follow_handovers(&handle, None, validators()) => error,
        never = follow_batches(&handle, &anchor_log, validators()) => never,
        error = fill_gaps(&handle, &anchor_log, validators()) => error,
        never = follow_amendments(&handle, validators()) => never,
        never = find_shares(&handle, &config) => never,
    }
}

/// The validators' APIs.
struct Validators {
    /// The URLs of the validators of the genesis, in its order. There may be none.
    founders: Vec<String>,
    /// The clients for the validators, by URL. They are kept so that their connections are reused.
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
            founders
                .map(|(_, url)| url)
                .chain(council.contacts.iter().map(|it| &it.api))
        });
        let server = |url: &String| {
            Some((
                url.clone(),
                self.servers
                    .get(url)
                    .cloned()
                    .or_else(|| Server::at(url).ok())?,
            ))
        };
        self.servers = urls.filter_map(server).collect();
        let mut servers: Vec<_> = self.servers.values().cloned().collect();
        servers.shuffle(&mut rand::rng());
        servers
    }
}

/// Polls for handovers while this validator is not ready. It asks the anchor log if `log` is given,
/// and validators otherwise. One task of each kind runs, so that neither source can hold up the
/// other.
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
        for header in server
            .handovers(genesis.newest().number())
            .await
            .unwrap_or_default()
        {
            if genesis.follow(&header) != Ok(true) {
                break;
            }
            // Store the handover before telling the protocol, which must not write records for an
            // era that the disk does not know of.
            let (history, header) = (handle.history.clone(), Arc::new(header));
            let kept = header.clone();
            if let Ok(Err(error)) = spawn_blocking(move || history.learn(&kept)).await {
                return error;
            }
            handle.inbox.news(ShellInput::Handover(header));
        }
    }
}

/// Fetches batches while the protocol wants them. One more server is asked at each poll, so that a
/// server that never answers cannot hold us up.
async fn follow_batches(handle: &Handle, log: &Server, mut validators: Validators) -> Error {
    let (mut asking, mut source) = (FuturesUnordered::new(), None);
    loop {
        let (genesis, next) = (handle.history.genesis(), handle.history.next());
        let server = source.take().or_else(|| validators.any(&genesis));
        let is_due = handle.report.wants_batches() && genesis.cutoff_ms(next) <= unix_ms();
        if let Some(server) = server.filter(|_| is_due) {
            asking.push(async move { (epoch_to_fetch(&genesis, next, &server).await, server) });
        } else {
            asking.clear();
        }
        let poll_at = Instant::now() + POLL;
        while let Ok(Some((answer, server))) = timeout_at(poll_at, asking.next()).await {
            let fetched = async {
                let epoch = answer?;
                asking.clear();
                let others = validators.shuffled(&handle.history.genesis());
                fetch(
                    handle,
                    log,
                    epoch,
                    [server.clone()].into_iter().chain(others).collect(),
                )
                .await
            };
            match fetched.await {
                Ok(()) => source = Some(server),
                Err(error) => debug!(url = server.url(), %error, "no batch came"),
            }
        }
        if source.is_none() {
            sleep_until(poll_at).await;
        }
    }
}

/// The epoch whose batch to fetch now, if a server can prove that it is final.
///
/// A seat serves only with the last `late_window` batches, and a new committee may be unable to
/// sign another until it does. So a skip must land that far before a batch that is proved to exist.
async fn epoch_to_fetch(genesis: &Genesis, next: Epoch, server: &Server) -> Result<Epoch> {
    let header = server.header(next).await;
    if genesis.epoch_at(unix_ms()) > next.plus(MOST_MISSED) || is_not_kept(&header) {
        let latest = server
            .latest_header()
            .await?
            .context("nothing is final there")?;
        latest.verify(genesis)?;
        let first_needed = latest.epoch.next().minus(genesis.limits().late_window);
        if first_needed > next {
            return Ok(first_needed);
        }
    }
    let header = header?.context("it is not final there")?;
    header.verify(genesis)?;
    ensure!(header.epoch == next, "it gave another epoch's batch");
    Ok(next)
}

/// Fetches a batch from the first of these servers that gives it, and waits until it is on the
/// disk.
async fn fetch(handle: &Handle, log: &Server, epoch: Epoch, servers: Vec<Server>) -> Result<()> {
    let (genesis, sources) = (
        handle.history.genesis(),
        Sources::new(handle.history.clone(), servers),
    );
    let batch = unless_replaced(&genesis, log, epoch, sources.batch(epoch, 0)).await?;
    let news = if epoch > handle.history.next() {
        ShellInput::Skip
    } else {
        ShellInput::Batch
    };
    handle.inbox.news(news(Arc::new(batch)));
    let mut archived = handle.history.watch();
    timeout(
        HANDOVER_POLL,
        archived.wait_for(|archived| *archived > epoch),
    )
    .await??;
    Ok(())
}

/// The batch that is being fetched for an epoch, unless the anchor log proves that it has another.
/// A liar may have kept a batch that a rescue replaced.
async fn unless_replaced(
    genesis: &Genesis,
    log: &Server,
    epoch: Epoch,
    fetching: impl Future<Output = Option<FinalBatch>>,
) -> Result<FinalBatch> {
    let (batch, anchored) = tokio::join!(fetching, timeout(LOG_PATIENCE, log.header(epoch)));
    let batch = batch.context("nobody gave it whole")?;
    if let Ok(Ok(Some(anchored))) = anchored
        && anchored.batch.header != *batch.header()
    {
        let is_proved = anchored.epoch == epoch && anchored.verify(genesis).is_ok();
        ensure!(!is_proved, "it gave a batch that a rescue has replaced");
    }
    Ok(batch)
}

fn is_not_kept<T>(answer: &Result<T, ClientError>) -> bool {
    matches!(answer, Err(ClientError::Problem(problem)) if problem.is(RequestCode::NotKept))
}

/// Fetches old batches over HTTP when the backfill from peers is making no progress. That happens
/// if we have no seat yet, or if every peer is a newcomer too.
async fn fill_gaps(handle: &Handle, log: &Server, mut validators: Validators) -> Error {
    let epoch = Duration::from_millis(handle.genesis().charter().epoch_ms.into());
    let mut missing = 0;
    loop {
        sleep(epoch.max(HANDOVER_POLL)).await;
        let before = std::mem::replace(&mut missing, handle.history.status().missing);
        if missing > 0 && missing == before {
            let servers = validators.shuffled(&handle.history.genesis());
            let sources = Sources::new(handle.history.clone(), servers);
            loop {
                match sources.fill_gaps(log).await {
                    Ok(0) => break,
                    Ok(_) => {}
                    Err(error) => return error,
                }
            }
        }
    }
}

/// Fetches the amendments that the batches name and the library lacks.
///
/// A seat asks its peers too, but in a committee of newcomers no peer has them. Nor does a seat ask
/// for the committee's amendments, since headers tell it the council. The API needs those as well.
async fn follow_amendments(handle: &Handle, mut validators: Validators) -> Error {
    let mut held = handle.history.genesis().editions();
    loop {
        sleep(POLL).await;
        let Some(latest) = handle.history.latest().pop() else {
            continue;
        };
        let named = latest.header().schedule.newest().editions;
        match handle.library().log().path(held, named) {
            Ok(_) => held = named,
            Err(missing) => {
                if let Some(server) = validators.any(&handle.history.genesis()) {
                    let found = server.amendments(missing).await.into_iter().flatten();
                    found.for_each(|signed| handle.inbox.news(ShellInput::Amendment(signed)));
                }
            }
        }
    }
}

/// Reads the coin share files again whenever a seat lacks its share, since a new era's share is
/// made after the process has started.
async fn find_shares(handle: &Handle, config: &Config) -> Error {
    loop {
        sleep(POLL).await;
        if handle.report.lacks_share() {
            handle.inbox.news(ShellInput::Shares(read_shares(config)));
        }
    }
}
