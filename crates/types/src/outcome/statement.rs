//! What a committee signs about a batch's outcomes.

use crate::attestation::{Attesters, ShortSignature, Signable, SignaturePart};
use crate::{Commitment, Epoch, FinalBatch, Genesis, Hash, Invalid, Membership, data, encode};

data! {
    /// Commits to the fate of every submission that one final batch lists.
    #[derive(Copy)]
    #[schema(as = OutcomeStatement)]
    pub struct Statement {
        /// The batch's epoch.
        pub epoch: Epoch,
        /// The batch's hash.
        pub batch: Hash,
        /// How many submitters the batch lists.
        pub voters: u32,
        /// The count and Merkle root of the leaves.
        pub leaves: Commitment,
    }

    /// A statement with its committee's threshold signature. A validator signs only once it has stored the
    /// batch as final, so this also shows that no rescue will replace the batch.
    #[derive(Copy)]
    pub struct SignedStatement {
        /// What was signed.
        pub statement: Statement,
        /// The committee's signature.
        pub signature: ShortSignature,
    }
}

impl Statement {
    /// Validators make and keep the statements of only so many of the last epochs.
    pub const KEPT: u32 = 2;

    /// Whether this batch gets a statement when one is asked for. Without its entries, a batch would show
    /// every vote to be absent. After an era's last batch, its validators leave their seats.
    pub fn is_made_for(eras: &Genesis, batch: &FinalBatch) -> bool {
        let (header, era) = (batch.header(), eras.at(batch.epoch()).number());
        let goes_on = (header.schedule.open.first()).is_some_and(|it| it.era() == era);
        goes_on && !header.is_gap() && !batch.is_hollow()
    }

    /// What these validators sign for it. That names their era, so it is void once a rescue has
    /// given the epoch to another era, even one with the same key.
    pub fn signed_by(self, signers: &Membership) -> impl Signable + use<> {
        InEra(signers.editions().committee.hash, self)
    }
}

struct InEra(Hash, Statement);

impl Signable for InEra {
    const TAG: &[u8] = b"tidemark/v1/outcomes";

    fn message(&self, _: Hash) -> Vec<u8> {
        encode(&(self.0, self.1))
    }
}

impl SignedStatement {
    /// Checks that the committee of its epoch signed it.
    pub fn verify(&self, eras: &Genesis) -> Result<(), Invalid> {
        let (epoch, whole) = (self.statement.epoch, SignaturePart::whole(self.signature));
        eras.check_signed(epoch, &eras.at(epoch).membership, |signers| {
            Attesters::of(signers)?.check(&self.statement.signed_by(signers), &whole)
        })
    }
}
