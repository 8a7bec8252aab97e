//! Takes a [`Ballot`] from the names that a snapshotter gives to the submissions that are sent.
//!
//! A ballot may be [held](crate::holding) for minutes, while servers come and go and the registry changes. So
//! its numbers are looked up again when it is due, and only then is it signed. Its hashes go into
//! [the record](crate::signed) as soon as their numbers are known, so that the first of two stands at every worker.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidemark_types::{
    Claim, Epoch, Hash, MAX_BUNDLE, ProjectId, PublicKey, SecretKey, Submission, SubmitterId,
    sign_bundles,
};
use tokio::sync::{Mutex, watch};
use tokio::task::coop::consume_budget;
use tokio::time::Instant;

use crate::holding::Setback;
use crate::timers::{LOOK_UP, QUICK_LOOK, TIMEOUT};
use crate::{Client, Error, VoteError};

/// How many names are looked up at once. Each takes a request to every validator.
const NAMES_AT_ONCE: usize = 8;

/// A project, as a snapshotter names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Named {
    /// By its number, which only the validators check.
    Number(ProjectId),
    /// By a name, which is looked up.
    Name(String),
}

/// One key's hashes for one epoch.
pub struct Ballot<'a> {
    /// The key, which need not be registered until that epoch.
    pub key: &'a SecretKey,
    /// The epoch, which should be [the block's](Client::epoch_at).
    pub epoch: Epoch,
    /// A hash for each project.
    pub hashes: &'a [(Named, Hash)],
    /// Whether to sign by the rule of [`sign_another`](crate::Submitter::sign_another).
    pub allows_second_hash: bool,
}

/// The key's number, and what has become of each hash of its ballot.
type Each<T> = Result<(SubmitterId, Vec<Result<T, VoteError>>), VoteError>;

/// A ballot's place behind the earlier ones for the same votes, whose look-ups may take longer.
struct Turn<'a> {
    client: &'a Client,
    ballot: &'a Ballot<'a>,
    ours: watch::Sender<()>,
    earlier: Vec<watch::Receiver<()>>,
}

impl<'a> Turn<'a> {
    fn take(client: &'a Client, ballot: &'a Ballot<'a>) -> Self {
        let (ours, mut turns) = (watch::Sender::new(()), client.turns.lock());
        let earlier = ballot
            .votes()
            .filter_map(|it| turns.insert(it, ours.subscribe()));
        let earlier = earlier
            .filter(|it| !it.same_channel(&ours.subscribe()))
            .collect();
        Self {
            client,
            ballot,
            ours,
            earlier,
        }
    }

    async fn comes(&mut self) {
        for earlier in &mut self.earlier {
            _ = earlier.changed().await;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (ours, mut turns) = (self.ours.subscribe(), self.client.turns.lock());
        for vote in self.ballot.votes() {
            if turns.get(&vote).is_some_and(|it| it.same_channel(&ours)) {
                turns.remove(&vote);
            }
        }
    }
}

impl Ballot<'_> {
    fn votes(&self) -> impl Iterator<Item = (PublicKey, Epoch, String)> {
        let key = self.key.public();
        self.hashes.iter().map(move |(project, _)| match project {
            Named::Number(number) => (key, self.epoch, number.to_string()),
            Named::Name(name) => (key, self.epoch, name.clone()),
        })
    }
}

/// How a look-up has failed, if a later one could succeed.
fn setback(why: &VoteError) -> Option<Setback> {
    match why {
        VoteError::LookUp(it) if it.is_denial() => Some(Setback::Denied),
        VoteError::LookUp(it) if !it.is_for_good() => Some(Setback::Passing),
        _ => None,
    }
}

