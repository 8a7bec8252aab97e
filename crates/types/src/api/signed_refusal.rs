//! A validator's signed word that it can give no receipts, which other validators pass on to their clients.
//!
//! In an outage, a client then hears from one validator what it would otherwise call all of them to hear.
//! Each signature speaks only for its signer: no number of them short of a quorum shows that the *others*
//! give no receipts, since liars can sign while they work. See journal/signed-refusals.md.

use std::ops::RangeInclusive;

use super::CompactReply;
use crate::{
    Checks, Domain, Invalid, Membership, SecretKey, Signature, ValidatorId, ValidatorSet, decode,
    encodable,
};

/// The header, and its value, that ask for a binary reply to submissions to be followed by a list of
/// [`SignedRefusal`]s, if the server refuses for want of a quorum.
pub const PREFER_SIGNED_REFUSALS: (&str, &str) = ("prefer", "signed-refusals");

encodable! {
    /// Says that a validator could give no receipts at this time, because of an outage.
    #[derive(Copy)]
    pub struct SignedRefusal {
        /// Its index in its committee.
        pub validator: ValidatorId,
        /// The time, in Unix milliseconds.
        pub at_ms: u64,
        /// Its signature on the time, which is valid only in that committee's era.
        pub signature: Signature,
    }
}

impl SignedRefusal {
    /// A client may rely on one for a vote only if it was signed this close to that vote's cutoff. Liars can then
    /// choose among their clients' votes, so its signers see to it that the epoch is [stopped](crate::Cause::Stopped).
    pub const BINDS_MS: u64 = 6500;

    /// That of the member who has this key.
    pub fn new(era: &Membership, validator: ValidatorId, key: &SecretKey, at_ms: u64) -> Self {
        Self {
            validator,
            at_ms,
            signature: key.sign(era, Domain::Refusal, &at_ms),
        }
    }

    /// The members that signed one of these at a `fresh` time. There are none if any of those is forged.
    pub fn signers(all: &[Self], era: &Membership, fresh: RangeInclusive<u64>) -> ValidatorSet {
        let (mut signers, mut checks) = (ValidatorSet::EMPTY, Checks::new(era));
        for it in all.iter().filter(|it| fresh.contains(&it.at_ms)) {
            if let Some(key) = era.validator_key(it.validator)
                && !signers.contains(it.validator)
            {
                signers.insert(it.validator);
                checks.push(key, Domain::Refusal, &it.at_ms, &it.signature);
            }
        }
        match signers.is_empty() || checks.all_pass() {
            true => signers,
            false => ValidatorSet::EMPTY,
        }
    }

    /// Reads a binary reply to submissions, and the list that may follow it.
    pub fn after_reply(mut bytes: &[u8]) -> Result<(CompactReply, Vec<Self>), Invalid> {
        let reply = borsh::BorshDeserialize::deserialize(&mut bytes);
        let reply = reply.map_err(|_| Invalid::Encoding)?;
        let list = (!bytes.is_empty()).then(|| decode(bytes)).transpose()?;
        Ok((reply, list.unwrap_or_default()))
    }
}
