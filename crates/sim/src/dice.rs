//! The simulator's seeded random numbers. Every random choice comes from here, so a run can be
//! repeated exactly.

use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Hash, ValidatorId, ValidatorSet};

/// A stream of random choices, determined by a purpose and a seed.
pub(crate) struct Dice(ChaCha8Rng);

impl Dice {
    /// Each part of a run has its own stream, so that a change to one part does not alter the
    /// others' random choices.
    pub fn new(purpose: &str, seed: impl BorshSerialize) -> Self {
        Self(ChaCha8Rng::from_seed(Hash::tagged(purpose, &seed).0))
    }

    pub fn roll(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// A number up to `most`, of which every order of magnitude is as likely as any other.
    pub fn magnitude(&mut self, most: u64) -> u64 {
        let bits = self.roll(0..=most.max(1).ilog2().into());
        self.roll(most >> bits >> 1..=most >> bits)
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.roll(1..=100) <= chance
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.0.random_range(0..choices.len())].clone()
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        items.shuffle(&mut self.0);
        items
    }

    pub fn one_of(&mut self, set: ValidatorSet) -> ValidatorId {
        self.pick(&Vec::from(set))
    }

    /// `count` members of the set, or all if it has no more.
    pub fn some_of(&mut self, set: ValidatorSet, count: usize) -> ValidatorSet {
        self.shuffled(set.iter()).into_iter().take(count).collect()
    }

    /// At least one member of the set, and at most `most`.
    pub fn up_to(&mut self, set: ValidatorSet, most: usize) -> ValidatorSet {
        let count = self.roll(1..=most as u64);
        self.some_of(set, count as usize)
    }
}
