//! Decides whether the validator may [doze](crate::doze), and what it is then waiting for.

use super::Validator;
use crate::Phase;
use crate::beat;
use crate::doze::{Doze, PeerDoze};

/// A nap lasts this part of the round trip to a quorum, and no longer than parcels wait for company.
const NAPS_IN_A_ROUND_TRIP: u64 = 32;
/// The same for a lane that is too distant to rest. Its acks wait out a nap too, and its receipts are
/// the slowest.
const NAPS_IN_A_LONG_ROUND_TRIP: u64 = 128;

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
        let naps = match beat::may_rest(cx, &shared.peers) {
            true => NAPS_IN_A_ROUND_TRIP,
            false => NAPS_IN_A_LONG_ROUND_TRIP,
        };
        is_calm.then(|| Doze {
            era: cx.era(),
            nap_ms: (shared.peers.distance_ms() / naps).min(cx.tuning.gather_ms()),
            longest_ms: 2 * cx.tuning.fill_ms,
            large_parcel: beat::WORTH_A_PARCEL,
            peers: cx.committee().members().map(spare).collect(),
            missing_acks: (self.epochs.values())
                .flat_map(|open| open.missing_acks(cx))
                .collect(),
        })
    }
}
