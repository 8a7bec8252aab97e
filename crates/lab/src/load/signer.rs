//! Signs the load's submissions at a fraction of the usual cost, by a method that is safe only
//! because its keys need not be secret.
//!
//! An Ed25519 signature is a point R = rB, for a number r called the nonce, and the number s = r +
//! Hash(R, public key, message) × secret. Nearly all the work is in multiplying r by B. Here a
//! nonce is the sum of three that were multiplied beforehand, so R takes two additions.
//!
//! Such nonces can be guessed, which gives the key away, so no real submitter may sign like this.
//! To a validator nothing changes: each signature has its own R and costs a whole check, and
//! signing a claim again gives the same bytes.

use std::array;
use std::sync::Arc;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tidemark_types::{
    Claim, Domain, Genesis, Hash, PublicKey, Signature, Submission, SubmitterId, encode,
};

use crate::workload::submitter_seed;

/// Three tables of this size make a billion different nonces.
const TABLE: usize = 1024;

pub(super) struct Signer {
    genesis: Arc<Genesis>,
    seed: u64,
    /// Each entry is a nonce and its point.
    tables: [Vec<(Scalar, EdwardsPoint)>; 3],
}

impl Signer {
    /// A signer for all the submitters whose keys are made from `seed`.
    pub(super) fn new(genesis: Arc<Genesis>, seed: u64) -> Self {
        let entry = |table: usize, place: usize| {
            let drawn = Hash::tagged("tidemark/lab/nonce", &(table as u64, place as u64));
            let nonce = Scalar::from_bytes_mod_order(drawn.0);
            (nonce, EdwardsPoint::mul_base(&nonce))
        };
        let tables = array::from_fn(|table| (0..TABLE).map(|place| entry(table, place)).collect());
        Self {
            genesis,
            seed,
            tables,
        }
    }

    /// Signs each claim, or forges its signature if the flag beside it says so. Many at once cost
    /// less, because their points are encoded together.
    pub(super) fn sign(&self, claims: &[(Claim, bool)]) -> Vec<Submission> {
        let (nonces, points): (Vec<_>, Vec<_>) = claims.iter().map(|it| self.nonce(it)).unzip();
        let points = EdwardsPoint::compress_batch_alloc(&points);
        let sign = |(place, &(claim, forged)): (usize, &(Claim, bool))| {
            // A real signature on something else costs a validator a whole check to reject.
            let signed = if forged {
                Claim {
                    hash: Hash::ZERO,
                    ..claim
                }
            } else {
                claim
            };
            Submission {
                claim,
                signature: self.signature(&signed, nonces[place], points[place].0),
            }
        };
        claims.iter().enumerate().map(sign).collect()
    }

    /// A submitter's key, if it is registered.
    pub(super) fn public_key(&self, submitter: SubmitterId) -> Option<PublicKey> {
        self.genesis.registry().key(submitter).copied()
    }

    fn nonce(&self, claim: &(Claim, bool)) -> (Scalar, EdwardsPoint) {
        let drawn = Hash::of(&encode(claim)).0;
        let [a, b, c] = array::from_fn(|table| {
            let place = u16::from_le_bytes([drawn[2 * table], drawn[2 * table + 1]]);
            &self.tables[table][usize::from(place) % TABLE]
        });
        (a.0 + b.0 + c.0, a.1 + b.1 + c.1)
    }

    /// Follows RFC 8032, over the message that `docs/formats.md` defines.
    fn signature(&self, claim: &Claim, nonce: Scalar, point: [u8; 32]) -> Signature {
        let expanded = Sha512::digest(submitter_seed(self.seed, claim.submitter.0));
        let secret = Scalar::from_bytes_mod_order(clamp_integer(array::from_fn(|i| expanded[i])));
        // A submitter that is not registered is refused, whatever its signature.
        let public = self
            .public_key(claim.submitter)
            .map_or([0; 32], |key| key.0);
        let tag = Domain::Submission.tag();
        let challenge = Sha512::new()
            .chain_update(point)
            .chain_update(public)
            .chain_update([tag.len() as u8])
            .chain_update(tag)
            .chain_update(encode(&(self.genesis.hash(), claim)))
            .finalize();
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        let halves = [point, response.to_bytes()];
        Signature(array::from_fn(|i| halves[i / 32][i % 32]))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tidemark_types::{Epoch, ProjectId};

    use super::*;
    use crate::mesh::Network;
    use crate::workload::Workload;

    #[test]
    fn signatures_verify_unless_forged_and_only_a_retry_repeats_a_point() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), Workload::Quarry.spec(4, 1));
        let genesis = Network::found(folder.path(), &spec.scaled(0.001), 7, || 0)
            .unwrap()
            .genesis;
        let claim = |nth: u32| {
            let (project, submitter) = (ProjectId(nth / 40), SubmitterId(nth % 40));
            (
                Claim {
                    project,
                    epoch: Epoch(3),
                    submitter,
                    hash: genesis.hash(),
                },
                nth.is_multiple_of(7),
            )
        };
        let claims: Vec<_> = (0..1000).map(claim).collect();
        let signer = Signer::new(genesis.clone(), 7);
        let signed = signer.sign(&claims);

        for (Submission { claim, signature }, (_, forged)) in signed.iter().zip(&claims) {
            let key = genesis.registry().key(claim.submitter).unwrap();
            assert_eq!(
                key.verify(&genesis, Domain::Submission, claim, signature),
                !forged
            );
        }
        let points: HashSet<_> = signed.iter().map(|it| &it.signature.0[..32]).collect();
        assert_eq!(points.len(), claims.len());
        assert_eq!(signer.sign(&claims[5..6]), signed[5..6]);
    }
}
