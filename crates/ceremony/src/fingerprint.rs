//! A share's *fingerprint* is the hash of its public half. A validator lists those of the shares
//! that it has read, and anyone can compute from a council which one it needs. So operators can
//! check that it is ready for a coin before the validator itself has heard of that coin.

use std::num::NonZeroU32;

use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::group::{G2, Share};
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_utils::Participant;
use tidemark_types::{Council, Hash, PublicKey};

/// The fingerprint of a share, or `None` if these bytes are not one.
pub fn fingerprint(share: &[u8]) -> Option<Hash> {
    let share = Share::decode(Copying(share)).ok()?;
    Some(of_public_half(share.index, share.public::<MinSig>()))
}

/// The fingerprint of the share that the holder of `key` needs in a council. It is `None` if the
/// council lacks that key, or its coin is malformed.
pub fn fingerprint_for(council: &Council, key: &PublicKey) -> Option<Hash> {
    let index = council.validators.iter().position(|it| it.key == *key)?;
    let index = Participant::new(index as u32);
    let bounds = (
        NonZeroU32::new(council.validators.len() as u32)?,
        ModeVersion::v0(),
    );
    let coin = Sharing::<MinSig>::decode_cfg(Copying(&council.coin), &bounds).ok()?;
    Some(of_public_half(index, coin.partial_public(index).ok()?))
}

fn of_public_half(index: Participant, public: G2) -> Hash {
    Hash::tagged("tidemark/v1/share", &(index.get(), &public.encode()[..]))
}
