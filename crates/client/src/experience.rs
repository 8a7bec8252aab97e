//! What a submitter remembers between requests: where to start, how long to wait, and how many
//! retries it can afford.
//!
//! Up to f validators may lie, so one rule holds throughout. **It takes f + 1 validators to make a
//! submitter more patient, and one receipt to make it less so.** Any f + 1 include an honest one,
//! and a receipt cannot be faked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_types::{Committee, ValidatorId, ValidatorSet};

/// How long a receipt may take in a healthy mesh: about two round trips to a quorum across the
/// world. A validator that takes longer is *overdue*.
pub(crate) const PROMPT: Duration = Duration::from_millis(700);
/// What one retry costs, where each receipt earns 1. So these retries are at most a tenth of the
/// requests that succeed.
const RETRY_PRICE: u8 = 10;
/// Five retries, whose pauses outlast the default patience.
const FULL_BUDGET: u8 = 5 * RETRY_PRICE;
/// For how many good requests a submitter stays slow to hedge, after the whole mesh was in trouble.
const CONVALESCENCE: u8 = 4;
/// After this many failures in a row, a validator is left alone for 8 to 16 requests at a time.
const MOST_STRIKES: u8 = 4;

/// What one submitter has learned of the validators. Keep it from one request to the next.
#[derive(Debug, Default)]
pub struct Suspects(pub(crate) Arc<Mutex<Experience>>);

/// How one validator dealt with one request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ServiceQuality {
    /// It gave a receipt within [`PROMPT`].
    Prompt,
    /// It gave a receipt, but later.
    Overdue,
    Busy,
    /// It was down or silent, lied, or refused for another reason.
    Failed,
}

#[derive(Debug)]
pub(crate) struct Experience {
    /// The era whose validators the numbers below are of.
    era: u64,
    /// The validators that were overdue lately, and how long each took at the least.
    slow: BTreeMap<ValidatorId, Duration>,
    /// Up to f + 1 validators that lately said `busy` or were overdue. Each request that is
    /// served promptly at the first try takes one off the list.
    strained: ValidatorSet,
    /// The whole mesh was in trouble, and this many more such requests will show that it is not.
    convalescence: u8,
    /// What is left to spend on retries, at [`RETRY_PRICE`] each.
    budget: u8,
    /// How many times in a row the caller's preferred validator has let this submitter down.
    strikes: u8,
    /// How many more requests are to start somewhere else because of that.
    requests_away: u8,
    /// Whether it was left because it gave no receipt at all.
    left_for_failing: bool,
    /// The validator that last gave a prompt receipt in its place.
    substitute: Option<ValidatorId>,
    rng: SmallRng,
}

impl Default for Experience {
    fn default() -> Self {
        Self::with_seed(rand::random())
    }
}

