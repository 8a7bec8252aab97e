//! Publicly verifiable secret sharing. A dealer commits to a polynomial p, encrypts the *piece*
//! p(i) for each recipient i, and proves to anyone that every recipient can decrypt its piece.
//!
//! The proof is by cut and choose, with hashes in place of the verifier's challenges:
//!
//! 1. In each of 128 rounds the dealer draws a random polynomial r. The round has two *sides*, r
//!    and r + p. The dealer encrypts each side's value at i for recipient i, by hashed ElGamal.
//! 2. A hash of the commitment and of all the ciphertexts gives a point z. The dealer commits to
//!    each round's r(z).
//! 3. A hash of all that picks one side of each round, which the dealer opens. The verifier
//!    encrypts it again, and checks its value at z against the commitments.
//!
//! **It hides p,** since one side alone is a random polynomial, and the other stays encrypted.
//!
//! **It is sound.** If both sides of a round would pass, they differ by p at z. They were fixed
//! before z was known, so they differ by p everywhere. A recipient decrypts the closed side, and the
//! difference is its piece. It needs only one such round, which it can tell by the commitment. So to
//! cheat it a dealer must spoil a side of every round, and guess all 128 picks.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, Decode, Encode, EncodeFixed, RangeCfg, Read};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar, ScalarReadCfg};
use commonware_math::algebra::CryptoGroup;
use commonware_math::poly::Poly;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsBasepointTable};
use curve25519_dalek::traits::BasepointTable;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};
use tidemark_types::{Committee, Hash, PublicKey, SecretKey};

const ROUNDS: usize = 128;

/// Those for whom one dealer encrypts.
pub(super) struct Recipients {
    /// Names the ceremony, the dealer and the keys, so that nothing can be used in another dealing.
    context: Hash,
    keys: Vec<PublicKey>,
    /// How many pieces determine the polynomial.
    quorum: NonZeroU32,
}

/// A commitment, its encrypted pieces and their proof.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Pieces {
    commitment: Vec<u8>,
    /// One bit for each round, which says which side is open.
    picks: Hash,
    rounds: Vec<(Side, SealedSide)>,
}

/// A polynomial, and the secret with which its values are encrypted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Side {
    polynomial: Vec<u8>,
    ephemeral_secret: [u8; 32],
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct SealedSide {
    ephemeral_key: [u8; 32],
    values: Vec<[u8; 32]>,
}

impl Recipients {
    /// Returns `None` if these cannot be the keys of a committee.
    pub fn new(proposal: Hash, dealer: PublicKey, keys: Vec<PublicKey>) -> Option<Self> {
        let quorum = NonZeroU32::new(Committee::new(keys.len())?.quorum() as u32)?;
        keys.iter().all(PublicKey::is_sound).then(|| Self {
            context: Hash::tagged("tidemark/v1/pieces", &(proposal, dealer, &keys)),
            keys,
            quorum,
        })
    }

    /// Shares a random polynomial.
    pub fn deal(&self, rng: &mut impl CryptoRng) -> Pieces {
        let secret = self.random_polynomial(rng);
        let rounds = (0..ROUNDS).map(|_| {
            let blind = self.random_polynomial(rng);
            [blind.clone(), blind + &secret]
        });
        let rounds = Vec::from_iter(rounds);
        self.prove(&Poly::commit(secret), &rounds, rng)
    }

    fn prove(
        &self,
        commitment: &Poly<G2>,
        rounds: &[[Poly<Scalar>; 2]],
        rng: &mut impl CryptoRng,
    ) -> Pieces {
        let (commitment, tables) = (commitment.encode().to_vec(), self.tables());
        let secrets = Vec::from_iter(rounds.iter().map(|_| rng.random::<[[u8; 32]; 2]>()));
        let sealed = Vec::from_iter(rounds.iter().zip(&secrets).map(|(sides, secrets)| {
            [0, 1].map(|side| self.seal(&tables, &sides[side], secrets[side]))
        }));
        let z = self.test_point(&commitment, &sealed);
        let blinds = rounds.iter().map(|[r, _]| G2::generator() * &r.eval(&z));
        let picks = picks(&z, blinds);
        let open = |round: usize| {
            let side = pick(picks, round);
            let opened = Side {
                polynomial: rounds[round][side].encode().to_vec(),
                ephemeral_secret: secrets[round][side],
            };
            (opened, sealed[round][1 - side].clone())
        };
        Pieces {
            commitment,
            picks,
            rounds: (0..rounds.len()).map(open).collect(),
        }
    }

