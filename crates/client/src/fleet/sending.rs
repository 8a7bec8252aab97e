//! Takes a fleet's votes from the disk to the mesh, and their receipts back to the disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_types::{Claim, Receipt, sign_bundles};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::store::{Change, Row};
use super::{Given, SavedVote, Shared, StoreError};
use crate::timers::{FIRST_RESEND, LONGEST_RESEND};
use crate::{Failure, unix_ms};

/// What the mesh said to a vote.
type Answer = ((Given, Claim), Result<Receipt, Failure>);

impl Shared {
    /// Makes a change whose numbered votes are these. Reports those that may not be signed, and
    /// returns the rest, with the rows of the votes that have begun to wait.
    pub(super) async fn save(
        &self,
        change: Change,
        numbered: Vec<Given>,
    ) -> Result<(Vec<(Given, SavedVote)>, Vec<Row>), StoreError> {
        // The client may have signed with the same key outside the fleet. It is asked here, and not
        // on the store's thread, where a `fork()` could find its lock held.
        let objections = Vec::from_iter(change.numbered.iter().map(|it| self.client.record(&it.1)));
        let (verdicts, rows) = match self.store.save_votes(change, objections).await {
            Ok(saved) => saved,
            Err(why) => {
                (numbered.into_iter()).for_each(|it| it.end(Err(why.clone().into())));
                return Err(why);
            }
        };
        let mut saved = Vec::new();
        for (given, verdict) in numbered.into_iter().zip(verdicts) {
            match verdict {
                Ok(vote) => saved.push((given, vote)),
                Err(why) => given.end(Err(why.into())),
            }
        }
        Ok((saved, rows))
    }

    /// Gets receipts for the votes that have none, saves those, and reports every vote.
    pub(super) async fn deliver(self: Arc<Self>, votes: Vec<(Given, SavedVote)>) {
        let mut by_signer = BTreeMap::<_, Vec<_>>::new();
        for (
            given,
            SavedVote {
                key,
                claim,
                receipt,
            },
        ) in votes
        {
            let signer = (claim.epoch, claim.submitter, key);
            match receipt {
                Some(receipt) => given.end(Ok(receipt)),
                None => by_signer.entry(signer).or_default().push((given, claim)),
            }
        }
        let ((answers, mut arriving), mut senders) = (unbounded_channel(), JoinSet::new());
        // The latest epoch goes first, since its votes can still be counted.
        for votes in by_signer.into_values().rev() {
            senders.spawn(self.clone().insist(votes, answers.clone()));
        }
        drop(answers);

        // All that arrives during one write shares the next.
        let mut arrived = Vec::<Answer>::new();
        while arriving.recv_many(&mut arrived, usize::MAX).await > 0 {
            let receipts = arrived.iter().filter_map(|it| it.1.clone().ok());
            let is_final = |it: &&Answer| !matches!(it.1, Err(why) if may_pass(why));
            let answered = arrived
                .iter()
                .filter(is_final)
                .map(|((_, claim), _)| *claim);
            let saving = self
                .store
                .save_answers(receipts.collect(), answered.collect());
            let saved = saving.await;
            for ((given, _), answer) in arrived.drain(..) {
                let if_saved = |receipt| Ok(saved.clone().map(|()| receipt)?);
                given.end(answer.map_err(Into::into).and_then(if_saved));
            }
        }
        senders.join_all().await;
        self.has_delivered.notify_one();
    }

    /// Signs one key's claims for one epoch, and sends them again and again until their cutoff.
    async fn insist(
        self: Arc<Self>,
        mut votes: Vec<(Given, Claim)>,
        answers: UnboundedSender<Answer>,
    ) {
        let (key, first) = (votes[0].0.vote.key, votes[0].1);
        let (genesis, secret) = (self.client.genesis(), &self.keys[&key]);
        let (number, cutoff_ms) = (first.submitter, genesis.cutoff_ms(first.epoch));
        let submitter = self.client.numbered_submitter(number, secret.clone());
        let mut pause = FIRST_RESEND;
        loop {
            let claims = Vec::from_iter(votes.iter().map(|it| it.1));
            let signed = sign_bundles(&claims, genesis, secret);
            let said = submitter.submit(&signed).await;
            if submitter.id() != number {
                self.numbers.lock().insert(key, submitter.id());
            }
            let left = Duration::from_millis(cutoff_ms.saturating_sub(unix_ms()));
            for (vote, answer) in std::mem::take(&mut votes).into_iter().zip(said) {
                match answer {
                    Err(why) if may_pass(why) && !left.is_zero() => votes.push(vote),
                    answer => _ = answers.send((vote, answer)),
                }
            }
            if votes.is_empty() {
                return;
            }
            let in_time = pause.min(left / 2).max(FIRST_RESEND);
            sleep(in_time.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = LONGEST_RESEND.min(2 * pause);
        }
    }
}

fn may_pass(failure: Failure) -> bool {
    !matches!(failure, Failure::Refused(it) if it.retry_after_ms.is_none())
}
