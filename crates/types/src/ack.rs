//! Acks: a validator's signed promise that it has stored a parcel on its disk.
//!
//! Checking the submitters' signatures is most of a validator's work, and it is enough that one
//! honest validator does it. So each ack says whether its signer has checked them. A set of acks
//! counts only if it comes from a quorum, and f + 1 of its signers have checked.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Checks, Domain, Hash, Invalid, Membership, SecretKey, Signature, ValidatorId, ValidatorSet,
    data,
};

/// One validator's ack. It promises that this parcel and the earlier ones in its lane are on the
/// signer's disk. It also promises that the signer's digest for the epoch will list them, unless
/// they hold a forged submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    /// Whether the signer also vouches that none of those parcels holds a forged submission.
    pub valid: bool,
    /// The signature on the hash of the parcel's header.
    pub signature: Signature,
}

impl Ack {
    /// Acks the parcel whose header has this hash.
    pub fn sign(membership: &Membership, key: &SecretKey, parcel: Hash, valid: bool) -> Self {
        Self {
            valid,
            signature: key.sign(membership, domain(valid), &parcel),
        }
    }

    /// Whether this validator signed it, for the parcel whose header has this hash.
    pub fn is_by(&self, membership: &Membership, signer: ValidatorId, parcel: Hash) -> bool {
        let mut checks = Checks::new(membership);
        self.check(membership, signer, parcel, &mut checks).is_ok() && checks.all_pass()
    }

    /// Adds the signature to `checks`, for the caller to verify.
    pub fn check(
        &self,
        membership: &Membership,
        signer: ValidatorId,
        parcel: Hash,
        checks: &mut Checks,
    ) -> Result<(), Invalid> {
        let key = membership.validator_key(signer).ok_or(Invalid::Signature)?;
        checks.push(key, domain(self.valid), &parcel, &self.signature);
        Ok(())
    }
}

fn domain(valid: bool) -> Domain {
    if valid { Domain::Ack } else { Domain::Stored }
}

data! {
    /// Acks for one parcel by n − f validators or more, of whom f + 1 or more say that it is valid.
    pub struct Acks {
        /// Who signed.
        pub signers: ValidatorSet,
        /// Their signatures, in ascending order of signer.
        pub signatures: Vec<Signature>,
        /// The signers who say that the parcel is valid. The others say only that they have stored
        /// it.
        pub checkers: ValidatorSet,
    }
}

impl Acks {
    /// Chooses a quorum from `acks`, preferring those that call the parcel valid. Returns `None` if
    /// there is no quorum, or fewer than f + 1 call it valid.
    pub fn gather(membership: &Membership, acks: &BTreeMap<ValidatorId, Ack>) -> Option<Self> {
        let committee = membership.committee();
        let saying = |valid| acks.iter().filter(move |(_, ack)| ack.valid == valid);
        if acks.len() < committee.quorum() || saying(true).count() <= committee.faults() {
            return None;
        }
        let chosen = saying(true).chain(saying(false)).take(committee.quorum());
        let signers: ValidatorSet = chosen.map(|(signer, _)| *signer).collect();
        Some(Self {
            signers,
            signatures: signers
                .iter()
                .map(|signer| acks[&signer].signature)
                .collect(),
            checkers: signers.iter().filter(|signer| acks[signer].valid).collect(),
        })
    }

    /// Adds the signatures to `checks`, for the caller to verify. Fails at once if there would be
    /// too few even if all were genuine.
    pub fn check(
        &self,
        membership: &Membership,
        parcel: Hash,
        checks: &mut Checks,
    ) -> Result<(), Invalid> {
        let committee = membership.committee();
        if self.signers.len() < committee.quorum()
            || self.signers.len() != self.signatures.len()
            || self.checkers.len() <= committee.faults()
            || !self.checkers.is_subset(self.signers)
        {
            return Err(Invalid::Quorum);
        }
        for (signer, &signature) in self.signers.iter().zip(&self.signatures) {
            let valid = self.checkers.contains(signer);
            Ack { valid, signature }.check(membership, signer, parcel, checks)?;
        }
        Ok(())
    }

    /// Checks that these are enough acks for the parcel whose header has this hash.
    pub fn verify(&self, membership: &Membership, parcel: Hash) -> Result<(), Invalid> {
        let mut checks = Checks::new(membership);
        self.check(membership, parcel, &mut checks)?;
        checks.all_pass().then_some(()).ok_or(Invalid::Signature)
    }
}
