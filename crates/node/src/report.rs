//! Turns what the protocol says of itself into logs, metrics and a status.
//!
//! A warning means that something is wrong: a sound mesh logs none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::{self as protocol, Event, Phase};
use tidemark_types::api::{EpochSummary, PeerStatus, State, Status};
use tidemark_types::{BatchHeader, BusyReason, Epoch, Genesis, RefusalCode, ValidatorId};
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};

use crate::metrics::{Metrics, labelled};

/// How many epochs a status shows.
pub const RECENT: usize = 50;

/// How long a validator that has just started may take to reach a quorum before it warns.
const TIME_TO_CONNECT: Duration = Duration::from_secs(15);

const STATES: [(State, &str); 5] = [
    (State::Starting, "starting"),
    (State::Recovering, "recovering"),
    (State::Behind, "behind"),
    (State::NoQuorum, "no_quorum"),
    (State::Ready, "ready"),
];

/// What is known of a validator outside its driver.
pub struct Report {
    pub genesis: Arc<Genesis>,
    pub metrics: Metrics,
    status: Mutex<Status>,
    recent: Mutex<VecDeque<EpochSummary>>,
}

impl Report {
    pub fn new(genesis: Arc<Genesis>, me: ValidatorId) -> Self {
        let status = Status {
            validator: me,
            name: genesis.charter().validators[me.index()].name.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            genesis: genesis.hash(),
            state: State::Starting,
            epoch: Epoch(0),
            next: Epoch(0),
            anchor_next: None,
            open: Vec::new(),
            peers: Vec::new(),
            duplicate_key_reporters: Vec::new(),
            recent: Vec::new(),
        };
        let metrics = Metrics::default();
        metrics.quorum_size.set(genesis.committee().quorum() as i64);
        // An alert on a counter's increase misses the first event, unless it has seen the zero.
        labelled(&metrics.refusals, "code", RefusalCode::Busy.name());
        for reason in BusyReason::ALL {
            labelled(&metrics.busy, "reason", reason.name());
        }
        for member in &genesis.charter().validators {
            labelled(&metrics.forks, "lane", &member.name);
            labelled(&metrics.peer_faults, "peer", &member.name);
        }
        Self { genesis, metrics, status: Mutex::new(status), recent: Mutex::default() }
    }

    pub fn state(&self) -> State {
        self.status.lock().state
    }

    pub fn status(&self) -> Status {
        let recent = self.recent.lock().iter().cloned().collect();
        let status = self.status.lock().clone();
        let has_reported =
            |name: &&String| labelled(&self.metrics.duplicate_key_reports, "peer", name).get() > 0;
        let reporters = status.peers.iter().map(|peer| &peer.name).filter(has_reported);
        Status { recent, duplicate_key_reporters: reporters.cloned().collect(), ..status }
    }

    /// Says what to check, once a minute, until this validator has first reached a quorum.
    pub async fn warn_until_connected(self: Arc<Self>) {
        let mut warn_at = Instant::now() + TIME_TO_CONNECT;
        loop {
            sleep(Duration::from_secs(1)).await;
            let Status { peers, genesis, .. } = self.status.lock().clone();
            let (reached, missing): (Vec<_>, _) = peers.into_iter().partition(|it| it.reachable);
            if reached.len() + 1 >= self.genesis.committee().quorum() {
                return;
            }
            if Instant::now() >= warn_at {
                warn_at += Duration::from_secs(60);
                let missing: Vec<_> = missing.into_iter().map(|peer| peer.name).collect();
                warn!(
                    missing = missing.join(","),
                    %genesis,
                    "cannot reach a quorum of validators: check that they are running, that they \
                     have this same genesis hash and version, and that UDP gets through"
                );
            }
        }
    }

    /// The metrics, with those that mirror the status brought up to date.
    pub fn render(&self) -> String {
        let (status, metrics) = (self.status(), &self.metrics);
        for (state, name) in STATES {
            labelled(&metrics.state, "state", name).set((state == status.state).into());
        }
        for peer in &status.peers {
            labelled(&metrics.peer_reachable, "peer", &peer.name).set(peer.reachable.into());
            labelled(&metrics.peer_muted, "peer", &peer.name).set(peer.muted.into());
            labelled(&metrics.peer_backlog_submissions, "peer", &peer.name)
                .set(peer.backlog.into());
            labelled(&metrics.lane_source, "lane", &peer.name).set(peer.lane_source.0.into());
            if let Some(ms) = peer.round_trip_ms {
                labelled(&metrics.peer_round_trip_seconds, "peer", &peer.name).set(ms as f64 / 1e3);
            }
        }
        let reachable = status.peers.iter().filter(|peer| peer.reachable);
        metrics.peers_reachable.set(reachable.count() as i64);
        metrics.next_epoch.set(status.next.0 as i64);
        metrics.clock_epoch.set(status.epoch.0 as i64);
        metrics.render()
    }

