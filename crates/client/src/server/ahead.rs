//! The request for a statement that a server was sent before the caller wanted it.
//!
//! A member of a crowd is taken to want each outcome. So that request goes in the vote's own
//! packet, which spares the validator two packets and a wake-up at the crest. See journal/client-packets.md.

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidemark_types::Epoch;
use tidemark_types::api::StatementRequest;
use tidemark_types::outcome::OutcomeProof;
use tokio::task::JoinSet;

use crate::Error;

type Reply = Result<OutcomeProof, Error>;

#[derive(Default)]
pub(super) struct Ahead(Mutex<State>);

#[derive(Default)]
struct State {
    /// The latest epoch that has been asked about, ahead or not.
    latest: Option<Epoch>,
    /// Dropping the task cancels the request.
    waiting: Option<(StatementRequest, JoinSet<Reply>)>,
}

impl Ahead {
    /// Queues a request now, before its connection's task can run, and then awaits it in a task. Only the
    /// first for an epoch is sent.
    pub fn ask(
        &self,
        request: StatementRequest,
        reply: impl Future<Output = Reply> + Send + 'static,
    ) {
        let (mut reply, latest) = (Box::pin(reply), Some(request.epoch));
        let is_new = self.0.lock().latest < latest;
        if is_new && reply.as_mut().now_or_never().is_none() {
            let mut task = JoinSet::new();
            task.spawn(reply);
            let waiting = Some((request, task));
            *self.0.lock() = State { latest, waiting };
        }
    }

    /// The reply to the caller's request, if that was foreseen.
    pub async fn take(&self, request: &StatementRequest) -> Option<Reply> {
        let (_, mut task) = {
            let state = &mut *self.0.lock();
            state.latest = state.latest.max(Some(request.epoch));
            state.waiting.take_if(|(asked, _)| asked == request)?
        };
        match task.try_join_next() {
            // Trouble that came earlier may have passed.
            Some(ended) => ended.ok().filter(Result::is_ok),
            None => task.join_next().await?.ok(),
        }
    }

    /// Cancels what was asked, which would keep its connection open.
    pub fn forget(&self) {
        *self.0.lock() = State::default();
    }
}
