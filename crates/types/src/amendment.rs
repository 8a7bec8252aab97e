//! Amendments: signed files that change a network's [membership](crate::Membership) while it runs.
//!
//! There are two kinds. The registrar signs those that change the registry, and a quorum of the
//! committee signs those that change the council. Each kind forms its own hash chain, in which an
//! amendment names the hash of the one before. If both shared one chain, a registrar could keep
//! extending it faster than operators can gather signatures, and so could never be removed.

use crate::{
    Council, Domain, Epoch, Hash, Membership, PublicKey, RegistryChange, RegistryError, SecretKey,
    Signature, data,
};

data! {
    /// One change to the membership, and its position in the chain of amendments of its kind.
    #[serde(deny_unknown_fields)]
    pub struct Amendment {
        /// One more than the number of the amendment before it. The first of each kind is 1.
        pub number: u64,
        /// The hash of the previous amendment of this kind, or of the genesis for the first.
        pub previous: Hash,
        /// The last epoch whose batch may apply it.
        pub expires: Epoch,
        /// What it changes.
        pub change: Change,
    }

    /// What an amendment changes.
    #[serde(rename_all = "snake_case")]
    pub enum Change {
        /// The committee replaces the present council with this one.
        Committee(Council),
        /// The registrar adds these records to the registry, or replaces those with the same
        /// numbers.
        Registry(RegistryChange),
    }

    /// The contents of an amendment's file.
    #[serde(deny_unknown_fields)]
    pub struct SignedAmendment {
        /// The amendment.
        pub amendment: Amendment,
        /// Signatures on its hash.
        pub signatures: Vec<Approval>,
    }

    /// One signature on an amendment.
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct Approval {
        /// Who signed.
        pub key: PublicKey,
        /// The signature on the amendment's hash.
        pub signature: Signature,
    }

    /// The two kinds of amendment. A batch applies at most one amendment, and prefers a committee
    /// amendment if one of each kind is ready.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum AmendmentKind {
        /// It changes the council.
        Committee,
        /// It changes the registry.
        Registry,
    }

    /// The head of one chain of amendments. Its hash commits to the whole chain, so it identifies
    /// one version of the council or of the registry.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Edition {
        /// How many amendments the chain has.
        pub number: u64,
        /// The hash of the last one, or of the genesis.
        pub hash: Hash,
    }

    /// The heads of both chains of amendments, which together identify one membership.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Editions {
        /// The amendments that the committee has signed.
        pub committee: Edition,
        /// The amendments that the registrar has signed.
        pub registry: Edition,
    }
}

/// Why an amendment was rejected. A rejected amendment changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum AmendmentError {
    #[error(
        "it takes {0} bytes, and the most is {most}: split it into several",
        most = SignedAmendment::MOST_BYTES
    )]
    Oversized(usize),
    #[error("it has been applied already, as amendment {0}")]
    Replayed(u64),
    #[error("it does not follow amendment {0}, the last of its kind: make it again from that one")]
    Stale(u64),
    #[error("it is number {number}, and the next is {next}: wait for those before it")]
    Early { number: u64, next: u64 },
    #[error("it expired with epoch {0}: make it again")]
    Expired(Epoch),
    #[error("another amendment with its number, {0}, is waiting to be applied or to expire")]
    Conflicting(Hash),
    #[error("the network has no registrar: the committee must name one first")]
    NoRegistrar,
    #[error("it is signed by {0}, who may not sign it")]
    Unauthorized(PublicKey),
    #[error("it lists the signature of {0} twice, and each key counts once")]
    Repeated(PublicKey),
    #[error("the signature of {0} does not verify for this amendment and this genesis")]
    Forged(PublicKey),
    #[error("it has {signed} of the {needed} signatures that it needs")]
    TooFewSignatures { signed: usize, needed: usize },
    #[error(
        "it could leave the mesh without a quorum: every newcomer and a quorum of the next \
         committee must sign to say that they are ready, which takes {0} more"
    )]
    NotReady(usize),
    #[error(
        "it needs {needed} bytes of the validators' memory, and the registrar has {left} left: \
         the committee must name a new registrar, which brings more room. \
         Until then it can only revoke keys, in a file with no other orders"
    )]
    NoRoom { needed: u64, left: u64 },
    #[error(
        "too many of the registrar's amendments were never applied, and there is no room to keep \
         another: the committee must name a new registrar, which brings more room. \
         Until then it can only revoke keys, in a file with no other orders"
    )]
    TooManyUnapplied,
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error("{0}")]
    Council(String),
}

impl AmendmentKind {
    /// Both kinds, in order.
    pub const ALL: [Self; 2] = [Self::Committee, Self::Registry];
}

impl Amendment {
    /// The hash that identifies the amendment, and that its signers sign. It does not cover the
    /// signatures.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/amendment-hash", self)
    }

    /// Which chain it belongs to.
    pub fn kind(&self) -> AmendmentKind {
        match self.change {
            Change::Committee(_) => AmendmentKind::Committee,
            Change::Registry(_) => AmendmentKind::Registry,
        }
    }

    /// How much of the [registrar's room](Membership::ROOM_PER_REGISTRAR) it takes. The committee's
    /// amendments take none, so a registrar that has used it all can still be dismissed.
    pub fn weight(&self) -> u64 {
        match &self.change {
            Change::Committee(_) => 0,
            Change::Registry(change) => change.weight(),
        }
    }

    /// The edition that this amendment extends.
    pub fn follows(&self) -> Edition {
        Edition {
            number: self.number.wrapping_sub(1),
            hash: self.previous,
        }
    }

    /// Signs the amendment with each of these keys.
    pub fn sign<'a>(
        self,
        network: &Membership,
        keys: impl IntoIterator<Item = &'a SecretKey>,
    ) -> SignedAmendment {
        let hash = self.hash();
        let approve = |key: &SecretKey| Approval {
            key: key.public(),
            signature: key.sign(network, Domain::Amendment, &hash),
        };
        SignedAmendment {
            signatures: keys.into_iter().map(approve).collect(),
            amendment: self,
        }
    }
}

impl SignedAmendment {
    /// The largest encoding that an amendment may have, with its signatures. That is room for about
    /// 20,000 new submitters with three projects each.
    pub const MOST_BYTES: usize = 1 << 20;

    /// Whether the amendment lists a signature by this key. The signature is not verified.
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.signatures.iter().any(|approval| approval.key == *key)
    }

    /// Adds those signatures of another copy whose keys this one does not list. None is verified.
    pub fn add_signatures(&mut self, mut more: Vec<Approval>) {
        more.retain(|it| !self.is_signed_by(&it.key));
        self.signatures.extend(more);
    }

    /// How many bytes its encoding takes.
    pub fn size(&self) -> usize {
        borsh::object_length(self).expect("counting bytes cannot fail")
    }
}

impl Editions {
    /// The editions of a network that has never been amended.
    pub fn founding(genesis: Hash) -> Self {
        let first = Edition {
            number: 0,
            hash: genesis,
        };
        Self {
            committee: first,
            registry: first,
        }
    }

    /// The edition of one kind of amendment.
    pub fn of(&self, kind: AmendmentKind) -> Edition {
        match kind {
            AmendmentKind::Committee => self.committee,
            AmendmentKind::Registry => self.registry,
        }
    }

    /// A copy in which the edition of one kind is replaced.
    pub fn with(self, kind: AmendmentKind, edition: Edition) -> Self {
        match kind {
            AmendmentKind::Committee => Self {
                committee: edition,
                ..self
            },
            AmendmentKind::Registry => Self {
                registry: edition,
                ..self
            },
        }
    }
}
