//! An operator's secrets in a ceremony. Its lasting key only signs. What encrypts its shares and
//! seeds its polynomial comes from a [`CeremonySecret`], so the key gives neither away.
//!
//! Signatures here cover a tag of their own. They cannot cover the genesis hash as others do,
//! because there may be no genesis yet.

use borsh::BorshSerialize;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::{Signer, Verifier, ed25519};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidemark_types::{Hash, PublicKey, SecretKey, Signature, encode};
use x25519_dalek::StaticSecret;

/// The random secret that an operator makes for one ceremony, and erases once it has its share.
/// With the public files, it is enough to compute that share.
pub struct CeremonySecret(pub [u8; 32]);

pub(crate) struct Secrets {
    pub(crate) signer: ed25519::PrivateKey,
    sealing: StaticSecret,
    dealing: Hash,
}

impl Secrets {
    pub(crate) fn of(key: &SecretKey, CeremonySecret(secret): &CeremonySecret) -> Self {
        Self {
            signer: signer(key),
            sealing: Hash::tagged("tidemark/v1/sealing-secret", secret).0.into(),
            dealing: Hash::tagged("tidemark/v1/dealing-secret", secret),
        }
    }

    pub(crate) fn sign(&self, tag: &str, payload: &impl BorshSerialize) -> Signature {
        signature(&self.signer, tag, payload)
    }

    pub(crate) fn sealing_key(&self) -> PublicKey {
        PublicKey(x25519_dalek::PublicKey::from(&self.sealing).to_bytes())
    }

    /// The random generator for this operator's polynomial. It is deterministic, and different for
    /// each roster.
    pub(crate) fn randomness(&self, roster: Hash) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(Hash::tagged("tidemark/v1/polynomial", &(self.dealing, roster)).0)
    }

    /// The cipher for one share that passes between this operator and another. The commitment and
    /// the recipient determine the share, so no key ever encrypts two different messages, and the
    /// nonce may be constant.
    pub(crate) fn cipher(
        &self,
        other: &PublicKey,
        commitment: Hash,
        player: &PublicKey,
    ) -> ChaCha20Poly1305 {
        let shared = self.sealing.diffie_hellman(&other.0.into());
        let key = Hash::tagged("tidemark/v1/seal", &(shared.as_bytes(), commitment, player));
        ChaCha20Poly1305::new(&key.0.into())
    }
}

fn signer(key: &SecretKey) -> ed25519::PrivateKey {
    DecodeExt::decode(Copying(&key.seed())).expect("any 32 bytes are a seed")
}

fn signature(signer: &ed25519::PrivateKey, tag: &str, payload: &impl BorshSerialize) -> Signature {
    Signature(signer.sign(tag.as_bytes(), &encode(payload)).encode_fixed())
}

pub(crate) fn sign(key: &SecretKey, tag: &str, payload: &impl BorshSerialize) -> Signature {
    signature(&signer(key), tag, payload)
}

pub(crate) fn is_signed_by(
    key: &PublicKey,
    tag: &str,
    payload: &impl BorshSerialize,
    signature: &Signature,
) -> bool {
    identity(key).is_some_and(|key| verify(&key, tag, payload, signature))
}

/// Converts a key to the DKG library's type. Returns `None` for a weak key, for which anyone could
/// sign.
pub(crate) fn identity(key: &PublicKey) -> Option<ed25519::PublicKey> {
    DecodeExt::decode(Copying(&key.0))
        .ok()
        .filter(|_| key.is_sound())
}

pub(crate) fn verify(
    key: &ed25519::PublicKey,
    tag: &str,
    payload: &impl BorshSerialize,
    signature: &Signature,
) -> bool {
    DecodeExt::decode(Copying(&signature.0))
        .is_ok_and(|signature| key.verify(tag.as_bytes(), &encode(payload), &signature))
}
