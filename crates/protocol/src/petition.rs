//! The message in which a validator asks its peers to [redeem](crate::redeem) old claims.

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Epoch, Genesis, Hash, Receipt, Submission};

use crate::digest::MOST_REDEEMED;

/// Claims that a validator wants listed, with what shows that they are genuine.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Petition {
    /// Receipts of epochs that a rescue reopened or gave up.
    pub receipts: Vec<Receipt>,
    /// Bundles, each with the epoch whose parcel carried it. A disk has no certificate for the
    /// last parcels of a lane, so these are checked by their submitters' signatures.
    pub bundles: Vec<(Epoch, Vec<Submission>)>,
}

impl Petition {
    /// The hash by which an answer names it.
    pub fn hash(&self) -> Hash {
        Hash::tagged("tidemark/petition", self)
    }

    /// Whole parcels are added to a petition until it would fill a digest.
    pub(crate) fn most_submissions(genesis: &Genesis) -> usize {
        let limits = genesis.eras().iter().map(|it| it.membership.limits());
        MOST_REDEEMED + limits.fold(0, |most, it| most.max(it.parcel_submissions)) as usize
    }

    pub(crate) fn submissions(&self) -> usize {
        self.bundles.iter().map(|it| it.1.len()).sum()
    }
}
