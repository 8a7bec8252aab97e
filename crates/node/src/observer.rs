//! An *observer* is a process that follows the mesh, verifies and keeps every batch, and serves the
//! read API. Readers can use it instead of loading the validators.
//!
//! It holds no key and is an ordinary client of the public API, so anyone may run one. Like a
//! validator with a new disk, it fetches the latest batches first, and fills in the older ones
//! afterwards.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidemark_client::{Client, Follower, Server, unix_ms};
use tidemark_types::api::{Addresses, State};
use tidemark_types::{Epoch, Era, FinalBatch, ValidatorSet};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info};

use crate::follower::MOST_MISSED;
use crate::inbox::Inbox;
use crate::report::Report;
use crate::run::{listen, terminated};
use crate::sources::{self, Sources};
use crate::{Handle, anchoring, api, disk, upkeep};

/// How long to wait before asking for a batch again. The wait doubles with each failure, up to one
/// epoch.
const RETRY: Duration = Duration::from_millis(100);
/// How long a validator may take to say how far it has got.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);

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
    let named = config
        .from
        .iter()
        .map(|url| Server::at(url))
        .collect::<Result<_, _>>()?;
    let addresses = Addresses {
        validators: client
            .founders()
            .validators()
            .map(|(_, server)| server.url().into())
            .collect(),
        anchor: client.anchor().url().into(),
    };
    let port = listen(tidemark_http::listen, config.api_listen, "--api-listen")?;
    let (_folder, history) = disk::open_for_observer(config, &genesis)?;
    info!(genesis = %genesis.hash(), next = %history.next(), "observing");

    // An observer runs no protocol, so its inbox is closed. Any question for the protocol then
    // fails at once.
    let inbox = Arc::new(Inbox::default());
    inbox.close();
    let handle = Handle {
        inbox,
        history,
        report: Arc::new(Report::for_observer(genesis)),
    };
    handle.report.recall(&handle.history);
    if config.refill_anchor_log {
        let (history, report) = (handle.history.clone(), handle.report.clone());
        tokio::spawn(anchoring::fill_amendments(
            client.anchor().clone(),
            history.clone(),
        ));
        tokio::spawn(anchoring::fill(client.anchor().clone(), history, report));
    }
    let serving = tokio::spawn(api::serve(
        port,
        handle.clone(),
        Some(addresses),
        1,
        terminated(),
    ));

    let sources = Sources::new(handle.history.clone(), named);
    let observer = Observer {
        client,
        sources,
        handle,
        mesh: watch::Sender::default(),
    };
    tokio::select! {
        stopped = serving => Ok(stopped?),
        failure = observer.follow() => failure,
        failure = observer.fill_gaps() => failure,
        failure = observer.survey() => failure,
        error = upkeep::keep_up(observer.handle.clone(), config.data_dir.clone()) => Err(error.into()),
    }
}

struct Observer {
    client: Client,
    sources: Sources,
    handle: Handle,
    mesh: watch::Sender<MeshView>,
}

/// What an observer knows of the mesh.
#[derive(Clone, Default)]
struct MeshView {
    /// The epoch after the highest for which it has seen a quorum's signatures.
    next: Epoch,
    /// The era of the last survey, and those of its validators that answered. This is `None` before
    /// the first survey.
    answered: Option<(Arc<Era>, ValidatorSet)>,
}

impl Observer {
    /// Archives each batch as it becomes final. It returns only with an error.
    async fn follow(&self) -> Result<()> {
        let (history, late_window) = (
            &self.handle.history,
            self.client.genesis().limits().late_window,
        );
        // Wait for the first survey. Without it, a new observer would not know how far ahead the
        // mesh is.
        self.mesh
            .subscribe()
            .wait_for(|mesh| mesh.answered.is_some())
            .await?;
        let (mut announcer, mut failures) = (None, 0);
        loop {
            let (next, end) = (history.next(), self.mesh.borrow().next);
            if next >= end {
                self.await_announcement(&mut announcer, next).await;
                continue;
            }
            // After a failure we skip ahead too, since it may be that no server keeps the next
            // batch any more.
            let skips = failures > 0 || end > next.plus(MOST_MISSED);
            let first = if skips {
                next.max(end.minus(late_window))
            } else {
                next
            };
            self.learn_eras().await?;
            let run = self.sources.run(first.0..end.0, Arc::new).await;
            if run.is_empty() || self.was_replaced(&run).await {
                sleep(self.epoch().min(RETRY * 2u32.pow(failures.min(10)))).await;
                failures += 1;
            } else {
                failures = 0;
                self.append(run).await?;
            }
        }
    }

