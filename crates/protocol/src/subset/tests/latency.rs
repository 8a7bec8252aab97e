//! The lag of the first epochs after validators become faulty. To see the figures:
//! `cargo test -p tidemark-protocol latency -- --nocapture`

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Epoch, Schedule, ValidatorSet};

use super::Founders;
use super::mesh::{Conduct, Mesh, Time};
use super::world::{Played, World, in_parallel, median_and_worst};
use crate::subset::{Hint, Order, patience_ms};

/// How many times it is drawn who is faulty, and how.
const RUNS: u64 = 400;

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

/// Whether the first epoch's favourite is one of the faulty.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Favourite {
    Sound,
    Faulty,
}

/// Which validators are faulty, and how, from one epoch to the next.
struct Run<'a> {
    founders: &'a Founders,
    rng: ChaCha8Rng,
    world: World,
    trouble: Trouble,
    faulty: ValidatorSet,
    order: Order,
    last: Option<Played>,
}

impl<'a> Run<'a> {
    /// `count` validators are drawn to be faulty.
    fn new(
        founders: &'a Founders,
        seed: u64,
        count: usize,
        trouble: Trouble,
        favourite: Favourite,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let order = Order::from(&Schedule::at_genesis(&founders.genesis));
        let mut drawn = order.validators.clone();
        drawn[1..].shuffle(&mut rng);
        let spared = usize::from(favourite == Favourite::Sound);
        let faulty: ValidatorSet = drawn.into_iter().skip(spared).take(count).collect();
        let mut world = World::new(founders.genesis.committee());
        if trouble == Trouble::Slow {
            faulty
                .iter()
                .for_each(|id| world.lateness[id.index()] = rng.random_range(0..600));
        }
        Self {
            founders,
            rng,
            world,
            trouble,
            faulty,
            order,
            last: None,
        }
    }

    /// Plays an epoch, and returns its lag.
    fn epoch(&mut self) -> Time {
        let Self {
            founders,
            rng,
            world,
            trouble,
            faulty,
            order,
            last,
        } = self;
        let favourite = order.validators[0];
        let committee = founders.genesis.committee();
        let unruly = match trouble {
            Trouble::Slow => ValidatorSet::EMPTY,
            Trouble::Crashed | Trouble::Splitting => *faulty,
            Trouble::TakingTurns => *faulty & ValidatorSet::of(favourite),
        };
        let honest = committee.everyone() - unruly;
        if *trouble != Trouble::Slow {
            world.lateness.fill(0);
            if unruly.contains(favourite) {
                world.lateness[favourite.index()] = rng.random_range(0..400);
            }
        }
        let reachable = if *trouble == Trouble::Crashed {
            honest
        } else {
            committee.everyone()
        };
        let mut mesh = Mesh::new(
            founders,
            Epoch(rng.random()),
            order.validators.clone(),
            world.clone(),
        );
        for id in committee.members() {
            let seals = world.seals(id, honest);
            if honest.contains(id) {
                mesh.join(id, Conduct::Honest, [seals, 0], &[]);
                mesh.wait_for(reachable, patience_ms(world.distance(id, honest)));
            } else if *trouble != Trouble::Crashed {
                let audience = ValidatorSet(rng.random::<u128>() | rng.random::<u128>()) | *faulty;
                mesh.join(id, Conduct::Twin(audience), [seals, 0], &[]);
                mesh.join(id, Conduct::Mirror, [seals, 0], &[]);
            }
        }
        let played = world.play(&mut mesh, favourite);

        let slander = |last: &Played| Hint {
            favourite: Some(last.favourite).filter(|it| !faulty.contains(*it)),
            lag_ms: u32::MAX,
            distance_ms: 1,
        };
        let hint = |id, last| {
            world
                .hint(id, last, honest)
                .unwrap_or_else(|| slander(last))
        };
        let owners = played.outcome.digests.iter().map(|(owner, _)| *owner);
        let hints = owners.map(|id| last.as_ref().map(|last| hint(id, last)).unwrap_or_default());
        *order = played
            .outcome
            .next_order(order.clone(), &Vec::from_iter(hints), committee);
        last.insert(played).lag
    }
}

/// Prints the lags of the first three epochs of a trouble, and returns the worst of each.
fn worst_lags(count: usize, trouble: Trouble, favourite: Favourite) -> [Time; 3] {
    let founders = Founders::new(25);
    let draws = if count == 0 { 0..1 } else { 0..RUNS };
    let runs = in_parallel(&Vec::from_iter(draws), |seed| {
        let mut run = Run::new(&founders, *seed, count, trouble, favourite);
        [(); 3].map(|()| run.epoch())
    });
    [0, 1, 2].map(|epoch| {
        let (median, worst) = median_and_worst(&Vec::from_iter(runs.iter().map(|it| it[epoch])));
        println!(
            "{count} {trouble:?}, favourite {favourite:?}, epoch {epoch}: \
             median {median} ms, worst {worst} ms"
        );
        worst
    })
}

#[test]
fn with_all_up_the_lag_is_half_a_second() {
    assert!(
        worst_lags(0, Trouble::Crashed, Favourite::Sound)
            .iter()
            .all(|lag| *lag < 500)
    );
}

#[test]
fn eight_faulty_validators_cannot_slow_a_sound_favourite_much() {
    for trouble in [Trouble::Crashed, Trouble::Slow, Trouble::Splitting] {
        assert!(
            worst_lags(8, trouble, Favourite::Sound)
                .iter()
                .all(|lag| *lag < 800)
        );
    }
}

#[test]
fn a_crashed_favourite_costs_one_epoch_and_no_round_of_voting() {
    let [first, second, _] = worst_lags(8, Trouble::Crashed, Favourite::Faulty);
    assert!(first < 1200 && second < 900);
}

#[test]
fn a_slow_favourite_has_lost_its_seat_after_two_epochs() {
    for count in [1, 8] {
        let [first, second, third] = worst_lags(count, Trouble::Slow, Favourite::Faulty);
        assert!(first.max(second) < 2000 && third < 900);
    }
}

#[test]
fn a_lying_favourite_does_not_hold_up_an_epoch_for_long() {
    for trouble in [Trouble::Splitting, Trouble::TakingTurns] {
        assert!(
            worst_lags(8, trouble, Favourite::Faulty)
                .iter()
                .all(|lag| *lag < 2000)
        );
    }
}
