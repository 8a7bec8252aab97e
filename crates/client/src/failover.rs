//! Whom to ask for a receipt, and when. It is given the time, and does no I/O.
//!
//! Any f + 1 validators include a sound one, so the first f + 1 are asked in a hurry: a failure is
//! replaced at once, and silence doubles the number being asked. If all of those have been tried,
//! the trouble is the mesh's, and more hurry would add to it. From then on it is one more validator
//! after each of a growing series of pauses.
//!
//! If the trouble is overload, even refusing costs the mesh something. So the pauses are longer, and
//! for a while the submitter takes the first `busy` at its word.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_types::{Committee, ValidatorId, ValidatorSet};
use tokio::time::Instant;

use crate::experience::Letdowns;

/// Twice the round trip to a quorum across the world, so that a sound validator is seldom doubled.
const FIRST_HEDGE: Duration = Duration::from_millis(700);
/// Time for the second validator to get a receipt, or one slow validator would cost four copies.
const SECOND_HEDGE: Duration = Duration::from_millis(450);
/// Nine validators have then been asked by 1.6 s, which leaves a round trip before 2 s.
const NEXT_HEDGE: Duration = Duration::from_millis(225);
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const FIRST_SWAMPED_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_SWAMPED_PAUSE: Duration = Duration::from_secs(8);
/// A few epochs, since most submitters send once in each.
const SWAMPED_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Failover {
    committee: Committee,
    letdowns: Letdowns,
    /// How many times longer than usual to wait before hedging.
    congestion: f32,
    asked: ValidatorSet,
    /// Those whose answer is still awaited.
    waiting: ValidatorSet,
    /// Those that were still silent when a hedge was due.
    overdue: ValidatorSet,
    /// Those that have refused as busy.
    busy: ValidatorSet,
    /// The whole mesh is taken to be overloaded.
    swamped: bool,
    /// For each that has failed, when it may be asked again.
    not_before: BTreeMap<ValidatorId, Instant>,
    /// How many to be waiting for at once, while in a hurry.
    width: usize,
    last_step: Instant,
    pause: Duration,
}

impl Failover {
    /// Starts with `first` having just been asked.
    pub fn new(
        committee: Committee,
        first: ValidatorSet,
        letdowns: Letdowns,
        congestion: f32,
        now: Instant,
    ) -> Self {
        Self {
            committee,
            letdowns,
            congestion,
            asked: first,
            waiting: first,
            overdue: ValidatorSet::EMPTY,
            busy: ValidatorSet::EMPTY,
            swamped: false,
            not_before: BTreeMap::new(),
            width: 1,
            last_step: now,
            pause: jittered(FIRST_PAUSE),
        }
    }

    /// A validator to ask now, if any. Call it until there is none.
    pub fn next(&mut self, now: Instant) -> Option<ValidatorId> {
        let (in_a_hurry, due) = (self.in_a_hurry(), now >= self.wake_at());
        if due {
            self.overdue = self.overdue | self.waiting;
            self.last_step = now;
            if in_a_hurry {
                self.width *= 2;
            } else {
                let longest = if self.swamped { LONGEST_SWAMPED_PAUSE } else { LONGEST_PAUSE };
                self.pause = longest.min(2 * self.pause);
            }
        }
        let wanted =
            if in_a_hurry { (self.waiting - self.letdowns.silent).len() < self.width } else { due };
        let validator = wanted.then(|| self.choose(now))??;
        self.asked.insert(validator);
        self.waiting.insert(validator);
        if !self.in_a_hurry() {
            self.last_step = now;
        }
        Some(validator)
    }

    /// Notes an answer that left something to do, and how long its sender should be left alone.
    pub fn answered(&mut self, validator: ValidatorId, retry_after: Duration, now: Instant) {
        self.waiting.remove(validator);
        self.overdue.remove(validator);
        self.not_before.insert(validator, now + retry_after);
    }

