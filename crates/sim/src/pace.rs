//! The performance figures of a simulated run, and the targets that they must meet whatever the
//! liars do.

use std::collections::BTreeMap;
use std::fmt;

use tidemark_lab::record::{RunRecord, SendOutcome, Sent};
use tidemark_types::{Claim, Epoch};

/// As in the benchmark, a submission sent this close to its cutoff is counted apart.
pub(crate) const LAST_MOMENT_MS: u64 = 500;

/// What honest clients saw of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pace {
    /// For each epoch in turn, from its cutoff until the anchor log had its batch from an honest
    /// validator. An epoch that was never anchored counts until the run ended.
    pub lags_ms: Vec<u64>,
    /// The waits for a receipt of the clients whose first validator was honest, shortest first. One
    /// that never got a receipt counts until the run ended.
    pub waits_ms: Vec<u64>,
    /// How many of those were refused by their first validator.
    pub refused: usize,
    /// The submissions that were sent in good time.
    pub in_good_time: LateCount,
    /// The submissions that an honest validator was given in the last 500 ms of their epoch.
    pub last_moment: LateCount,
}

/// How many submissions there were of some kind, and how many missed their own epoch's batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LateCount {
    /// How many there were.
    pub sent: usize,
    /// How many were late, or never listed.
    pub late: usize,
}

impl LateCount {
    fn add(&mut self, is_late: bool) {
        self.sent += 1;
        self.late += usize::from(is_late);
    }

    /// The share that was on time.
    pub fn on_time(self) -> f64 {
        1.0 - self.late as f64 / self.sent.max(1) as f64
    }
}

impl Pace {
    /// Measures a run, given when the anchor log had each batch.
    pub(crate) fn of(record: &RunRecord, anchored_ms: &[u64]) -> Self {
        let genesis = &record.genesis;
        let lag_ms = |epoch: u64| {
            let at_ms = anchored_ms.get(epoch as usize).unwrap_or(&record.ended_ms);
            at_ms.saturating_sub(genesis.cutoff_ms(Epoch(epoch)))
        };
        let lags_ms = (0..record.measured.end.0).map(lag_ms).collect();
        let mut pace = Self {
            lags_ms,
            ..Self::default()
        };

        let mut listed = BTreeMap::new();
        for batch in record.batches.iter().rev() {
            let entries = batch.entries.iter().flatten();
            listed.extend(entries.map(|entry| (entry.claim, batch.header.epoch)));
        }
        let mut tries = BTreeMap::<Claim, Vec<&Sent>>::new();
        for sent in record.sends.iter().filter(|sent| !sent.forged) {
            tries.entry(sent.claim).or_default().push(sent);
        }
        for (claim, tries) in tries {
            let first = tries[0];
            let left_ms = genesis.cutoff_ms(claim.epoch).saturating_sub(first.at_ms);
            let is_late = listed.get(&claim) != Some(&claim.epoch);
            match left_ms {
                0 => {}
                1..LAST_MOMENT_MS => pace.last_moment.add(is_late),
                _ => pace.in_good_time.add(is_late),
            }
            if !record.conditions.liars.contains(first.first) {
                let held_ms = tries.iter().filter_map(|sent| receipted_ms(sent)).min();
                pace.waits_ms
                    .push(held_ms.unwrap_or(record.ended_ms) - first.at_ms);
                pace.refused += usize::from(matches!(first.outcome, SendOutcome::Refused(_)));
            }
        }
        pace.waits_ms.sort_unstable();
        pace
    }

    /// The median lag.
    pub fn median_lag_ms(&self) -> u64 {
        let mut lags_ms = self.lags_ms.clone();
        lags_ms.sort_unstable();
        lags_ms.get(lags_ms.len() / 2).copied().unwrap_or(0)
    }

    /// The longest lag.
    pub fn worst_lag_ms(&self) -> u64 {
        self.lags_ms.iter().copied().max().unwrap_or(0)
    }

    /// The shortest wait for a receipt that 99% of waits do not exceed.
    pub fn receipt_p99_ms(&self) -> u64 {
        let rank = (self.waits_ms.len() * 99).div_ceil(100);
        rank.checked_sub(1).map_or(0, |index| self.waits_ms[index])
    }

    /// The targets that it misses, of those that hold with 8 liars on the world's round trips.
    pub fn misses(&self) -> Vec<&'static str> {
        let targets = [
            (
                self.median_lag_ms() <= 1_250,
                "a median lag of at most 1.25 s",
            ),
            (self.worst_lag_ms() <= 3_000, "no lag over 3 s"),
            (self.in_good_time.on_time() >= 0.999, "99.9% on time"),
            (
                self.receipt_p99_ms() <= 500,
                "a receipt p99 of at most 500 ms",
            ),
        ];
        targets
            .into_iter()
            .filter(|(met, _)| !met)
            .map(|(_, target)| target)
            .collect()
    }
}

fn receipted_ms(sent: &Sent) -> Option<u64> {
    match sent.outcome {
        SendOutcome::Receipt { wait_us, .. } => Some(sent.at_ms + u64::from(wait_us / 1000)),
        _ => None,
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "lag {} ms (worst {}), receipt p99 {} ms, {:.2}% on time ({:.1}% at the last moment), \
             {} refused",
            self.median_lag_ms(),
            self.worst_lag_ms(),
            self.receipt_p99_ms(),
            100.0 * self.in_good_time.on_time(),
            100.0 * self.last_moment.on_time(),
            self.refused,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_target_is_met_at_its_limit_and_missed_just_past_it() {
        let pace = |past: u64| Pace {
            lags_ms: vec![0, 1_250 + past, 3_000 + past],
            waits_ms: [vec![0; 98], vec![500 + past, 9_000]].concat(),
            in_good_time: LateCount {
                sent: 1_000,
                late: 1 + past as usize,
            },
            ..Pace::default()
        };
        assert_eq!((pace(0).misses().len(), pace(1).misses().len()), (0, 4));
    }
}
