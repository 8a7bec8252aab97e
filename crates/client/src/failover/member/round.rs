//! When a round's steps are due, and how many validators it has asked after each.
//!
//! | the round | its length | asked |
//! |---|---|---|
//! | usual | 6 s, or until a second before the cutoff | 1, 2, 3, 5, f + 1 |
//! | the same, while its first handshake is pending, since a whole crowd's may be | the same | 1, 2, 2, 3, f + 1 |
//! | after f + 1 were down or had no quorum | until a second before the cutoff | the same |
//! | after f + 1 were silent or busy, while those that are asked still are | the same | 1, 1, 2, 2, 2 |
//! | after a proof that most have no quorum | the same | 1, 1, 2, 2, f + 1 |
//! | of a vote that can no longer count | 12 to 18 s | 1, 1, 1, 1, 2 |

use std::time::Duration;

use tidemark_types::ValidatorSet;
use tokio::time::Instant;

use crate::order::Trouble;
use crate::timers::{CROWD_PATIENCE, LAST_CALL, LONGEST_HOLD, PROMPT, ROUND};

const STEPS: usize = 4;

pub struct Round {
    /// What the client knew when it began.
    pub trouble: Option<Trouble>,
    pub is_late: bool,
    /// Those who signed the last proof of an outage that its vote has had.
    pub refusers: ValidatorSet,
    /// The time of its first step.
    pub pace: Duration,
    steps: usize,
    pub step_at: Instant,
    pub began_at: Instant,
    pub ends_at: Instant,
}

impl Round {
    /// One that `is_first` is a usual one even if it cannot save its vote, which may be the client's only one.
    pub fn new(
        trouble: Option<Trouble>,
        now: Instant,
        left: Duration,
        is_first: bool,
        lot: f32,
    ) -> Self {
        let is_usual = is_first && trouble.is_none();
        let length = match (is_usual, left >= LONGEST_HOLD) {
            (true, true) => ROUND.min(left - LAST_CALL),
            (true, false) => ROUND,
            (false, true) => left - LAST_CALL,
            (false, false) => CROWD_PATIENCE.mul_f32(1.0 + lot / 2.0),
        };
        let pace = (length / STEPS as u32).max(PROMPT);
        Self {
            trouble,
            is_late: !is_usual && left < LONGEST_HOLD,
            refusers: ValidatorSet::EMPTY,
            pace,
            steps: 0,
            step_at: now + pace,
            began_at: now,
            ends_at: now + length,
        }
    }

    /// Takes the next step if it is due, and says whether it was.
    pub fn step(&mut self, now: Instant) -> bool {
        let is_due = now >= self.step_at.min(self.ends_at);
        if is_due {
            self.steps = if now < self.ends_at {
                self.steps + 1
            } else {
                STEPS
            };
            self.begin_the_step(now);
        }
        is_due
    }

    /// The steps share what is left of the round equally.
    pub fn begin_the_step(&mut self, now: Instant) {
        let steps = (STEPS - self.steps).max(1) as u32;
        self.step_at = now + ((self.ends_at - now) / steps).max(PROMPT);
    }

    /// How many should have been asked by now. Each that has `failed` is replaced at once, except in an outage.
    /// A known overload limits that only
    /// while all who are asked are silent or busy.
    pub fn wanted(&self, failed: usize, is_jammed: bool, is_cold: bool) -> usize {
        let plan: [usize; STEPS + 1] = match self.trouble {
            _ if self.is_late => [1, 1, 1, 1, 2],
            _ if !self.refusers.is_empty() => [1, 1, 2, 2, usize::MAX],
            Some(Trouble::Overload) if is_jammed => [1, 1, 2, 2, 2],
            _ if is_cold => [1, 2, 2, 3, usize::MAX],
            _ => [1, 2, 3, 5, usize::MAX],
        };
        let is_paced =
            self.trouble == Some(Trouble::Outage) && !self.is_late && self.refusers.is_empty();
        plan[self.steps].saturating_add(if is_paced { 0 } else { failed })
    }
}