impl Experience {
    pub fn with_seed(seed: u64) -> Self {
        Self {
            era: 0,
            slow: BTreeMap::new(),
            strained: ValidatorSet::EMPTY,
            convalescence: 0,
            budget: FULL_BUDGET,
            strikes: 0,
            requests_away: 0,
            left_for_failing: false,
            substitute: None,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Forgets all but the budget if this era is a later one, since it numbers its validators afresh.
    pub fn enter_era(&mut self, era: u64) {
        if era > self.era {
            *self = Self {
                era,
                budget: self.budget,
                ..Self::with_seed(self.rng.random())
            };
        }
    }

    /// The validator to ask first, for a caller that prefers `home`.
    pub fn start(&mut self, committee: Committee, home: ValidatorId) -> ValidatorId {
        let others = committee.everyone() - ValidatorSet::of(home);
        let away = self.requests_away > 0;
        self.requests_away = self.requests_away.saturating_sub(1);
        let elsewhere = if self.mesh_is_strained(committee) {
            // Nearness hardly matters now. Starting at random spreads the load, and keeps a liar
            // from pretending that the trouble goes on after it has ended.
            self.draw(committee.everyone())
        } else if away {
            self.choose(others)
        } else {
            None
        };
        elsewhere.unwrap_or(home)
    }

    /// One of these validators: the substitute if possible, or else any that has been no trouble.
    /// The draw spreads a failed validator's clients over all the others.
    pub fn choose(&mut self, candidates: ValidatorSet) -> Option<ValidatorId> {
        let untroubled = candidates - self.strained;
        let substitute = self
            .substitute
            .filter(|&substitute| untroubled.contains(substitute));
        substitute
            .or_else(|| self.draw(untroubled))
            .or_else(|| self.draw(candidates))
    }

    /// How long to wait for a validator before asking another as well.
    pub fn hedge(&self, committee: Committee) -> Duration {
        // In an overload the validators queue what they admit, and a copy would only add to that.
        let usual = self
            .pace(committee)
            .or((self.convalescence > 0).then_some(PROMPT));
        usual.map_or(PROMPT, |usual| 2 * usual)
    }

    /// Whether the caller's preferred validator is likely to fail again, and is not worth waiting for.
    pub fn doubts_home(&self) -> bool {
        self.left_for_failing && self.strikes > 0
    }

    /// Whether f + 1 validators have lately been busy or overdue, so that `busy` is believed.
    pub fn mesh_is_strained(&self, committee: Committee) -> bool {
        self.strained.len() > committee.faults()
    }

    pub fn can_afford_retry(&self) -> bool {
        self.budget >= RETRY_PRICE
    }

    pub fn pay_for_retry(&mut self) {
        self.budget = self.budget.saturating_sub(RETRY_PRICE);
    }

    /// Varies a pause, so that clients that failed together do not all come back together.
    pub fn jitter(&mut self, pause: Duration) -> Duration {
        pause.mul_f32(self.rng.random_range(0.5..1.5))
    }

    /// Notes that a validator kept this submitter waiting for at least so long.
    pub fn note_wait(&mut self, committee: Committee, validator: ValidatorId, wait: Duration) {
        if wait > PROMPT {
            self.slow.insert(validator, wait);
            self.note_strain(committee, validator);
        }
    }

    /// Notes that a validator was busy or overdue.
    pub fn note_strain(&mut self, committee: Committee, validator: ValidatorId) {
        self.substitute
            .take_if(|substitute| *substitute == validator);
        if !self.mesh_is_strained(committee) {
            self.strained.insert(validator);
        }
        if self.mesh_is_strained(committee) {
            self.note_trouble_everywhere();
        }
    }

    /// Notes that f + 1 validators have let this submitter down. Its preferred validator did no
    /// worse than the others, and is the best place to be once the trouble is over.
    pub fn note_trouble_everywhere(&mut self) {
        (self.convalescence, self.strikes, self.requests_away) = (CONVALESCENCE, 0, 0);
    }

    /// Notes that a validator gave a verified receipt, and how long it took.
    pub fn note_receipt(&mut self, committee: Committee, validator: ValidatorId, wait: Duration) {
        self.budget = FULL_BUDGET.min(self.budget + 1);

        // The mesh has just shown that it is no slower than this.
        self.slow.retain(|_, slow| {
            *slow = wait.min(*slow);
            *slow > PROMPT
        });
        self.note_wait(committee, validator, wait);
    }

    /// Notes that the first validator to be asked gave a prompt receipt, as in a healthy mesh.
    pub fn note_health(&mut self, validator: ValidatorId) {
        self.convalescence = self.convalescence.saturating_sub(1);
        let pardoned = Some(validator).filter(|&validator| self.strained.contains(validator));
        if let Some(pardoned) = pardoned.or_else(|| self.draw(self.strained)) {
            self.strained.remove(pardoned);
        }
    }

    /// Notes how the caller's preferred validator did, in a request that began there.
    /// If it did badly, a few requests start elsewhere, twice as many each time.
    pub fn note_home(&mut self, service: ServiceQuality) {
        let others_are_no_better = match service {
            ServiceQuality::Prompt => return (self.strikes, self.requests_away) = (0, 0),
            ServiceQuality::Busy => self.convalescence > 0 || self.strained.len() > 1,
            ServiceQuality::Overdue | ServiceQuality::Failed => self.convalescence > 0,
        };
        self.strikes = MOST_STRIKES.min(self.strikes + 1);
        self.left_for_failing = service == ServiceQuality::Failed && !others_are_no_better;
        let again = self.strikes > 1;
        self.requests_away = if others_are_no_better {
            // One request elsewhere is enough to find out whether that is still so.
            again.into()
        } else if service == ServiceQuality::Overdue && !again {
            // One late receipt is no reason to leave: a missed cutoff is enough to cause it.
            0
        } else {
            let fewest = 1 << (self.strikes - 1);
            self.rng.random_range(fewest..=2 * fewest)
        };
    }

    /// Notes that a validator other than the caller's preferred one gave a prompt receipt.
    pub fn note_substitute(&mut self, validator: ValidatorId) {
        self.substitute = Some(validator);
    }

    /// If the mesh is slow, how long a receipt takes. That is the longest wait that f + 1
    /// validators have each caused, so at least one honest validator was as slow.
    fn pace(&self, committee: Committee) -> Option<Duration> {
        let rank = self.slow.len().checked_sub(committee.faults() + 1)?;
        let mut waits: Vec<_> = self.slow.values().copied().collect();
        Some(*waits.select_nth_unstable(rank).1)
    }

    fn draw(&mut self, validators: ValidatorSet) -> Option<ValidatorId> {
        let place = (!validators.is_empty()).then(|| self.rng.random_range(0..validators.len()))?;
        validators.iter().nth(place)
    }
}