    /// Notes that an answer was a refusal as busy. If f + 1 have been, says how long to remember that.
    pub fn found_busy(&mut self, validator: ValidatorId, now: Instant) -> Option<Instant> {
        self.busy.insert(validator);
        let proven = self.busy.len() > self.committee.faults();
        let believed = proven || self.letdowns.swamped_until.is_some_and(|until| now < until);
        if believed && !self.swamped {
            self.swamped = true;
            self.last_step = now;
            self.pause = self.pause.max(jittered(FIRST_SWAMPED_PAUSE));
        }
        proven.then(|| now + SWAMPED_FOR)
    }

    /// When [`Self::next`] has something new to say, if no answer comes first.
    pub fn wake_at(&self) -> Instant {
        if self.in_a_hurry() {
            let hedge = match self.width {
                1 => FIRST_HEDGE,
                2 => SECOND_HEDGE,
                _ => NEXT_HEDGE,
            };
            return self.last_step + self.stretched(hedge);
        }
        let hedge = self.stretched(FIRST_HEDGE);
        let pause = if self.waiting.is_empty() { self.pause } else { self.pause.max(hedge) };
        // A liar may name any retry time, but the soonest of f + 1 is no later than an honest one.
        let agreed = self.not_before.len() > self.committee.faults();
        let retry_at = self.not_before.values().min().filter(|_| agreed);
        (self.last_step + pause).max(retry_at.copied().unwrap_or(self.last_step))
    }

    /// Those that are overdue while this one, which has just answered, was not.
    pub fn outrun_by(&self, validator: ValidatorId) -> ValidatorSet {
        if self.overdue.contains(validator) { ValidatorSet::EMPTY } else { self.overdue }
    }

    fn stretched(&self, wait: Duration) -> Duration {
        wait.mul_f64(self.congestion.into())
    }

    fn in_a_hurry(&self) -> bool {
        self.asked.len() <= self.committee.faults() && !self.swamped
    }

    /// At random, so that a dead validator's clients spread over all the others.
    fn choose(&self, now: Instant) -> Option<ValidatorId> {
        let fresh = self.committee.everyone() - self.asked;
        let rested = self.not_before.iter().filter(|&(_, &at)| at <= now).map(|(&id, _)| id);
        let again = rested.collect::<ValidatorSet>() - self.waiting;
        let choices = [fresh - self.letdowns.failed - self.letdowns.silent, fresh, again];
        let choice = choices.into_iter().find(|choice| !choice.is_empty())?;
        choice.iter().nth(rand::random_range(0..choice.len()))
    }
}

