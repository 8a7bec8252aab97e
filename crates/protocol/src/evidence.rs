//! Evidence of forks. A validator *forks* its lane (it equivocates) by signing two different
//! parcels for the same height, and the two signed headers prove that to anyone.
//!
//! This module keeps that evidence. Our digests carry it until a batch bars the lane, and meanwhile
//! we stop acking the lane.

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
    /// Keeps the evidence if it is from a later epoch than any that we have against that validator.
    /// Returns whether it was kept.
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

    /// The lanes that forked so recently that a bar cannot be in force in this epoch yet. We give
    /// such a lane no acks, and take its parcels only if a digest lists them.
    pub fn shunned(&self, cx: &Context, epoch: Epoch) -> ValidatorSet {
        let is_recent = |evidence: &&Evidence| epoch <= evidence.epoch().plus(cx.limits().window);
        self.newest
            .values()
            .filter(is_recent)
            .map(Evidence::lane)
            .collect()
    }

    /// The evidence that a digest for this epoch should carry: that which would bar a lane for
    /// longer than the schedule already does.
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
