//! What is known in memory of the newest anchored batch's attestation, for which readers are waiting.

use std::collections::BTreeMap;

use tidemark_types::attestation::{ShortSignature, SignaturePart};
use tidemark_types::{Epoch, ValidatorId};
use tokio::sync::watch;

/// A share of an epoch's attestation, or its whole signature.
pub type Signed = (Epoch, ShortSignature);

#[derive(Default)]
pub struct Newest {
    /// The last share that each peer has sent, unverified. A peer can displace only its own.
    pub heard: watch::Sender<BTreeMap<(u64, ValidatorId), Signed>>,
    /// Our last share, which the outbox sends to its epoch's committee.
    pub ours: watch::Sender<Option<Signed>>,
    /// The newest whole signature. It has been verified, but may not be on disk yet.
    pub whole: watch::Sender<Option<Signed>>,
}

impl Newest {
    pub fn hear(&self, peer: (u64, ValidatorId), share: Signed) {
        self.heard
            .send_if_modified(|it| it.insert(peer, share).map(|it| it.0) != Some(share.0));
    }

    /// The shares of an epoch's attestation that its era's validators have sent.
    pub fn shares(&self, era: u64, epoch: Epoch) -> Vec<SignaturePart> {
        let heard = self.heard.borrow();
        let shares = heard
            .iter()
            .filter(|(peer, share)| (peer.0, share.0) == (era, epoch));
        Vec::from_iter(shares.map(|(peer, share)| SignaturePart {
            signer: Some(peer.1),
            signature: share.1,
        }))
    }

    pub fn note_whole(&self, whole: Signed) {
        self.whole.send_if_modified(|newest| {
            let is_newer = newest.is_none_or(|it| it.0 < whole.0);
            if is_newer {
                *newest = Some(whole);
            }
            is_newer
        });
    }
}