    /// Takes in how the protocol stands after a synced step.
    pub fn stands(&self, now: &protocol::Status) {
        let state = match now.phase {
            Phase::Starting => State::Starting,
            Phase::Recovering => State::Recovering,
            Phase::CatchingUp => State::Behind,
            Phase::Serving if !now.quorum => State::NoQuorum,
            Phase::Serving if now.behind => State::Behind,
            Phase::Serving => State::Ready,
        };
        let peer = |peer: &protocol::PeerStatus| PeerStatus {
            validator: peer.validator,
            name: self.name(peer.validator).into(),
            reachable: peer.reachable,
            muted: peer.muted,
            round_trip_ms: peer.round_trip_ms,
            backlog: peer.backlog,
            lane_source: peer.lane_source,
        };
        self.metrics.waiting_submissions.set(now.waiting as i64);
        self.metrics.clock_correction_seconds.set(now.clock_correction_ms as f64 / 1e3);

        let mut status = self.status.lock();
        let was = std::mem::replace(&mut status.state, state);
        (status.epoch, status.next) = (now.clock_epoch, now.next_epoch);
        status.open = now.open.iter().map(|terms| terms.epoch).collect();
        status.peers = now.peers.iter().map(peer).collect();
        drop(status);
        match (was, state) {
            _ if was == state => {}
            (State::Ready, State::NoQuorum) => warn!("lost the quorum: refusing submissions"),
            (_, State::Recovering) => warn!("the disk is empty, old or damaged: recovering"),
            (State::Recovering, State::Ready) => info!("whole again, and ready"),
            _ => info!(?state, "changed state"),
        }
    }

    pub fn event(&self, event: Event, unix_ms: u64) {
        match event {
            Event::Phase(phase) => debug!(?phase, "entered a phase"),
            Event::Fault(peer, fault) => self.fault(peer, &fault),
            Event::Forked(lane, epoch) => {
                warn!(lane = self.name(lane), %epoch, "a lane forked: see /v1/evidence");
                labelled(&self.metrics.forks, "lane", self.name(lane)).inc();
            }
            Event::ClockCorrected(0) => info!("the clock agrees with the peers' again"),
            Event::ClockCorrected(ms) => warn!(ms, "the clock is wrong: following the peers'"),
            Event::Stage(epoch, stage) => {
                let ms = self.since_cutoff(epoch, unix_ms);
                debug!(%epoch, ?stage, ms, "reached a stage");
                let stage = format!("{stage:?}").to_lowercase();
                labelled(&self.metrics.stage_seconds, "stage", &stage).set(ms as f64 / 1e3);
            }
            Event::Mark(mark) => {
                labelled(&self.metrics.rare_paths, "path", &format!("{mark:?}")).inc();
            }
        }
    }

    /// Counts a peer's fault. Only the 1st, 2nd, 4th, … is logged, or a liar could fill the log.
    fn fault(&self, peer: ValidatorId, fault: &dyn std::fmt::Display) {
        let count = labelled(&self.metrics.peer_faults, "peer", self.name(peer)).inc() + 1;
        if count.is_power_of_two() {
            warn!(peer = self.name(peer), count, "a peer {fault}");
        }
    }

    /// Takes in a batch that is on disk: one that became final at `unix_ms`, or an older one.
    pub fn finalized(&self, header: &BatchHeader, unix_ms: Option<u64>) {
        let lag_ms = unix_ms.map(|unix_ms| self.since_cutoff(header.epoch, unix_ms));
        let summary = EpochSummary::new(header, lag_ms);
        if let Some(lag_ms) = lag_ms {
            let EpochSummary { epoch, entries, hash, .. } = summary;
            info!(%epoch, entries, lag_ms, %hash, "a batch is final");
            self.metrics.lag_seconds.observe(lag_ms as f64 / 1e3);
            self.metrics.entries.inc_by(entries.into());
        }
        let mut recent = self.recent.lock();
        recent
            .retain(|old| old.epoch < header.epoch && old.epoch.plus(RECENT as u32) > header.epoch);
        recent.push_back(summary);
    }

    /// Takes in where the anchor log stands.
    pub fn anchored(&self, next: Epoch) {
        self.status.lock().anchor_next = Some(next);
        self.metrics.anchor_next_epoch.set(next.0 as i64);
    }

    fn since_cutoff(&self, epoch: Epoch, unix_ms: u64) -> u64 {
        unix_ms.saturating_sub(self.genesis.cutoff_ms(epoch))
    }

    fn name(&self, validator: ValidatorId) -> &str {
        &self.genesis.charter().validators[validator.index()].name
    }
}
