//! Fully specified attack plans, which the search can mutate and `plans.toml` can store.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidemark_types::{Epoch, ValidatorId, ValidatorSet};

use super::Attack;
use crate::dice::Dice;

/// Validators whose indexes differ by this much share a region, in the simulator and the benchmark.
const REGIONS: usize = 8;

/// Who lies, which attacks they make, and how those are aimed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tactics {
    /// Which validators lie in the simulator, unless a run says otherwise. For real processes,
    /// `tidemark bench` chooses them.
    pub liars: ValidatorSet,
    /// The attacks of most of the liars.
    pub attacks: Vec<Attack>,
    /// How many of the liars, counting from the last, form a second crew.
    #[serde(default)]
    pub second_crew: usize,
    /// The attacks that the second crew makes instead.
    #[serde(default)]
    pub second_attacks: Vec<Attack>,
    /// In the simulator, they are honest until this epoch begins.
    #[serde(default)]
    pub from_epoch: Epoch,
    /// In the simulator, how many submitters' keys they hold, if not the usual 200.
    #[serde(default)]
    pub submitter_keys: Option<usize>,
    /// Whom the attacks target, and how they are timed.
    pub aim: Aim,
}

/// The parameters of the attacks: their targets and their timing. Each attack reads only those that
/// apply to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aim {
    /// The seed for an order of the honest validators, region by region. The first in that order
    /// are the confidants, and the last is the victim of attacks on a single validator.
    pub order: u32,
    /// How many more confidants there are than it takes to make a quorum with the liars.
    pub extra_confidants: i8,
    /// Whether each liar has different confidants, rather than all having the same.
    #[serde(default)]
    pub apart: bool,
    /// How long before the moment that matters, usually the cutoff, an attack begins.
    pub early_ms: u64,
    /// How long a message is held back.
    pub late_ms: u64,
    /// The time between two messages of a stream of junk.
    pub gap_ms: u64,
}

impl Tactics {
    pub(crate) const EVERYONE: ValidatorSet = ValidatorSet((1 << 25) - 1);
    /// Eight of 25 validators, one in each region.
    pub const SPREAD: ValidatorSet = ValidatorSet(0b1_0010_0100_1001_0010_0100_1000);

    /// The plans in `plans.toml`: each attack that once worked, and the winners of the search.
    pub fn named() -> &'static BTreeMap<String, Self> {
        static NAMED: LazyLock<BTreeMap<String, Tactics>> = LazyLock::new(|| {
            toml::from_str(include_str!("../../plans.toml")).expect("plans.toml is well formed")
        });
        &NAMED
    }

    /// The validator at which attacks on a single one are aimed, in a mesh of 25.
    pub fn victim(&self) -> ValidatorId {
        *self
            .aim
            .rank(Self::EVERYONE - self.liars)
            .last()
            .expect("some validator is honest")
    }

    /// The attacks of the liar that has `rank` others before it, out of `count`.
    pub(super) fn attacks(&self, rank: usize, count: usize) -> &[Attack] {
        if rank + self.second_crew < count {
            &self.attacks
        } else {
            &self.second_attacks
        }
    }
}

impl Aim {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            order: dice.roll(0..=9_999) as u32,
            extra_confidants: dice.pick(&[0, 0, 0, 0, -1, 1]),
            apart: dice.percent(20),
            early_ms: dice.magnitude(1_000),
            late_ms: dice.roll(50..=350),
            gap_ms: dice.roll(5..=100),
        }
    }

    pub(crate) fn rank(self, honest: ValidatorSet) -> Vec<ValidatorId> {
        let regions = Dice::new("regions", self.order).shuffled(0..REGIONS);
        let mut ranked = Vec::from(honest);
        ranked.sort_by_key(|validator| regions[validator.index() % REGIONS]);
        ranked
    }
}
