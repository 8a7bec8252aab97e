//! Evidence of forks, and the bars that it earns.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Evidence, Limits, Schedule, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::{Event, Record};

/// The newest evidence against each validator.
#[derive(Default)]
pub(crate) struct EvidencePool {
    newest: BTreeMap<ValidatorId, Evidence>,
}

impl EvidencePool {
    /// Keeps evidence if it is news, and says whether it was.
    pub fn keep(&mut self, evidence: Evidence) -> bool {
        let news = self
            .newest
            .get(&evidence.lane())
            .is_none_or(|known| known.epoch() < evidence.epoch());
        if news {
            self.newest.insert(evidence.lane(), evidence);
        }
        news
    }

    pub fn file(&mut self, cx: &mut Context, evidence: Evidence) {
        if self.keep(evidence) {
            cx.write(Record::Evidence(Box::new(evidence)));
            cx.report(Event::Forked(evidence.lane(), evidence.epoch()));
        }
    }

    /// The lanes that forked too recently for their bars to cover this epoch. Until it does, such a
    /// lane gets no acks, and its parcels are taken only if a digest lists them.
    pub fn shunned(&self, cx: &Context, epoch: Epoch) -> ValidatorSet {
        let is_recent = |evidence: &&Evidence| epoch <= evidence.epoch().plus(cx.limits().window);
        self.newest
            .values()
            .filter(is_recent)
            .map(Evidence::lane)
            .collect()
    }

    /// The evidence that a digest for this epoch should carry.
    pub fn unpunished(&self, epoch: Epoch, schedule: &Schedule, limits: &Limits) -> Vec<Evidence> {
        let served = |lane| {
            schedule
                .bars
                .iter()
                .find(|bar| bar.lane == lane)
                .map_or(epoch, |bar| bar.until)
        };
        self.all()
            .filter(|evidence| evidence.bar_until(limits) > served(evidence.lane()))
            .collect()
    }

    pub fn all(&self) -> impl Iterator<Item = Evidence> {
        self.newest.values().copied()
    }
}
