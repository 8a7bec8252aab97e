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
    /// When we asked, for each answer. A server's may have been a few seconds old already.
    pub ends: Ends<u64>,
    /// The answers that were true when they were given.
    pub denials: Ends<Word>,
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
            (self.ends, self.denials) = Default::default();
            self.from.clear();
            self.woke_at = now.steady_ms.max(last.steady_ms + 1);
        }
        self.stepped_at = Some(now);
    }

    pub fn has_answered(&self, source: &Source) -> bool {
        self.from.contains(source)
    }

    pub fn is_since_pause(&self, asked_at: u64) -> bool {
        asked_at >= self.woke_at
    }

    /// Notes that a source has answered, unless its question is from before our last pause.
    pub fn admit(&mut self, source: &Source, asked_at: u64) -> bool {
        if self.is_since_pause(asked_at) {
            self.from.insert(source.clone());
        }
        self.is_since_pause(asked_at)
    }
}

/// When a validator said where the chain ends.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Word {
    /// The steady time of our question.
    pub asked_at: u64,
    /// Its own wall clock as it answered.
    pub clock_ms: u64,
}

/// By era and validator: the epochs from which it said that nothing was final or signed, each with the
/// last time that it said so.
#[derive(Default)]
pub(super) struct Ends<T>(BTreeMap<(u64, ValidatorId), BTreeMap<Epoch, T>>);

impl<T: Copy + Ord> Ends<T> {
    pub fn note(&mut self, validator: (u64, ValidatorId), end: Epoch, time: T) {
        let ends = self.0.entry(validator).or_default();
        let last = ends.entry(end).or_insert(time);
        *last = time.max(*last);
        if ends.len() > MOST_ENDS {
            ends.pop_first();
        }
    }

    /// The last steady time for which so many of an era's validators have put the end here or sooner.
    pub fn agreed_at(
        &self,
        era: u64,
        end: Epoch,
        count: usize,
        steady: impl Fn(T) -> u64,
    ) -> Option<u64> {
        let of_era = self.0.iter().filter(|((of, _), _)| *of == era);
        let last = |ends: &BTreeMap<_, T>| ends.range(..=end).map(|(_, it)| steady(*it)).max();
        let mut times = Vec::from_iter(of_era.filter_map(|(_, ends)| last(ends)));
        times.sort_unstable();
        times.into_iter().nth_back(count - 1)
    }
}
