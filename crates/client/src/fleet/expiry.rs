//! Turns away new votes that no batch can list any more, so that a backlog of them delays no timely one.

use std::collections::HashSet;

use tidemark_types::{Epoch, RefusalCode};
use tokio::time::{Instant, timeout};

use super::{Given, Shared, StoreError, VoteError};
use crate::timers::{FRESH, QUICK_LOOK};
use crate::{Failure, Server, SignError};

/// What the validators have shown of how far their batches go.
#[derive(Default)]
pub(super) struct Expiry {
    /// The late window of every earlier epoch has closed.
    first_open: Epoch,
    /// When they were last asked in vain.
    asked_at: Option<Instant>,
}

impl Shared {
    /// Ends those of an epoch's votes that have expired, and returns the rest. A key that has voted in
    /// that epoch is spared, since the store or a batch may have its receipt.
    pub(super) async fn unexpired(
        &self,
        epoch: Epoch,
        mut votes: Vec<Given>,
    ) -> Result<Vec<Given>, StoreError> {
        if !votes.is_empty() && epoch < self.oldest_open() && Box::pin(self.has_closed(epoch)).await
        {
            let voters =
                HashSet::<_>::from_iter(self.store.votes(epoch).await?.iter().map(|it| it.key));
            let why: VoteError = match self.store.has_forgotten(epoch).await? {
                true => SignError::Forgotten(epoch).into(),
                false => Failure::Refused(RefusalCode::TooLate.into()).into(),
            };
            for given in votes.extract_if(.., |it| !voters.contains(&it.vote.key)) {
                given.end(Err(why.clone()), None);
            }
        }
        Ok(votes)
    }

    /// Whether a verified header shows that an epoch's late window has closed. Our clock may be ahead.
    async fn has_closed(&self, epoch: Epoch) -> bool {
        let (client, mut expiry) = (&self.client, self.expiry.lock().await);
        if epoch >= expiry.first_open && expiry.asked_at.is_none_or(|it| it.elapsed() > FRESH) {
            let ask =
                |server: Server| async move {
                    let Some(last) = server.last_header().await? else {
                        return Ok(None);
                    };
                    client.verify_header(&last.batch).await?;
                    let late_window = client.genesis().limits().late_window;
                    Ok(Some(last.batch.header.epoch.next().minus(late_window))
                        .filter(|&it| epoch < it))
                };
            let enough = client.roster().committee().faults() + 1;
            match timeout(
                QUICK_LOOK,
                client.first_answer_of(enough, client.keepers(), ask),
            )
            .await
            {
                Ok(Ok(Some(first_open))) => expiry.first_open = first_open,
                _ => expiry.asked_at = Some(Instant::now()),
            }
        }
        epoch < expiry.first_open
    }
}
