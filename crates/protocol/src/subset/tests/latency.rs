//! A model of the lag from cutoff to anchor log: the real subset among 25 validators, on the round
//! trips of `data/world-rtt.csv`, with no payloads. To see the figures:
//! `cargo test -p tidemark-protocol latency -- --nocapture`

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use super::Founders;
use super::mesh::{Conduct, Mesh, Network, Time};

const GRACE: Time = 50;
const PER_MESSAGE: Time = 2;
/// A sample, to catch a step gained or lost. `journal/common-subset.md` has the tails of 400.
const RUNS: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Crashed,
    /// Each sends up to 600 ms late, by its own draw.
    Slow,
    /// Each ignores a quarter of the mesh and tells everyone what they said. As the favourite it
    /// is also up to 400 ms late.
    Splitting,
    /// Each behaves until it is the favourite, and then splits.
    TakingTurns,
}

#[derive(Clone)]
struct World {
    round_trips: Vec<Vec<Time>>,
    /// By sender.
    lateness: Vec<Time>,
}

impl World {
    fn new(size: usize) -> Self {
        let row = |line: &str| line.split(',').skip(1).map(|ms| ms.parse().unwrap()).collect();
        let table = include_str!("../../../../../data/world-rtt.csv");
        Self { round_trips: table.lines().skip(1).map(row).collect(), lateness: vec![0; size] }
    }

    fn hop(&self, from: ValidatorId, to: ValidatorId) -> Time {
        let region = |validator: ValidatorId| validator.index() % self.round_trips.len();
        self.round_trips[region(from)][region(to)] / 2 + PER_MESSAGE + self.lateness[from.index()]
    }

    /// When what each validator sent at its time reaches `to`, earliest first.
    fn arrivals(&self, sent: &[(ValidatorId, Time)], to: ValidatorId) -> Vec<Time> {
        let mut times: Vec<_> = sent.iter().map(|(from, at)| at + self.hop(*from, to)).collect();
        times.sort_unstable();
        times
    }
}

impl Network for World {
    fn delay(&mut self, _: Time, from: ValidatorId, to: ValidatorId) -> Option<Time> {
        Some(self.hop(from, to))
    }
}

/// Which validators are faulty, and how, from one epoch to the next.
struct Run<'a> {
    founders: &'a Founders,
    rng: ChaCha8Rng,
    world: World,
    trouble: Trouble,
    faulty: ValidatorSet,
    order: Vec<ValidatorId>,
    hints: Vec<ValidatorSet>,
}

impl<'a> Run<'a> {
    /// `count` validators are drawn to be faulty. The favourite is among them if `favourite` says so.
    fn new(
        founders: &'a Founders,
        seed: u64,
        count: usize,
        trouble: Trouble,
        favourite: bool,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let order: Vec<_> = founders.genesis.committee().members().collect();
        let mut drawn = order.clone();
        drawn[1..].shuffle(&mut rng);
        let faulty: ValidatorSet =
            drawn.into_iter().skip(usize::from(!favourite)).take(count).collect();
        let mut world = World::new(order.len());
        if trouble == Trouble::Slow {
            faulty.iter().for_each(|id| world.lateness[id.index()] = rng.random_range(0..600));
        }
        Self { founders, rng, world, trouble, faulty, order, hints: Vec::new() }
    }

    /// Plays an epoch. Returns its lag, and how many ballots each validator had sent by then.
    fn epoch(&mut self) -> (Time, usize) {
        let Self { founders, rng, world, trouble, faulty, order, hints } = self;
        let committee = founders.genesis.committee();
        let unruly = match trouble {
            Trouble::Slow => ValidatorSet::EMPTY,
            Trouble::Crashed | Trouble::Splitting => *faulty,
            Trouble::TakingTurns => *faulty & ValidatorSet::of(order[0]),
        };
        let honest = committee.everyone() - unruly;
        if *trouble != Trouble::Slow {
            world.lateness.fill(0);
            if unruly.contains(order[0]) {
                world.lateness[order[0].index()] = rng.random_range(0..400);
            }
        }
        let closes: Vec<_> = honest.iter().map(|id| (id, 0)).collect();
        let mut mesh = Mesh::new(founders, Epoch(rng.random()), order.clone(), world.clone());
        for id in committee.members() {
            let closed = world.arrivals(&closes, id);
            let all_closed = closed.get(committee.size() - 1).copied().unwrap_or(Time::MAX);
            let seals = all_closed.min(closed[committee.quorum() - 1] + GRACE);
            if honest.contains(id) {
                mesh.join(id, Conduct::Honest, [seals, 0], &[]);
            } else if *trouble != Trouble::Crashed {
                let audience = ValidatorSet(rng.random::<u128>() | rng.random::<u128>()) | *faulty;
                mesh.join(id, Conduct::Twin(audience), [seals, 0], &[]);
                mesh.join(id, Conduct::Mirror, [seals, 0], &[]);
            }
        }
        let outcome = mesh.run();
        *order = outcome.next_order(order, hints, committee);
        *hints = mesh.hints(&outcome);

        let signatures = mesh.signatures(&outcome);
        let anchored = |id| {
            world.arrivals(&signatures, id)[committee.quorum() - 1] + world.hop(id, ValidatorId(0))
        };
        let lag = honest.iter().map(anchored).min().unwrap();
        (lag, mesh.ballots.iter().filter(|sent| **sent < lag).count() / honest.len())
    }
}

/// Prints the lags of the first three epochs of a trouble, and returns the worst of each.
fn worst_lags(count: usize, trouble: Trouble, favourite: bool) -> [Time; 3] {
    let founders = Founders::new(25);
    let mut runs: Vec<_> =
        (0..RUNS).map(|seed| Run::new(&founders, seed, count, trouble, favourite)).collect();
    [0, 1, 2].map(|epoch| {
        let mut lags: Vec<_> = runs.iter_mut().map(Run::epoch).collect();
        lags.sort_unstable();
        let ((median, ballots), (worst, _)) = (lags[lags.len() / 2], lags[lags.len() - 1]);
        println!(
            "{count} {trouble:?}, favourite among them: {favourite}, epoch {epoch}: \
             median {median} ms ({ballots} ballots), worst {worst} ms"
        );
        worst
    })
}

#[test]
fn with_all_up_the_lag_is_half_a_second() {
    assert!(worst_lags(0, Trouble::Crashed, false).iter().all(|lag| *lag < 500));
}

#[test]
fn eight_faulty_validators_cannot_slow_a_sound_favourite_much() {
    for trouble in [Trouble::Crashed, Trouble::Slow, Trouble::Splitting] {
        assert!(worst_lags(8, trouble, false).iter().all(|lag| *lag < 800));
    }
}

#[test]
fn a_crashed_favourite_costs_one_epoch_and_no_round_of_voting() {
    let [first, second, _] = worst_lags(8, Trouble::Crashed, true);
    assert!(first < 1200 && second < 900);
}

#[test]
fn a_slow_favourite_has_lost_its_seat_after_two_epochs() {
    for count in [1, 8] {
        let [first, second, third] = worst_lags(count, Trouble::Slow, true);
        assert!(first.max(second) < 2000 && third < 900);
    }
}

#[test]
fn a_lying_favourite_does_not_hold_up_an_epoch_for_long() {
    for trouble in [Trouble::Splitting, Trouble::TakingTurns] {
        assert!(worst_lags(8, trouble, true).iter().all(|lag| *lag < 2000));
    }
}
