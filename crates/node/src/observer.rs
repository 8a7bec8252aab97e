//! An observer: a process that follows the mesh, verifies and keeps every batch, and serves the read
//! API, so that readers and archives need not load the validators.
//!
//! It holds no key and is an ordinary client of the public API, so anyone may run one. Like a
//! validator with a new disk, it gets to the present first, and fills in the past afterwards.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use futures_util::{StreamExt, future, stream};
use rand::seq::IndexedRandom;
use tidemark_client::{Client, Follower, Server, unix_ms};
use tidemark_protocol::OldBatch;
use tidemark_types::api::{Addresses, State};
use tidemark_types::{Epoch, FinalBatch, ValidatorId, ValidatorSet};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use crate::inbox::Inbox;
use crate::report::Report;
use crate::run::{listen, terminated};
use crate::sources::{self, Sources};
use crate::{Handle, anchoring, api, disk, mender, upkeep};

/// An observer that has missed more epochs than this skips them, and fills them in afterwards.
const MOST_MISSED: u32 = 100;
/// How long to wait before asking for a batch again. It doubles up to an epoch.
const RETRY: Duration = Duration::from_millis(100);
/// How long a validator may take to say how far it has got.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// How many old batches are written with one sync, and how many before more pressing ones get a turn.
const WRITTEN_TOGETHER: usize = 16;
const FILLED_IN_A_TURN: usize = 1024;

/// An observer's settings.
#[derive(Clone, Debug)]
pub struct ObserverConfig {
    /// The folder for the archive.
    pub data_dir: PathBuf,
    /// Where to listen for readers.
    pub api_listen: SocketAddr,
    /// How many of the latest epochs' batches to keep, if not all.
    pub keep_epochs: Option<u64>,
    /// The URLs of other observers, to ask for each batch before any validator.
    pub from: Vec<String>,
    /// Whether to offer the anchor log the batches that it lacks, as validators do.
    pub refill_anchor_log: bool,
}

/// Follows the mesh that `client` reaches, until the process is told to stop, or its disk fails.
pub async fn observe(client: Client, config: &ObserverConfig) -> Result<()> {
    let genesis = client.genesis().clone();
    let named = config.from.iter().map(|url| Server::at(url)).collect::<Result<_, _>>()?;
    let validators: Vec<_> =
        genesis.committee().members().map(|id| client.validator(id).clone()).collect();
    let addresses = Addresses {
        validators: validators.iter().map(|server| server.url().into()).collect(),
        anchor: client.anchor().url().into(),
    };
    let port = listen(tidemark_http::listen, config.api_listen, "--api-listen")?;
    let (_folder, history) = disk::open_for_observer(config, &genesis)?;
    info!(genesis = %genesis.hash(), next = %history.next(), "observing");

    // There is no protocol to answer questions, so none may wait for one.
    let inbox = Arc::new(Inbox::default());
    inbox.close();
    let handle = Handle { inbox, history, report: Arc::new(Report::for_observer(genesis.clone())) };
    handle.report.recall(&handle.history);
    if config.refill_anchor_log {
        let (history, report) = (handle.history.clone(), handle.report.clone());
        tokio::spawn(anchoring::fill(client.anchor().clone(), history, report));
    }
    let serving = tokio::spawn(api::serve(port, handle.clone(), Some(addresses), 1, terminated()));

    let sources = Sources::new(genesis, named, validators);
    let observer = Observer { client, sources, handle, mesh: watch::Sender::default() };
    tokio::select! {
        stopped = serving => Ok(stopped?),
        failure = observer.follow() => failure,
        failure = observer.fill_gaps() => failure,
        () = observer.survey() => unreachable!("it surveys for ever"),
        error = upkeep::keep_up(observer.handle.clone(), config.data_dir.clone()) => Err(error.into()),
    }
}

struct Observer {
    client: Client,
    sources: Sources,
    handle: Handle,
    mesh: watch::Sender<Mesh>,
}

/// What an observer knows of the mesh.
#[derive(Clone, Copy, Default)]
struct Mesh {
    /// The epoch after the highest for which it has seen a quorum's signatures.
    next: Epoch,
    /// The validators that answered the last survey, once there has been one.
    answered: Option<ValidatorSet>,
}

impl Observer {
    /// Archives each batch as it becomes final. It returns only with an error.
    async fn follow(&self) -> Result<()> {
        let (history, late_window) =
            (&self.handle.history, self.client.genesis().limits().late_window);
        // Without the survey, a new observer would take the first batch for the newest.
        self.mesh.subscribe().wait_for(|mesh| mesh.answered.is_some()).await?;
        let (mut announcer, mut failures) = (None, 0);
        loop {
            let (next, end) = (history.next(), self.mesh.borrow().next);
            if next >= end {
                self.await_announcement(&mut announcer, next).await;
                continue;
            }
            // If the next batch cannot be had, it may be that nobody keeps it any more.
            let skips = failures > 0 || end > next.plus(MOST_MISSED);
            let first = if skips { next.max(end.minus(late_window)) } else { next };
            let run =
                self.fetch(first.0..end.0.min(first.0 + WRITTEN_TOGETHER as u64), Arc::new).await;
            if run.is_empty() || self.was_replaced(&run).await {
                sleep(self.epoch().min(RETRY * 2u32.pow(failures.min(10)))).await;
                failures += 1;
            } else {
                failures = 0;
                self.append(run).await?;
            }
        }
    }

    /// Whether the anchor log has another batch in place of a run's last. A liar may have kept one that a
    /// rescue replaced, so other validators are then asked first.
    async fn was_replaced(&self, run: &[Arc<FinalBatch>]) -> bool {
        let last = run[run.len() - 1].header();
        let was_replaced = sources::is_anchored(self.client.anchor(), last).await == Some(false);
        if was_replaced {
            self.sources.shuffle();
        }
        was_replaced
    }

