//! The request for a statement that a server was sent before the caller wanted it.
//!
//! A snapshotter that awaited its last outcome will await the next. So that request goes in the vote's own
//! packet, which spares the validator two packets and a wake-up at the crest. See journal/client-packets.md.

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidemark_types::api::StatementRequest;
use tidemark_types::outcome::OutcomeProof;
use tokio::task::JoinSet;

use crate::Error;

type Reply = Result<OutcomeProof, Error>;

/// Dropping the task cancels the request.
#[derive(Default)]
pub(super) struct Ahead(Mutex<Option<(StatementRequest, JoinSet<Reply>)>>);

impl Ahead {
    /// Queues a request now, before its connection's task can run, and then awaits it in a task. Only the
    /// first for an epoch is sent.
    pub fn ask(
        &self,
        request: StatementRequest,
        reply: impl Future<Output = Reply> + Send + 'static,
    ) {
        if (self.0.lock().as_ref()).is_some_and(|(asked, _)| asked.epoch >= request.epoch) {
            return;
        }
        let mut reply = Box::pin(reply);
        if reply.as_mut().now_or_never().is_none() {
            let mut task = JoinSet::new();
            task.spawn(reply);
            *self.0.lock() = Some((request, task));
        }
    }

    /// The reply to the caller's request, if that was foreseen.
    pub async fn take(&self, request: &StatementRequest) -> Option<Reply> {
        let (_, mut task) = self.0.lock().take_if(|(asked, _)| asked == request)?;
        match task.try_join_next() {
            // Trouble that came earlier may have passed.
            Some(ended) => ended.ok().filter(Result::is_ok),
            None => task.join_next().await?.ok(),
        }
    }

    /// Cancels what was asked, which would keep its connection open.
    pub fn forget(&self) {
        *self.0.lock() = None;
    }
}
