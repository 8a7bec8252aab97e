//! Decides whether the validator may [doze](crate::doze), and what it is then waiting for.

use super::Validator;
use crate::Phase;
use crate::beat;
use crate::doze::{Doze, PeerDoze};

/// A nap lasts this part of the round trip to a quorum, and no longer than parcels wait for company.
const NAPS_IN_A_ROUND_TRIP: u64 = 32;

impl Validator {
    /// How long the shell may nap, if we may doze. We stay alert from just before a cutoff until its
    /// batch is final, and whenever any message may be the one that a lane is waiting for.
    pub(super) fn nap_ms(&self) -> Option<u64> {
        let cx = &self.cx;
        let first = self.epochs.get(&self.ledger.first_open())?;
        let is_calm = beat::is_worth_waiting(cx)
            && self.phase == Phase::Serving
            && cx.unix_ms + cx.tuning.slack_ms < cx.genesis.cutoff_ms(first.epoch)
            && self.epochs.values().all(|open| open.is_calm(cx));
        let nap_ms = self.shared.peers.distance_ms() / NAPS_IN_A_ROUND_TRIP;
        is_calm.then_some(nap_ms.min(cx.tuning.gather_ms()))
    }

    pub(super) fn plan_doze(&self) -> Option<Doze> {
        let (cx, shared) = (&self.cx, &self.shared);
        let spare = |peer| PeerDoze::new(shared.queue.spare_ms(peer));
        let nap_ms = self.nap_ms()?;
        Some(Doze {
            era: cx.era(),
            nap_ms: if crate::sw('N') { nap_ms.min(3) } else if crate::sw('n') && shared.peers.distance_ms() > 230 { 1 } else { nap_ms },
            longest_ms: 2 * cx.tuning.fill_ms,
            large_parcel: beat::WORTH_A_PARCEL * if crate::sw('L') { 2 } else { 1 },
            peers: cx.committee().members().map(spare).collect(),
            missing_acks: (self.epochs.values())
                .flat_map(|open| open.missing_acks(cx))
                .collect(),
        })
    }
}
