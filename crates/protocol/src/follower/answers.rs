//! Remembers who has said where the chain ends, and when we asked. [Freshness](super::freshness) is
//! judged from that.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::{Epoch, ValidatorId};

use crate::Now;
use crate::query::Source;

/// How many different ends of the chain are remembered of one validator.
const MOST_ENDS: usize = 8;

/// The answers to the questions that we have asked since our last pause.
#[derive(Default)]
pub(super) struct Answers {
    /// By era and validator: the epochs from which it said that nothing was final or signed, each
    /// with the steady time of the last question that it answered so.
    ends: BTreeMap<(u64, ValidatorId), BTreeMap<Epoch, u64>>,
    /// All who have answered, whatever they said.
    from: BTreeSet<Source>,
    stepped_at: Option<Now>,
    woke_at: u64,
}

impl Answers {
    /// Forgets every answer if the last step was over `pause_ms` ago. Only the wall clock shows a
    /// suspension, since the steady clock stands still through it.
    pub fn note_step(&mut self, now: Now, pause_ms: u64) {
        let last = self.stepped_at.unwrap_or(now);
        let by_steady_ms = now.steady_ms.saturating_sub(last.steady_ms);
        if by_steady_ms.max(now.unix_ms.saturating_sub(last.unix_ms)) > pause_ms {
            self.ends.clear();
            self.from.clear();
            self.woke_at = now.steady_ms.max(last.steady_ms + 1);
        }
        self.stepped_at = Some(now);
    }

    pub fn has_answered(&self, source: &Source) -> bool {
        self.from.contains(source)
    }

    /// Notes that a source has answered, unless its question is from before our last pause.
    pub fn admit(&mut self, source: &Source, asked_at: u64) -> bool {
        if asked_at >= self.woke_at {
            self.from.insert(source.clone());
        }
        asked_at >= self.woke_at
    }

    pub fn note_end(&mut self, validator: (u64, ValidatorId), end: Epoch, asked_at: u64) {
        let ends = self.ends.entry(validator).or_default();
        let at = ends.entry(end).or_default();
        *at = asked_at.max(*at);
        if ends.len() > MOST_ENDS {
            ends.pop_first();
        }
    }

    /// The last time since which so many of an era's validators have put the end here or sooner.
    pub fn agreed_at(&self, era: u64, end: Epoch, count: usize) -> Option<u64> {
        let of_era = self.ends.iter().filter(|((of, _), _)| *of == era);
        let times = of_era.filter_map(|(_, ends)| ends.range(..=end).map(|(_, at)| *at).max());
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        times.into_iter().nth_back(count - 1)
    }
}
