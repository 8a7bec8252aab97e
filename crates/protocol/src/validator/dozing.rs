//! Decides whether the validator may [doze](crate::doze), and what it is then waiting for.

use std::collections::BTreeMap;

use super::Validator;
use crate::Phase;
use crate::beat;
use crate::doze::{Doze, PeerDoze};

impl Validator {
    /// We stay alert from just before a cutoff until its batch is final, and whenever any message may
    /// be the one that a lane is waiting for.
    pub(super) fn plan_doze(&self) -> Option<Doze> {
        let (cx, shared) = (&self.cx, &self.shared);
        let first = self.epochs.get(&self.ledger.first_open())?;
        let is_calm = beat::is_worth_waiting(cx)
            && self.phase == Phase::Serving
            && cx.unix_ms + cx.tuning.slack_ms < cx.genesis.cutoff_ms(first.epoch)
            && self.epochs.values().all(|open| open.is_calm(cx));
        let spare = |peer| PeerDoze::new(shared.queue.spare_ms(peer));
        if !is_calm {
            return None;
        }
        let missing_acks: BTreeMap<_, _> = (self.epochs.values())
            .flat_map(|open| open.missing_acks(cx))
            .collect();
        let (awaits_acks, has_hurried) = (!missing_acks.is_empty(), shared.queue.has_hurried(cx));
        Some(Doze {
            era: cx.era(),
            nap_ms: beat::nap_ms(cx, &shared.peers, awaits_acks, has_hurried),
            longest_ms: 2 * cx.tuning.fill_ms,
            large_parcel: beat::WORTH_A_PARCEL,
            peers: cx.committee().members().map(spare).collect(),
            missing_acks,
        })
    }
}
