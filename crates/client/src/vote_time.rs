//! The time for votes, from our clock and the validators'.
//!
//! Either may be wrong, so each use takes the side on which an error loses no vote:
//!
//! | for | the time |
//! |---|---|
//! | pacing a vote | ours, unless f + 1 validators have refused votes as early, and so shown it to be fast |
//! | sending a held vote | that or the validators', whichever is later |
//! | giving a vote up | that or the validators', whichever is earlier |
//!
//! A `Date` header may be a liar's or a proxy's. So it can hasten a vote or have it sent again, but never
//! delay it. Reads go by our clock alone, since an earlier time would let an old batch pass for the latest.

use crate::Client;
use crate::clock::{ToldClock, unix_ms};

/// A `Date` has whole seconds, so it may be this far behind.
const DATE_STEP_MS: u64 = 1000;

impl Client {
    /// What each validator has told, from the earliest to the latest.
    fn times(&self, told: impl Fn(&ToldClock) -> Option<u64>) -> Vec<u64> {
        let roster = self.roster();
        let mut times = Vec::from_iter(roster.validators().filter_map(|it| told(it.1.clock())));
        times.sort_unstable();
        times
    }

    /// Whether any validator has lately replied.
    pub(crate) fn has_heard_a_validator(&self) -> bool {
        (self.roster().validators()).any(|it| it.1.clock().has_lately_replied())
    }

    /// The time now, by the median of the validators that have lately replied.
    pub(crate) fn told_ms(&self) -> Option<u64> {
        let dates = self.times(ToldClock::date_ms);
        dates.get(dates.len() / 2).copied()
    }

    /// Our clock, set back as far as the refusals of f + 1 validators show that it is fast.
    pub(crate) fn vote_ms(&self) -> u64 {
        let has_dates = self.told_ms().is_some();
        let bounds = self.times(|it| it.at_most_ms(has_dates));
        let proved = bounds.get(self.roster().committee().faults());
        unix_ms().min(proved.copied().unwrap_or(u64::MAX))
    }

    /// The time by our clock or the validators', whichever is later.
    pub(crate) fn latest_ms(&self) -> u64 {
        unix_ms().max(self.told_ms().unwrap_or(0))
    }

    /// The latest time that both our clock and f + 1 validators' have reached, or all that have replied.
    pub(crate) fn earliest_ms(&self) -> u64 {
        let (dates, faults) = (
            self.times(ToldClock::date_ms),
            self.roster().committee().faults(),
        );
        let reached = dates.get(dates.len().saturating_sub(faults + 1));
        (self.vote_ms()).min(reached.map_or(u64::MAX, |it| it + DATE_STEP_MS))
    }
}
