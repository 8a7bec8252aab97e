//! Keeps a fleet's store small, without deleting any evidence.
//!
//! A receipt is the only proof against a mesh that has dropped a vote. So it is deleted only once a
//! verified batch shows that its promise was kept, and the anchor log has that batch, so that no rescue
//! can replace it. No vote waits for that check. A small fleet reads the batch only if it has missed the
//! batch's [statement](super::confirming).
//!
//! If the servers keep fewer epochs than the store does, that batch is gone by then. A fleet that has met
//! with this checks each epoch ahead of time, and notes the verdict.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_types::{Claim, Epoch, FinalBatch};
use tokio::time::timeout;

use super::Shared;
use crate::Error;
use crate::timers::QUICK_LOOK;

impl Shared {
    /// Thins out the oldest closed epoch, whenever more than `most` votes are from that epoch on.
    pub(super) async fn keep_tidying(self: Arc<Self>, most: u64) {
        // So many votes are left before that epoch. The next run checks them again.
        let (mut left, mut next) = (0, Epoch(0));
        let (mut unsettled, mut unconfirmed) = (Epoch(0), Epoch(0));
        // The first epoch that is still to be checked ahead, if any is.
        let last_noted = self.store.last_honoured(Epoch(u64::MAX)).await;
        let mut unchecked = last_noted.ok().flatten().map(Epoch::next);
        loop {
            tokio::select! {
                biased;
                () = self.has_delivered.notified() => {}
                () = self.until_confirmable(unconfirmed) => {}
            }
            // A store that fails is reported by the next vote.
            _ = Box::pin(self.confirm_recent(&mut unconfirmed)).await;
            while let Ok(Some(epoch)) = self.store.excess(next, most.saturating_add(left)).await
                && epoch < self.oldest_open()
            {
                if epoch >= unsettled {
                    unsettled = Box::pin(self.oldest_unsettled()).await;
                }
                if epoch >= unsettled {
                    break;
                }
                let honoured = match Box::pin(self.honoured(epoch)).await {
                    Ok(honoured) => honoured,
                    Err(Error::Unread(_, why)) if is_gone(&why) => {
                        unchecked.get_or_insert(unsettled.minus(1));
                        BTreeSet::new()
                    }
                    Err(_) => break,
                };
                let Ok(remaining) = self.store.thin_out(epoch, honoured).await else {
                    break;
                };
                (left, next) = (left + remaining, epoch.next());
            }
            if let Some(from) = &mut unchecked {
                // After a failure, the next vote has it tried again.
                _ = Box::pin(self.check_ahead(from)).await;
            }
            self.has_tidied.notify_waiters();
        }
    }

    /// Notes each settled epoch whose receipts were all honoured, and moves `from` past it.
    async fn check_ahead(&self, from: &mut Epoch) -> Result<(), Error> {
        while let Some(epoch) = self.store.excess(*from, 0).await?
            && epoch < self.oldest_open()
            && epoch < self.oldest_unsettled().await
        {
            let promises = self.promises(epoch).await?;
            match self.honoured(epoch).await {
                Ok(honoured) if promises.iter().all(|it| honoured.contains(&it.1)) => {
                    self.store.note_honoured(epoch).await?;
                }
                Err(Error::Unread(_, why)) if is_gone(&why) => {}
                other => _ = other?,
            }
            *from = epoch.next();
        }
        Ok(())
    }

    /// The oldest epoch whose late window is not known to be in the anchor log. Only older ones may be
    /// forgotten: a clock that is ahead would have the store forget the present, and refuse it later.
    pub(super) async fn oldest_unsettled(&self) -> Epoch {
        let late_window = self.client.genesis().limits().late_window;
        match timeout(QUICK_LOOK, self.client.anchor().latest_header()).await {
            Ok(Ok(Some(it))) if self.client.verify_header(&it.batch).await.is_ok() => {
                it.batch.header.epoch.next().minus(late_window)
            }
            _ => Epoch(0),
        }
    }

    /// An epoch's votes that a final batch lists by their receipt's deadline.
    pub(super) async fn honoured(&self, epoch: Epoch) -> Result<BTreeSet<Claim>, Error> {
        let promises = self.promises(epoch).await?;
        if self.store.last_honoured(epoch).await? == Some(epoch)
            || self.is_confirmed(epoch, &promises).await?
        {
            return Ok(promises.iter().map(|it| it.1).collect());
        }
        let mut honoured = BTreeSet::new();
        if let Some(&(last, _)) = promises.iter().max() {
            let listed = move |batch: &FinalBatch| {
                let in_time = promises.iter().filter(|it| batch.header().epoch <= it.0);
                let listed = in_time.filter(|it| batch.entries.position(&it.1).is_ok());
                Vec::from_iter(listed.map(|it| it.1))
            };
            let take = |_, claims| honoured.extend(claims);
            self.client
                .scan(epoch.0..=last.0, false, listed, take)
                .await?;
        }
        Ok(honoured)
    }
}

/// Whether a batch seems to be lost or deleted, and not just out of reach. That needs no proof, since
/// its receipts are then kept.
pub(super) fn is_gone(why: &Error) -> bool {
    why.is_for_good() || why.is_not_kept() || matches!(why, Error::NoEntries(_))
}
