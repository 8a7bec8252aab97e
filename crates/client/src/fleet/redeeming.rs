//! Hands in the fleet's receipts that a rescued mesh went on without, until a batch lists their votes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_types::api::RedeemRequest;
use tidemark_types::{Epoch, Receipt, Restart};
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
        let (mut searched, mut postings) = (BTreeSet::new(), VecDeque::<Posting>::new());
        let mut unsettled = Epoch(0);
        for round in 0.. {
            if self.has_stopped_voting_since(unsettled).await {
                unsettled = unsettled.max(Box::pin(self.oldest_unsettled()).await);
            }
            let eras = self.client.eras();
            for restart in Vec::from_iter(eras.redeemable_restarts()) {
                let reopened = restart.schedule.open.iter().map(|it| it.epoch);
                let carried =
                    reopened.flat_map(|it| it.minus(genesis.limits().late_window).0..=it.0);
                for epoch in BTreeSet::from_iter(carried.map(Epoch)) {
                    if !searched.contains(&(restart.era, epoch)) {
                        // After a failure, the next round tries again.
                        let Ok(found) = Box::pin(self.unhonoured(restart, epoch)).await else {
                            break;
                        };
                        postings.extend(found);
                        searched.insert((restart.era, epoch));
                    }
                }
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

    /// The receipts for an epoch's votes whose deadline a rescue reopened, unless they are known to be kept.
    async fn unhonoured(&self, restart: &Restart, epoch: Epoch) -> Result<Vec<Posting>, Error> {
        let votes = self.store.votes(epoch).await?.into_iter();
        let mut receipts = Vec::from_iter(votes.filter_map(|it| it.receipt));
        receipts.retain(|it| restart.reopens_any(it.deadline()..=it.deadline()));
        if receipts.is_empty() {
            return Ok(Vec::new());
        }
        let honoured = match self.honoured(epoch).await {
            Err(Error::Unread(_, why)) if is_gone(&why) => BTreeSet::new(),
            honoured => honoured?,
        };
        let (eras, mut valid) = (self.client.eras(), Vec::new());
        for receipt in receipts {
            // One that an earlier rescue replaced would get its whole request refused.
            if matches!(receipt, Receipt::Acked { .. })
                && !honoured.contains(receipt.claim())
                && receipt.verify(&eras).is_ok()
            {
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
