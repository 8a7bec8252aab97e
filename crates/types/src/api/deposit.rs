//! What a rescue's signers leave with the anchor log.

use std::ops::Range;

use crate::{
    Domain, Epoch, Genesis, Hash, Height, ParcelHeader, SecretKey, Signature, ValidatorId,
    encodable,
};

encodable! {
    /// A validator's word that its disk kept one lane up to this parcel. If the lane has forked, the
    /// anchor log keeps one branch for each validator, so a liar can fill no place but its own.
    #[derive(Copy)]
    pub struct Deposit {
        /// The validator.
        pub keeper: ValidatorId,
        /// The last parcel's height.
        pub height: Height,
        /// The hash of the last parcel's header.
        pub tip: Hash,
        /// The keeper's signature on that height and hash.
        pub signature: Signature,
    }
}

impl Deposit {
    /// The anchored epochs of which a log that needs `next` takes parcels and entries. Those are the ones
    /// that a working validator may lack as final, and the ones from which it would compute them.
    pub fn last_anchored(genesis: &Genesis, next: Epoch) -> Range<Epoch> {
        let limits = genesis.limits();
        next.minus(limits.window).minus(limits.late_window)..next
    }

    /// The deposit of the chain that ends with this header, if the key is in that epoch's committee.
    pub fn new(eras: &Genesis, last: &ParcelHeader, key: &SecretKey) -> Option<Self> {
        let (committee, height, tip) = (eras.lanes_of(last.epoch), last.height, last.hash());
        Some(Self {
            keeper: committee.validator_with(&key.public())?,
            height,
            tip,
            signature: key.sign(committee, Domain::Deposit, &(height, tip)),
        })
    }

    /// Whether its keeper signed it, as a member of this epoch's committee.
    pub fn is_genuine(&self, eras: &Genesis, epoch: Epoch) -> bool {
        let (committee, signed) = (eras.lanes_of(epoch), (self.height, self.tip));
        let key = committee.validator_key(self.keeper);
        key.is_some_and(|it| it.verify(committee, Domain::Deposit, &signed, &self.signature))
    }
}