    /// Whether the anchor log has a different batch for the last epoch of this run. A liar may have
    /// kept a batch that a rescue replaced. If so, this also shuffles the validators, so that
    /// others are asked first next time.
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
                self.mesh
                    .send_modify(|mesh| mesh.next = mesh.next.max(epoch.next()));
            }
            Err(error) => {
                debug!(%error, "no server streams batches");
                *announcer = None;
                sleep(self.epoch().min(SURVEY_TIMEOUT)).await;
            }
        }
    }

    async fn append(&self, run: Vec<Arc<FinalBatch>>) -> Result<()> {
        let Handle {
            history, report, ..
        } = self.handle.clone();
        let before = history
            .latest()
            .pop()
            .filter(|it| it.epoch().next() == run[0].epoch());
        let chain: Vec<_> = before
            .iter()
            .chain(&run)
            .map(|batch| batch.header())
            .collect();
        if let Some(pair) = chain
            .windows(2)
            .find(|pair| pair[1].previous != pair[0].hash())
        {
            bail!(
                "a quorum signed two different batches for epoch {}: unless the mesh has just been \
                 rescued, more than a third of the validators have lied. Tell their operators, and \
                 start again on an empty folder",
                pair[0].epoch
            );
        }
        let write = move || {
            history.append(&run)?;
            run.iter()
                .for_each(|batch| report.finalized(batch.header(), Some(unix_ms())));
            anyhow::Ok(())
        };
        spawn_blocking(write).await??;
        self.publish_state();
        Ok(())
    }

    /// Fetches the old batches that the archive wants. It returns only with an error.
    async fn fill_gaps(&self) -> Result<()> {
        loop {
            if self.sources.fill_gaps(self.client.anchor()).await? == 0 {
                _ = timeout(5 * self.epoch(), self.handle.history.more_is_wanted()).await;
            }
        }
    }

    /// Stores the changes of committee that the client has verified, since we may skip the batches
    /// that announced them.
    async fn learn_eras(&self) -> Result<()> {
        let (history, eras) = (self.handle.history.clone(), self.client.eras());
        let known = history.genesis().newest().number();
        if eras.newest().number() > known {
            spawn_blocking(move || {
                eras.handovers_after(known)
                    .try_for_each(|it| history.learn(it))
            })
            .await??;
        }
        Ok(())
    }

    /// Once an epoch, asks every validator how far it has got. It also asks one of them for
    /// evidence and amendments, which are not in the batches. It returns only with an error.
    async fn survey(&self) -> Result<()> {
        let mut surveyed = None;
        loop {
            // Every reply names its server's era. So asking the anchor log lets the client find a
            // new committee, even if no validator of the old one is left.
            if let Ok(Ok(status)) =
                timeout(SURVEY_TIMEOUT, self.client.anchor().anchor_status()).await
            {
                self.handle.report.anchored(status.next);
            }
            let roster = self.client.roster();
            let servers: Vec<_> = roster
                .validators()
                .map(|(_, server)| server.clone())
                .collect();
            if surveyed.replace(roster.era.number()) != Some(roster.era.number()) {
                self.sources.set_validators(servers.clone());
            }
            let answers = join_all(servers.iter().map(|server| self.next_epoch_at(server))).await;
            let answered = roster
                .committee()
                .members()
                .filter(|id| answers[id.index()].is_some());
            let answered: ValidatorSet = answered.collect();
            self.mesh.send_modify(|mesh| {
                mesh.next = answers
                    .iter()
                    .flatten()
                    .copied()
                    .fold(mesh.next, Epoch::max);
                mesh.answered = Some((roster.era.clone(), answered));
            });
            self.publish_state();

            let witness = answered.iter().choose(&mut rand::rng());
            let server = witness.map_or(self.client.anchor(), |id| roster.server(id));
            let (_, amended, ()) = tokio::join!(
                timeout(SURVEY_TIMEOUT, self.collect_evidence(server)),
                self.collect_amendments(server),
                sleep(self.epoch()),
            );
            amended?;
        }
    }

    async fn collect_evidence(&self, server: &Server) {
        let (evidence, eras) = (
            server.evidence().await.unwrap_or_default(),
            self.client.eras(),
        );
        // Around a handover a validator has evidence from two committees.
        let most = 2 * eras.newest().membership.committee().size();
        for fork in evidence.into_iter().take(most) {
            let era = eras.at(fork.first.header.epoch);
            if fork.verify(&eras.in_era(era)).is_ok() {
                self.handle.report.observed_fork(era, fork);
            }
        }
    }

    /// Fetches the amendments that the last batch names, which readers need to look up names and
    /// keys.
    async fn collect_amendments(&self, server: &Server) -> Result<()> {
        let Some(latest) = self.handle.history.latest().pop() else {
            return Ok(());
        };
        let (founding, named) = (
            self.client.genesis().editions(),
            latest.header().schedule.newest().editions,
        );
        let deadline = Instant::now() + SURVEY_TIMEOUT;
        while let Err(missing) = self.handle.library().log().path(founding, named)
            && Instant::now() < deadline
            && let Ok(amendments) = server.amendments(missing).await
        {
            let history = self.handle.history.clone();
            spawn_blocking(move || history.library.add(amendments)).await??;
        }
        Ok(())
    }

    /// The epoch after a validator's last batch, if it is up to date and can show that batch.
    async fn next_epoch_at(&self, server: &Server) -> Option<Epoch> {
        let latest = timeout(SURVEY_TIMEOUT, server.latest_header());
        match latest.await.ok()?.ok()? {
            Some(reply) => reply
                .verify(&self.client.eras())
                .ok()
                .map(|()| reply.epoch.next()),
            None => Some(Epoch(0)),
        }
    }

    /// Publishes whether this observer is up to date. Only then may it call a submission pending,
    /// or a batch the latest. It needs answers from f + 1 validators to know that, since one of
    /// those is honest.
    fn publish_state(&self) {
        let MeshView { next, answered } = self.mesh.borrow().clone();
        let Some((era, answered)) = answered else {
            return;
        };
        let is_up_to_date = answered.len() > era.membership.committee().faults()
            && next <= self.handle.history.next().next();
        let state = if is_up_to_date {
            State::Observing
        } else {
            State::Behind
        };
        self.handle
            .report
            .observes(state, self.client.current_epoch(), &era, answered);
    }

    fn epoch(&self) -> Duration {
        Duration::from_millis(self.client.genesis().charter().epoch_ms.into())
    }
}
