//! A crowd whose calls, handshakes and votes all take the validators' time, so that a storm can feed
//! itself. A few thousand clients stand for the whole crowd. Add `--nocapture` to see each epoch's figures.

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
use crate::failover::{self, Ask, Errand, ReplySummary};
use crate::timers::TIMEOUT;

const CLIENTS: u32 = 5_000;
/// How many packets each step sends to a validator. A vote's include its share of the peers' traffic.
const SYN: u32 = 1;
const HELLO: u32 = 4;
const FINISH: u32 = 5;
const PING: u32 = 2;
const VOTE: u32 = 7;
/// How often a kernel sends a SYN again.
const RESEND: Duration = Duration::from_secs(1);
/// How long a parcel takes to be acked by the farthest of a bare quorum, at a crest.
const ACKS: Duration = Duration::from_millis(800);
/// When each epoch's wave begins.
const WAVES_MS: [u64; 7] = [1_000, 2_000, 3_000, 5_000, 4_000, 1_000, 5_000];
/// Validators 0 to 7 freeze at this epoch's crest.
const FAILURE: usize = 2;

/// What a packet, a handshake and a vote cost a validator, in microseconds.
#[derive(Clone, Copy)]
struct Costs(u32, u32, u32);

/// As in the field: packets queue without limit.
const FEW_PACKETS: Costs = Costs(25, 100, 50);
const SLOW_PROCESSORS: Costs = Costs(5, 250, 250);

/// One validator's network, its processor, and the queues that take turns at that.
#[derive(Default)]
struct Machine {
    network_free_at: Mutex<Option<Instant>>,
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
    costs: Costs,
    began_at: Instant,
    machines: [Machine; VALIDATORS as usize],
    waves: Mutex<[Wave; WAVES_MS.len()]>,
}

impl World {
    fn count(&self, epoch: usize, figure: fn(&mut Wave) -> &mut f64) {
        *figure(&mut self.waves.lock()[epoch]) += 1.0 / f64::from(CLIENTS);
    }

    /// The time that the whole crowd's work takes, for each client that is played.
    fn time(&self, micros: u32) -> Duration {
        Duration::from_micros((micros * (self.crowd / CLIENTS)).into())
    }

    async fn unless_frozen(&self, validator: ValidatorId) {
        let frozen_at = self.began_at + EPOCH * FAILURE as u32 + ms(WAVES_MS[FAILURE] + 500);
        if validator.0 < 8 && Instant::now() >= frozen_at {
            std::future::pending().await
        }
    }

    async fn work(&self, validator: ValidatorId, micros: u32) {
        let _turn = self.machines[validator.index()].processor.lock().await;
        sleep(self.time(micros)).await;
        self.unless_frozen(validator).await;
    }

    /// Queues packets, which cost as much if their sender leaves, and says when they will arrive.
    fn send(&self, validator: ValidatorId, packets: u32) -> Instant {
        let free_at = &mut *self.machines[validator.index()].network_free_at.lock();
        let begins_at = free_at.unwrap_or(self.began_at).max(Instant::now());
        *free_at.insert(begins_at + self.time(packets * self.costs.0))
    }
}

#[derive(Clone)]
struct Vote {
    world: Arc<World>,
    beside: ValidatorId,
    connections: Arc<Mutex<ValidatorSet>>,
    epoch: usize,
    winner: Option<ValidatorId>,
}

impl Vote {
    async fn connect(&self, validator: ValidatorId) {
        let (world, trip) = (&self.world, round_trip(self.beside, validator));
        world.count(self.epoch, |it| &mut it.calls);
        let accepted_at = world.send(validator, SYN) + trip;
        while timeout(RESEND, sleep_until(accepted_at)).await.is_err() {
            world.send(validator, SYN);
        }
        sleep_until(world.send(validator, HELLO)).await;
        let turn = world.machines[validator.index()].handshakes.lock().await;
        world.work(validator, world.costs.1).await;
        drop(turn);
        world.count(self.epoch, |it| &mut it.handshakes);
        sleep(trip).await;
        world.send(validator, FINISH);
        self.connections.lock().insert(validator);
    }

    async fn receipt(self, Ask { validator, .. }: Ask) -> bool {
        if self.needs_handshake(validator)
            && timeout(TIMEOUT, self.connect(validator)).await.is_err()
        {
            return false;
        }
        let world = self.world.clone();
        let packed = tokio::spawn(async move {
            sleep_until(world.send(validator, VOTE)).await;
            let _turn = world.machines[validator.index()].votes.lock().await;
            world.work(validator, world.costs.2).await;
        });
        _ = packed.await;
        sleep(ACKS + round_trip(self.beside, validator)).await;
        true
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

    fn ping(&self, validator: ValidatorId) -> BoxFuture<'static, ()> {
        let world = self.world.clone();
        let answered_at = world.send(validator, PING) + round_trip(self.beside, validator);
        Box::pin(async move {
            sleep_until(answered_at).await;
            world.unless_frozen(validator).await;
        })
    }

    fn needs_handshake(&self, validator: ValidatorId) -> bool {
        !self.connections.lock().contains(validator)
    }
}

/// Each client votes in each epoch as in the benchmark's waves, and keeps the connection that served it.
async fn play(crowd: u32, costs: Costs) -> [Wave; WAVES_MS.len()] {
    let world = Arc::new(World {
        crowd,
        costs,
        began_at: Instant::now(),
        machines: Default::default(),
        waves: Mutex::default(),
    });
    let client = |seed: u64| {
        let (experience, mut rng) = (newcomer(seed), SmallRng::seed_from_u64(!seed));
        experience.lock().enter(0, crowd);
        let (world, connections) = (world.clone(), Arc::default());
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
                connections: Arc::clone(&connections),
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
                    *vote.connections.lock() = ValidatorSet::of(winner);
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
async fn when_eight_freeze_at_a_crest_only_their_clients_need_a_handshake_and_votes_still_count() {
    for (crowd, costs) in [(400_000, FEW_PACKETS), (250_000, SLOW_PROCESSORS)] {
        let waves = play(crowd, costs).await;
        assert!(waves.iter().all(|it| it.late <= 0.001));
        assert!(waves[0].handshakes < 1.1 && waves[1].calls < 0.01);
        // The eight had 0.32 of the crowd.
        let failover = &waves[FAILURE..FAILURE + 3];
        assert!(failover.iter().map(|it| it.handshakes).sum::<f64>() < 0.5);
        assert!(waves[FAILURE..].iter().all(|it| it.calls < 0.6));
    }
}

/// The votes alone take the survivors 5 s, and their handshakes 2 s more.
#[tokio::test(start_paused = true)]
async fn a_crowd_that_is_somewhat_too_large_loses_a_few_votes_and_does_not_collapse() {
    let waves = play(500_000, FEW_PACKETS).await;
    assert!(waves.iter().any(|it| it.late > 0.001));
    assert!(waves.iter().all(|it| it.late < 0.1));
}
