//! The request and reply of `/v1/redemptions`, which hands in votes that a rescued mesh went on without.

use std::sync::Arc;

use crate::{Checks, Claim, Genesis, Invalid, Parcel, Receipt, data};

data! {
    /// Receipts and parcels of epochs that a rescue reopened.
    #[derive(Default)]
    #[serde(default, deny_unknown_fields)]
    pub struct RedeemRequest {
        /// Receipts of the kind `acked`.
        #[schema(max_items = 256)]
        pub receipts: Vec<Receipt>,
        /// Parcels, as a validator's disk kept them.
        #[schema(value_type = Vec<Parcel>, max_items = 256)]
        pub parcels: Vec<Arc<Parcel>>,
    }

    /// What is left to do for a request.
    pub struct RedeemReply {
        /// How many of its submissions this validator does not know to be listed.
        pub unlisted: u32,
    }
}

impl RedeemRequest {
    /// The most receipts in one request, and the most parcels.
    pub const MOST: usize = 256;

    /// The request with only these receipts.
    pub fn of(receipts: &[Receipt]) -> Self {
        Self {
            receipts: receipts.into(),
            parcels: Vec::new(),
        }
    }

    /// The claim of each receipt, and those of each parcel.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        let packed = self.parcels.iter().flat_map(|it| it.submissions.iter());
        (self.receipts.iter().map(|it| *it.claim())).chain(packed.map(|it| it.claim))
    }

    /// Checks each receipt, and that each parcel is as its owner signed it. The submitters' signatures in
    /// the parcels are not checked.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), Invalid> {
        let is_reopened = |epoch| genesis.redeems_receipts_of(epoch);
        let mut verified = Vec::new();
        for receipt in &self.receipts {
            match receipt {
                Receipt::Acked { parcel, .. } if is_reopened(receipt.deadline()) => {
                    receipt.verify_inclusion()?;
                    if !verified.contains(&parcel) {
                        parcel.verify(genesis)?;
                        verified.push(parcel);
                    }
                }
                _ => return Err(Invalid::Coverage),
            }
        }
        self.parcels.iter().try_for_each(|parcel| {
            let epoch = parcel.header().epoch;
            let signers = genesis.lanes_of(epoch);
            let mut checks = Checks::new(signers);
            parcel.signed.check(signers, &mut checks)?;
            let fits = parcel.header().count <= signers.limits().parcel_submissions;
            match () {
                () if !is_reopened(epoch) => Err(Invalid::Coverage),
                () if !checks.all_pass() => Err(Invalid::Signature),
                () if !fits || !parcel.matches_header() => Err(Invalid::Contents),
                () => Ok(()),
            }
        })
    }
}
