//! Takes a fleet's votes from the disk to the mesh, and their receipts back to the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use tidemark_types::{Claim, Epoch, Invalid, Receipt, RefusalCode, sign_bundles};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::store::{Before, Change, OutboxRow, Row};
use super::{Given, Shared, StoreError, VoteError};
use crate::numbers::Subject;
use crate::timers::{FIRST_RESEND, LONGEST_RESEND};
use crate::{Failure, SignError};

/// How many keys' votes are sent at once after their late windows. A long outage can leave a million.
pub(super) const EXPIRED_AT_ONCE: usize = 1024;

/// A vote whose key and project have been given their numbers.
pub(super) struct Numbered {
    pub row: Row,
    pub given: Given,
    pub claim: Claim,
    /// The last rescue that was known then. After another, the numbers may be somebody else's.
    pub rescue: Option<u64>,
}

/// A vote that may be signed, with what the store had of it.
pub(super) type Allowed = (Numbered, Before);
/// How a vote has ended for good.
pub(super) type Answer = (Numbered, Result<Receipt, VoteError>);

impl Shared {
    /// Adds rows to the outbox, and binds the `numbered` votes' places to their hashes, in one
    /// transaction. Reports the votes that may not be signed, and returns the rest.
    pub(super) async fn save(
        &self,
        new: Vec<OutboxRow>,
        numbered: Vec<Numbered>,
    ) -> Result<Vec<Allowed>, StoreError> {
        let mut objections = self.record(&numbered).await;
        if (objections.iter()).any(|it| matches!(it, Err(SignError::SecondHash { .. }))) {
            // A store that fails is reported below.
            _ = Box::pin(self.overrule_former_holders(&numbered, &mut objections)).await;
        }
        let (mut recorded, mut unrecorded, mut claims) = (Vec::new(), Vec::new(), Vec::new());
        for (vote, objection) in numbered.into_iter().zip(objections) {
            if let Err(why @ SignError::Unrecorded(_)) = objection {
                unrecorded.push((vote, VoteError::from(why)));
            } else {
                claims.push((vote.row, vote.given.vote.key, vote.claim, objection));
                recorded.push((vote, objection));
            }
        }
        let verdicts = self.store.save_votes(Change { new, claims }).await;
        for (vote, why) in unrecorded {
            match vote.given.is_resumed {
                // It stays in the outbox, for a run that can record it.
                true => vote.given.end(Err(VoteError::Undecided(why.into())), None),
                false => self.end(vote.row, vote.given, Err(why)),
            }
        }
        let verdicts = verdicts.inspect_err(|why| {
            for (vote, _) in recorded.drain(..) {
                vote.given.end(Err(why.clone().into()), None);
            }
        })?;
        let mut allowed = Vec::new();
        for ((vote, objection), verdict) in recorded.into_iter().zip(verdicts) {
            match (verdict, objection) {
                (Err(SignError::Forgotten(_)), _) if vote.given.is_resumed => {
                    allowed.push((vote, Before::Deleted));
                }
                (Err(why), _) | (Ok(Before::Saved), Err(why @ SignError::SecondHash { .. })) => {
                    self.end(vote.row, vote.given, Err(why.into()));
                }
                (Ok(before), _) => allowed.push((vote, before)),
            }
        }
        Ok(allowed)
    }

    /// Drops the objections that rest on what another key saved under the same number, if that key has a
    /// different number now. Its signature there is void. A key that was only replaced keeps its hash.
    async fn overrule_former_holders(
        &self,
        votes: &[Numbered],
        objections: &mut [Result<(), SignError>],
    ) -> Result<(), StoreError> {
        let (mut places, mut claims) = (Vec::new(), Vec::new());
        for (vote, objection) in votes.iter().zip(objections) {
            if let Err(SignError::SecondHash { signed, .. }) = *objection {
                places.push(objection);
                claims.push((vote.claim, signed));
            }
        }
        let mut moved = BTreeSet::new();
        for epoch in BTreeSet::from_iter(claims.iter().map(|it| it.0.epoch)) {
            let saved = self.store.votes(epoch).await?.into_iter();
            moved.extend(
                saved
                    .map(|it| (it.key, it.claim.submitter))
                    .filter(|(key, old)| {
                        (self.client.known_number(Subject::Key(key))).is_some_and(|it| it != old.0)
                    }),
            );
        }
        let are_void = self.store.displace(claims, moved).await?;
        let overruled = places.into_iter().zip(are_void).filter(|it| it.1);
        overruled.for_each(|(objection, _)| *objection = Ok(()));
        Ok(())
    }

