//! The lag over hundreds of epochs, against eight liars who study each favourite before they attack.
//! To see the figures: `cargo test -p tidemark-protocol patient -- --nocapture`

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Epoch, Schedule, ValidatorId, ValidatorSet};

use super::Founders;
use super::mesh::Time;
use super::plot::{Plan, Plot, answering};
use super::world::{Played, World, in_parallel, median_and_worst};
use crate::subset::order::fair_lag_ms;
use crate::subset::{Hint, Order};

const EPOCHS: u64 = 300;
/// How many plans the liars rehearse against each favourite.
const REHEARSALS: usize = 60;

/// What a liar does when it is the favourite. An honest favourite always meets their worst plan.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Strategy {
    /// It makes the epoch as slow as it can.
    Burn,
    /// It is as slow as it can be while staying the favourite.
    Squat,
}

struct Attacker {
    founders: Founders,
    liars: ValidatorSet,
    /// For each favourite, the plans that were rehearsed and how they went, the slowest last.
    rehearsed: Vec<Vec<(Plan, Played)>>,
}

impl Attacker {
    fn new(liars: [u8; 8]) -> Self {
        let (founders, liars) = (
            Founders::new(25),
            liars.into_iter().map(ValidatorId).collect(),
        );
        let members = Vec::from_iter(founders.genesis.committee().members());
        let rehearsed = in_parallel(&members, |favourite| rehearse(&founders, liars, *favourite));
        Self {
            founders,
            liars,
            rehearsed,
        }
    }

    fn plan(&self, strategy: Strategy, order: &Order, fair_lag_ms: u32) -> Plan {
        let committee = self.founders.genesis.committee();
        let (favourite, honest) = (order.validators[0], committee.everyone() - self.liars);
        let best_rival_ms = honest
            .iter()
            .map(|id| order.handicaps_ms[id.index()])
            .min()
            .unwrap();
        let keeps_seat = |played: &Played| {
            let mut reports = Vec::from_iter(played.finals.values().copied());
            reports.sort_unstable();
            played.outcome.skipped.is_empty()
                && reports[committee.faults()] <= fair_lag_ms.max(best_rival_ms).into()
        };
        let squats = strategy == Strategy::Squat && self.liars.contains(favourite);
        let plans = &self.rehearsed[favourite.index()];
        let chosen = plans
            .iter()
            .rfind(|(_, played)| !squats || keeps_seat(played));
        chosen.unwrap_or(&plans[0]).0.clone()
    }

    /// What a digest says of the `last` epoch. Liars praise their own and slander the rest.
    fn hint(&self, world: &World, owner: ValidatorId, last: &Played) -> Hint {
        let answering = answering(
            self.founders.genesis.committee(),
            self.liars,
            last.favourite,
        );
        let (lag_ms, distance_ms) = if self.liars.contains(last.favourite) {
            (0, u32::MAX)
        } else {
            (u32::MAX, 1)
        };
        let lie = Hint {
            favourite: Some(last.favourite),
            lag_ms,
            distance_ms,
        };
        world.hint(owner, last, answering).unwrap_or(lie)
    }

    /// Plays from genesis, and returns each epoch's lag.
    fn lags(&self, strategy: Strategy) -> Vec<Time> {
        let Self {
            founders, liars, ..
        } = self;
        let committee = founders.genesis.committee();
        let (world, honest) = (World::new(committee), committee.everyone() - *liars);
        let mut distances = Vec::from_iter(honest.iter().map(|id| world.distance(id, honest)));
        distances.sort_unstable();
        let fair_lag_ms = fair_lag_ms(distances[committee.faults()] as u32);

        let mut order = Order::from(&Schedule::at_genesis(&founders.genesis));
        let mut last = None;
        let play = |epoch| {
            let plan = self.plan(strategy, &order, fair_lag_ms);
            let played = Plot::play(founders, Epoch(epoch), &order.validators, *liars, plan);
            let hint = |(owner, _): &(_, _)| last.as_ref().map(|it| self.hint(&world, *owner, it));
            let hints = played
                .outcome
                .digests
                .iter()
                .map(hint)
                .map(Option::unwrap_or_default);
            order = played
                .outcome
                .next_order(order.clone(), &Vec::from_iter(hints), committee);
            last.insert(played).lag
        };
        (0..EPOCHS).map(play).collect()
    }
}

/// Tries plans at random, and then variations on the slowest so far.
fn rehearse(
    founders: &Founders,
    liars: ValidatorSet,
    favourite: ValidatorId,
) -> Vec<(Plan, Played)> {
    let mut order = Vec::from_iter(founders.genesis.committee().members());
    order.sort_by_key(|id| (*id != favourite, liars.contains(*id)));
    let play = |plan: Plan| {
        (
            plan.clone(),
            Plot::play(founders, Epoch(0), &order, liars, plan),
        )
    };
    let (rng, is_lying) = (
        &mut ChaCha8Rng::seed_from_u64(favourite.0.into()),
        liars.contains(favourite),
    );

    let confidants = founders.genesis.committee().everyone();
    let merely_late = |at| Plan {
        at,
        confidants,
        is_secret: false,
        ..Plan::SILENCE
    };
    let late = (0..1500).step_by(50).filter(|_| is_lying).map(merely_late);
    let mut tried = Vec::from_iter(late.chain([Plan::SILENCE]).map(play));
    for rehearsal in 0..REHEARSALS {
        let (slowest, _) = tried.iter().max_by_key(|(_, played)| played.lag).unwrap();
        let is_exploring = rehearsal < REHEARSALS / 2;
        tried.push(play(if is_exploring {
            Plan::draw(rng, is_lying)
        } else {
            slowest.vary(rng, is_lying)
        }));
    }
    tried.sort_by_key(|(_, played)| played.lag);
    tried
}

fn check(liars: [u8; 8]) {
    let attacker = Attacker::new(liars);
    in_parallel(&[Strategy::Burn, Strategy::Squat], |strategy| {
        let lags = attacker.lags(*strategy);
        let ((median, worst), (early, _)) =
            (median_and_worst(&lags), median_and_worst(&lags[..25]));
        let slow = lags.iter().filter(|lag| **lag > 2000).count();
        println!(
            "liars {liars:?}, {strategy:?}: median {median} ms ({early} in the first 25 epochs), \
             worst {worst} ms, {slow} epochs over 2 s"
        );
        // How slow the slowest epoch is depends on the coins. How many are slow depends on the order.
        assert!(median <= 1000 && slow <= 12);
    });
}

#[test]
fn liars_in_every_region_cannot_set_the_pace() {
    check([3, 6, 9, 12, 15, 18, 21, 24]);
}

#[test]
fn liars_at_the_head_of_the_order_cannot_set_the_pace() {
    check([0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn liars_who_hold_the_best_places_cannot_set_the_pace() {
    check([0, 1, 3, 8, 9, 16, 17, 24]);
}
