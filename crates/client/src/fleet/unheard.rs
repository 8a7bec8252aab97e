//! Finds out what became of a vote that may have reached a validator, and has no receipt.
//!
//! No refusal or silence says whether a batch lists it. So it leaves the outbox only once its fate is
//! proved, or no server can ever prove it. Until then its report says that it is undecided.

use std::sync::Arc;

use futures_util::future::join_all;
use tidemark_types::{Claim, Fate, PublicKey, Receipt, RefusalCode};
use tokio::sync::mpsc::{Receiver, UnboundedSender};
use tokio::time::{Instant, sleep, timeout_at};

use super::sending::{Answer, Numbered};
use super::store::{OutboxRow, Row};
use super::{Shared, VoteError};
use crate::timers::{LONGEST_PAUSE, QUICK_LOOK};
use crate::{Error, Failure};

/// How many fates are asked for at once. A large fleet's would be more than a connection takes.
pub(super) const FATES_AT_ONCE: usize = 128;
/// The same for votes that were reported as undecided. Nobody waits for those, and an outage leaves every
/// fleet with many.
const SETTLED_AT_ONCE: usize = 8;
/// If earlier runs left more of them than this, a run settles them in the background. One that is started for
/// each block must not wait for them, since the next needs its store.
pub(super) const MOST_AWAITED: usize = 16;
/// It takes them up so many at a time, so that they do not delay its own votes.
const BACKLOG_AT_ONCE: usize = 2048;
/// How many of them a fleet remembers. It leaves any more to the next run.
pub(super) const MOST_UNDECIDED: usize = 500_000;

/// A vote that was reported as undecided.
pub(super) struct Undecided {
    row: Row,
    key: PublicKey,
    claim: Claim,
    rescue: Option<u64>,
}

/// What the servers prove of a claim.
enum Finding {
    Listed(Box<Receipt>),
    Absent,
    /// They have deleted or lost the entries.
    Gone(Error),
    /// They may yet tell.
    Unknown(Error),
}

impl Shared {
    /// Answers with what is proved of these votes, each of which has failed for the reason beside it.
    pub(super) async fn find_out(
        &self,
        votes: Vec<(Numbered, VoteError)>,
        answers: &UnboundedSender<Answer>,
    ) {
        let soon = Instant::now() + QUICK_LOOK;
        for (vote, failure) in votes {
            let (claim, rescue) = (vote.claim, vote.rescue);
            let finding = match failure {
                VoteError::NoReceipt(why @ Failure::Refused(it)) if !why.may_pass() => {
                    Some(self.finding_after(it.code, claim).await)
                }
                // In an outage, a long wait for each fate would make the reports fall ever further behind.
                _ => timeout_at(soon, self.finding(claim)).await.ok(),
            };
            let look_up = |why: Error| VoteError::LookUp(why.into());
            match finding {
                _ if rescue != self.client.last_rescue() => self.renumber([vote]),
                Some(Finding::Listed(receipt)) => _ = answers.send((vote, Ok(*receipt))),
                Some(Finding::Absent) => _ = answers.send((vote, Err(failure))),
                Some(Finding::Gone(why)) => {
                    _ = answers.send((vote, Err(VoteError::Unprovable(look_up(why).into()))));
                }
                Some(Finding::Unknown(why)) => self.leave_undecided(vote, look_up(why)),
                None => self.leave_undecided(vote, failure),
            }
        }
    }

    fn leave_undecided(&self, vote: Numbered, why: VoteError) {
        _ = self.to_settle.try_send(Undecided {
            row: vote.row,
            key: vote.given.vote.key,
            claim: vote.claim,
            rescue: vote.rescue,
        });
        self.report_undecided(vote.row, vote.given, why);
    }

