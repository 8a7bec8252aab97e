//! Repeats reads, for a caller that would rather wait than hear of trouble that may pass.

use std::time::Duration;

use tidemark_types::api::BatchReply;
use tidemark_types::{Epoch, ProjectId, ProjectResult};
use tokio::time::{sleep, timeout};

use crate::timers::{LONGEST_PAUSE, POLL};
use crate::{Client, Error, Follower};

impl Client {
    /// A clone with another [`patience`](crate::Options::patience).
    #[must_use]
    pub fn with_patience(&self, patience: Duration) -> Self {
        let mut clone = self.clone();
        clone.options.patience = patience;
        clone
    }

    /// Repeats a read until it succeeds or fails [for good](Error::is_for_good). Once our patience
    /// has run out it is dropped, and the error is [`Error::TimedOut`].
    pub async fn keep_trying<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (mut pause, mut last) = (POLL, None);
        let trying = async {
            loop {
                let roster = self.roster();
                let error = match read().await {
                    Err(error) => Box::pin(self.unless_doubted(error, &roster)).await,
                    answer => return answer,
                };
                if error.is_for_good() {
                    return Err(error);
                }
                Box::pin(self.rest_after(last.insert(error), &mut pause)).await;
            }
        };
        let answer = timeout(self.options.patience, trying).await;
        answer.unwrap_or_else(|_| Err(Error::TimedOut(last.map(Box::new))))
    }

    /// One project's result, as soon as its epoch is final, and within our patience.
    pub async fn final_result(
        &self,
        epoch: Epoch,
        project: ProjectId,
    ) -> Result<ProjectResult, Error> {
        let read = || async {
            let reply = self.result(epoch, project).await?;
            Ok(reply.ok_or(Error::NotFinal(epoch))?.result)
        };
        self.keep_trying(read).await
    }

    async fn rest_after(&self, error: &Error, pause: &mut Duration) {
        let era = self.roster().era.number();
        if matches!(error, Error::NotFinal(_) | Error::Unconfirmed(_)) {
            *pause = POLL;
            self.is_replaced(era).await;
        } else {
            *pause = LONGEST_PAUSE.min(2 * *pause);
            self.has_moved_on_from(era).await;
        }
        sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

impl Follower {
    /// Like [`next`](Self::next), but waits through any outage.
    pub async fn next_eventually(&mut self) -> Result<BatchReply, Error> {
        let mut pause = POLL;
        loop {
            match self.next().await {
                Err(error) if !error.is_for_good() => {
                    self.client.rest_after(&error, &mut pause).await;
                }
                answer => return answer,
            }
        }
    }
}
