//! Asks for a vote's outcome in the vote's own packet.
//!
//! A snapshotter that awaited its last outcome will await the next. Asking after the receipt would cost the
//! validator two more packets and a wake-up, at the crest of a wave. See journal/client-packets.md.

use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidemark_types::api::StatementRequest;
use tidemark_types::outcome::OutcomeProof;
use tidemark_types::{Epoch, Submission};
use tokio::task::JoinSet;

use super::Server;
use crate::timers::{EARLIEST, LONGEST_WAIT};
use crate::{Error, unix_ms};

/// What one server has been asked for before the caller wanted it.
#[derive(Default)]
pub(super) struct Ahead(Mutex<State>);

#[derive(Default)]
struct State {
    /// The epoch of the last outcome that the caller awaited here, unless it has voted since.
    awaited: Option<Epoch>,
    /// Dropping the task cancels the request.
    asked: Option<(StatementRequest, JoinSet<Result<OutcomeProof, Error>>)>,
}

impl Ahead {
    /// Cancels what was asked, which would keep its connection open.
    pub fn forget(&self) {
        *self.0.lock() = State::default();
    }
}

impl Server {
    /// Asks for the statement of these votes, if the caller is likely to. Post them at once afterwards.
    /// `h2` ends a write with any long body, so this order lets one write carry both.
    pub(crate) fn ask_ahead(&self, votes: &[Submission]) {
        // Only a vote may open a connection.
        let Some(request) = self.foresee(votes).filter(|_| self.open_connections() > 0) else {
            return;
        };
        let (server, asked) = (self.clone(), request.clone());
        let mut reply =
            Box::pin(async move { server.ask_for_statement(&asked, LONGEST_WAIT).await });
        // This queues it before the connection's task can run.
        if reply.as_mut().now_or_never().is_none() {
            let mut task = JoinSet::new();
            task.spawn(reply);
            self.0.ahead.0.lock().asked = Some((request, task));
        }
    }

    fn foresee(&self, votes: &[Submission]) -> Option<StatementRequest> {
        let (first, known) = (votes.first()?.claim, self.0.known.as_ref()?);
        let left_ms = (known.genesis().cutoff_ms(first.epoch)).checked_sub(unix_ms())?;
        let is_alike = |it: &Submission| {
            (it.claim.epoch, it.claim.submitter) == (first.epoch, first.submitter)
        };
        if Duration::from_millis(left_ms) > EARLIEST || !votes.iter().all(is_alike) {
            return None;
        }
        (self.0.ahead.0.lock().awaited).take_if(|it| *it < first.epoch)?;
        Some(StatementRequest {
            epoch: first.epoch,
            submitters: vec![first.submitter],
        })
    }

    /// Waits this long for a batch's statement, with the proof for some submitters. Nothing is verified.
    pub async fn statement(
        &self,
        asked: &StatementRequest,
        patience: Duration,
    ) -> Result<OutcomeProof, Error> {
        let ahead = {
            let state = &mut *self.0.ahead.0.lock();
            state.awaited = (asked.submitters.len() == 1).then_some(asked.epoch);
            state.asked.take_if(|(request, _)| request == asked)
        };
        if let Some((_, mut task)) = ahead {
            match task.try_join_next() {
                Some(Ok(Ok(proof))) => return Ok(proof),
                // Its trouble may have passed since.
                Some(_) => {}
                None => {
                    let reply = tokio::time::timeout(patience, task.join_next()).await;
                    if let Some(Ok(reply)) = reply.map_err(|_| self.unreachable("it timed out"))? {
                        return reply;
                    }
                }
            }
        }
        Box::pin(self.ask_for_statement(asked, patience)).await
    }
}
