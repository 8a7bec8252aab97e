use crate::{
    Checks, Domain, Epoch, Genesis, Hash, Invalid, ProjectId, SecretKey, Signature, SubmitterId,
    data,
};

data! {
    /// What a submitter says: a submission's identity. Batches list claims in this order of fields.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct Claim {
        /// The project that was snapshotted.
        pub project: ProjectId,
        /// The epoch of the snapshot.
        pub epoch: Epoch,
        /// Who says so.
        pub submitter: SubmitterId,
        /// The snapshot's content hash.
        pub hash: Hash,
    }

    /// A claim and its submitter's signature.
    #[derive(Copy)]
    pub struct Submission {
        /// What is claimed.
        pub claim: Claim,
        /// The submitter's signature on the claim.
        pub signature: Signature,
    }
}

impl Claim {
    /// Signs the claim with its submitter's key.
    pub fn sign(self, genesis: &Genesis, key: &SecretKey) -> Submission {
        Submission { claim: self, signature: key.sign(genesis, Domain::Submission, &self) }
    }

    /// The epochs whose batches can list this claim: its own, and then as late.
    pub fn window(&self, genesis: &Genesis) -> std::ops::RangeInclusive<Epoch> {
        self.epoch..=self.epoch.plus(genesis.limits().late_window)
    }
}

impl Submission {
    /// Adds the submitter's signature to `checks`. Fails if the registry has no such submitter.
    pub fn check(&self, genesis: &Genesis, checks: &mut Checks) -> Result<(), Invalid> {
        let key = genesis.submitter_key(self.claim.submitter).ok_or(Invalid::Signature)?;
        checks.push(key, Domain::Submission, &self.claim, &self.signature);
        Ok(())
    }
}
