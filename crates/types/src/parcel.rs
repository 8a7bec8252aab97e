//! Parcels: the signed lists in which submissions travel between validators.
//!
//! Each parcel names the hash of the one before, so one validator's parcels for one epoch form a
//! chain, called its lane. Two different parcels at the same height are evidence of a fork.

use std::collections::BTreeMap;

use crate::merkle::Tree;
use crate::{
    Acks, Checks, Domain, Epoch, Genesis, Hash, Height, Invalid, Limits, Membership, SecretKey,
    Signature, Submission, Submissions, ValidatorId, data,
};

data! {
    /// A parcel's header. It commits to everything that decides whether the parcel is valid.
    #[derive(Copy)]
    pub struct ParcelHeader {
        /// The epoch whose batch will list the submissions, unless an earlier one does.
        pub epoch: Epoch,
        /// The validator that packed it.
        pub lane: ValidatorId,
        /// How many parcels come before it.
        pub height: Height,
        /// The hash of the header before it, or zeros at height 0.
        pub previous: Hash,
        /// How many submissions it carries.
        pub count: u32,
        /// The Merkle root of those submissions, signatures included.
        pub root: Hash,
        /// The hash of the certificate that the parcel carries for an earlier one, if any.
        pub shown: Option<Hash>,
        /// Whether this is the lane's last parcel in this epoch.
        pub closes: bool,
    }

    /// A header with its owner's signature, which is also the owner's ack.
    #[derive(Copy)]
    pub struct SignedParcelHeader {
        /// The header.
        pub header: ParcelHeader,
        /// The lane owner's signature on the header's hash.
        pub signature: Signature,
    }

    /// A quorum of acks for one parcel.
    pub struct Certificate {
        /// The hash of the parcel's header.
        pub parcel: Hash,
        /// The acks.
        pub acks: Acks,
    }

    /// Submissions packed by one validator. A value of this type has not been checked in any way.
    pub struct Parcel {
        /// The header, and the owner's signature.
        pub signed: SignedParcelHeader,
        /// The certificate of an earlier parcel in the lane. A lane may run only a limited distance
        /// past its last certificate, so publishing a new one lets it go on.
        pub shown: Option<Certificate>,
        /// The submissions.
        #[schema(value_type = Vec<Submission>)]
        pub submissions: Submissions,
    }

    /// Proof that a validator forked its lane (equivocated): two different headers that it signed
    /// for the same epoch and height.
    #[derive(Copy)]
    pub struct Evidence {
        /// One header.
        pub first: SignedParcelHeader,
        /// Another with the same epoch, lane and height.
        pub second: SignedParcelHeader,
    }
}

impl ParcelHeader {
    /// The parcel's identity, and what an ack signs.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/parcel-header", self)
    }

    /// Signs the header as its lane's owner.
    pub fn sign(self, membership: &Membership, key: &SecretKey) -> SignedParcelHeader {
        SignedParcelHeader {
            header: self,
            signature: key.sign(membership, Domain::Ack, &self.hash()),
        }
    }
}

impl SignedParcelHeader {
    /// Adds the owner's signature to `checks`. Fails if the committee has no such validator.
    pub fn check(&self, membership: &Membership, checks: &mut Checks) -> Result<(), Invalid> {
        let key = membership
            .validator_key(self.header.lane)
            .ok_or(Invalid::Signature)?;
        checks.push(key, Domain::Ack, &self.header.hash(), &self.signature);
        Ok(())
    }
}

impl Certificate {
    /// The hash by which a parcel's header commits to this certificate.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/v1/certificate", self)
    }
}

impl Parcel {
    /// The parcel's header.
    pub fn header(&self) -> &ParcelHeader {
        &self.signed.header
    }

    /// The tree whose root the header should hold.
    pub fn tree(&self) -> Tree {
        Tree::new(self.submissions.iter())
    }

    /// Whether the submissions and the certificate are those that the header commits to.
    pub fn matches_header(&self) -> bool {
        let header = self.header();
        header.count as usize == self.submissions.len()
            && header.shown == self.shown.as_ref().map(Certificate::hash)
            && header.root == self.tree().root()
    }

