//! Claims and submissions. A claim says which hash a submitter reports for a project and an epoch,
//! and a submission is a claim with the submitter's signature.

use crate::{
    Checks, Domain, Epoch, Hash, Invalid, Membership, ProjectId, Registry, SecretKey, Signature,
    SubmitterId, data,
};

data! {
    /// A submitter's report of one hash for one project and epoch. It identifies the submission.
    /// Batches sort claims by these fields, in this order.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct Claim {
        /// The project that was snapshotted.
        pub project: ProjectId,
        /// The epoch of the snapshot.
        pub epoch: Epoch,
        /// The submitter that reports the hash.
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
    pub fn sign(self, membership: &Membership, key: &SecretKey) -> Submission {
        Submission {
            claim: self,
            signature: key.sign(membership, Domain::Submission, &self),
        }
    }

    /// The epochs whose batches can list this claim: its own, and the `late_window` after it, in
    /// which it is listed as late.
    pub fn window(&self, membership: &Membership) -> std::ops::RangeInclusive<Epoch> {
        self.epoch..=self.epoch.plus(membership.limits().late_window)
    }
}

impl Submission {
    /// Adds the submitter's signature to `checks`. Fails if the registry does not allow the claim.
    pub fn check(&self, registry: &Registry, checks: &mut Checks) -> Result<(), Invalid> {
        let key = registry
            .signer(&self.claim)
            .map_err(|_| Invalid::Signature)?;
        checks.push(key, Domain::Submission, &self.claim, &self.signature);
        Ok(())
    }
}
