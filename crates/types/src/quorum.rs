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
    /// Gathers signatures, if there are enough of them.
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

    /// Adds the signatures to `checks`. Fails if they could not be a quorum's even if all were valid.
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
