//! An operator's card: the signed public file with which it enters a ceremony.

use borsh::BorshSerialize;
use commonware_cryptography::ed25519;
use serde::{Deserialize, Serialize};
use tidemark_types::{PublicKey, SecretKey, Signature};

use crate::secrets::{self, Secrets};
use crate::{CeremonySecret, Error};

const TAG: &str = "tidemark/v1/card";

/// An operator's name and public keys, signed by that operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// What the validator is called, in the genesis and in its peers' configuration.
    pub name: String,
    /// The validator's Ed25519 key.
    pub key: PublicKey,
    /// The X25519 key with which other operators encrypt this operator's shares. It is new for
    /// each ceremony.
    pub sealing_key: PublicKey,
    /// The signature by `key` on the name and the sealing key.
    pub signature: Signature,
}

impl Card {
    /// Makes and signs the card for the holder of `key`.
    pub fn new(name: &str, key: &SecretKey, secret: &CeremonySecret) -> Result<Self, Error> {
        check_name(name)?;
        let secrets = Secrets::of(key, secret);
        let sealing_key = secrets.sealing_key();
        let signature = secrets.sign(TAG, &(name, sealing_key));
        Ok(Self {
            name: name.to_owned(),
            key: key.public(),
            sealing_key,
            signature,
        })
    }

    /// The card's key, if the card's signature verifies.
    pub(crate) fn signer(&self) -> Option<ed25519::PublicKey> {
        secrets::identity(&self.key).filter(|key| {
            secrets::verify(key, TAG, &(&self.name, self.sealing_key), &self.signature)
        })
    }
}

pub(crate) fn check_name(name: &str) -> Result<(), Error> {
    tidemark_types::Member::is_name(name)
        .then_some(())
        .ok_or_else(|| Error::Name(name.to_owned()))
}
