//! Takes a fleet's votes from the disk to the mesh, and their receipts back to the disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_types::{Claim, PublicKey, Receipt, sign_bundles};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{SavedVote, Shared, StoreError, Vote, VoteError, Voted};
use crate::{Failure, unix_ms};

/// The pause after failover has given up on a vote. It doubles each time, up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// How one key's claim ended.
type Answer = (PublicKey, Claim, Result<Receipt, VoteError>);

impl Shared {
    /// Saves votes, reports those that may not be signed, and returns the rest.
    pub(super) async fn save(
        &self,
        votes: Vec<(PublicKey, Claim)>,
        ended: &UnboundedSender<Voted>,
    ) -> Result<Vec<SavedVote>, StoreError> {
        // The client may have signed with the same key outside the fleet.
        let client = self.client.clone();
        let saving = (self.store).save_votes(votes.clone(), move |it| client.record(it));
        let verdicts = saving.await?;
        let mut saved = Vec::new();
        for ((key, claim), verdict) in votes.into_iter().zip(verdicts) {
            match verdict {
                Ok(vote) => saved.push(vote),
                Err(why) => Vote::of(key, claim).end(claim.epoch, Err(why.into()), ended),
            }
        }
        Ok(saved)
    }

    /// Gets receipts for the votes that have none, saves those, and reports every vote.
    pub(super) async fn deliver(
        self: Arc<Self>,
        votes: Vec<SavedVote>,
        ended: UnboundedSender<Voted>,
    ) {
        let end =
            |(key, claim, answer): Answer| Vote::of(key, claim).end(claim.epoch, answer, &ended);
        let mut by_signer = BTreeMap::<_, Vec<_>>::new();
        for SavedVote {
            key,
            claim,
            receipt,
        } in votes
        {
            let signer = (claim.epoch, claim.submitter, key);
            match receipt {
                Some(receipt) => end((key, claim, Ok(receipt))),
                None if self.keys.contains_key(&key) => {
                    by_signer.entry(signer).or_default().push(claim)
                }
                None => end((key, claim, Err(VoteError::NotOurKey))),
            }
        }
        let ((answers, mut arriving), mut senders) = (unbounded_channel(), JoinSet::new());
        // The latest epoch goes first, since its votes can still be counted.
        for ((.., key), claims) in by_signer.into_iter().rev() {
            senders.spawn(self.clone().insist(key, claims, answers.clone()));
        }
        drop(answers);

        // All that arrives during one write shares the next.
        let mut arrived = Vec::<Answer>::new();
        while arriving.recv_many(&mut arrived, usize::MAX).await > 0 {
            let receipts = arrived.iter().filter_map(|it| it.2.clone().ok());
            let saved = self.store.save_receipts(receipts.collect()).await;
            for (key, claim, answer) in arrived.drain(..) {
                let if_saved = |receipt| Ok(saved.clone().map(|()| receipt)?);
                end((key, claim, answer.and_then(if_saved)));
            }
        }
        senders.join_all().await;
    }

    /// Signs one key's claims for one epoch, and sends them again and again until their cutoff.
    async fn insist(
        self: Arc<Self>,
        key: PublicKey,
        mut claims: Vec<Claim>,
        answers: UnboundedSender<Answer>,
    ) {
        let (genesis, secret) = (self.client.genesis(), &self.keys[&key]);
        let (number, cutoff_ms) = (claims[0].submitter, genesis.cutoff_ms(claims[0].epoch));
        let submitter = self.client.numbered_submitter(number, secret.clone());
        let suspects = &self.suspects[number.0 as usize % self.suspects.len()];
        let mut pause = FIRST_PAUSE;
        loop {
            let signed = sign_bundles(&claims, genesis, secret);
            let said = submitter.submit_knowing(&signed, suspects).await;
            if submitter.id() != number {
                self.numbers.lock().insert(key, submitter.id());
            }
            let left = Duration::from_millis(cutoff_ms.saturating_sub(unix_ms()));
            for (claim, answer) in std::mem::take(&mut claims).into_iter().zip(said) {
                match answer {
                    Err(why) if may_pass(why) && !left.is_zero() => claims.push(claim),
                    answer => _ = answers.send((key, claim, answer.map_err(Into::into))),
                }
            }
            if claims.is_empty() {
                return;
            }
            let in_time = pause.min(left / 2).max(FIRST_PAUSE);
            sleep(in_time.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

fn may_pass(failure: Failure) -> bool {
    !matches!(failure, Failure::Refused(it) if it.retry_after_ms.is_none())
}