/// Clients that failed together should not all come back together.
fn jittered(pause: Duration) -> Duration {
    pause.mul_f32(rand::random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: ValidatorId = ValidatorId(0);

    fn start(letdowns: Letdowns) -> (Failover, Instant) {
        let now = Instant::now();
        (
            Failover::new(Committee::new(25).unwrap(), ValidatorSet::of(FIRST), letdowns, 1.0, now),
            now,
        )
    }

    fn ask(failover: &mut Failover, now: Instant) -> Vec<ValidatorId> {
        std::iter::from_fn(|| failover.next(now)).collect()
    }

    /// Has f + 1 validators fail in turn, each with the next retry time.
    fn fail_nine(failover: &mut Failover, now: Instant, retry_ms: [u64; 9]) {
        let mut asked = vec![FIRST];
        for ms in retry_ms {
            assert_eq!(asked.len(), 1, "a failure is replaced at once, by one");
            failover.answered(asked[0], Duration::from_millis(ms), now);
            asked = ask(failover, now);
        }
        assert_eq!(asked, []);
    }

    #[test]
    fn silence_has_f_plus_one_asked_in_time_for_a_receipt_within_two_seconds() {
        let (mut failover, start) = start(Letdowns::default());
        let mut steps = Vec::new();
        for _ in 0..4 {
            let now = failover.wake_at();
            assert_eq!(ask(&mut failover, now - Duration::from_millis(1)), []);
            steps.push(((now - start).as_millis(), ask(&mut failover, now).len()));
        }
        assert_eq!(steps, [(700, 1), (1150, 2), (1375, 4), (1600, 1)]);
    }

    #[test]
    fn after_f_plus_one_failures_the_mesh_is_asked_less_and_less_often() {
        let (mut failover, start) = start(Letdowns::default());
        fail_nine(&mut failover, start, [0; 9]);
        let mut asks = 0;
        while failover.wake_at() < start + Duration::from_secs(15) {
            let now = failover.wake_at();
            let [validator] = ask(&mut failover, now)[..] else { panic!("one at a time") };
            failover.answered(validator, Duration::ZERO, now);
            asks += 1;
        }
        assert!((6..=8).contains(&asks), "{asks}");
    }

    /// How many validators are asked in 15 s if all are busy, and what the submitter remembers of it.
    fn asks_of_a_busy_mesh(swamped_until: Option<Instant>) -> (usize, Option<Instant>) {
        let (mut failover, start) = start(Letdowns { swamped_until, ..Letdowns::default() });
        let (mut now, mut asked, mut asks, mut until) = (start, Some(FIRST), 0, None);
        while now < start + Duration::from_secs(15) {
            if let Some(validator) = asked {
                asks += 1;
                failover.answered(validator, Duration::ZERO, now);
                until = failover.found_busy(validator, now);
            } else {
                now = failover.wake_at();
            }
            asked = failover.next(now);
        }
        (asks, until)
    }

    #[test]
    fn busy_is_believed_only_from_f_plus_one_and_then_for_a_while_from_any() {
        let (asks, until) = asks_of_a_busy_mesh(None);
        assert!((12..=13).contains(&asks), "{asks}");
        let (asks, until) = asks_of_a_busy_mesh(until);
        assert!((4..=5).contains(&asks) && until.is_none(), "{asks}");
        assert!(asks_of_a_busy_mesh(Some(Instant::now())).0 >= 12);
    }

    #[test]
    fn retry_times_are_honoured_but_f_liars_cannot_stretch_them() {
        let (mut failover, start) = start(Letdowns::default());
        let mut retry_ms = [3_600_000; 9];
        retry_ms[4] = 1_500;
        fail_nine(&mut failover, start, retry_ms);
        assert_eq!(failover.wake_at(), start + Duration::from_millis(1_500));
    }

    #[test]
    fn one_that_was_silent_is_not_waited_for_and_those_that_failed_are_passed_over() {
        let failed = (1..24).map(ValidatorId).collect();
        let (mut failover, now) =
            start(Letdowns { failed, silent: ValidatorSet::of(FIRST), swamped_until: None });
        assert_eq!(ask(&mut failover, now), [ValidatorId(24)]);
        failover.answered(FIRST, Duration::ZERO, now);
        assert_eq!(ask(&mut failover, now), []);
    }

    #[test]
    fn clients_of_a_mesh_that_was_down_do_not_send_twice_when_it_is_back() {
        let failed = Committee::new(25).unwrap().everyone();
        let (mut failover, now) = start(Letdowns { failed, ..Letdowns::default() });
        assert_eq!(ask(&mut failover, now), []);
    }

    #[test]
    fn congestion_puts_hedging_off() {
        let (mut failover, now) = start(Letdowns::default());
        failover.congestion = 4.0;
        assert_eq!(failover.wake_at(), now + 4 * FIRST_HEDGE);
    }

    #[test]
    fn a_dead_validators_clients_spread_over_all_the_others() {
        let replacement = |_| {
            let (mut failover, now) = start(Letdowns::default());
            failover.answered(FIRST, Duration::ZERO, now);
            failover.next(now).unwrap()
        };
        assert_eq!((0..2_000).map(replacement).collect::<ValidatorSet>().len(), 24);
    }
}
