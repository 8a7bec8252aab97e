//! Random runs that combine lying validators, restarts and a hostile network. A failure names its
//! epoch, which is also the seed that reproduces it.

use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use super::Founders;
use super::mesh::{Conduct, Mesh, Network, Time};
use crate::Mark;

/// Keeps validators apart. Its cuts are one-way and keep moving, and its delays are wildly uneven.
struct Storm {
    rng: ChaCha8Rng,
    loss: f64,
    liars: ValidatorSet,
    /// From then on nothing is heard from the liars, so nothing may rest on what they once said.
    liars_leave: Time,
    /// What is sent from the first set to the second is held until the time given.
    cut: (ValidatorSet, ValidatorSet, Time),
}

impl Network for Storm {
    fn delay(&mut self, now: Time, from: ValidatorId, to: ValidatorId) -> Option<Time> {
        let rng = &mut self.rng;
        if self.liars.contains(from) {
            return (now < self.liars_leave).then(|| rng.random_range(1..10));
        }
        if now >= self.cut.2 {
            let sides = [(); 2].map(|()| ValidatorSet(rng.random()));
            self.cut = (sides[0], sides[1], now + rng.random_range(1..200));
        }
        let (senders, receivers, heals) = self.cut;
        let held = if senders.contains(from) && receivers.contains(to) {
            heals - now
        } else {
            0
        };
        (!rng.random_bool(self.loss)).then(|| held + (1 << rng.random_range(0..8)))
    }
}

/// Plays one epoch, and returns whether anyone signed two batches, and the rare paths taken.
fn play(founders: &Founders, seed: u64) -> (bool, Vec<Mark>) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let moods = &mut ChaCha8Rng::seed_from_u64(!seed);
    let committee = founders.genesis.committee();
    let mut order: Vec<_> = committee.members().collect();
    order.shuffle(rng);
    let liars: ValidatorSet = order.iter().copied().take(committee.faults()).collect();
    if rng.random() {
        order.shuffle(rng);
    }
    let storm = Storm {
        rng: ChaCha8Rng::from_rng(rng),
        loss: if rng.random() { 0.0 } else { 0.2 },
        liars,
        liars_leave: if rng.random() {
            Time::MAX
        } else {
            rng.random_range(0..1500)
        },
        cut: Default::default(),
    };
    let blackout = rng.random_bool(0.3).then(|| rng.random_range(0..1500));
    let mut mesh = Mesh::new(founders, Epoch(seed), order, storm);
    for id in committee.members() {
        let mut restarts = Vec::from_iter(blackout);
        restarts.extend(rng.random_bool(0.3).then(|| rng.random_range(0..2500)));
        let side = ValidatorSet(rng.random());
        let conducts = match liars.contains(id).then(|| rng.random_range(0..8)) {
            None => vec![Conduct::Honest],
            Some(0) => vec![],
            Some(1) => vec![Conduct::Twin(side)],
            Some(2 | 3) => vec![Conduct::Mirror],
            Some(4 | 5) => vec![Conduct::Mirror, Conduct::Twin(side)],
            Some(_) => vec![
                Conduct::Twin(side),
                Conduct::Twin(committee.everyone() - side),
            ],
        };
        for conduct in conducts {
            let ranks = if rng.random_bool(0.2) {
                rng.random_range(0..1500)
            } else {
                0
            };
            mesh.join(id, conduct, [rng.random_range(0..500), ranks], &restarts);
            // These draws come from a generator of their own, so that they change no other.
            mesh.wait_for(ValidatorSet(moods.random()), moods.random_range(0..4) * 400);
        }
    }
    mesh.run();
    (mesh.signed_twice(), mesh.marks)
}

fn play_all(size: u32, seeds: Range<u64>) -> Vec<(bool, Vec<Mark>)> {
    let founders = Founders::new(size);
    seeds.map(|seed| play(&founders, seed)).collect()
}

#[test]
fn four_validators_agree_through_every_rare_path() {
    use Mark::{
        BadCoinShare, FavouriteSkipped, LateBvalRelay, PickAbandoned, ReadyAmplified, RealCoin,
    };
    let runs = play_all(4, 0..12_000);
    assert!(runs.iter().any(|(signed_twice, _)| *signed_twice));
    for mark in [
        ReadyAmplified,
        PickAbandoned,
        FavouriteSkipped,
        LateBvalRelay,
        RealCoin,
        BadCoinShare,
    ] {
        assert!(
            runs.iter().any(|(_, marks)| marks.contains(&mark)),
            "no run reached {mark:?}"
        );
    }
}

#[test]
fn validators_agree_where_a_quorum_is_more_than_two_f_plus_one() {
    play_all(5, 0..500);
    play_all(6, 0..500);
}

#[test]
fn seven_validators_agree_despite_two_liars() {
    play_all(7, 0..1000);
}

#[test]
fn large_meshes_agree() {
    play_all(25, 0..10);
    play_all(100, 0..1);
}
