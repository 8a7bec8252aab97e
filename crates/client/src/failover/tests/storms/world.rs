//! The field: its machines and faults, the waves that a crowd sends there, and what comes of them.
//!
//! A few thousand clients stand for the whole crowd, so each one's packets and work count many times over.
//! journal/storm-model.md has the source of each constant, and compares the results with the field's.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_types::ValidatorId;
use tokio::time::{Instant, sleep, sleep_until};

use super::super::mesh::{EPOCH, VALIDATORS, committee, ms};
use super::machine::{Machine, State};
use super::voter::Voter;
use crate::Options;

/// What a machine can do, once other tenants and its tunnel have had their shares.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub cores: f64,
    /// A second, each way.
    pub packets: f64,
}

pub const NEWER: Hardware = Hardware {
    cores: 2.5,
    packets: 54_000.0,
};
pub const OLDER: Hardware = Hardware {
    cores: 1.7,
    packets: 46_000.0,
};

/// What goes wrong, at the crest of the epoch [`FAILURE`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The 8 validators with the most connections freeze.
    Freeze,
    /// 8 are killed and a ninth freezes, which thaws as the third epoch from then begins.
    /// Until then, 40% of the clients send each vote again whenever the library has given it up.
    Outage,
}

pub const FAILURE: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Scene {
    pub crowd: u32,
    /// How many clients stand for it.
    pub played: u32,
    pub hardware: Hardware,
    pub fault: Fault,
    pub epochs: usize,
    /// When the wave of the epoch [`FAILURE`] begins. The others are drawn.
    pub wave_ms: u64,
    pub seed: u64,
}

/// One epoch's figures. Counts are for each client.
#[derive(Clone, Debug, Default)]
pub struct Wave {
    /// The shares of its votes that were packed by the cutoff, and that had a receipt by then.
    pub counted: f64,
    pub receipted: f64,
    /// The calls that began during it, and those of them that began together with another.
    pub calls: f64,
    pub calls_at_once: f64,
    pub handshakes: f64,
    pub evictions: f64,
    /// Into validators that run, and out of them.
    pub packets: f64,
    /// The share of the crowd whose validator failed during it.
    pub displaced: f64,
    /// For each vote, the time to its receipt since the wave began, and since it was sent.
    since_wave: Vec<Duration>,
    waits: Vec<Duration>,
}

pub struct World {
    pub scene: Scene,
    pub began_at: Instant,
    pub machines: Vec<Machine>,
    pub rng: Mutex<SmallRng>,
    waves: Mutex<Vec<Wave>>,
}

impl Scene {
    /// How many of the crowd each client stands for.
    pub fn weight(&self) -> u32 {
        self.crowd / self.played
    }

    /// Every client begins cold, and votes in each epoch as under the benchmark's `crowd`.
    pub fn play(self) -> Vec<Wave> {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let waves = runtime.block_on(async { World::new(self).play().await });
        let lines = waves.iter().zip(1..).map(|(it, n)| format!("\n@{n} {it}"));
        println!("{self:?}{}", String::from_iter(lines));
        waves
    }
}

impl World {
    fn new(scene: Scene) -> Arc<Self> {
        let mut rng = SmallRng::seed_from_u64(scene.seed);
        let machine = |id| Machine::new(id, &scene, &mut rng);
        Arc::new(Self {
            scene,
            began_at: Instant::now(),
            machines: committee().members().map(machine).collect(),
            rng: rng.into(),
            waves: vec![Wave::default(); scene.epochs].into(),
        })
    }

    pub fn age(&self) -> Duration {
        self.began_at.elapsed()
    }

    pub fn epoch(&self) -> usize {
        (self.age().as_millis() / EPOCH.as_millis()) as usize
    }

    pub fn cutoff(&self, epoch: usize) -> Instant {
        self.began_at + EPOCH * (epoch as u32 + 1)
    }

    /// Adds so much for one client to a figure of the present epoch.
    pub fn count(&self, amount: f64, figure: fn(&mut Wave) -> &mut f64) {
        if let Some(wave) = self.waves.lock().get_mut(self.epoch()) {
            *figure(wave) += amount / f64::from(self.scene.played);
        }
    }

    pub fn running(&self) -> impl Iterator<Item = &Machine> {
        (self.machines.iter()).filter(|it| it.state() == State::Running)
    }

    pub fn has_quorum(&self) -> bool {
        self.running().count() > 2 * committee().faults()
    }

