//! Claims and submissions. A claim says which hash a submitter reports for a project and an epoch,
//! and a submission is a claim with the submitter's signature.

use crate::{Domain, Epoch, Hash, Membership, ProjectId, SecretKey, Signature, SubmitterId, data};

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
        /// The submitter's signature on the claim, or on the whole bundle that it is part of.
        pub signature: Signature,
    }
}

impl Claim {
    /// Signs the claim alone. Several are cheaper [as a bundle](crate::sign_bundles).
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
