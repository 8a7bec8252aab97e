//! The request for a statement that a server was sent before the caller wanted it.
//!
//! A snapshotter that awaited its last outcome will await the next. So that request goes in the vote's own
//! packet, which spares the validator two packets and a wake-up at the crest. See journal/client-packets.md.

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidemark_types::api::StatementRequest;
use tidemark_types::outcome::OutcomeProof;
use tidemark_types::{Epoch, Submission};
use tokio::task::JoinSet;

use crate::Error;

type Reply = Result<OutcomeProof, Error>;

#[derive(Default)]
pub(super) struct Ahead(Mutex<State>);

#[derive(Default)]
struct State {
    /// The epoch of the last outcome that the caller awaited here, unless it has voted since.
    awaited: Option<Epoch>,
    /// Dropping the task cancels the request.
    asked: Option<(StatementRequest, JoinSet<Reply>)>,
}

impl Ahead {
    /// The request that is likely to follow these votes.
    pub fn foresee(&self, votes: &[Submission]) -> Option<StatementRequest> {
        let voter = |it: &Submission| (it.claim.epoch, it.claim.submitter);
        let (epoch, submitter) = voter(votes.first()?);
        let is_lone = votes.iter().all(|it| voter(it) == (epoch, submitter));
        (self.0.lock().awaited).take_if(|it| is_lone && *it < epoch)?;
        let submitters = vec![submitter];
        Some(StatementRequest { epoch, submitters })
    }

    /// Queues a request now, before its connection's task can run, and then awaits it in a task.
    pub fn ask(
        &self,
        request: StatementRequest,
        reply: impl Future<Output = Reply> + Send + 'static,
    ) {
        let mut reply = Box::pin(reply);
        if reply.as_mut().now_or_never().is_none() {
            let mut task = JoinSet::new();
            task.spawn(reply);
            self.0.lock().asked = Some((request, task));
        }
    }

    /// The reply to the caller's request, if that was foreseen.
    pub async fn take(&self, request: &StatementRequest) -> Option<Reply> {
        let (_, mut task) = {
            let state = &mut *self.0.lock();
            state.awaited = (request.submitters.len() == 1).then_some(request.epoch);
            state.asked.take_if(|(asked, _)| asked == request)?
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
