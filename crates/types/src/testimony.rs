//! What each signer of a [rescue](Rescue) says of its disk, and whether that makes the rescue safe.
//!
//! Anyone who holds the signatures can offer the rescue to the anchor log. So a signer tells the log
//! before it hands out its signature, and the log judges as `rescue submit` does.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Approval, Domain, Genesis, Hash, PublicKey, Rescue, SecretKey, encodable};

encodable! {
    /// What one signer says.
    #[derive(Default)]
    pub struct Testimony {
        /// The hash of the disk's last parcel, in each lane whose submissions it has left with the anchor log.
        pub left: Vec<Hash>,
        /// Those of them that are in the new committee's epochs, if a change of committee is under way.
        pub left_after_handover: Vec<Hash>,
        /// The hashes of the last parcels of all the chains that the disk has, with those that it has copied,
        /// in the epochs where the signer has a seat.
        pub holds: Vec<Hash>,
        /// Whether the signer cannot tell if later batches were final, and has not agreed to give them up.
        pub cannot_tell: bool,
        /// Whether it agrees to go on although some submissions have too few copies.
        pub without_copies: bool,
    }

    /// A testimony, as the anchor log takes it.
    pub struct SignedTestimony {
        /// The hash of the rescue.
        pub rescue: Hash,
        /// What the signer says.
        pub testimony: Testimony,
        /// Its signature on both.
        pub approval: Approval,
    }
}

impl Testimony {
    /// Signs it for one rescue.
    pub fn sign(self, network: &Genesis, rescue: &Rescue, key: &SecretKey) -> SignedTestimony {
        let rescue = rescue.hash();
        SignedTestimony {
            approval: Approval {
                key: key.public(),
                signature: key.sign(network, Domain::Testimony, &(rescue, &self)),
            },
            testimony: self,
            rescue,
        }
    }
}

impl SignedTestimony {
    /// The most that one may take in binary.
    pub const MOST_BYTES: usize = 2 << 20;

    /// Whether a validator of these eras has signed it.
    pub fn is_genuine(&self, eras: &Genesis) -> bool {
        let (Approval { key, signature }, said) = (&self.approval, (self.rescue, &self.testimony));
        (eras.eras().iter()).any(|it| it.membership.validator_with(key).is_some())
            && key.verify(eras, Domain::Testimony, &said, signature)
    }
}

/// What speaks against a rescue that a quorum has signed.
#[derive(Debug, Default, PartialEq)]
pub struct Objections {
    /// The signers who cannot tell whether it replaces final batches, unless enough others can.
    pub unsure: BTreeSet<PublicKey>,
    /// The signers who have left a parcel that no quorum holds, unless enough agree to do without.
    pub uncopied: BTreeSet<PublicKey>,
    /// The signers who lack such a parcel.
    pub lacking: BTreeSet<PublicKey>,
}

impl Objections {
    /// Judges by what the signers say. One whose testimony is lost may have said anything, so it
    /// stands in nobody's way.
    pub fn to(
        rescue: &Rescue,
        eras: &Genesis,
        signers: &BTreeMap<PublicKey, Option<Testimony>>,
    ) -> Self {
        let (mut found, oldest) = (Self::default(), eras.at(rescue.first_epoch()));
        let heard = || {
            signers
                .iter()
                .filter_map(|(key, it)| Some((*key, it.as_ref()?)))
        };
        let faults = oldest.membership.committee().faults();

        // Any later batch was signed by one of f + 1 who followed the mesh to its end.
        let unsure = BTreeSet::from_iter(heard().filter(|it| it.1.cannot_tell).map(|it| it.0));
        if signers.len() - unsure.len() <= faults {
            found.unsure = unsure;
        }
        if heard().filter(|it| it.1.without_copies).count() > faults {
            return found;
        }

        // The anchor log may fail, and we have only the holders' word. But of a quorum more than f are
        // honest and start with the rest, and a batch cannot leave out all their digests.
        let holds =
            BTreeMap::from_iter(heard().map(|(key, it)| (key, BTreeSet::from_iter(&it.holds))));
        for (keeper, said) in heard() {
            let later = BTreeSet::from_iter(&said.left_after_handover);
            for tip in &said.left {
                let era = if later.contains(tip) {
                    eras.newest()
                } else {
                    oldest
                };
                let members = era.membership.council().validators.iter().map(|it| it.key);
                let (holders, lacking): (Vec<_>, Vec<_>) = members
                    .filter(|key| signers.contains_key(key))
                    .partition(|key| holds.get(key).is_none_or(|it| it.contains(tip)));
                if holders.len() < era.membership.committee().quorum() {
                    found.uncopied.insert(keeper);
                    found.lacking.extend(lacking);
                }
            }
        }
        found
    }
}
