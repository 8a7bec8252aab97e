//! Measures which validators are nearest to a client.

use std::sync::{Arc, Weak};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_types::ValidatorId;
use tokio::time::{Instant, sleep, timeout};

use super::timers::{GRACE, REST, SURVEY_LIFE};
use crate::{Client, EraRoster};

/// What a client has measured. All its submitters are in the same place, so they share this.
#[derive(Default)]
pub(crate) struct Survey {
    era: u64,
    /// The validators of that era that answered, nearest first.
    nearest: Arc<[ValidatorId]>,
    /// When to measure again. `None` if no survey of this era has been planned.
    stale_at: Option<Instant>,
}

impl Survey {
    /// Whether the caller is to measure this era's validators. Only one caller is told so.
    fn claim(&mut self, era: u64) -> bool {
        if era > self.era {
            *self = Self {
                era,
                ..Self::default()
            };
        }
        let now = Instant::now();
        let is_due = self.stale_at.is_none_or(|at| at <= now);
        if is_due {
            self.stale_at = Some(now + SURVEY_LIFE.mul_f32(rand::random_range(0.5..1.5)));
        }
        is_due
    }
}

impl Client {
    /// Measures which validators are nearest, which takes two seconds at most. A client that keeps
    /// submitting does that by itself, after about 30 s. Call this if its first requests matter.
    pub async fn survey(&self) {
        let roster = self.roster();
        self.survey.lock().claim(roster.era.number());
        measure(&roster, &self.survey).await;
    }

    /// The validators, nearest first, as far as they have been measured.
    pub(crate) fn nearest(&self) -> Arc<[ValidatorId]> {
        self.survey.lock().nearest.clone()
    }

    /// Has this roster measured in the background, if that is due.
    pub(crate) fn plan_survey(&self, roster: &Arc<EraRoster>) {
        if self.survey.lock().claim(roster.era.number()) {
            tokio::spawn(measure_later(Arc::downgrade(roster), self.survey.clone()));
        }
    }
}

/// The pause spares a program that submits only once, and keeps surveys out of the wave that made
/// them due.
async fn measure_later(roster: Weak<EraRoster>, survey: Arc<Mutex<Survey>>) {
    sleep(REST.mul_f32(rand::random_range(0.5..1.5))).await;
    if let Some(roster) = roster.upgrade() {
        measure(&roster, &survey).await;
    }
}

/// Calls every validator at once, and notes the order of their answers.
async fn measure(roster: &EraRoster, survey: &Mutex<Survey>) {
    let call = |validator| async move {
        let answer = timeout(GRACE, roster.server(validator).greet()).await;
        (answer == Ok(true)).then_some(validator)
    };
    let calls: FuturesUnordered<_> = roster.committee().members().map(call).collect();
    let nearest: Vec<_> = calls.filter_map(std::future::ready).collect().await;
    let survey = &mut *survey.lock();
    // Otherwise the first few to be back after an outage would get every client.
    if nearest.len() < roster.committee().quorum() {
        survey.stale_at = None;
    } else if survey.era == roster.era.number() {
        survey.nearest = nearest.into();
    }
}
