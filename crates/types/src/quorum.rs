//! A quorum's signatures on one hash, as on a batch's header.

use std::collections::BTreeMap;

use crate::{
    Checks, Domain, Hash, Invalid, Membership, Signature, ValidatorId, ValidatorSet, data,
};

data! {
    /// Signatures on one hash by n − f validators or more.
    pub struct Quorum {
        /// Who signed.
        pub signers: ValidatorSet,
        /// Their signatures, in ascending order of signer.
        pub signatures: Vec<Signature>,
    }
}

impl Quorum {
    /// Takes exactly a quorum of `signatures`, or returns `None` if there are too few.
    pub fn gather(
        membership: &Membership,
        signatures: &BTreeMap<ValidatorId, Signature>,
    ) -> Option<Self> {
        let needed = membership.committee().quorum();
        (signatures.len() >= needed).then(|| Self {
            signers: signatures.keys().take(needed).copied().collect(),
            signatures: signatures.values().take(needed).copied().collect(),
        })
    }

    /// Adds the signatures to `checks`, for the caller to verify. Fails at once if there would be
    /// too few even if all were valid.
    pub fn check(
        &self,
        membership: &Membership,
        domain: Domain,
        hash: Hash,
        checks: &mut Checks,
    ) -> Result<(), Invalid> {
        if self.signers.len() < membership.committee().quorum()
            || self.signers.len() != self.signatures.len()
        {
            return Err(Invalid::Quorum);
        }
        for (signer, signature) in self.signers.iter().zip(&self.signatures) {
            checks.push(
                membership.validator_key(signer).ok_or(Invalid::Signature)?,
                domain,
                &hash,
                signature,
            );
        }
        Ok(())
    }

    /// Checks that a quorum signed the hash.
    pub fn verify(
        &self,
        membership: &Membership,
        domain: Domain,
        hash: Hash,
    ) -> Result<(), Invalid> {
        let mut checks = Checks::new(membership);
        self.check(membership, domain, hash, &mut checks)?;
        checks.all_pass().then_some(()).ok_or(Invalid::Signature)
    }
}