    /// Returns the commitment, if the proof shows that every recipient can decrypt its piece.
    pub fn verify(&self, pieces: &Pieces) -> Option<Poly<G2>> {
        if pieces.rounds.len() != ROUNDS {
            return None;
        }
        let commitment: Poly<G2> = self.polynomial(&pieces.commitment, ())?;
        let (tables, mut opened, mut sealed) = (self.tables(), Vec::new(), Vec::new());
        for (round, (open, closed)) in pieces.rounds.iter().enumerate() {
            let polynomial = self.polynomial(&open.polynomial, ScalarReadCfg::AllowZero)?;
            let again = self.seal(&tables, &polynomial, open.ephemeral_secret);
            let (mut sides, side) = ([again, closed.clone()], pick(pieces.picks, round));
            sides.swap(0, side);
            sealed.push(sides);
            opened.push((side, polynomial));
        }
        let z = self.test_point(&pieces.commitment, &sealed);
        let secret = commitment.eval(&z);
        let blinds = opened.iter().map(|(side, polynomial)| {
            let value = G2::generator() * &polynomial.eval(&z);
            if *side == 0 { value } else { value - &secret }
        });
        (picks(&z, blinds) == pieces.picks).then_some(commitment)
    }

    /// Decrypts one recipient's piece, if one of these keys is that recipient's.
    pub fn open(&self, pieces: &Pieces, recipient: usize, keys: &[SecretKey]) -> Option<Scalar> {
        let key = keys.iter().find(|it| it.public() == self.keys[recipient])?;
        // An Ed25519 key's scalar, as RFC 8032 derives it.
        let scalar = *Sha512::digest(key.seed()).first_chunk()?;
        let at = place_of(recipient);
        let expected = self.polynomial::<G2>(&pieces.commitment, ())?.eval(&at);
        let mut rounds = pieces.rounds.iter().enumerate();
        rounds.find_map(|(round, (open, closed))| {
            let shared = MontgomeryPoint(closed.ephemeral_key).mul_clamped(scalar);
            let value = *closed.values.get(recipient)?;
            let value = self.mask(value, closed.ephemeral_key, recipient, shared);
            let closed = Scalar::decode_cfg(Copying(&value), &ScalarReadCfg::AllowZero).ok()?;
            let open = self.polynomial::<Scalar>(&open.polynomial, ScalarReadCfg::AllowZero)?;
            let piece = match pick(pieces.picks, round) {
                0 => closed - &open.eval(&at),
                _ => open.eval(&at) - &closed,
            };
            (G2::generator() * &piece == expected).then_some(piece)
        })
    }

    fn seal(
        &self,
        tables: &[EdwardsBasepointTable],
        polynomial: &Poly<Scalar>,
        secret: [u8; 32],
    ) -> SealedSide {
        let ephemeral_key = EdwardsPoint::mul_base_clamped(secret).to_montgomery().0;
        let values = tables.iter().enumerate().map(|(recipient, key)| {
            let value = polynomial.eval(&place_of(recipient)).encode_fixed();
            let shared = key.mul_base_clamped(secret).to_montgomery();
            self.mask(value, ephemeral_key, recipient, shared)
        });
        SealedSide {
            ephemeral_key,
            values: values.collect(),
        }
    }

    /// Encrypts or decrypts one value.
    fn mask(
        &self,
        value: [u8; 32],
        ephemeral_key: [u8; 32],
        recipient: usize,
        shared: MontgomeryPoint,
    ) -> [u8; 32] {
        let seed = (self.context, ephemeral_key, recipient as u32, shared.0);
        let Hash(mask) = Hash::tagged("tidemark/v1/pieces-mask", &seed);
        std::array::from_fn(|byte| value[byte] ^ mask[byte])
    }

    fn test_point(&self, commitment: &[u8], sealed: &[[SealedSide; 2]]) -> Scalar {
        const TAG: &str = "tidemark/v1/pieces-point";
        let Hash(all) = Hash::tagged(TAG, &(self.context, commitment, sealed));
        Scalar::map(TAG.as_bytes(), &all)
    }

    /// Each key is multiplied in every round, which a table of its multiples makes cheaper.
    fn tables(&self) -> Vec<EdwardsBasepointTable> {
        let table = |key: &PublicKey| {
            let point = CompressedEdwardsY(key.0).decompress();
            EdwardsBasepointTable::create(&point.expect("the key is sound"))
        };
        self.keys.iter().map(table).collect()
    }

    fn random_polynomial(&self, rng: &mut impl CryptoRng) -> Poly<Scalar> {
        Poly::new(rng, self.quorum.get() - 1)
    }

    /// Decodes a polynomial that has exactly as many coefficients as a quorum has members.
    fn polynomial<K: Read>(&self, bytes: &[u8], each: K::Cfg) -> Option<Poly<K>> {
        Poly::decode_cfg(Copying(bytes), &(RangeCfg::exact(self.quorum), each)).ok()
    }
}

impl Pieces {
    /// An upper bound on the encoding for this many recipients.
    pub fn most_bytes(recipients: usize) -> usize {
        ROUNDS * (64 * recipients + 80) + 96 * recipients + 64
    }
}

