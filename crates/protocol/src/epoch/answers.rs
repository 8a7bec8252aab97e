//! Remembers our recent answers to pulls, so that we do not send the same parcels twice while the
//! first copy is still queued.
//!
//! A peer asks again when its pull times out. If all peers are pulling many parcels from us at
//! once, the cause of the timeout is our own uplink, and answering again would only delay every
//! answer further. So we estimate when a slow uplink would have sent our answers, and ignore
//! repeated pulls until then.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Hash, Height, Parcel, ValidatorId};

use crate::context::Context;

/// How many submissions a slow uplink, of about 50 Mbit/s, sends in a millisecond.
const SUBMISSIONS_PER_MS: u64 = 50;

#[derive(Default)]
pub(super) struct Answers {
    /// For each answer, keyed by the peer and the hash of the last parcel: the first height that
    /// was sent, and when.
    sent: BTreeMap<(ValidatorId, Hash), (Height, u64)>,
    /// When a slow uplink will have sent all those answers.
    drained_at: u64,
}

impl Answers {
    /// Whether we sent a peer all these parcels so recently that they may still be in our uplink's
    /// queue. Liars can keep the uplink busy for ever, so after half an epoch the parcels count as
    /// lost in any case.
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
