//! One lone client: the real failover, over the model's connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use tidemark_types::{Refusal, RefusalCode, ValidatorId, ValidatorSet};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::super::liars::newcomer;
use super::super::mesh::{committee, ms, round_trip};
use super::machine::{Ballot, State};
use super::path::Path;
use super::world::World;
use crate::Options;
use crate::failover::{self, Ask, Errand, Experience, ReplySummary};
use crate::timers::TIMEOUT;

pub struct Voter {
    world: Arc<World>,
    beside: ValidatorId,
    experience: Arc<Mutex<Experience>>,
    paths: Mutex<Paths>,
}

/// As in the library, all but the last to serve are closed once no request is under way.
#[derive(Default)]
struct Paths {
    open: BTreeMap<ValidatorId, Path>,
    leases: usize,
    last: Option<ValidatorId>,
    called_at: Option<Instant>,
}

struct Lease(Arc<Voter>);

impl Drop for Lease {
    fn drop(&mut self) {
        let Paths {
            open, leases, last, ..
        } = &mut *self.0.paths.lock();
        *leases -= 1;
        if *leases == 0 {
            (open.extract_if(.., |id, _| Some(*id) != *last)).for_each(|it| it.1.hang_up());
        }
    }
}

/// A call, which is ended if it is dropped before its handshake is done.
struct Calling(Path);

impl Drop for Calling {
    fn drop(&mut self) {
        if !self.0.link.is_up.load(Relaxed) {
            self.0.hang_up();
        }
    }
}

impl Voter {
    pub fn new(world: Arc<World>, beside: ValidatorId, seed: u64) -> Arc<Self> {
        let experience = newcomer(seed);
        experience.lock().enter(0, world.scene.crowd);
        for validator in committee().members() {
            experience
                .lock()
                .note_distance(validator, round_trip(beside, validator));
        }
        Arc::new(Self {
            world,
            beside,
            experience,
            paths: Mutex::default(),
        })
    }

    /// Says whether the vote got a receipt.
    pub async fn vote(self: &Arc<Self>, epoch: usize, ballot: &Arc<Ballot>) -> bool {
        let _lease = self.lease();
        let mut vote = Vote {
            voter: self.clone(),
            ballot: ballot.clone(),
            epoch,
            winner: None,
        };
        let (anyone, patience) = (ValidatorSet::EMPTY, Options::default().patience);
        failover::run(&mut vote, committee(), anyone, &self.experience, patience).await;
        if let Some(path) = vote.winner.and_then(|it| self.path(it)) {
            let lag = ms(self.world.rng.lock().random_range(1_200..3_000));
            let at = self.world.cutoff(epoch) + lag;
            tokio::spawn(async move {
                sleep_until(at).await;
                path.outcome().await;
            });
        }
        vote.winner.is_some()
    }

    fn lease(self: &Arc<Self>) -> Lease {
        self.paths.lock().leases += 1;
        Lease(self.clone())
    }

    fn path(&self, validator: ValidatorId) -> Option<Path> {
        let path = self.paths.lock().open.get(&validator).cloned();
        path.filter(|it| !it.link.is_closed.initialized())
    }

    async fn connect(&self, validator: ValidatorId) -> Option<Path> {
        if let Some(path) = self.path(validator) {
            return Some(path);
        }
        let now = Some(Instant::now());
        if std::mem::replace(&mut self.paths.lock().called_at, now) == now {
            self.world.count(1.0, |it| &mut it.calls_at_once);
        }
        let path = Path::new(self.world.clone(), self.beside, validator);
        path.call().await.then_some(())?;
        let _calling = Calling(path.clone());
        path.shake_hands().await?;
        let older = self.paths.lock().open.insert(validator, path.clone());
        older.inspect(Path::hang_up);
        Some(path)
    }
}

struct Vote {
    voter: Arc<Voter>,
    ballot: Arc<Ballot>,
    epoch: usize,
    winner: Option<ValidatorId>,
}

impl Errand for Vote {
    type Reply = Option<Result<(), Refusal>>;

    fn ask(&mut self, ask: Ask) -> BoxFuture<'static, Self::Reply> {
        self.watch(ask).0
    }

    fn watch(&mut self, ask: Ask) -> (BoxFuture<'static, Self::Reply>, BoxFuture<'static, ()>) {
        let (lease, ballot, epoch) = (self.voter.lease(), self.ballot.clone(), self.epoch);
        let (is_call, sign) = (self.needs_handshake(ask.validator), Arc::new(Notify::new()));
        let signed = sign.clone().notified_owned();
        let reply = async move {
            let lease = lease;
            let path = timeout(TIMEOUT, lease.0.connect(ask.validator));
            let path = path.await.ok()??;
            if is_call {
                sign.notify_one();
            }
            path.submit(ballot, epoch, ask.wait, sign).await
        };
        (Box::pin(reply), Box::pin(signed))
    }

    fn is_direct(&self, _: ValidatorId) -> bool {
        true
    }

    fn stay(&mut self, at: ValidatorId, left: ValidatorSet) {
        let paths = &mut *self.voter.paths.lock();
        let before = paths.last.replace(at).filter(|it| *it != at);
        let is_left = |id: &ValidatorId, _: &mut Path| left.contains(*id) || Some(*id) == before;
        (paths.open.extract_if(.., is_left)).for_each(|it| it.1.hang_up());
    }

    async fn take(&mut self, validator: ValidatorId, reply: Self::Reply) -> ReplySummary {
        let refusal = reply.and_then(Result::err);
        let receipt = reply.is_some_and(|it| it.is_ok());
        self.winner = receipt.then_some(validator);
        let is_outage = refusal.is_some_and(|it| it.code == RefusalCode::NoQuorum);
        let machines = &self.voter.world.machines;
        let refuses =
            |it: &ValidatorId| is_outage && machines[it.index()].state() == State::Running;
        ReplySummary {
            refusers: committee().members().filter(refuses).collect(),
            receipt,
            busy: refusal.is_some_and(|it| it.code == RefusalCode::Busy),
            retry_after: ms(refusal.and_then(|it| it.retry_after_ms).unwrap_or(0)),
            ..ReplySummary::default()
        }
    }

    fn time_wanted(&mut self) -> Duration {
        self.winner.map_or(Duration::MAX, |_| Duration::ZERO)
    }

    fn time_to_cutoff(&self) -> Duration {
        self.voter.world.cutoff(self.epoch) - Instant::now()
    }

    fn ping(&self, validator: ValidatorId) -> BoxFuture<'static, ()> {
        let Some(path) = self.voter.path(validator) else {
            return Box::pin(std::future::pending());
        };
        let pong = tokio::spawn(async move { path.ping().await });
        Box::pin(async move { _ = pong.await })
    }

    fn needs_handshake(&self, validator: ValidatorId) -> bool {
        self.voter.path(validator).is_none()
    }
}