    /// Waits until the anchor log, or failing that a validator, shows that this epoch is final.
    async fn await_announcement(&self, announcer: &mut Option<(Epoch, Follower)>, epoch: Epoch) {
        announcer.take_if(|(due, _)| *due != epoch);
        let (due, follower) = announcer.get_or_insert_with(|| (epoch, self.client.follow(epoch)));
        match follower.next().await {
            Ok(_) => {
                *due = epoch.next();
                self.mesh.send_modify(|mesh| mesh.next = mesh.next.max(epoch.next()));
            }
            Err(error) => {
                debug!(%error, "no server streams batches");
                *announcer = None;
                sleep(self.epoch().min(SURVEY_TIMEOUT)).await;
            }
        }
    }

    async fn append(&self, run: Vec<Arc<FinalBatch>>) -> Result<()> {
        let Handle { history, report, .. } = self.handle.clone();
        let before = history.latest().pop().filter(|it| it.epoch().next() == run[0].epoch());
        let chain: Vec<_> = before.iter().chain(&run).map(|batch| batch.header()).collect();
        if let Some(pair) = chain.windows(2).find(|pair| pair[1].previous != pair[0].hash()) {
            bail!(
                "a quorum signed two different batches for epoch {}: unless the mesh has just been \
                 rescued, more than a third of the validators have lied. Tell their operators, and \
                 start again on an empty folder",
                pair[0].epoch
            );
        }
        let write = move || {
            history.append(&run)?;
            run.iter().for_each(|batch| report.finalized(batch.header(), Some(unix_ms())));
            anyhow::Ok(())
        };
        spawn_blocking(write).await??;
        self.publish_state();
        Ok(())
    }

    /// Fetches the old batches that the archive wants. It returns only with an error.
    async fn fill_gaps(&self) -> Result<()> {
        let history = &self.handle.history;
        loop {
            let mut restored = 0;
            for stretch in history.wanted() {
                for first in stretch.clone().take(FILLED_IN_A_TURN).step_by(WRITTEN_TOGETHER) {
                    let epochs = first..stretch.end.min(first + WRITTEN_TOGETHER as u64);
                    let run = self.fetch(epochs, |batch| OldBatch::from(&batch)).await;
                    let count = mender::restore(history, self.client.anchor(), run).await?;
                    restored += count;
                    if count < WRITTEN_TOGETHER {
                        break;
                    }
                }
            }
            if restored == 0 {
                _ = timeout(5 * self.epoch(), history.more_is_wanted()).await;
            }
        }
    }

    /// As many of these epochs' batches as can be had without a break, from several servers at once.
    async fn fetch<T>(&self, epochs: Range<u64>, keep: impl Fn(FinalBatch) -> T) -> Vec<T> {
        let fetch = |(turn, epoch)| self.sources.batch(Epoch(epoch), turn % sources::AT_ONCE);
        let batches = stream::iter(epochs.enumerate()).map(fetch).buffered(sources::AT_ONCE);
        batches.scan((), |(), batch| future::ready(batch.map(&keep))).collect().await
    }

    /// Asks every validator, once an epoch, how far it has got, and one of them for its evidence.
    async fn survey(&self) {
        let members: Vec<_> = self.client.genesis().committee().members().collect();
        loop {
            let answers = join_all(members.iter().map(|&id| self.next_epoch_at(id))).await;
            let answered = members.iter().zip(&answers).filter(|(_, next)| next.is_some());
            let answered: Vec<_> = answered.map(|(id, _)| *id).collect();
            self.mesh.send_modify(|mesh| {
                mesh.next = answers.iter().flatten().copied().fold(mesh.next, Epoch::max);
                mesh.answered = Some(answered.iter().copied().collect());
            });
            self.publish_state();

            let witness = answered.choose(&mut rand::rng()).copied();
            let evidence = async { self.client.validator(witness?).evidence().await.ok() };
            let (evidence, anchor, ()) = tokio::join!(
                timeout(SURVEY_TIMEOUT, evidence),
                timeout(SURVEY_TIMEOUT, self.client.anchor().anchor_status()),
                sleep(self.epoch()),
            );
            let evidence = evidence.ok().flatten().into_iter().flatten().take(members.len());
            let proved = evidence.filter(|fork| fork.verify(self.client.genesis()).is_ok());
            proved.for_each(|fork| self.handle.report.observed_fork(fork));
            if let Ok(Ok(status)) = anchor {
                self.handle.report.anchored(status.next);
            }
        }
    }

    /// The epoch after a validator's last batch, if it is up to date and can show that batch.
    async fn next_epoch_at(&self, validator: ValidatorId) -> Option<Epoch> {
        let latest = timeout(SURVEY_TIMEOUT, self.client.validator(validator).latest_header());
        match latest.await.ok()?.ok()? {
            Some(reply) => reply.verify(self.client.genesis()).ok().map(|()| reply.epoch.next()),
            None => Some(Epoch(0)),
        }
    }

    /// An observer may call a submission pending, or a batch the latest, only while it is up to date.
    /// It knows that only from f + 1 validators, of which one is honest.
    fn publish_state(&self) {
        let Mesh { next, answered } = *self.mesh.borrow();
        let answered = answered.unwrap_or(ValidatorSet::EMPTY);
        let is_up_to_date = answered.len() > self.client.genesis().committee().faults()
            && next <= self.handle.history.next().next();
        let state = if is_up_to_date { State::Observing } else { State::Behind };
        self.handle.report.observes(state, self.client.current_epoch(), answered);
    }

    fn epoch(&self) -> Duration {
        Duration::from_millis(self.client.genesis().charter().epoch_ms.into())
    }
}
