//! Lists the projects, and finds one's last agreed hash.
//!
//! A proof shows that a hash was agreed, but not that no later one was. So unless it is in the latest
//! batch, f + 1 validators are asked, of whom one is honest, and the newest proved answer wins.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tidemark_types::api::{ListedProject, RequestCode, ResultReply};
use tidemark_types::{Epoch, Invalid, ProjectId};

use crate::read::Needs;
use crate::{Client, Error, Server};

/// What a search for a project's last agreed hash has found.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct LastAgreed {
    /// The verified result, with its batch's header and its proof. `None` if there is none.
    pub agreed: Option<ResultReply>,
    /// Whether no server can have hidden a later one, up to the [latest](Client::latest) batch. It is
    /// false if that needs the word of f + 1 validators, and fewer keep such old batches or have URLs of
    /// their own, or one validator gave us all the URLs. It is also false if a later one is in a batch that
    /// is not [settled](Client::is_settled) yet.
    pub confirmed: bool,
    /// The last result after that whose hash had enough backers, but was
    /// [withheld](tidemark_types::ProjectResult::is_withheld).
    pub withheld: Option<ResultReply>,
}

impl Client {
    /// Every project with its number of voters, from the verified [registry](Self::membership).
    pub async fn projects(&self) -> Result<Vec<ListedProject>, Error> {
        let membership = self.membership().await?;
        let voters = ListedProject::count_voters(membership.registry());
        Ok(ListedProject::list(
            membership.registry(),
            &voters,
            0..u32::MAX,
        ))
    }

    /// A project's last result that has a hash with at least this many backers, in epoch `from` or
    /// later. It keeps trying for as long as our [patience](crate::Options::patience) lasts.
    pub async fn last_agreed(
        &self,
        project: ProjectId,
        backers: u32,
        from: Epoch,
    ) -> Result<LastAgreed, Error> {
        self.keep_trying(|| self.look_for_settled(project, backers.max(1), from))
            .await
    }

    /// If the hash is in a batch that is not settled, the batch before usually has one too, though that is
    /// not the last. If not, we must wait.
    async fn look_for_settled(
        &self,
        project: ProjectId,
        backers: u32,
        from: Epoch,
    ) -> Result<LastAgreed, Error> {
        let mut found = self.look_for_agreed(project, backers, from).await?;
        if let Some(newest) = &found.agreed
            && !self.is_settled(&newest.batch).await?
        {
            let epoch = newest.batch.header.epoch;
            let before = match epoch > from {
                true => self.result(epoch.minus(1), project).await?,
                false => None,
            };
            let before = before.filter(|it| it.result.is_agreed_by(backers));
            found = LastAgreed {
                agreed: Some(before.ok_or(Error::NotFinal(epoch))?),
                confirmed: false,
                withheld: None,
            };
        }
        Ok(found)
    }

    async fn look_for_agreed(
        &self,
        project: ProjectId,
        backers: u32,
        from: Epoch,
    ) -> Result<LastAgreed, Error> {
        let will_do =
            |it: &ResultReply| it.result.is_agreed_by(backers) && it.batch.header.epoch >= from;
        let is_withheld = |it: &ResultReply| {
            it.result.is_withheld() && it.result.backers >= backers && it.batch.header.epoch >= from
        };
        let last_of = |mut proved: Vec<ResultReply>, confirmed| {
            proved.sort_by_key(|it| it.batch.header.epoch);
            Ok(LastAgreed {
                agreed: proved.iter().rfind(|it| will_do(it)).cloned(),
                confirmed,
                withheld: (proved.pop_if(|it| is_withheld(it))),
            })
        };
        let now = self.furthest_epoch();
        let Some(mut first) = self.result_at(None, project, Needs::Final).await? else {
            return last_of(Vec::new(), true);
        };
        let seen = self.latest_epoch(first.batch.header.epoch, now).await?;
        if first.batch.header.epoch < seen
            && let Ok(Some(later)) = self.result_at(Some(seen), project, Needs::Final).await
        {
            first = later;
        }
        if first.batch.header.epoch == seen && (will_do(&first) || from >= seen) {
            return last_of(vec![first], true);
        }

        let route =
            |from| format!("projects/{project}/agreed?backers={backers}&from={from}&seen={seen}");
        let proved = &Mutex::new(Vec::from_iter(Some(first).filter(is_withheld)));
        let pruners = &AtomicUsize::new(0);
        // Each good answer counts as that server's word that it has nothing later.
        let ask = |server: Server| async move {
            match server.get_json::<ResultReply>(&route(from)).await {
                Ok(reply) if will_do(&reply) => {
                    self.verify_result(&reply, project).await?;
                    proved.lock().push(reply);
                }
                Ok(_) => return Err(Invalid::Coverage.into()),
                Err(Error::Problem(it)) if it.is(RequestCode::NotAgreed) => {}
                Err(error) => {
                    let has_pruned = error.is_not_kept() && !server.is(self.anchor());
                    pruners.fetch_add(has_pruned.into(), Relaxed);
                    return Err(error);
                }
            }
            let known = proved.lock().iter().map(|it| it.batch.header.epoch).max();
            let after = known.map_or(from, Epoch::next);
            // Most servers have none to show, and those of the first release do not know the question.
            if after < seen
                && let Ok(reply) = server.get_json(&(route(after) + "&withheld=true")).await
                && is_withheld(&reply)
            {
                self.verify_result(&reply, project).await?;
                proved.lock().push(reply);
            }
            Ok(None::<()>)
        };
        let roster = self.roster();
        let faults = roster.committee().faults();
        let log_and_enough = 1 + faults + 1;
        let confirmed = match self
            .first_answer_of(log_and_enough, self.all_servers(), ask)
            .await
        {
            Ok(_) if self.urls_are_hearsay => false,
            Ok(_) if self.can_believe(&roster).await => true,
            Ok(_) => return Err(Error::NotInOffice),
            Err(Error::Unconfirmed(_)) if pruners.load(Relaxed) > faults => false,
            Err(Error::Unconfirmed(why)) if matches!(*why, Error::SharedUrls) => false,
            Err(Error::Unconfirmed(why)) => return Err(*why),
            Err(error) => return Err(error),
        };
        last_of(std::mem::take(&mut proved.lock()), confirmed)
    }
}