    /// Goes on asking about the undecided votes, while servers still have their batches, and so that
    /// outages do not fill the outbox.
    pub(super) async fn keep_settling(self: Arc<Self>, mut arriving: Receiver<Undecided>) {
        let mut votes = Vec::new();
        while arriving.recv_many(&mut votes, SETTLED_AT_ONCE).await > 0 {
            let mut must_rest = false;
            let findings = join_all(votes.iter().map(|it| self.finding(it.claim))).await;
            for (vote, finding) in votes.drain(..).zip(findings) {
                match finding {
                    // Its numbers may be another's. The next run looks them up.
                    _ if vote.rescue != self.client.last_rescue() => {}
                    // It stays in the outbox, so the next run reports it even if this write fails.
                    Finding::Listed(receipt) => {
                        let receipts = vec![(vote.key, *receipt)];
                        _ = self.store.save_receipts(receipts, self.client.eras()).await;
                    }
                    Finding::Absent | Finding::Gone(_) => self.store.ticket(vote.row).hand_in(),
                    Finding::Unknown(_) => {
                        must_rest = true;
                        _ = self.to_settle.try_send(vote);
                    }
                }
            }
            if must_rest {
                sleep(LONGEST_PAUSE).await;
            }
        }
    }

    /// Takes up the votes that earlier runs reported as undecided.
    pub(super) async fn settle_backlog(self: Arc<Self>, rows: Vec<OutboxRow>) {
        for rows in rows.chunks(BACKLOG_AT_ONCE) {
            // A store that fails is reported by the next vote.
            let Ok((allowed, voting)) = self.resume(rows.into()).await else {
                return;
            };
            tokio::join!(self.clone().deliver(allowed), voting.keep_only_receipts());
        }
    }

    /// The finding for a claim that is refused for good. It waits for any batch that is still to come.
    async fn finding_after(&self, refusal: RefusalCode, claim: Claim) -> Finding {
        // The rules do not change within an epoch, so every earlier try has met the same refusal.
        let was_never_taken =
            refusal != RefusalCode::TooLate && claim.epoch >= self.client.current_epoch();
        let last = *claim.window(self.client.genesis()).end();
        loop {
            let is_last_look = self.client.is_overdue(last);
            match self.finding(claim).await {
                Finding::Unknown(_) if was_never_taken => return Finding::Absent,
                Finding::Unknown(_) if !is_last_look => sleep(LONGEST_PAUSE).await,
                finding => return finding,
            }
        }
    }

    async fn finding(&self, claim: Claim) -> Finding {
        let _turn = self.fate_reads.acquire().await;
        let mut is_anchored = false;
        loop {
            return match Box::pin(self.listing(claim)).await {
                Ok(Some(receipt)) => Finding::Listed(receipt.into()),
                Ok(None) => Finding::Absent,
                // A server that is down may keep what the others have deleted.
                Err(why) if why.is_not_kept() && !matches!(why, Error::Unproved(_)) => {
                    Finding::Gone(why)
                }
                Err(why @ Error::NoEntries(_)) if is_anchored => {
                    match self.do_all_lack(claim).await {
                        true => Finding::Gone(why),
                        false => Finding::Unknown(why),
                    }
                }
                // Validators also cannot tell while they have no quorum. So their word counts only if
                // the batches were anchored before we asked.
                Err(Error::NoEntries(_)) if claim.epoch < self.oldest_unsettled().await => {
                    is_anchored = true;
                    continue;
                }
                Err(why) => Finding::Unknown(why),
            };
        }
    }

    /// Whether every keeper says that it lacks a claim's batches. One that is down may have the only copy.
    async fn do_all_lack(&self, claim: Claim) -> bool {
        let keepers = self.client.keepers();
        let answers = join_all(keepers.iter().map(|it| self.client.fate_at(it, &claim))).await;
        let lacks = |why: Error| why.is_not_kept() || matches!(why, Error::NoEntries(_));
        answers.into_iter().all(|it| it.is_err_and(lacks))
    }

    /// A receipt from the batch that lists a claim, or `None` if it is proved that none does.
    async fn listing(&self, claim: Claim) -> Result<Option<Receipt>, Error> {
        let mut reply = self.client.fate(&claim).await?;
        if matches!(reply.fate, Fate::Absent | Fate::Redeemable) {
            return Ok(None);
        }
        let pending = Error::NotFinal(*claim.window(self.client.genesis()).end());
        let last = reply.proofs.pop().filter(|_| reply.fate != Fate::Pending);
        let last = last.ok_or(pending)?;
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
