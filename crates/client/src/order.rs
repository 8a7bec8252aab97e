//! The order in which a member of a large crowd asks the validators.
//!
//! Each client shuffles them once. Its first is its *home*, so a crowd loads all validators evenly, and the clients
//! of one that fails spread evenly over the rest. One that serves goes to the front, and one that fails to the back.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidemark_types::{Committee, ValidatorId, ValidatorSet};
use tokio::time::Instant;

use crate::timers::{LAST_CALL, LONGEST_HOLD, REST};

/// Why a request ended with no receipt, by the word of f + 1 validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// They were busy. Asking again would add to the load, and get nobody more receipts.
    Overload,
    /// They were down, or had no quorum. One receipt ends this.
    Outage,
}

/// All that a member of a crowd remembers from one request to the next.
#[derive(Debug)]
pub(crate) struct Order {
    validators: Vec<ValidatorId>,
    home: ValidatorId,
    /// When it may try its home again, if it has left that.
    returns_at: Instant,
    lots: SmallRng,
    /// What a whole round or a proof has shown, until a receipt shows that to be over.
    pub trouble: Option<Trouble>,
    /// When it first had proof of the present outage.
    outage_since: Option<Instant>,
    /// How long its last receipt took.
    pub last_wait: Duration,
    /// The quickest answer to any of its pings. A liar cannot be quicker than the client's own link.
    pub round_trip: Option<Duration>,
    /// When it last sent a vote that could count.
    pub voted_at: Option<Instant>,
}

impl Order {
    pub fn new(committee: Committee, seed: u64) -> Self {
        let mut lots = SmallRng::seed_from_u64(seed);
        let mut validators = Vec::from_iter(committee.members());
        validators.shuffle(&mut lots);
        Self {
            home: validators[0],
            validators,
            returns_at: Instant::now(),
            lots,
            trouble: None,
            outage_since: None,
            last_wait: Duration::ZERO,
            round_trip: None,
            voted_at: None,
        }
    }

    /// The validator that the client is at.
    pub fn first(&self) -> ValidatorId {
        self.validators[0]
    }

    pub fn all(&self) -> Vec<ValidatorId> {
        self.validators.clone()
    }

    /// Makes its home the validator that the caller names.
    pub fn prefer(&mut self, named: ValidatorId) {
        if std::mem::replace(&mut self.home, named) != named {
            self.leave(ValidatorSet::EMPTY, Some(named));
        }
    }

    /// Puts some validators last, and the `best` first.
    pub fn leave(&mut self, left: ValidatorSet, best: Option<ValidatorId>) {
        let was_home = self.first() == self.home;
        (self.validators).sort_by_key(|&it| (Some(it) != best, left.contains(it)));
        if was_home && self.first() != self.home {
            self.put_off_the_return();
        }
    }

    /// Notes a receipt, which came after this `wait`. Even a late one ends an outage.
    pub fn note_receipt(&mut self, wait: Duration, is_timely: bool) {
        (self.trouble).take_if(|it| is_timely || *it == Trouble::Outage);
        (self.outage_since, self.last_wait) = (None, wait);
    }

    /// Notes the answer to a ping, which took so long.
    pub fn note_pong(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |it| it.min(took)));
    }

    /// How long a vote takes to reach a new validator, with some slack. That is two and a half round trips.
    pub fn last_call(&self) -> Duration {
        (3 * self.round_trip.unwrap_or_default()).clamp(LAST_CALL, LONGEST_HOLD)
    }

    /// Notes the proof of an outage, and says for how long it has known of that.
    pub fn note_outage(&mut self) -> Duration {
        self.trouble = Some(Trouble::Outage);
        self.outage_since.get_or_insert_with(Instant::now).elapsed()
    }

    /// Its home, if it is away and should try that now.
    pub fn turn_to_go_home(&mut self) -> Option<ValidatorId> {
        let is_due = self.first() != self.home && self.returns_at <= Instant::now();
        (is_due && self.trouble.is_none()).then(|| {
            self.put_off_the_return();
            self.home
        })
    }

    /// Those that left together return over six usual epochs, and so make no wave of handshakes.
    fn put_off_the_return(&mut self) {
        self.returns_at = Instant::now() + REST.mul_f32(self.lots.random_range(1.0..4.0));
    }
}
