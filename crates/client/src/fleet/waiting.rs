//! Gives votes the numbers of their keys and projects, and looks up those that the client lacks.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tidemark_types::{Claim, Epoch, ProjectId, PublicKey, SubmitterId};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::sending::Numbered;
use super::store::Row;
use super::{Given, Shared, VoteError};
use crate::Error;
use crate::numbers::Subject;
use crate::timers::{PAUSE, POLL};

impl Given {
    /// What to sign, if the key has a number, and the project is one or has one.
    fn claim(&self, key: Option<u32>, project: impl FnOnce() -> Option<u32>) -> Option<Claim> {
        Some(Claim {
            project: (self.vote.project.parse().ok()).or_else(|| project().map(ProjectId))?,
            epoch: self.epoch,
            submitter: SubmitterId(key?),
            hash: self.vote.hash,
        })
    }

    fn subjects(&self) -> [Subject<'_>; 2] {
        [
            Subject::Key(&self.vote.key),
            Subject::Project(&self.vote.project),
        ]
    }
}

impl Shared {
    /// Parts the votes whose numbers are known from those that need a look-up.
    pub(super) fn number(&self, votes: Vec<(Row, Given)>) -> (Vec<Numbered>, Vec<(Row, Given)>) {
        let rescue = self.client.last_rescue();
        let known = |it: Subject| self.client.known_number(it);
        let (mut numbered, mut unnumbered) = (Vec::new(), Vec::new());
        for (row, given) in votes {
            let [key, project] = given.subjects();
            match given.claim(known(key), || known(project)) {
                Some(claim) => numbered.push(Numbered {
                    row,
                    given,
                    claim,
                    rescue,
                }),
                None => unnumbered.push((row, given)),
            }
        }
        (numbered, unnumbered)
    }

    /// Whether a vote's project has a number that can be used without asking anyone.
    pub(super) fn is_name_known(&self, given: &Given) -> bool {
        let [_, project] = given.subjects();
        given.vote.project.parse::<ProjectId>().is_ok()
            || self.client.known_number(project).is_some()
    }

    /// Hands saved votes to [`keep_looking_up`](Self::keep_looking_up).
    pub(super) fn look_up_later(&self, votes: impl IntoIterator<Item = (Row, Given)>) {
        for (row, given) in votes {
            self.unnumbered.lock().insert((given.epoch, row));
            _ = self.to_look_up.send((row, given));
        }
    }

    /// Looks up all the votes that wait, again and again until each is on its way, is
    /// shown to be a mistake, or can be listed no more. One that an amendment could still let in is set
    /// aside until its epoch's registry is fixed.
    pub(super) async fn keep_looking_up(
        self: Arc<Self>,
        mut arriving: UnboundedReceiver<(Row, Given)>,
    ) {
        let (mut waiting, mut sending) = (Vec::new(), JoinSet::new());
        while !waiting.is_empty() || arriving.recv_many(&mut waiting, usize::MAX).await > 0 {
            waiting.extend(std::iter::from_fn(|| arriving.try_recv().ok()));
            let rescue = self.client.last_rescue();
            let mut unfixed =
                BTreeMap::from_iter(waiting.iter().map(|it| (it.1.epoch, Vec::new())));
            unfixed.retain(|&epoch, _| !self.client.is_registry_fixed(epoch));
            let subjects = Vec::from_iter(waiting.iter().flat_map(|it| it.1.subjects()));
            let read = Box::pin(self.client.look_up_all(&subjects))
                .await
                .map_err(Arc::new);

            let (mut numbered, mut done, mut signers) = (Vec::new(), Vec::new(), BTreeMap::new());
            for (place, (row, given)) in std::mem::take(&mut waiting).into_iter().enumerate() {
                let [key, project] = [0, 1].map(|it| read.as_ref().ok()?.0[2 * place + it]);
                // A key that has left the registry may have had this vote counted before it did.
                let former = match (key, &read) {
                    (None, Ok((_, true))) => self.number_signed_with(&given, &mut signers).await,
                    _ => None,
                };
                // A rescue may have given that number to another.
                let key = key.or(former.filter(|_| self.client.last_rescue().is_none()));
                let claim = match (given.claim(key, || project), &read) {
                    (Some(claim), _) => Ok(claim),
                    (None, Err(why)) if matches!(**why, Error::ForgedSummary) => Err(why.clone()),
                    (None, Ok((_, true)))
                        if self.is_in_time(&given)
                            && let Some(later) = unfixed.get_mut(&given.epoch) =>
                    {
                        later.push((row, given));
                        continue;
                    }
                    (None, Ok((_, true))) => Err(Arc::new(match key {
                        Some(_) => Error::UnknownProject(given.vote.project.clone()),
                        None => Error::Unregistered(given.vote.key),
                    })),
                    _ if self.is_in_time(&given) => {
                        waiting.push((row, given));
                        continue;
                    }
                    (None, Ok(_)) => Err(Error::Stale.into()),
                    (None, Err(why)) => Err(why.clone()),
                };
                done.push((given.epoch, row));
                match claim {
                    Ok(claim) => numbered.push(Numbered {
                        row,
                        given,
                        claim,
                        rescue,
                    }),
                    Err(why) if key.is_none() && former.is_some() => {
                        let why = VoteError::Unprovable(Box::new(why.into()));
                        self.end(row, given, Err(why));
                    }
                    Err(why) if why.is_for_good() => self.end(row, given, Err(why.into())),
                    Err(why) => self.give_up(row, given, VoteError::LookUp(why)),
                }
            }
            if !numbered.is_empty()
                && let Ok(allowed) = self.save(Vec::new(), numbered).await
            {
                sending.spawn(self.clone().deliver(allowed));
            }
            for (epoch, votes) in unfixed.into_iter().filter(|it| !it.1.is_empty()) {
                let shared = self.clone();
                sending.spawn(async move {
                    if !shared.client.hold(shared.client.fixing_epoch(epoch)).await {
                        sleep(PAUSE).await;
                    }
                    shared.look_up_later(votes);
                });
            }
            for vote in done {
                self.unnumbered.lock().remove(&vote);
            }
            super::reap(&mut sending);
            sleep(POLL).await;
        }
    }

    /// The number under which the store has votes of this one's key and epoch. `read` spares reading an
    /// epoch twice.
    async fn number_signed_with(
        &self,
        Given { vote, epoch, .. }: &Given,
        read: &mut BTreeMap<Epoch, HashMap<PublicKey, u32>>,
    ) -> Option<u32> {
        if !read.contains_key(epoch) {
            // A store that fails is reported by the next vote.
            let votes = self.store.votes(*epoch).await.ok()?.into_iter();
            read.insert(
                *epoch,
                votes.map(|it| (it.key, it.claim.submitter.0)).collect(),
            );
        }
        read[epoch].get(&vote.key).copied()
    }

    /// Returns once none of an epoch's votes is being looked up.
    pub(super) async fn until_looked_up(&self, epoch: Epoch) -> Result<(), Error> {
        let rows = (epoch, 0)..=(epoch, Row::MAX);
        while self.unnumbered.lock().range(rows.clone()).next().is_some() {
            self.store.check_usable()?;
            sleep(POLL).await;
        }
        Ok(())
    }
}
