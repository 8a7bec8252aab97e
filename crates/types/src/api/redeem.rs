//! The request and reply of `/v1/redemptions`, which hands in votes that a rescued mesh went on without.

use std::sync::Arc;

use crate::{
    Checks, Claim, Committee, Epoch, Genesis, Invalid, Membership, Parcel, Receipt, data, encode,
};

data! {
    /// Receipts and parcels of epochs that a rescue reopened or gave up.
    #[derive(Default)]
    #[serde(default, deny_unknown_fields)]
    pub struct RedeemRequest {
        /// Receipts from before that rescue.
        #[schema(max_items = 256)]
        pub receipts: Vec<Receipt>,
        /// Parcels, as a validator's disk kept them.
        #[schema(value_type = Vec<Parcel>, max_items = 256)]
        pub parcels: Vec<Arc<Parcel>>,
    }

    /// What is left to do for a request.
    pub struct RedeemReply {
        /// How many of its submissions may yet be listed, as far as this validator knows.
        pub unlisted: u32,
    }
}

impl RedeemRequest {
    /// The most receipts in one request, and the most parcels.
    pub const MOST: usize = 256;

    /// The longest encoding of a receipt. Only one that rests on a handover's batch can be longer.
    pub const MOST_RECEIPT_BYTES: usize = 4096 + 64 * *Committee::SIZES.end();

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
        let mut verified = Vec::new();
        for receipt in &self.receipts {
            if encode(receipt).len() > Self::MOST_RECEIPT_BYTES {
                return Err(Invalid::Coverage);
            }
            let quorum @ (_, is_acked) = match receipt {
                Receipt::Acked { parcel, .. } => (encode(parcel), true),
                Receipt::Listed { batch, .. } => (encode(batch), false),
            };
            if !verified.contains(&quorum) {
                from_before_a_rescue(genesis, receipt.deadline(), is_acked, || {
                    receipt.verify(genesis)
                })?;
                verified.push(quorum);
            }
            receipt.verify_inclusion()?;
        }
        self.parcels.iter().try_for_each(|parcel| {
            let epoch = parcel.header().epoch;
            let check = |signers: &Membership| {
                let mut checks = Checks::new(signers);
                parcel.signed.check(signers, &mut checks)?;
                let fits = parcel.header().count <= signers.limits().parcel_submissions;
                match () {
                    () if !checks.all_pass() => Err(Invalid::Signature),
                    () if !fits || !parcel.matches_header() => Err(Invalid::Contents),
                    () => Ok(()),
                }
            };
            from_before_a_rescue(genesis, epoch, true, || {
                genesis.check_signed(epoch, genesis.lanes_of(epoch), check)
            })
        })
    }
}

/// Whether something of this epoch was signed before a rescue that reopened the epoch or made it anew.
/// What `is_of_a_lane` still verifies in a reopened epoch. Anything else has been replaced.
fn from_before_a_rescue(
    genesis: &Genesis,
    epoch: Epoch,
    is_of_a_lane: bool,
    verify: impl FnOnce() -> Result<(), Invalid>,
) -> Result<(), Invalid> {
    match genesis.may_have_given_up(epoch).then(verify) {
        Some(Err(Invalid::Replaced)) => Ok(()),
        Some(Ok(())) if is_of_a_lane && genesis.redeems_receipts_of(epoch) => Ok(()),
        Some(Ok(())) | None => Err(Invalid::Coverage),
        Some(failed) => failed,
    }
}
