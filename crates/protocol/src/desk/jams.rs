//! Proves to a client that we refuse as `busy` that the other validators would refuse it too.
//!
//! Up to f validators may say `busy` falsely, so a client that is refused tries f more. In a real
//! overload, those retries are most of the work. So once a second, each validator whose
//! [gate](super::gate) has been jammed for a while signs a statement of that, and sends it to its
//! peers. A quorum of those signatures is a [`JamProof`], which tells the client not to try the
//! others.

use std::collections::BTreeMap;

use tidemark_types::{Domain, JamProof, Quorum, Signature, ValidatorId};

use crate::context::Context;
use crate::{Fault, Message};

#[derive(Default)]
pub(crate) struct Jams {
    /// The signatures for each second of Unix time. Only the current second and those on either
    /// side of it are kept.
    signatures: BTreeMap<u64, BTreeMap<ValidatorId, Signature>>,
}

impl Jams {
    /// Tells the peers that we are jammed, at most once a second.
    pub fn announce(&mut self, cx: &mut Context) {
        let second = cx.unix_ms / 1000;
        if !self
            .signatures
            .get(&second)
            .is_some_and(|signers| signers.contains_key(&cx.me))
        {
            let signature = cx.sign(Domain::Jam, &JamProof::hash(second));
            self.keep(cx, cx.me, second, signature);
            cx.broadcast(Message::Jammed(second, signature));
        }
    }

    pub fn on_jammed(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        second: u64,
        signature: Signature,
    ) {
        let key = cx.genesis.validator_key(from).expect("it is a peer");
        if key.verify(
            &cx.genesis,
            Domain::Jam,
            &JamProof::hash(second),
            &signature,
        ) {
            self.keep(cx, from, second, signature);
        } else {
            cx.blame(from, Fault::BadJamSignature);
        }
    }

    /// The latest proof, if the mesh was jammed in this second or the last.
    pub fn proof(&self, cx: &Context) -> Option<JamProof> {
        let recent = self
            .signatures
            .range((cx.unix_ms / 1000).saturating_sub(1)..);
        recent.rev().find_map(|(&second, signatures)| {
            Some(JamProof {
                second,
                signatures: Quorum::gather(&cx.genesis, signatures)?,
            })
        })
    }

    fn keep(&mut self, cx: &Context, signer: ValidatorId, second: u64, signature: Signature) {
        self.signatures
            .entry(second)
            .or_default()
            .insert(signer, signature);
        self.signatures
            .retain(|second, _| second.abs_diff(cx.unix_ms / 1000) <= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn it_takes_a_quorum_in_one_second_to_prove_a_jam_and_the_proof_soon_lapses() {
        let network = Network::new();
        let (cx, mut jams) = (&mut network.context(), Jams::default());
        cx.unix_ms = 50_000;
        let peers: Vec<_> = cx.peers().iter().collect();
        let signed = |signer: ValidatorId, second| {
            let key = &network.validators[signer.index()];
            key.sign(&network.genesis, Domain::Jam, &JamProof::hash(second))
        };

        jams.announce(cx);
        jams.announce(cx);
        assert_eq!(cx.out.messages.len(), 1);
        jams.on_jammed(cx, peers[0], 50, signed(peers[0], 50));
        for second in (0..100).filter(|&second| second != 50) {
            jams.on_jammed(cx, peers[1], second, signed(peers[1], second));
        }
        jams.on_jammed(cx, peers[2], 50, signed(peers[0], 50));
        assert!(jams.proof(cx).is_none() && jams.signatures.len() == 3);
        assert_eq!(cx.out.blamed.iter().collect::<Vec<_>>(), [peers[2]]);

        jams.on_jammed(cx, peers[1], 50, signed(peers[1], 50));
        assert_eq!(jams.proof(cx).unwrap().verify(&network.genesis), Ok(()));
        cx.unix_ms = 52_000;
        assert!(jams.proof(cx).is_none());
    }
}
