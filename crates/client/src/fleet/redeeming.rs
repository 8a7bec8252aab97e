//! Hands in the fleet's receipts that a rescued mesh went on without, until a batch lists their votes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_types::api::RedeemRequest;
use tidemark_types::{Epoch, Restart};
use tokio::time::sleep;

use super::Shared;
use super::tidying::is_gone;
use crate::Error;

/// A request, and the validators that have said that all its votes are listed.
type Posting = (RedeemRequest, BTreeSet<String>);

impl Shared {
    /// Looks once an epoch for a rescue that the client has learned of. A fleet that is voting learns of it
    /// from its receipts. One that has stopped asks the log, until that has the batches of its last votes.
    pub(super) async fn keep_redeeming(self: Arc<Self>) {
        let genesis = self.client.genesis();
        let (mut searched_before, mut postings) = (BTreeMap::new(), VecDeque::<Posting>::new());
        let mut unsettled = Epoch(0);
        for round in 0.. {
            if self.has_stopped_voting_since(unsettled).await {
                unsettled = unsettled.max(Box::pin(self.oldest_unsettled()).await);
            }
            let eras = self.client.eras();
            for restart in Vec::from_iter(eras.redeemable_restarts()) {
                let oldest = restart.epoch.minus(genesis.limits().late_window);
                let next = searched_before.entry(restart.era).or_insert(oldest);
                // After a failure, the next round tries again.
                _ = Box::pin(self.search(restart, next, &mut postings)).await;
            }
            Box::pin(self.post(round, &mut postings)).await;
            sleep(Duration::from_millis(genesis.charter().epoch_ms.into())).await;
        }
    }

    /// Whether the store has votes from this epoch on, and the late windows of all of them have passed.
    async fn has_stopped_voting_since(&self, epoch: Epoch) -> bool {
        matches!(self.store.excess(epoch, 0).await, Ok(Some(_)))
            && matches!(self.store.excess(self.oldest_open(), 0).await, Ok(None))
    }

    /// Looks through the votes from `next` on that a rescue may have lost, and moves `next` past them.
    async fn search(
        &self,
        restart: &Restart,
        next: &mut Epoch,
        postings: &mut VecDeque<Posting>,
    ) -> Result<(), Error> {
        while let Some(epoch) = self.store.excess(*next, 0).await? {
            if epoch > restart.schedule.newest().epoch {
                match self.client.end_of_given_up(epoch).await? {
                    Some(end) if end == epoch => break,
                    Some(_) => {}
                    None => return Ok(()),
                }
            }
            postings.extend(self.unhonoured(restart, epoch).await?);
            *next = epoch.next();
        }
        *next = Epoch(u64::MAX);
        Ok(())
    }

    /// The receipts for an epoch's votes whose deadline a rescue took over, unless they are known to be kept.
    async fn unhonoured(&self, restart: &Restart, epoch: Epoch) -> Result<Vec<Posting>, Error> {
        let votes = self.store.votes(epoch).await?.into_iter();
        let mut receipts = Vec::from_iter(votes.filter_map(|it| it.receipt));
        receipts.retain(|it| it.deadline() >= restart.epoch);
        if receipts.is_empty() {
            return Ok(Vec::new());
        }
        let honoured = match self.honoured(epoch).await {
            Err(Error::Unread(_, why)) if is_gone(&why) => BTreeSet::new(),
            honoured => honoured?,
        };
        let (eras, mut valid) = (self.client.eras(), Vec::new());
        for receipt in receipts {
            // One that the rescued mesh gave would get its whole request refused.
            let alone = || RedeemRequest::of(std::slice::from_ref(&receipt));
            if !honoured.contains(receipt.claim()) && alone().verify(&eras).is_ok() {
                valid.push(receipt);
                tokio::task::yield_now().await;
            }
        }
        let requests = valid.chunks(RedeemRequest::MOST).map(RedeemRequest::of);
        Ok(requests.map(|it| (it, BTreeSet::new())).collect())
    }

    /// Posts one request to each validator. A request is done once an honest one must have said so.
    async fn post(&self, round: usize, postings: &mut VecDeque<Posting>) {
        let roster = self.client.roster();
        let mut servers = Vec::from_iter(roster.validators().map(|it| it.1.clone()));
        let count = servers.len();
        servers.rotate_left(round.checked_rem(count).unwrap_or(0));
        servers.truncate(postings.len());
        for server in servers {
            let (request, mut listed_by) = postings.pop_front().expect("there is one for each");
            if server
                .redeem(&request)
                .await
                .is_ok_and(|it| it.unlisted == 0)
            {
                listed_by.insert(server.url().to_string());
            }
            if listed_by.len() <= roster.committee().faults() {
                postings.push_back((request, listed_by));
            }
        }
    }
}
