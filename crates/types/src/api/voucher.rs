//! A validator's word that a gateway's key may stand for its own in TLS, and in nothing else.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Signature};

/// What a gateway shows in place of a certificate, in the binary encoding, to a client that
/// [asks for its validator's key](super::key_protocol).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Voucher {
    /// The validator's key.
    pub validator: PublicKey,
    /// The gateway's key.
    pub gateway: PublicKey,
    /// When it expires, in seconds since 1970.
    pub until: u64,
    /// The validator's signature of the [`terms`](Self::terms).
    pub signature: Signature,
}

/// What a gateway tells its validator in each request for `/livez`, in JSON.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// It makes this up when it starts. The hash of it is its name.
    pub secret: crate::Hash,
    /// How long ago it last kept someone waiting, and last turned someone away.
    pub ms_ago: [Option<u32>; 2],
    /// Its key, and that key's signature of its name.
    pub signed: Option<(PublicKey, Signature)>,
}

impl Voucher {
    /// The bytes that the validator signs. They begin with 64 spaces, like those that it signs in a
    /// handshake, and so like no vote. The words that follow differ from any handshake's.
    pub fn terms(gateway: &PublicKey, until: u64) -> Vec<u8> {
        let purpose = b"tidemark/v1/gateway\0";
        [&[b' '; 64][..], purpose, &gateway.0, &until.to_le_bytes()].concat()
    }
}