    async fn play(self: Arc<Self>) -> Vec<Wave> {
        let Scene { seed, epochs, .. } = self.scene;
        let mut rng = SmallRng::seed_from_u64(!seed);
        let wave = |epoch| match (epoch, rng.random_range(1_000..=5_000)) {
            (FAILURE, _) => self.began_at + EPOCH * epoch as u32 + ms(self.scene.wave_ms),
            (_, drawn) => self.began_at + EPOCH * epoch as u32 + ms(drawn),
        };
        let waves = Vec::from_iter((0..epochs).map(wave));
        for id in committee().members() {
            let world = self.clone();
            tokio::spawn(async move { world.machines[id.index()].run(&world).await });
        }
        if let Some(&wave) = waves.get(FAILURE) {
            tokio::spawn(self.clone().fail(wave + ms(500)));
        }

        let zipf = WeightedIndex::new((1..=VALIDATORS).map(|it| 1.0 / f64::from(it))).unwrap();
        let mut votes = Vec::new();
        for _ in 0..self.scene.played {
            let beside = ValidatorId(rng.sample(&zipf) as u8);
            let voter = Voter::new(self.clone(), beside, rng.random());
            let resends = self.scene.fault == Fault::Outage && rng.random_bool(0.4);
            for (epoch, &wave) in waves.iter().enumerate() {
                let within = if rng.random_bool(0.6) {
                    0..1_000
                } else {
                    1_000..3_000
                };
                let at = wave + ms(rng.random_range(within));
                let vote = self.clone().vote(voter.clone(), epoch, [wave, at], resends);
                votes.push(tokio::spawn(vote));
            }
        }
        join_all(votes).await;
        self.waves.lock().clone()
    }

    async fn vote(
        self: Arc<Self>,
        voter: Arc<Voter>,
        epoch: usize,
        [wave, at]: [Instant; 2],
        resends: bool,
    ) {
        sleep_until(at).await;
        let (ballot, mut again_at) = (Arc::default(), at);
        let is_served = loop {
            let is_served = voter.vote(epoch, &ballot).await;
            again_at += Options::default().patience;
            if is_served || !resends || again_at > self.cutoff(FAILURE + 3) {
                break is_served;
            }
            sleep_until(again_at).await;
        };
        if is_served && self.epoch() == epoch {
            self.count(1.0, |it| &mut it.receipted);
        }
        let figures = &mut self.waves.lock()[epoch];
        let since = |at: Instant| {
            if is_served {
                at.elapsed()
            } else {
                Duration::MAX
            }
        };
        figures.since_wave.push(since(wave));
        figures.waits.push(since(at));
    }

    async fn fail(self: Arc<Self>, crest: Instant) {
        sleep_until(crest).await;
        let mut machines = Vec::from_iter(&self.machines);
        let fail = |machine: &Machine, state| {
            self.count(machine.voters() as f64, |it| &mut it.displaced);
            machine.set(state);
        };
        match self.scene.fault {
            Fault::Freeze => {
                machines.sort_by_key(|it| std::cmp::Reverse(it.voters()));
                machines[..8].iter().for_each(|it| fail(it, State::Frozen));
            }
            Fault::Outage => {
                machines[..8].iter().for_each(|it| fail(it, State::Dead));
                fail(machines[8], State::Frozen);
                sleep(self.cutoff(FAILURE + 2) - crest).await;
                machines[8].set(State::Running);
            }
        }
    }
}

impl Wave {
    /// The seconds within which this share of all votes had a receipt, if they ever did.
    fn within(times: &[Duration], share: f64) -> f64 {
        let mut times = times.to_vec();
        times.sort();
        let time = times[(share * times.len() as f64) as usize];
        if time == Duration::MAX {
            f64::INFINITY
        } else {
            time.as_secs_f64()
        }
    }

    /// From the wave's first vote until 97% have receipts.
    pub fn seconds(&self) -> f64 {
        Self::within(&self.since_wave, 0.97)
    }
}

impl fmt::Display for Wave {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99] = [0.5, 0.99].map(|it| Self::within(&self.waits, it));
        let Self {
            counted,
            receipted,
            calls,
            calls_at_once,
            handshakes,
            evictions,
            packets,
            displaced,
            ..
        } = self;
        write!(f, "counted {counted:.4} receipted {receipted:.4} ")?;
        write!(f, "97% {:.1} p50 {p50:.1} p99 {p99:.1} ", self.seconds())?;
        write!(
            f,
            "calls {calls:.2} at once {calls_at_once:.2} handshakes {handshakes:.2} "
        )?;
        write!(
            f,
            "evictions {evictions:.2} packets {packets:.1} displaced {displaced:.2}"
        )
    }
}
