//! Finds out what became of a vote that may have been sent before, and is now refused as too late.
//!
//! That refusal says nothing of the earlier try, which a batch may list. Only a proof does.

use tidemark_types::{Claim, Fate, Receipt, RefusalCode};
use tokio::sync::mpsc::UnboundedSender;

use super::sending::{Answer, Numbered};
use super::{Shared, VoteError};
use crate::{Error, Failure};

/// How many fates are asked for at once. A large fleet's would be more than a connection takes.
pub(super) const FATES_AT_ONCE: usize = 128;

impl Shared {
    /// Answers with what is proved, or else reports that the vote's fate is not known. It then stays in
    /// the outbox, if a later run may learn more.
    pub(super) async fn find_out(&self, vote: Numbered, answers: &UnboundedSender<Answer>) {
        let too_late = Failure::Refused(RefusalCode::TooLate.into());
        let cause = |why: Error| Box::new(VoteError::LookUp(why.into()));
        match self.listing(vote.claim).await {
            Ok(listing) => _ = answers.send((vote, listing.ok_or(too_late))),
            Err(why) if why.is_not_kept() => {
                self.end(vote.row, vote.given, Err(VoteError::Unprovable(cause(why))));
            }
            Err(why) => vote.given.end(Err(VoteError::Undecided(cause(why))), None),
        }
    }

    /// A receipt from the batch that lists a claim, or `None` if it is proved that none does.
    async fn listing(&self, claim: Claim) -> Result<Option<Receipt>, Error> {
        let _turn = self.fate_reads.acquire().await;
        let mut reply = self.client.fate(&claim).await?;
        if reply.fate == Fate::Absent {
            return Ok(None);
        }
        let pending = Error::NotFinal(*claim.window(self.client.genesis()).end());
        let last = reply.proofs.pop().ok_or(pending)?;
        let (proof, batch) = (last.entries, last.batch.into());
        let receipt = Receipt::Listed {
            claim,
            proof,
            batch,
        };
        self.client.verify(&receipt).await?;
        Ok(Some(receipt))
    }
}
