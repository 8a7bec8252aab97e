//! A crowd whose calls, handshakes, pings and votes all take the validators' time, so that a storm can feed
//! itself. A few thousand clients stand for the whole crowd. Add `--nocapture` to see each epoch's figures.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::sync::Mutex as Queue;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::liars::newcomer;
use super::mesh::{EPOCH, VALIDATORS, committee, ms, round_trip};
use crate::Options;
use crate::failover::{self, Ask, Contact, Errand, ReplySummary};
use crate::timers::{FIRST_PING, LONGEST_HOLD, PONG, TIMEOUT};

const CLIENTS: u32 = 5_000;
/// What each costs a validator's machine, in microseconds. A call is the packets up to the client's hello.
const CALL: u32 = 100;
const HANDSHAKE: u32 = 150;
const PING: u32 = 70;
const VOTE: u32 = 200;
/// How long a parcel takes to be acked by the farthest of a bare quorum, at a crest.
const ACKS: Duration = Duration::from_millis(800);
/// When each epoch's wave begins.
const WAVES_MS: [u64; 7] = [1_000, 2_000, 3_000, 5_000, 4_000, 1_000, 5_000];
/// Validators 0 to 7 freeze at this epoch's crest.
const FAILURE: usize = 2;

/// One validator's processor, and the queues that take turns at it.
#[derive(Default)]
struct Machine {
    processor: Queue<()>,
    handshakes: Queue<()>,
    votes: Queue<()>,
}

/// What one epoch's clients got and cost, for each client.
#[derive(Clone, Copy, Debug, Default)]
struct Wave {
    /// The share of the wave's votes that had no receipt by the cutoff.
    late: f64,
    calls: f64,
    handshakes: f64,
}

struct World {
    crowd: u32,
    began_at: Instant,
    machines: [Machine; VALIDATORS as usize],
    waves: Mutex<[Wave; WAVES_MS.len()]>,
}

impl World {
    fn count(&self, epoch: usize, figure: fn(&mut Wave) -> &mut f64) {
        *figure(&mut self.waves.lock()[epoch]) += 1.0 / f64::from(CLIENTS);
    }

    /// Does some work at a validator, which never ends if that is frozen.
    async fn work(&self, validator: ValidatorId, micros: u32) {
        let _turn = self.machines[validator.index()].processor.lock().await;
        let frozen_at = self.began_at + EPOCH * FAILURE as u32 + ms(WAVES_MS[FAILURE] + 500);
        if validator.0 < 8 && Instant::now() >= frozen_at {
            std::future::pending::<()>().await;
        }
        sleep(Duration::from_micros(
            (micros * (self.crowd / CLIENTS)).into(),
        ))
        .await;
    }

    /// The same for packets, which cost as much if their sender has left.
    async fn packets(self: &Arc<Self>, validator: ValidatorId, micros: u32) {
        let world = self.clone();
        _ = tokio::spawn(async move { world.work(validator, micros).await }).await;
    }
}

/// A client's connections, each with the time of its unanswered ping.
type Connections = Arc<Mutex<BTreeMap<ValidatorId, Option<Instant>>>>;

#[derive(Clone)]
struct Vote {
    world: Arc<World>,
    beside: ValidatorId,
    connections: Connections,
    epoch: usize,
    winner: Option<ValidatorId>,
}

impl Vote {
    async fn connect(&self, validator: ValidatorId) {
        let (world, trip) = (&self.world, round_trip(self.beside, validator));
        world.count(self.epoch, |it| &mut it.calls);
        sleep(trip).await;
        world.packets(validator, CALL).await;
        let turn = world.machines[validator.index()].handshakes.lock().await;
        world.work(validator, HANDSHAKE).await;
        drop(turn);
        world.count(self.epoch, |it| &mut it.handshakes);
        sleep(trip).await;
        self.connections.lock().insert(validator, None);
    }

    async fn keep_pinging(&self, validator: ValidatorId) {
        let note = |at| (self.connections.lock().get_mut(&validator)).map(|it| *it = at);
        let mut due = Instant::now() + FIRST_PING;
        loop {
            sleep_until(due).await;
            note(Some(Instant::now()));
            self.world.packets(validator, PING).await;
            sleep(round_trip(self.beside, validator)).await;
            note(None);
            due += LONGEST_HOLD;
        }
    }

