//! A model of the lag from cutoff to anchor log: the real subset among 25 validators, on the round
//! trips of `data/world-rtt.csv`, with no payloads. To see the figures:
//! `cargo test -p tidemark-protocol latency -- --nocapture`

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use super::{
    Founders,
    mesh::{Conduct, Mesh, Network, Time},
};

const GRACE: Time = 50;
const PER_MESSAGE: Time = 2;
const RUNS: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Crashed,
    /// Each sends up to 600 ms late, by its own draw.
    Slow,
    /// Each is slow to seal, shows itself to half the mesh, and tells everyone what they said.
    Splitting,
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

/// One epoch's lag, and the ballots sent for each honest validator.
fn lag(founders: &Founders, seed: u64, count: usize, trouble: Trouble) -> (Time, usize) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let committee = founders.genesis.committee();
    let mut drawn: Vec<_> = committee.members().collect();
    drawn.shuffle(rng);
    let faulty: ValidatorSet = drawn.into_iter().take(count).collect();
    let mut world = World::new(committee.size());
    if trouble == Trouble::Slow {
        faulty.iter().for_each(|id| world.lateness[id.index()] = rng.random_range(0..600));
    }
    let honest =
        committee.everyone() - if trouble == Trouble::Slow { ValidatorSet::EMPTY } else { faulty };
    let closes: Vec<_> = honest.iter().map(|id| (id, 0)).collect();

    let mut mesh = Mesh::new(founders, Epoch(seed), committee.members().collect(), world.clone());
    for id in committee.members() {
        let closed = world.arrivals(&closes, id);
        let all_closed = closed.get(committee.size() - 1).copied().unwrap_or(Time::MAX);
        let seals = all_closed.min(closed[committee.quorum() - 1] + GRACE);
        if honest.contains(id) {
            mesh.join(id, Conduct::Honest, seals, &[]);
        } else if trouble == Trouble::Splitting {
            let audience = ValidatorSet(rng.random()) | faulty;
            mesh.join(id, Conduct::Twin(audience), seals + rng.random_range(0..600), &[]);
            mesh.join(id, Conduct::Mirror, 100_000, &[]);
        }
    }
    let outcome = mesh.run();
    let signatures = mesh.signatures(&outcome);
    let anchored = |id| {
        world.arrivals(&signatures, id)[committee.quorum() - 1] + world.hop(id, ValidatorId(0))
    };
    (honest.iter().map(anchored).min().unwrap(), mesh.ballots / honest.len())
}

#[test]
fn no_kind_of_trouble_holds_an_epoch_for_six_seconds() {
    use Trouble::{Crashed, Slow, Splitting};
    let founders = Founders::new(25);
    for (count, trouble) in [(0, Crashed), (8, Crashed), (1, Slow), (8, Slow), (8, Splitting)] {
        let mut runs: Vec<_> = (0..RUNS).map(|seed| lag(&founders, seed, count, trouble)).collect();
        runs.sort_unstable();
        let ((median, ballots), (worst, _)) = (runs[runs.len() / 2], runs[runs.len() - 1]);
        println!("{count} {trouble:?}: median {median} ms ({ballots} ballots), worst {worst} ms");
        assert!(worst < 6000);
    }
}
