//! Looks up the keys and names of the votes that were saved before their numbers were known.

use std::sync::Arc;

use tidemark_types::{Claim, Epoch, ProjectId, Registry, SubmitterId};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::store::{Change, Row};
use super::{Given, Shared, Vote, VoteError};
use crate::numbers::Subject;
use crate::timers::POLL;
use crate::{Error, unix_ms};

impl Shared {
    /// A key's number is kept until validators refuse it. A wrong one does no harm, since the
    /// signature then fails.
    pub(super) fn learn_numbers(&self, registry: &Registry) {
        let number = |&key| Some((key, registry.submitter_with(&key)?.submitter));
        let numbers = self.keys.keys().filter_map(number);
        self.numbers.lock().extend(numbers);
    }

    /// What to sign for a vote, if its numbers are known.
    pub(super) fn claim(&self, given: &Given) -> Option<Claim> {
        let (name, registry) = (
            Subject::Project(&given.vote.project),
            self.client.genesis().registry(),
        );
        self.claim_with(given, || {
            name.number_in(registry)
                .or_else(|| self.client.known_number(name))
        })
    }

    fn claim_with(&self, given: &Given, known: impl Fn() -> Option<u32>) -> Option<Claim> {
        Some(Claim {
            project: (given.vote.project.parse().ok()).or_else(|| known().map(ProjectId))?,
            epoch: given.epoch,
            submitter: *self.numbers.lock().get(&given.vote.key)?,
            hash: given.vote.hash,
        })
    }

    /// Learns the numbers of these votes' keys. Returns those of their projects, and whether it is sure
    /// that any other key or project has none.
    async fn look_up(&self, waiting: &[(Row, Given)]) -> Result<(Vec<Option<u32>>, bool), Error> {
        let votes = || waiting.iter().map(|it| &it.1.vote);
        let keys = votes().map(|it| Subject::Key(&it.key));
        let subjects = Vec::from_iter(keys.chain(votes().map(|it| Subject::Project(&it.project))));
        let (mut numbers, is_sure) = self.client.look_up_all(&subjects).await?;
        let projects = numbers.split_off(waiting.len());
        let found = votes()
            .zip(numbers)
            .filter_map(|(vote, it)| Some((vote.key, SubmitterId(it?))));
        self.numbers.lock().extend(found);
        Ok((projects, is_sure))
    }

    /// Looks up all the votes that wait, again and again until each is on its way, is
    /// shown to be a mistake, or has missed its cutoff.
    pub(super) async fn keep_looking_up(
        self: Arc<Self>,
        mut arriving: UnboundedReceiver<(Row, Given)>,
    ) {
        let (mut waiting, mut sending) = (Vec::new(), JoinSet::new());
        while !waiting.is_empty() || arriving.recv_many(&mut waiting, usize::MAX).await > 0 {
            waiting.extend(std::iter::from_fn(|| arriving.try_recv().ok()));
            let read = Box::pin(self.look_up(&waiting)).await.map_err(Arc::new);

            let (mut change, mut numbered, mut failed) = (Change::default(), vec![], vec![]);
            for (place, (row, given)) in std::mem::take(&mut waiting).into_iter().enumerate() {
                match (
                    self.claim_with(&given, || read.as_ref().ok()?.0[place]),
                    &read,
                ) {
                    (Some(claim), _) => {
                        change.numbered.push((given.vote.clone(), claim));
                        numbered.push(given);
                    }
                    (None, Ok((_, true))) => failed.push((self.mistake_in(&given).into(), given)),
                    _ if unix_ms() < self.client.genesis().cutoff_ms(given.epoch) => {
                        waiting.push((row, given));
                        continue;
                    }
                    (None, Ok(_)) => failed.push((Error::Stale.into(), given)),
                    (None, Err(why)) => failed.push((why.clone(), given)),
                }
                change.done_waiting.push(row);
            }
            if !change.done_waiting.is_empty()
                && let Ok((saved, _)) = self.save(change, numbered).await
            {
                sending.spawn(self.clone().deliver(saved));
            }
            for (why, given) in failed {
                given.end(Err(VoteError::LookUp(why)));
            }
            super::reap(&mut sending);
            sleep(POLL).await;
        }
    }

    /// Returns once none of an epoch's votes is being looked up.
    pub(super) async fn until_looked_up(&self, epoch: Epoch) -> Result<(), Error> {
        let is_awaited = |it: &(_, _, Vote)| it.1 == epoch && self.keys.contains_key(&it.2.key);
        while self.store.waiting().await?.iter().any(is_awaited) {
            sleep(POLL).await;
        }
        Ok(())
    }

    fn mistake_in(&self, Given { vote, .. }: &Given) -> Error {
        match self.numbers.lock().contains_key(&vote.key) {
            true => Error::UnknownProject(vote.project.clone()),
            false => Error::Unregistered(vote.key),
        }
    }
}