impl Client {
    /// Waits until a ballot is due, and signs it. [Submit](crate::Submitter::submit) the submissions together,
    /// in this order. A hash that cannot be looked up or signed fails alone.
    ///
    /// It fails sooner if no wait could help any of them, as with a second hash.
    pub async fn sign_when_due(&self, ballot: &Ballot<'_>) -> Each<Submission> {
        let (turn, epoch) = (Mutex::new(Some(Turn::take(self, ballot))), ballot.epoch);
        self.check_not_too_early(epoch).await?;
        if self.time_to_hold(epoch).is_some() {
            let is_registry_fixed = self.is_registry_fixed(epoch);
            let is_final = |why: &VoteError| match why {
                VoteError::LookUp(it) => it.is_for_good() && (is_registry_fixed || !it.is_denial()),
                _ => true,
            };
            let first_look = self.record_ballot(ballot, TIMEOUT, &turn);
            let mut holding = Box::pin(self.hold(epoch));
            tokio::select! {
                biased;
                recorded = first_look => {
                    match recorded {
                        Err(why) if is_final(&why) => return Err(why),
                        Ok((id, all)) if all.iter().all(|it| it.as_ref().is_err_and(is_final)) => {
                            return Ok((id, all.into_iter().filter_map(Result::err).map(Err).collect()));
                        }
                        _ => _ = holding.await,
                    }
                }
                _ = &mut holding => {}
            }
        }
        let setback = |each: &Each<Claim>| match each {
            Ok((_, claims)) => claims
                .iter()
                .filter_map(|it| setback(it.as_ref().err()?))
                .max(),
            Err(why) => setback(why),
        };
        let look_up = || self.record_ballot(ballot, LOOK_UP, &turn);
        let (id, claims) = self.when_due(epoch, look_up, setback).await?;
        drop(turn);
        let (allowed, mut signed) = (Vec::from_iter(claims.iter().flatten().copied()), Vec::new());
        for bundle in allowed.chunks(MAX_BUNDLE) {
            signed.extend(sign_bundles(bundle, self.genesis(), ballot.key));
            // The client's other calls go on while thousands are signed.
            consume_budget().await;
        }
        let mut signed = signed.into_iter();
        let mut next = |_| signed.next().expect("each is signed");
        Ok((id, claims.into_iter().map(|it| it.map(&mut next)).collect()))
    }

    /// Whether a key or a name that the registry lacks now is still lacking in an epoch. Until then, an
    /// amendment may bring it in.
    pub(crate) fn is_registry_fixed(&self, epoch: Epoch) -> bool {
        let fixing = self.fixing_epoch(epoch);
        !self.may_hold(fixing) || self.genesis().start_ms(fixing) <= self.earliest_ms()
    }

    /// The first epoch during which the batch that fixes this one's registry is long final.
    pub(crate) fn fixing_epoch(&self, epoch: Epoch) -> Epoch {
        epoch.minus(self.genesis().limits().window.saturating_sub(2))
    }

    /// Looks up a ballot's numbers, and records its claims. It gives up its turn if it has found them all.
    async fn record_ballot(
        &self,
        ballot: &Ballot<'_>,
        patience: Duration,
        turn: &Mutex<Option<Turn<'_>>>,
    ) -> Each<Claim> {
        let (key, give_up_at) = (ballot.key.public(), Instant::now() + patience);
        let client = || self.with_patience(give_up_at - Instant::now());
        // A denial waits for the last epoch's batch, which by a fast clock comes only after the key is needed.
        let hasty = self.with_patience(QUICK_LOOK);
        let submitter = Box::pin(client().keep_trying(|| hasty.submitter_number(&key))).await;
        let submitter = submitter.map_err(Arc::new)?;
        let claim = async |place: usize| {
            let (named, hash) = &ballot.hashes[place];
            let project = match named {
                Named::Number(number) => *number,
                Named::Name(name) => {
                    Box::pin(client().keep_trying(|| hasty.existing_project(name))).await?
                }
            };
            Ok::<_, Error>(Claim {
                project,
                epoch: ballot.epoch,
                submitter,
                hash: *hash,
            })
        };
        let claims = stream::iter(0..ballot.hashes.len()).map(claim);
        let claims: Vec<_> = claims.buffered(NAMES_AT_ONCE).collect().await;
        let mut turn = turn.lock().await;
        if let Some(turn) = &mut *turn {
            turn.comes().await;
        }
        let found = Vec::from_iter(claims.iter().flatten().copied());
        let _ends_once_recorded = turn.take_if(|_| found.len() == claims.len());
        let verdicts = match ballot.allows_second_hash {
            true => {
                self.record_second_hashes(&found);
                found.into_iter().map(Ok).collect()
            }
            false => self.record_all(&found),
        };
        let mut verdicts = verdicts.into_iter();
        let verdict = |claim: Result<Claim, Error>| {
            claim.map_err(Arc::new)?;
            Ok(verdicts.next().expect("each has a verdict")?)
        };
        Ok((submitter, claims.into_iter().map(verdict).collect()))
    }
}
