//! `--faulty K:HOW`: validators that are faulty for most of a run.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Player;
use crate::clock::sleep_until_ms;
use crate::workload::{Action, PlannedFault};

const SLOWEST_MS: u64 = 600;
/// The random generator's stream. It makes this choice independent of the workload's random
/// numbers, which come from the same seed.
const STREAM: u64 = u64::from_le_bytes(*b"  faulty");

/// How many validators are faulty, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Faulty {
    /// How many validators are faulty.
    pub count: usize,
    /// In what way they are faulty.
    pub how: How,
}

/// A way to be faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum How {
    /// Killed without warning.
    Crashed,
    /// Frozen with its connections open, so that peers notice only its silence.
    Frozen,
    /// Everything that it sends is delayed, by a random amount that is fixed for each validator.
    Slow,
    /// It runs `tidemark-liar`.
    Lying,
}

/// The validators that are faulty in one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Culprits {
    /// In what way they are faulty.
    pub how: How,
    /// Each faulty validator's index, and its delay. The delay is used only if they are slow.
    delays: BTreeMap<usize, Duration>,
}

/// When validators are faulty, in milliseconds since the load began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    /// When the fault begins.
    pub from_ms: u64,
    /// When it ends, if it does.
    pub until_ms: Option<u64>,
}

impl Faulty {
    /// Chooses the faulty validators among `size`: those `named`, or random ones if none is named.
    /// A seed chooses the same validators whatever the kind of fault.
    pub fn choose(self, size: usize, named: &[usize], seed: u64) -> Result<Culprits> {
        let Self { count, how } = self;
        ensure!(
            count <= size,
            "{count} of {size} validators can't be faulty"
        );
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(STREAM);
        let drawn = rand::seq::index::sample(&mut rng, size, count).into_vec();
        let chosen = if named.is_empty() { &drawn } else { named };
        let delay = |&index| {
            (
                index,
                Duration::from_millis(rng.random_range(1..=SLOWEST_MS)),
            )
        };
        let delays: BTreeMap<_, _> = chosen.iter().map(delay).collect();
        let fit = delays.len() == count && delays.keys().all(|&index| index < size);
        ensure!(
            fit,
            "name {count} different validators, from 0 to {}",
            size - 1
        );
        Ok(Culprits { how, delays })
    }
}

impl Culprits {
    /// Their indexes, in order.
    pub fn validators(&self) -> Vec<usize> {
        self.delays.keys().copied().collect()
    }
}

impl FromStr for Faulty {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let usage = "expected a count and one of crashed, frozen, slow or lying, as in 8:crashed";
        let (count, how) = text.split_once(':').context(usage)?;
        let how = How::from_str(how, false).map_err(|_| anyhow!(usage))?;
        Ok(Self {
            count: count.parse().context(usage)?,
            how,
        })
    }
}

impl Player<'_> {
    /// Makes these validators faulty for a spell, under a load that begins at `start_ms`.
    pub async fn afflict(&self, culprits: &Culprits, spell: Spell, start_ms: u64) -> Result<()> {
        self.set_faulty(culprits, true, start_ms + spell.from_ms)
            .await?;
        match spell.until_ms {
            Some(until_ms) => self.set_faulty(culprits, false, start_ms + until_ms).await,
            None => Ok(()),
        }
    }

    async fn set_faulty(&self, culprits: &Culprits, is_faulty: bool, at_ms: u64) -> Result<()> {
        let validators = culprits.validators();
        let action = match (culprits.how, is_faulty) {
            (How::Crashed, true) => Action::Kill { validators },
            (How::Crashed, false) => Action::Restart { validators },
            (How::Frozen, true) => Action::Pause { validators },
            (How::Frozen, false) => Action::Resume { validators },
            (How::Slow, _) => {
                let mut delays = culprits.delays.clone();
                delays.retain(|_, _| is_faulty);
                sleep_until_ms(at_ms).await;
                eprintln!("fault: slow {delays:?}");
                return self.change_links(|conditions| conditions.slow = delays);
            }
            // There is nothing to do here: each liar was told at its start in which epoch to begin.
            (How::Lying, _) => return Ok(()),
        };
        self.play(&[PlannedFault { at_ms: 0, action }], at_ms).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn named_validators_replace_the_draw_if_they_are_as_many_and_in_the_mesh() {
        let choose = |named| "2:frozen".parse::<Faulty>().unwrap().choose(7, named, 1);
        assert_eq!(choose(&[6, 0]).unwrap().validators(), [0, 6]);
        assert_eq!(choose(&[]).unwrap().validators().len(), 2);
        assert!(choose(&[1]).is_err() && choose(&[1, 1]).is_err() && choose(&[1, 7]).is_err());
    }
}
