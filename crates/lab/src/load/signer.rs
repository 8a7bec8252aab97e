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
use std::iter::repeat_n;
use std::sync::Arc;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tidemark_client::Keyring;
use tidemark_types::{
    Claim, Genesis, Hash, PublicKey, Signature, Submission, SubmitterId, UnsignedBundle, encode,
    unsigned_bundles,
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

    /// Signs the claims of each request, or forges a signature if the flag beside its claim says so.
    /// Genuine neighbours in a request share a signature. Many requests at once cost less, because
    /// their points are encoded together.
    pub(super) fn sign<'a>(
        &self,
        requests: impl IntoIterator<Item = &'a [(Claim, bool)]>,
    ) -> Vec<Submission> {
        let runs = requests
            .into_iter()
            .flat_map(|it| it.chunk_by(|a, b| !a.1 && !b.1));
        let runs = Vec::from_iter(runs);
        // A real signature on something else costs a validator a whole check to reject.
        let to_sign = |&(claim, forged): &(Claim, bool)| Claim {
            hash: if forged {
                Hash::of(&claim.hash.0)
            } else {
                claim.hash
            },
            ..claim
        };
        let signed = Vec::from_iter(runs.iter().map(|it| Vec::from_iter(it.iter().map(to_sign))));
        let bundles = Vec::from_iter(signed.iter().flat_map(|it| unsigned_bundles(it)));
        let (nonces, points): (Vec<_>, Vec<_>) = bundles.iter().map(|it| self.nonce(it)).unzip();
        let points = EdwardsPoint::compress_batch_alloc(&points);
        let signatures = bundles.iter().enumerate().flat_map(|(place, bundle)| {
            let signature = self.signature(bundle, nonces[place], points[place].0);
            repeat_n(signature, bundle.claims().len())
        });
        let claims = runs.into_iter().flatten().zip(signatures);
        claims
            .map(|(&(claim, _), signature)| Submission { claim, signature })
            .collect()
    }

    fn nonce(&self, bundle: &UnsignedBundle) -> (Scalar, EdwardsPoint) {
        let drawn = Hash::of(&encode(bundle)).0;
        let [a, b, c] = array::from_fn(|table| {
            let place = u16::from_le_bytes([drawn[2 * table], drawn[2 * table + 1]]);
            &self.tables[table][usize::from(place) % TABLE]
        });
        (a.0 + b.0 + c.0, a.1 + b.1 + c.1)
    }

    /// Follows RFC 8032, over the message that `docs/formats.md` defines.
    fn signature(&self, bundle: &UnsignedBundle, nonce: Scalar, point: [u8; 32]) -> Signature {
        let claim = bundle.claims()[0];
        let expanded = Sha512::digest(submitter_seed(self.seed, claim.submitter.0));
        let secret = Scalar::from_bytes_mod_order(clamp_integer(array::from_fn(|i| expanded[i])));
        // A submitter that is not registered is refused, whatever its signature.
        let public = self
            .public_key(claim.submitter)
            .map_or([0; 32], |key| key.0);
        let tag = bundle.domain().tag();
        let challenge = Sha512::new()
            .chain_update(point)
            .chain_update(public)
            .chain_update([tag.len() as u8])
            .chain_update(tag)
            .chain_update(encode(&(self.genesis.hash(), bundle)))
            .finalize();
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        let halves = [point, response.to_bytes()];
        Signature(array::from_fn(|i| halves[i / 32][i % 32]))
    }
}

impl Keyring for &Signer {
    fn public_key(&self, submitter: SubmitterId) -> Option<PublicKey> {
        self.genesis.registry().key(submitter).copied()
    }

    fn sign_alone(&self, claim: Claim) -> Option<Submission> {
        self.sign([&[(claim, false)][..]]).pop()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tidemark_types::{Domain, Epoch, ProjectId, bundles};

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
        let signed = signer.sign(claims.chunks(1));

        for (Submission { claim, signature }, (_, forged)) in signed.iter().zip(&claims) {
            let key = genesis.registry().key(claim.submitter).unwrap();
            assert_eq!(
                key.verify(&genesis, Domain::Submission, claim, signature),
                !forged
            );
        }
        let points: HashSet<_> = signed.iter().map(|it| &it.signature.0[..32]).collect();
        assert_eq!(points.len(), claims.len());
        assert_eq!(signer.sign([&claims[5..6]]), signed[5..6]);

        let own = Vec::from_iter(claims.into_iter().step_by(40));
        let signed = signer.sign([&own[..4], &own[4..6]]);
        let key = genesis.registry().key(SubmitterId(0)).unwrap();
        let verdicts = bundles(&signed).map(|it| (it.len(), it.verify(&genesis, key)));
        assert_eq!(Vec::from_iter(verdicts), [(1, false), (3, true), (2, true)]);
    }
}