    /// Puts votes in the client's record, since their keys may also sign outside the fleet. Returns its
    /// objection to each.
    async fn record(&self, votes: &[Numbered]) -> Vec<Result<(), SignError>> {
        // This is not left to another thread, where a `fork()` could find the record's lock held.
        let verdicts = (self.client).record_all(&Vec::from_iter(votes.iter().map(|it| it.claim)));
        let mut epochs = BTreeSet::from_iter(votes.iter().map(|it| it.claim.epoch));
        let sync = self.client.syncing(epochs.split_off(&self.oldest_open()));
        let synced = match spawn_blocking(sync).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(SignError::Unrecorded(ErrorKind::Other)),
        };
        let objection = |verdict| match verdict {
            // What the client has no room to remember, the store remembers.
            Ok(_) | Err(SignError::TooFarAhead(_)) => synced,
            Err(why) => Err(why),
        };
        verdicts.into_iter().map(objection).collect()
    }

    /// Gets receipts for the votes that have no valid one, saves those, and reports every vote.
    pub(super) async fn deliver(self: Arc<Self>, votes: Vec<Allowed>) {
        let mut by_signer = BTreeMap::<_, Vec<_>>::new();
        for (vote, before) in votes {
            // No new vote waits while a stored receipt is checked.
            let (claim, key) = (vote.claim, vote.given.vote.key);
            let has_receipt = matches!(before, Before::Receipted(_));
            let signer = (claim.epoch, claim.submitter, key, has_receipt);
            by_signer.entry(signer).or_default().push((vote, before));
        }
        let ((answers, mut arriving), mut senders) = (unbounded_channel(), JoinSet::new());
        // The latest epoch goes first, since its votes can still be counted.
        for ((epoch, ..), votes) in by_signer.into_iter().rev() {
            let (shared, answers) = (self.clone(), answers.clone());
            senders.spawn(async move {
                let _turn = match shared.is_open(epoch) {
                    true => None,
                    false => Some(shared.expired_senders.acquire().await),
                };
                Box::pin(shared.insist(votes, answers)).await;
            });
        }
        drop(answers);

        // All that arrives during one write shares the next.
        let mut arrived = Vec::<Answer>::new();
        while arriving.recv_many(&mut arrived, usize::MAX).await > 0 {
            let receipt = |it: &Answer| Some((it.0.given.vote.key, it.1.clone().ok()?));
            let receipts = arrived.iter().filter_map(receipt).collect();
            let saved = self.store.save_receipts(receipts, self.client.eras()).await;
            for (vote, answer) in arrived.drain(..) {
                let if_saved = |receipt| Ok(saved.clone().map(|()| receipt)?);
                self.end(vote.row, vote.given, answer.and_then(if_saved));
            }
        }
        super::reap(&mut senders);
        self.has_delivered.notify_one();
    }

    /// Verifies a receipt from the store. No server's reply came with it, to tell of the era that
    /// signed it or of a rescue that has made it void, so this first asks for such news.
    pub(super) async fn verify_stored(&self, receipt: &Receipt) -> Result<(), Invalid> {
        Box::pin(self.client.is_replaced(self.client.known.newest())).await;
        self.client.verify(receipt).await
    }

    /// Signs one key's claims for one epoch, and sends them for as long as a batch could list them.
    async fn insist(&self, allowed: Vec<Allowed>, answers: UnboundedSender<Answer>) {
        // A batch may list the `unheard` claims, whatever a later try is told. If they fail, they are `in_doubt`.
        let (mut votes, mut unheard, mut in_doubt) = (Vec::new(), BTreeSet::new(), Vec::new());
        for (vote, before) in allowed {
            match before {
                Before::Receipted(receipt) if self.verify_stored(&receipt).await.is_ok() => {
                    self.end(vote.row, vote.given, Ok(*receipt));
                }
                Before::Deleted => {
                    in_doubt.push((vote, Failure::Refused(RefusalCode::TooLate.into()).into()));
                }
                Before::Nothing => votes.push(vote),
                _ => {
                    unheard.insert(vote.claim);
                    votes.push(vote);
                }
            }
        }
        let (genesis, mut pause) = (self.client.genesis(), FIRST_RESEND);
        while let Some(first) = votes.first() {
            let (
                Claim {
                    epoch, submitter, ..
                },
                rescue,
            ) = (first.claim, first.rescue);
            // A rescue that came during a long hold may have given a name's number to another project.
            let is_stale = self.client.hold(epoch).await
                && !votes.iter().all(|it| self.is_name_known(&it.given));
            if is_stale || rescue != self.client.last_rescue() {
                self.renumber(votes);
                break;
            }
            let Some(secret) = self.keys.get(&first.given.vote.key) else {
                for vote in votes {
                    if self.is_open(epoch) {
                        // The next run may have the key again.
                        let why = VoteError::Undecided(VoteError::NotOurKey.into());
                        vote.given.end(Err(why), None);
                    } else {
                        in_doubt.push((vote, VoteError::NotOurKey));
                    }
                }
                break;
            };
            // A repeat would use up the key's allowance.
            let claims = Vec::from_iter(BTreeSet::from_iter(votes.iter().map(|it| it.claim)));
            let submitter = self.client.numbered_submitter(submitter, secret.clone());
            // The last try begins after the late window, so that it learns of any listing.
            let was_open = self.is_open(epoch);
            let said = submitter
                .submit(&sign_bundles(&claims, genesis, secret))
                .await;
            let is_renumbered = rescue != self.client.last_rescue();
            let said = BTreeMap::from_iter(claims.into_iter().zip(said));
            for vote in std::mem::take(&mut votes) {
                let is_in_time = was_open || self.is_in_time(&vote.given);
                match said[&vote.claim].clone() {
                    Err(why)
                        if is_renumbered || is_in_time && self.is_worth_another_try(epoch, why) =>
                    {
                        unheard.insert(vote.claim);
                        votes.push(vote);
                    }
                    Err(why) if unheard.contains(&vote.claim) || leaves_doubt(why, is_in_time) => {
                        in_doubt.push((vote, why.into()));
                    }
                    answer => _ = answers.send((vote, answer.map_err(VoteError::from))),
                }
            }
            if !votes.is_empty() && !is_renumbered {
                let in_time = match genesis.cutoff_ms(epoch).checked_sub(self.client.vote_ms()) {
                    Some(left_ms) => Duration::from_millis(left_ms / 2).clamp(FIRST_RESEND, pause),
                    None => pause,
                };
                sleep(in_time.mul_f64(rand::random_range(0.5..1.0))).await;
                pause = LONGEST_RESEND.min(2 * pause);
            }
        }
        if !in_doubt.is_empty() {
            Box::pin(self.find_out(in_doubt, &answers)).await;
        }
    }

    /// Has the numbers of votes looked up again, after a rescue.
    pub(super) fn renumber(&self, votes: impl IntoIterator<Item = Numbered>) {
        self.look_up_later(votes.into_iter().map(|mut it| {
            it.given.is_resumed = true;
            (it.row, it.given)
        }));
    }

    /// A vote is too far ahead only if our clock and the validators agree on that.
    fn is_worth_another_try(&self, epoch: Epoch, why: Failure) -> bool {
        let is_far_ahead = self.is_far_ahead(epoch)
            && matches!(why, Failure::Refused(it) if it.code == RefusalCode::TooEarly);
        why.may_pass() && !is_far_ahead
    }
}

/// Whether a batch may list a vote although its only try failed so. A try that began in time and ends too
/// late was held up, perhaps after a validator had taken the vote.
fn leaves_doubt(why: Failure, began_in_time: bool) -> bool {
    why.may_pass()
        || began_in_time && matches!(why, Failure::Refused(it) if it.code == RefusalCode::TooLate)
}
