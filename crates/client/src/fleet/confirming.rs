//! Checks a small fleet's receipts against the statements of their batches, so that it need not download
//! those batches before it [deletes](super::tidying) the receipts.
//!
//! Validators have only the last few statements, and a receipt may be kept for weeks. So the fleet checks
//! each epoch soon after its end, and the store keeps a [fingerprint](Shared::fingerprint) of what passed.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_types::outcome::Statement;
use tidemark_types::{Claim, Epoch, Hash};
use tokio::time::{sleep, timeout};

use super::Shared;
use crate::timers::{OVERDUE, QUICK_LOOK};
use crate::{Error, unix_ms};

/// A key's part of a proof takes about 400 bytes, and a whole batch about 10 for each of its voters.
const MOST_KEYS: usize = 256;

/// A receipted claim, after its deadline.
pub(super) type Promise = (Epoch, Claim);

impl Shared {
    /// Checks the last epochs that have votes and have ended, from `untried` on, and moves that past them.
    /// Each gets one try. If that fails, its batch is read when its receipts are due to be deleted.
    pub(super) async fn confirm_recent(&self, untried: &mut Epoch) -> Result<(), Error> {
        if self.keys.len() > MOST_KEYS {
            return Ok(());
        }
        let now = self.client.current_epoch();
        let Some(last) = self.store.last_voted_in(*untried..now).await? else {
            return Ok(());
        };
        let first = last.next().minus(Statement::KEPT).max(*untried);
        for epoch in (first.0..=last.0).map(Epoch) {
            let promises = self.promises(epoch).await?;
            if promises.iter().any(|it| it.0 >= now) {
                break;
            }
            *untried = epoch.next();
            if !promises.is_empty() && !self.is_confirmed(epoch, &promises).await? {
                let fingerprint = self.fingerprint(&promises);
                let check = timeout(QUICK_LOOK, self.are_kept(epoch, promises));
                if let Ok(Ok(true)) = check.await {
                    self.store.note_confirmed(epoch, fingerprint).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns once the present epoch's statement is due, if there are votes to check from `untried` on.
    pub(super) async fn until_confirmable(&self, untried: Epoch) {
        let last = self.store.last_voted_in(untried..Epoch(u64::MAX)).await;
        if self.keys.len() > MOST_KEYS || !matches!(last, Ok(Some(_))) {
            return std::future::pending().await;
        }
        let cutoff_ms = self.client.genesis().cutoff_ms(self.client.current_epoch());
        sleep(Duration::from_millis(cutoff_ms.saturating_sub(unix_ms())) + OVERDUE).await;
    }

    /// An epoch's receipted claims.
    pub(super) async fn promises(&self, epoch: Epoch) -> Result<Vec<Promise>, Error> {
        let votes = self.store.votes(epoch).await?.into_iter();
        Ok(Vec::from_iter(
            votes.filter_map(|it| Some((it.receipt?.deadline(), it.claim))),
        ))
    }

    /// Whether statements have shown all of an epoch's promises to be kept.
    pub(super) async fn is_confirmed(&self, epoch: Epoch, all: &[Promise]) -> Result<bool, Error> {
        let noted = self.store.confirmed(epoch).await?;
        Ok(noted.is_some_and(|it| it == self.fingerprint(all)))
    }

    /// This changes if the epoch gets another receipt, or if a rescue replaces a batch that could list one.
    fn fingerprint(&self, promises: &[Promise]) -> Hash {
        let last = promises.iter().map(|it| it.0).max().unwrap_or_default();
        let era = self.client.eras().at(last).number();
        Hash::tagged("confirmed", &(era, promises))
    }

    /// Whether the statements from this epoch on list each claim by its deadline.
    async fn are_kept(&self, mut epoch: Epoch, mut unlisted: Vec<Promise>) -> Result<bool, Error> {
        let server = self.home();
        while !unlisted.is_empty() && unlisted.iter().all(|it| epoch <= it.0) {
            let submitters = BTreeSet::from_iter(unlisted.iter().map(|it| it.1.submitter));
            let asking = (self.client).excerpt_from(&server, epoch, Vec::from_iter(submitters));
            let excerpt = asking.await?;
            unlisted.retain(|it| !matches!(excerpt.read(&it.1), Ok(Some(_))));
            epoch = epoch.next();
        }
        Ok(unlisted.is_empty())
    }
}