    async fn receipt(self, Ask { validator, .. }: Ask) -> bool {
        if self.contact(validator) == Contact::None
            && timeout(TIMEOUT, self.connect(validator)).await.is_err()
        {
            return false;
        }
        let world = self.world.clone();
        let packed = tokio::spawn(async move {
            let _turn = world.machines[validator.index()].votes.lock().await;
            world.work(validator, VOTE).await;
        });
        let reply = async {
            _ = packed.await;
            sleep(ACKS + round_trip(self.beside, validator)).await
        };
        tokio::select! {
            biased;
            () = reply => true,
            () = self.keep_pinging(validator) => false,
        }
    }
}

impl Errand for Vote {
    type Reply = bool;

    fn ask(&mut self, ask: Ask) -> BoxFuture<'static, bool> {
        Box::pin(self.clone().receipt(ask))
    }

    async fn take(&mut self, validator: ValidatorId, receipt: bool) -> ReplySummary {
        self.winner = receipt.then_some(validator);
        ReplySummary {
            receipt,
            ..ReplySummary::default()
        }
    }

    fn time_wanted(&mut self) -> Duration {
        self.winner.map_or(Duration::MAX, |_| Duration::ZERO)
    }

    fn time_to_cutoff(&self) -> Duration {
        (self.world.began_at + EPOCH * (self.epoch as u32 + 1)) - Instant::now()
    }

    fn contact(&self, validator: ValidatorId) -> Contact {
        match self.connections.lock().get(&validator) {
            None => Contact::None,
            Some(Some(pinged_at)) if pinged_at.elapsed() >= PONG => Contact::Silent,
            Some(_) => Contact::Alive,
        }
    }
}

/// Each client votes in each epoch as in the benchmark's waves, and keeps the connection that served it.
async fn play(crowd: u32) -> [Wave; WAVES_MS.len()] {
    let world = Arc::new(World {
        crowd,
        began_at: Instant::now(),
        machines: Default::default(),
        waves: Mutex::default(),
    });
    let client = |seed: u64| {
        let (experience, mut rng) = (newcomer(seed), SmallRng::seed_from_u64(!seed));
        experience.lock().enter(0, crowd);
        let (world, connections) = (world.clone(), Connections::default());
        (0..WAVES_MS.len()).map(move |epoch| {
            let (wave, experience) = (WAVES_MS[epoch], experience.clone());
            let when: Range<u64> = match rng.random_range(0..100) {
                ..5 => 11_800..12_000,
                5..62 => wave..wave + 1_000,
                _ => wave + 1_000..wave + 3_000,
            };
            let (is_timely, into_epoch) = (when.end < 9_000, ms(rng.random_range(when)));
            let mut vote = Vote {
                world: world.clone(),
                beside: ValidatorId((seed % 8) as u8),
                connections: connections.clone(),
                epoch,
                winner: None,
            };
            tokio::spawn(async move {
                sleep_until(vote.world.began_at + EPOCH * epoch as u32 + into_epoch).await;
                let (anyone, patience) = (ValidatorSet::EMPTY, Options::default().patience);
                failover::run(&mut vote, committee(), anyone, &experience, patience).await;
                if is_timely && (vote.winner.is_none() || vote.time_to_cutoff().is_zero()) {
                    vote.world.count(epoch, |it| &mut it.late);
                }
                if let Some(winner) = vote.winner {
                    vote.connections.lock().retain(|it, _| *it == winner);
                }
            })
        })
    };
    join_all((0..CLIENTS.into()).flat_map(client)).await;
    let waves = *world.waves.lock();
    waves.iter().for_each(|it| println!("{crowd} {it:.4?}"));
    waves
}

#[tokio::test(start_paused = true)]
async fn scan() {
    for crowd in [100, 125, 150, 175, 200, 225, 250, 275, 300, 350] {
        play(crowd * 1000).await;
    }
}
