//! Claims and submissions. A claim says which hash a submitter reports for a project and an epoch,
//! and a submission is a claim with the submitter's signature.

use std::io;

use serde::{Deserialize, Serialize};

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
}

/// A claim and its submitter's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Submission {
    /// What is claimed.
    pub claim: Claim,
    /// The submitter's signature on the claim, or on the whole bundle that it is part of.
    pub signature: Signature,
}

/// The length of a submission's encoding.
const ENCODED: usize = 112;

/// This is the encoding that would be derived. Every validator decodes and hashes every submission, and
/// the compiler makes far quicker code of this.
impl borsh::BorshSerialize for Submission {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = [0; ENCODED];
        bytes[..4].copy_from_slice(&self.claim.project.0.to_le_bytes());
        bytes[4..12].copy_from_slice(&self.claim.epoch.0.to_le_bytes());
        bytes[12..16].copy_from_slice(&self.claim.submitter.0.to_le_bytes());
        bytes[16..48].copy_from_slice(&self.claim.hash.0);
        bytes[48..].copy_from_slice(&self.signature.0);
        writer.write_all(&bytes)
    }
}

impl borsh::BorshDeserialize for Submission {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        #[inline(always)]
        fn field<const N: usize>(reader: &mut impl io::Read) -> io::Result<[u8; N]> {
            let mut bytes = [0; N];
            reader.read_exact(&mut bytes).map(|()| bytes)
        }
        let claim = Claim {
            project: ProjectId(u32::from_le_bytes(field(reader)?)),
            epoch: Epoch(u64::from_le_bytes(field(reader)?)),
            submitter: SubmitterId(u32::from_le_bytes(field(reader)?)),
            hash: Hash(field(reader)?),
        };
        let signature = Signature(field(reader)?);
        Ok(Self { claim, signature })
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