    /// Whether this parcel's epoch is in the [window](crate::Claim::window) of each of its claims.
    pub fn is_in_time(&self, membership: &Membership) -> bool {
        self.submissions.bundles().all(|bundle| {
            let first = self.submissions.snapshot(bundle.indexes().start);
            let window = first.claimed_by(bundle.submitter()).window(membership);
            window.contains(&self.header().epoch)
        })
    }

    /// Checks that these parcels are the start of a lane, as its owner signed it, and within the limits
    /// on its size. That leaves out all that depends on the registry or on bars.
    pub fn verify_chain<'a>(
        chain: impl IntoIterator<Item = &'a Self>,
        eras: &Genesis,
        epoch: Epoch,
        lane: ValidatorId,
    ) -> Result<(), Invalid> {
        Self::verify_chain_after(0, chain, eras, epoch, lane)
    }

    /// The same, if the signatures and contents of the first `known` parcels have been checked before.
    pub fn verify_chain_after<'a>(
        known: usize,
        chain: impl IntoIterator<Item = &'a Self>,
        eras: &Genesis,
        epoch: Epoch,
        lane: ValidatorId,
    ) -> Result<(), Invalid> {
        let (signers, mut previous) = (eras.lanes_of(epoch), Hash::ZERO);
        // The lane's parcels and submissions up to each parcel, and up to its last certificate.
        let (mut sizes, mut total, mut shown) = (BTreeMap::new(), (0, 0), (0, 0));
        let (limits, mut is_closed) = (signers.limits(), false);
        for (height, parcel) in (0..).map(Height).zip(chain) {
            let (header, mut checks) = (parcel.header(), Checks::new(signers));
            let place = (header.epoch, header.lane, header.height, header.previous);
            if place != (epoch, lane, height, previous) {
                return Err(Invalid::Coverage);
            }
            if let Some(certificate) = &parcel.shown {
                shown = shown.max(*sizes.get(&certificate.parcel).ok_or(Invalid::Coverage)?);
            }
            total = (total.0 + 1, total.1 + u64::from(header.count));
            let has_room = (1..=limits.parcel_submissions).contains(&header.count)
                && total.0 <= limits.lane_parcels
                && total.1 <= limits.lane_submissions.into()
                && total.0 - shown.0 <= limits.lead_parcels
                && total.1 - shown.1 <= limits.lead_submissions.into();
            if is_closed || !(has_room || header.closes && header.count == 0) {
                return Err(Invalid::Contents);
            }
            (previous, is_closed) = (header.hash(), header.closes);
            sizes.insert(previous, total);
            if height.index() < known {
                continue;
            }
            parcel.signed.check(signers, &mut checks)?;
            if let Some(shown) = &parcel.shown {
                shown.acks.check(signers, shown.parcel, &mut checks)?;
            }
            if !checks.all_pass() {
                return Err(Invalid::Signature);
            }
            if !parcel.matches_header() || !parcel.is_in_time(signers) {
                return Err(Invalid::Contents);
            }
        }
        Ok(())
    }
}

impl Evidence {
    /// The validator that forked.
    pub fn lane(&self) -> ValidatorId {
        self.first.header.lane
    }

    /// The epoch in which it did.
    pub fn epoch(&self) -> Epoch {
        self.first.header.epoch
    }

    /// The first epoch in which the lane may carry submissions again. The bar is counted from the
    /// epoch of the fork, so old evidence cannot be used to bar a lane a second time.
    pub fn bar_until(&self, limits: &Limits) -> Epoch {
        self.epoch().plus(limits.bar_epochs)
    }

    /// Checks that this proves a fork.
    pub fn verify(&self, membership: &Membership) -> Result<(), Invalid> {
        let (first, second) = (&self.first.header, &self.second.header);
        if first == second
            || (first.epoch, first.lane, first.height) != (second.epoch, second.lane, second.height)
        {
            return Err(Invalid::Coverage);
        }
        let mut checks = Checks::new(membership);
        self.first.check(membership, &mut checks)?;
        self.second.check(membership, &mut checks)?;
        checks.all_pass().then_some(()).ok_or(Invalid::Signature)
    }
}
