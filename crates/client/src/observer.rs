//! Keeps the reads of a client that was pointed at an observer away from the validators.
//!
//! The observer is trusted no more than any other server. The others are asked as soon as it fails,
//! hangs, lies or lacks a batch that is overdue.

use std::time::Duration;

use tidemark_types::Epoch;
use tokio::time::timeout;

use crate::read::Newest;
use crate::timers::{HEDGE, OVERDUE};
use crate::{Client, Error, Server, unix_ms};

impl Client {
    /// The server that we began with, if it calls itself an observer.
    fn observer(&self) -> Option<&Server> {
        self.first_server
            .as_ref()
            .filter(|_| self.began_with_observer)
    }

    pub(crate) fn is_our_observer(&self, server: &Server) -> bool {
        self.observer().is_some_and(|it| it.is(server))
    }

    /// The [first answer](Self::first_answer) of any server about an epoch's batch, or about the
    /// latest. Until that batch is overdue, the observer's word will do for "not yet".
    pub(crate) async fn ask_about<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        epoch: Option<Epoch>,
        ask: impl Fn(Server) -> F,
    ) -> Result<Option<T>, Error> {
        let ask = |server: Server| {
            let will_do =
                self.is_our_observer(&server) && epoch.is_some_and(|it| self.may_be_on_its_way(it));
            let answer = ask(server);
            async move { Ok(answer.await?.map(Some).or(will_do.then_some(None))) }
        };
        Ok(self.first_answer(self.all_servers(), ask).await?.flatten())
    }

    fn may_be_on_its_way(&self, epoch: Epoch) -> bool {
        let late_ms = unix_ms().saturating_sub(self.genesis().cutoff_ms(epoch));
        // The others must be asked before our patience has run out.
        Duration::from_millis(late_ms) <= OVERDUE.min(self.options.patience / 2)
    }

    /// The observer's latest header, if it is the last epoch's, so that nobody can have a later one.
    pub(crate) async fn newest_from_observer(&self) -> Option<Newest> {
        let (observer, now) = (self.observer()?, self.current_epoch());
        let latest = timeout(HEDGE, observer.latest_header()).await;
        let batch = latest.ok()?.ok()??.batch;
        self.verify_header(&batch).await.ok()?;
        let newest = Newest {
            header: Some(batch.header),
            source: Some(observer.clone()),
            ..Newest::default()
        };
        newest.reaches(now).then_some(newest)
    }
}
