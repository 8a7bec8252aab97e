//! Finds out what became of a vote that may have been sent before, and is now refused for good.
//!
//! That refusal says nothing of the earlier try, which a batch may list. Only a proof does.

use tidemark_types::{Claim, Fate, Receipt, Refusal, RefusalCode};
use tokio::sync::mpsc::UnboundedSender;

use super::sending::{Answer, Numbered};
use super::{Shared, VoteError};
use crate::{Error, Failure};

/// How many fates are asked for at once. A large fleet's would be more than a connection takes.
pub(super) const FATES_AT_ONCE: usize = 128;

impl Shared {
    /// Answers with what is proved, or else reports that the vote's fate is not known. It then stays in
    /// the outbox, if a later run may learn more.
    pub(super) async fn find_out(
        &self,
        vote: Numbered,
        refusal: Refusal,
        answers: &UnboundedSender<Answer>,
    ) {
        let (_turn, epoch) = (self.fate_reads.acquire().await, vote.claim.epoch);
        let why = match self.listing(vote.claim).await {
            Err(why) if refusal.code == RefusalCode::TooLate || !self.is_open(epoch) => why,
            // While the late window is open, a refusal does not say that no batch will list the vote.
            listing => {
                let answer = listing.ok().flatten().ok_or(Failure::Refused(refusal));
                _ = answers.send((vote, answer));
                return;
            }
        };
        // Validators also cannot tell while they have no quorum, but then the batches are not anchored.
        let is_gone = why.is_not_kept()
            || matches!(why, Error::NoEntries(_)) && epoch < self.oldest_unsettled().await;
        let why = Box::new(VoteError::LookUp(why.into()));
        match is_gone {
            true => self.end(vote.row, vote.given, Err(VoteError::Unprovable(why))),
            false => vote.given.end(Err(VoteError::Undecided(why)), None),
        }
    }

    /// A receipt from the batch that lists a claim, or `None` if it is proved that none does.
    async fn listing(&self, claim: Claim) -> Result<Option<Receipt>, Error> {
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
