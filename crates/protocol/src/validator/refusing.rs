//! Exchanges [`SignedRefusal`]s with the peers during an outage, for the shell to pass on to clients.

use std::collections::BTreeMap;

use tidemark_types::api::SignedRefusal;
use tidemark_types::{Epoch, Signature, ValidatorId};

use crate::context::Context;
use crate::{Fault, Message};

#[derive(Default)]
pub(super) struct Refusing {
    /// The latest of each validator. Ours is there only while we refuse.
    latest: BTreeMap<ValidatorId, SignedRefusal>,
    /// When we began to serve.
    serves_since: Option<u64>,
    /// When we last signed together with so many that, with the liars', a client might be shown a majority.
    signed_with_many_at: Option<u64>,
}

impl Refusing {
    /// Signs anew if there is an outage. Call it with each heartbeat.
    ///
    /// The seats of a new committee begin to serve one after another, and the first find no quorum. They sign
    /// nothing so soon, or liars could show a healthy handover's clients an outage.
    pub fn sign(&mut self, cx: &mut Context, is_serving: bool, is_outage: bool) {
        self.serves_since = is_serving.then(|| self.serves_since.unwrap_or(cx.now));
        self.latest.remove(&cx.me);
        if is_outage && (self.serves_since).is_some_and(|at| at + cx.tuning.silence_ms <= cx.now) {
            let ours = SignedRefusal::new(&cx.genesis, cx.me, &cx.key, cx.unix_ms);
            self.latest.insert(cx.me, ours);
            cx.broadcast(Message::Refusing(ours.at_ms, ours.signature));
            if 2 * (self.recent(cx).len() + cx.committee().faults()) > cx.committee().size() {
                self.signed_with_many_at = Some(cx.unix_ms);
            }
        }
    }

    /// Whether clients may wait out this epoch on our word, although the outage is over. We must then not
    /// say that we took its last votes.
    pub fn binds_us(&self, cx: &Context, epoch: Epoch) -> bool {
        let cutoff_ms = cx.genesis.cutoff_ms(epoch);
        (self.signed_with_many_at)
            .is_some_and(|at| at.abs_diff(cutoff_ms) <= SignedRefusal::BINDS_MS)
    }

    /// A forgery is not kept, since it would spoil the whole list for our clients.
    pub fn hear(&mut self, cx: &mut Context, from: ValidatorId, at_ms: u64, signature: Signature) {
        let theirs = SignedRefusal {
            validator: from,
            at_ms,
            signature,
        };
        if SignedRefusal::signers(&[theirs], &cx.genesis, at_ms..=at_ms).is_empty() {
            return cx.blame(from, Fault::BadRefusal);
        }
        self.latest.insert(from, theirs);
    }

    /// The recent ones, if we refuse too. A client has no use for more than a quorum's.
    pub fn recent(&self, cx: &Context) -> Vec<SignedRefusal> {
        let is_recent = |it: &&SignedRefusal| it.at_ms.abs_diff(cx.unix_ms) <= cx.tuning.silence_ms;
        let most = usize::from(self.latest.contains_key(&cx.me)) * cx.committee().quorum();
        Vec::from_iter(self.latest.values().filter(is_recent).take(most).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn a_new_seat_signs_nothing_and_a_forgery_is_not_passed_on() {
        let (network, mut refusing) = (Network::new(), Refusing::default());
        let cx = &mut network.context();
        let honest = SignedRefusal::new(&cx.genesis, ValidatorId(0), &network.validators[0], 0);
        for from in [0, 1].map(ValidatorId) {
            refusing.hear(cx, from, honest.at_ms, honest.signature);
        }
        assert_eq!(Vec::from_iter(cx.out.blamed.iter()), [ValidatorId(1)]);

        refusing.sign(cx, true, true);
        assert_eq!(refusing.recent(cx), []);
        cx.now += cx.tuning.silence_ms;
        refusing.sign(cx, true, true);
        let shown = refusing.recent(cx).into_iter().map(|it| it.validator);
        assert_eq!(Vec::from_iter(shown), [ValidatorId(0), cx.me]);
    }
}
