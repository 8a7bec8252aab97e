//! Percentiles of a list of durations.

use std::fmt;

use serde::Serialize;

/// The median, 99th percentile and maximum of some durations, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The longest.
    pub max: f64,
}

impl Spread {
    pub(crate) fn of_micros(durations: impl Iterator<Item = i64>) -> Option<Self> {
        let mut durations: Vec<_> = durations.collect();
        let mut percentile = |percent: usize| {
            let rank = (durations.len() * percent).div_ceil(100).checked_sub(1)?;
            Some(*durations.select_nth_unstable(rank).1 as f64 / 1000.0)
        };
        Some(Self {
            p50: percentile(50)?,
            p99: percentile(99)?,
            max: percentile(100)?,
        })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms",
            self.p50, self.p99, self.max
        )
    }
}
