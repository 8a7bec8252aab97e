//! Proof that a final batch is *settled*, so that no rescue will replace it.
//!
//! A quorum's signatures do not show that, since only a liar may have gathered them.

use std::sync::Arc;

use crate::attestation::{Attesters, ShortSignature, SignaturePart, Statement};
use crate::outcome::SignedStatement;
use crate::{BatchHeader, Epoch, Genesis, Invalid, SignedHeader, data};

/// The header, and its value, that ask for a binary reply with outcomes to be followed by the
/// [`Settlement`] of its last batch, if that comes soon.
pub const PREFER_SETTLED: (&str, &str) = ("prefer", "settled");

data! {
    /// Shows that no rescue will replace a batch.
    #[serde(rename_all = "snake_case")]
    pub enum Settlement {
        /// The signature of the batch's attestation. A quorum has seen the batch in the anchor log.
        Attested(ShortSignature),
        /// The header of a later batch. Its signers hold this one, and every quorum of rescuers
        /// includes an honest one of them.
        #[schema(value_type = SignedHeader)]
        Followed(Arc<SignedHeader>),
        /// The batch's statement of outcomes, whose signers hold the batch too. Validators give this
        /// when the attestation is overdue.
        Stated(SignedStatement),
    }
}

impl Settlement {
    /// The first epoch whose header settles this one. A run of gaps is signed all at once, so the
    /// signers of one gap need not hold the one before.
    pub fn first_successor(header: &BatchHeader) -> Epoch {
        let next = header.epoch.next();
        match header.schedule.open.first() {
            Some(open) if header.is_gap() => next.max(open.epoch),
            _ => next,
        }
    }

    /// Checks that it settles a header, which must have been verified against the same eras.
    pub fn verify(&self, eras: &Genesis, header: &BatchHeader) -> Result<(), Invalid> {
        match self {
            Self::Attested(signature) => Attesters::of(&eras.at(header.epoch).membership)?.check(
                &Statement::of(eras, header)?,
                &SignaturePart::whole(*signature),
            ),
            Self::Followed(later) if later.header.epoch >= Self::first_successor(header) => {
                later.verify(eras)
            }
            Self::Stated(signed)
                if signed.statement.batch == header.hash()
                    && signed.statement.epoch == header.epoch =>
            {
                signed.verify(eras)
            }
            Self::Followed(_) | Self::Stated(_) => Err(Invalid::Coverage),
        }
    }
}