/// Where the polynomial is evaluated for a recipient, as the coin's `Mode::NonZeroCounter` has it.
fn place_of(recipient: usize) -> Scalar {
    Scalar::from_u64(recipient as u64 + 1)
}

fn picks(z: &Scalar, blinds: impl Iterator<Item = G2>) -> Hash {
    let blinds = Vec::from_iter(blinds.map(|it| it.encode().to_vec()));
    Hash::tagged("tidemark/v1/pieces-picks", &(&z.encode()[..], blinds))
}

fn pick(picks: Hash, round: usize) -> usize {
    usize::from(picks.0[round / 8] >> (round % 8) & 1)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;
    use tidemark_types::encode;

    use super::*;

    fn key(recipient: usize) -> SecretKey {
        SecretKey::from_seed([recipient as u8; 32])
    }

    fn recipients(dealer: usize) -> Recipients {
        let keys = (0..4).map(|it| key(it).public()).collect();
        Recipients::new(Hash::ZERO, key(dealer).public(), keys).unwrap()
    }

    /// Pieces in whose first rounds the sides do not differ by the committed polynomial.
    fn cheat(rounds: usize, spoiled: usize, seed: u64) -> Pieces {
        let (all, rng) = (recipients(0), &mut ChaCha20Rng::seed_from_u64(seed));
        let (secret, other) = (all.random_polynomial(rng), all.random_polynomial(rng));
        let rounds = Vec::from_iter((0..rounds).map(|round| {
            let blind = all.random_polynomial(rng);
            let dealt = if round < spoiled { &other } else { &secret };
            [blind.clone(), blind + dealt]
        }));
        all.prove(&Poly::commit(secret), &rounds, rng)
    }

    #[test]
    fn pieces_of_another_polynomial_than_the_committed_one_are_refused() {
        assert!(recipients(0).verify(&cheat(ROUNDS, 0, 0)).is_some());
        assert!(recipients(0).verify(&cheat(ROUNDS, ROUNDS, 0)).is_none());
    }

    #[test]
    fn a_proof_with_fewer_rounds_is_refused() {
        for rounds in [0, 1, ROUNDS - 1] {
            assert!(recipients(0).verify(&cheat(rounds, 0, 0)).is_none());
        }
    }

    #[test]
    fn a_dealer_who_gets_away_with_a_few_spoiled_rounds_deprives_nobody() {
        let all = recipients(0);
        let mut tries = (0..).map(|seed| cheat(ROUNDS, 2, seed));
        let lucky = tries.find_map(|it| all.verify(&it).zip(Some(it)));
        let (commitment, pieces) = lucky.unwrap();
        for it in 0..4 {
            let piece = all.open(&pieces, it, &[key(it)]).unwrap();
            assert_eq!(G2::generator() * &piece, commitment.eval(&place_of(it)));
        }
    }

    #[test]
    fn a_piece_that_is_encrypted_to_another_key_is_refused() {
        let mut thief = recipients(0);
        thief.keys[3] = key(0).public();
        let pieces = thief.deal(&mut ChaCha20Rng::seed_from_u64(0));
        assert!(recipients(0).verify(&pieces).is_none());
    }

    #[test]
    fn a_polynomial_of_another_degree_is_refused() {
        for quorum in [2, 4] {
            let mut dealer = recipients(0);
            dealer.quorum = NonZeroU32::new(quorum).unwrap();
            let pieces = dealer.deal(&mut ChaCha20Rng::seed_from_u64(0));
            assert!(recipients(0).verify(&pieces).is_none());
        }
    }

    #[test]
    fn the_proof_covers_its_dealer_and_every_part_of_the_pieces() {
        let honest = cheat(ROUNDS, 0, 0);
        assert!(recipients(1).verify(&honest).is_none());
        let changes: [fn(&mut Pieces); 6] = [
            |it| it.commitment = cheat(0, 0, 1).commitment,
            |it| it.picks.0[0] ^= 1,
            |it| it.rounds[127].0.polynomial[20] ^= 1,
            |it| it.rounds[127].0.ephemeral_secret[9] ^= 1,
            |it| it.rounds[127].1.ephemeral_key[9] ^= 1,
            |it| it.rounds[127].1.values[3][9] ^= 1,
        ];
        for change in changes {
            let mut pieces = honest.clone();
            change(&mut pieces);
            assert!(recipients(0).verify(&pieces).is_none());
        }
    }

    #[test]
    fn a_piece_is_not_in_the_clear_and_no_other_recipient_can_open_it() {
        let (mut all, pieces) = (recipients(0), cheat(ROUNDS, 0, 0));
        let piece = all.open(&pieces, 3, &[key(3)]).unwrap().encode();
        assert!(!encode(&pieces).windows(32).any(|it| *it == piece));
        all.keys[3] = key(2).public();
        assert!(all.open(&pieces, 3, &[key(2)]).is_none());
    }
}
