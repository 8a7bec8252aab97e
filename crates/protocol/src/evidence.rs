//! Evidence of forks, and the bars that it earns.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Evidence, Limits, Schedule, ValidatorId};

use crate::context::Context;
use crate::{Event, Record};

/// The newest evidence against each validator.
#[derive(Default)]
pub(crate) struct Dossier {
    newest: BTreeMap<ValidatorId, Evidence>,
}

impl Dossier {
    /// Keeps evidence if it is news, and says whether it was.
    pub fn keep(&mut self, evidence: Evidence) -> bool {
        let news =
            self.newest.get(&evidence.lane()).is_none_or(|known| known.epoch() < evidence.epoch());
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

    /// Whether a lane forked too recently for its bar to cover this epoch. Until it does, the lane
    /// gets no acks, and its parcels are taken only if a digest lists them.
    pub fn shuns(&self, lane: ValidatorId, epoch: Epoch, limits: &Limits) -> bool {
        self.newest.get(&lane).is_some_and(|evidence| epoch <= evidence.epoch().plus(limits.window))
    }

    /// The evidence that a digest for this epoch should carry.
    pub fn unpunished(&self, epoch: Epoch, schedule: &Schedule, limits: &Limits) -> Vec<Evidence> {
        let served =
            |lane| schedule.bars.iter().find(|bar| bar.lane == lane).map_or(epoch, |bar| bar.until);
        self.all()
            .filter(|evidence| bar_until(evidence, limits) > served(evidence.lane()))
            .collect()
    }

    pub fn all(&self) -> impl Iterator<Item = Evidence> {
        self.newest.values().copied()
    }
}

/// A term counts from the fork's own epoch, so old evidence cannot be used to bar a lane again.
pub(crate) fn bar_until(evidence: &Evidence, limits: &Limits) -> Epoch {
    evidence.epoch().plus(limits.bar_epochs)
}
