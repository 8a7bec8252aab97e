//! Gives the API the batches, and says what it may claim about the latest.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidemark_api::unreadable;
use tidemark_client::unix_ms;
use tidemark_history::NotHeld;
use tidemark_http::{BatchSource, Error, Library, Result};
use tidemark_protocol::ShellInput;
use tidemark_types::api::{Offer, Problem, RequestCode};
use tidemark_types::{Epoch, Genesis, RefusalCode};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Handle;
use crate::timers::LONGEST_CONFIRMATION;

impl BatchSource for Handle {
    fn genesis(&self) -> &Genesis {
        self.genesis()
    }

    fn library(&self) -> &Library {
        self.library()
    }

    fn eras(&self) -> Arc<Genesis> {
        self.history.genesis()
    }

    fn next(&self) -> watch::Receiver<Epoch> {
        self.next()
    }

    fn outline(&self, epoch: Epoch) -> Result<Offer> {
        self.outline(epoch).ok_or_else(|| unreadable(self, epoch))
    }

    fn require_kept(&self, epoch: Epoch) -> Result<()> {
        let problem = match self.history.not_held(epoch) {
            None => return Ok(()),
            Some(NotHeld::KeptOnlyFrom(first)) => {
                let advice = format!("This server keeps only epochs from {first} on; ask another.");
                Problem::new(RequestCode::NotKept, advice)
            }
            Some(NotHeld::NotFetched) => {
                let advice = format!("This server has yet to fetch epoch {epoch}; ask another.");
                Problem::new(RefusalCode::Recovering, advice).retry_after(1000)
            }
        };
        let next_held = self.history.next_held(epoch);
        Err(Problem {
            next_held,
            ..problem
        }
        .into())
    }

    fn require_standing(&self, epoch: Epoch) -> Result<()> {
        if self.may_show(epoch) || epoch >= self.history.next() {
            return Ok(());
        }
        let advice = format!(
            "This server hears neither the anchor log nor enough validators, so a rescue may have \
             replaced its batch of epoch {epoch}; ask another."
        );
        let problem = Problem::new(RefusalCode::Recovering, advice);
        Err(problem.retry_after(1000).into())
    }

    fn vouch(&self) -> Result<()> {
        if self.report.freshness().is_confirmed(unix_ms()) {
            return Ok(());
        }
        Err(unconfirmed(self))
    }

    fn confirm(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            // One that is behind refuses at once. One that falls behind meanwhile has time to catch up.
            self.vouch_roughly()?;
            let tell = || self.inbox.news(ShellInput::ReadWaiting);
            let round_trip = Duration::from_millis(self.report.of_seat(|it| it.patience_ms));
            let waited = timeout(
                LONGEST_CONFIRMATION.max(2 * round_trip),
                self.report.until_it_may_deny(tell),
            )
            .await;
            waited.map_err(|_| unconfirmed(self))
        })
    }

    fn vouch_for_absence(&self) -> Result<()> {
        self.vouch_roughly()
    }

    fn vouch_roughly(&self) -> Result<()> {
        if self.report.freshness().is_current {
            return Ok(());
        }
        Err(unconfirmed(self))
    }
}

/// What a reader is told in place of an answer that a later batch could make wrong.
fn unconfirmed(validator: &Handle) -> Error {
    let last = validator.history.next().0.checked_sub(1).map(Epoch);
    let advice = match last {
        Some(last) => format!(
            "This server's last batch, of epoch {last}, is unconfirmed as the latest: no quorum has \
             just told it that there is none later. Read batches by their numbers, or ask another."
        ),
        None => "This server has no batch, and no quorum has just told it that there is none; ask \
                 another."
            .into(),
    };
    Problem {
        last_unconfirmed: last,
        ..Problem::new(RefusalCode::Recovering, advice).retry_after(1000)
    }
    .into()
}
