//! `--faulty K:HOW`: validators that are faulty for the whole run.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Player;
use crate::clock::sleep_until_ms;
use crate::workload::{Action, Fault};

const SLOWEST_MS: u64 = 600;
/// Keeps this draw apart from the workload's, which has the same seed.
const STREAM: u64 = u64::from_le_bytes(*b"  faulty");

/// How many validators are faulty, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Faulty {
    /// How many.
    pub count: usize,
    /// How.
    pub how: How,
}

/// A way to be faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum How {
    /// Killed, and never restarted.
    Crashed,
    /// Everything it sends is late, by its own draw.
    Slow,
    /// It runs `tidemark-liar`.
    Lying,
}

impl Faulty {
    /// Which of `size` validators they are. One seed picks the same ones for every way.
    pub fn validators(self, size: usize, seed: u64) -> Vec<usize> {
        let mut drawn: Vec<_> = self.draw(size, seed).map(|(validator, _)| validator).collect();
        drawn.sort_unstable();
        drawn
    }

    fn draw(self, size: usize, seed: u64) -> impl Iterator<Item = (usize, Duration)> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(STREAM);
        let validators = rand::seq::index::sample(&mut rng, size, self.count).into_iter();
        validators.map(move |v| (v, Duration::from_millis(rng.random_range(1..=SLOWEST_MS))))
    }
}

impl FromStr for Faulty {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let usage = "expected a count and one of crashed, slow or lying, as in 8:crashed";
        let (count, how) = text.split_once(':').context(usage)?;
        let how = How::from_str(how, false).map_err(|_| anyhow!(usage))?;
        Ok(Self { count: count.parse().context(usage)?, how })
    }
}

impl Player<'_> {
    /// Makes these validators faulty at `at_ms`, for good.
    pub async fn afflict(&self, faulty: Faulty, at_ms: u64) -> Result<()> {
        let size = self.mesh.network.size();
        match faulty.how {
            How::Crashed => {
                let action = Action::Kill { validators: faulty.validators(size, self.seed) };
                self.play(&[Fault { at_ms: 0, action }], at_ms).await
            }
            How::Slow => {
                sleep_until_ms(at_ms).await;
                let slow = faulty.draw(size, self.seed).collect();
                eprintln!("fault: slow {slow:?}");
                self.change_links(|conditions| conditions.slow = slow)
            }
            // They were told at their start when to begin.
            How::Lying => Ok(()),
        }
    }
}
