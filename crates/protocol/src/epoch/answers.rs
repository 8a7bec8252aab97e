//! The answers to pulls that may still be on their way.
//!
//! A peer asks again when its pull times out. If all peers pull a long tail from us at once, the
//! cause is our own uplink, and answering again would only make every answer later still. So while
//! that much can still be queued, a peer is not sent what it has been sent already.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Hash, Height, Parcel, ValidatorId};

use crate::context::Context;

/// How many submissions a poor uplink, of about 50 Mbit/s, sends in a millisecond.
const SUBMISSIONS_PER_MS: u64 = 50;

#[derive(Default)]
pub(super) struct Answers {
    /// By peer and last parcel: the first height that was sent, and when.
    sent: BTreeMap<(ValidatorId, Hash), (Height, u64)>,
    /// When a poor uplink will have sent them all.
    drained_at: u64,
}

impl Answers {
    /// Whether a peer was sent all these parcels so lately that they may be only queued. Liars can
    /// keep the uplink busy, so after half an epoch the parcels count as lost in any case.
    pub fn is_queued(&mut self, cx: &Context, peer: ValidatorId, parcels: &[Arc<Parcel>]) -> bool {
        let is_draining = cx.now < self.drained_at;
        self.sent
            .retain(|_, (_, at)| is_draining && cx.now < *at + cx.epoch_ms() / 2);
        ends(parcels).is_some_and(|(first, last)| {
            self.sent
                .get(&(peer, last))
                .is_some_and(|(from, _)| *from <= first)
        })
    }

    pub fn note(&mut self, cx: &Context, peer: ValidatorId, parcels: &[Arc<Parcel>]) {
        let submissions: u64 = parcels
            .iter()
            .map(|parcel| u64::from(parcel.header().count))
            .sum();
        if let Some((first, last)) = ends(parcels).filter(|_| submissions >= SUBMISSIONS_PER_MS) {
            self.drained_at = self.drained_at.max(cx.now) + submissions / SUBMISSIONS_PER_MS;
            self.sent.insert((peer, last), (first, cx.now));
        }
    }
}

fn ends(parcels: &[Arc<Parcel>]) -> Option<(Height, Hash)> {
    Some((
        parcels.first()?.header().height,
        parcels.last()?.header().hash(),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Network, claim};

    #[test]
    fn a_long_answer_is_sent_to_a_peer_again_only_once_it_can_have_left() {
        let (network, mut answers) = (Network::new(), Answers::default());
        let (cx, [first, second]) = (&mut network.context(), [0, 1].map(ValidatorId));
        let parcels = [network.parcel(None, &[claim(0, 0, 0); 500]).shared()];
        answers.note(cx, first, &parcels);
        cx.now += 9;
        assert!(answers.is_queued(cx, first, &parcels) && !answers.is_queued(cx, second, &parcels));
        cx.now += 1;
        assert!(!answers.is_queued(cx, first, &parcels));
    }
}
