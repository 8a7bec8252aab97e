//! Knows whether the validator answers at all.
//!
//! A gateway goes on answering pings and handshakes without its validator, so its clients would take it
//! for a validator at work. It must therefore tell them, and soon.
//!
//! Any reply on any connection counts as a sign of life, so a validator that is only overloaded is not
//! *lost*. Silence is counted in [polls](crate::pressure) and not by the clock, so a gateway that was
//! itself paused does not blame its validator.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use axum::body::Bytes;
use axum::http::{Request, Response};
use parking_lot::Mutex;
use tidemark_client::Server;
use tidemark_http::{RETRY_MS, Result};
use tidemark_types::RefusalCode;
use tidemark_types::api::{Problem, SignedRefusal};
use tokio::sync::Notify;
use tracing::{debug, info, warn};

/// After this many polls without any reply the validator is lost. Its peers give it as long.
const LOST_AFTER: u32 = 15;
/// A request that comes later still has this many, since the validator may have just returned.
const LAST_CHANCE: u32 = 3;

#[derive(Default)]
pub struct Contact {
    silent_polls: AtomicU32,
    /// It is notified at each poll while the validator is lost.
    still_lost: Notify,
    named_era: AtomicU64,
    /// The signed refusals that last came with its answers to votes.
    pub refusals: Mutex<Vec<SignedRefusal>>,
}

impl Contact {
    /// Sends a request to the validator on one of this server's connections.
    pub async fn send(&self, server: &Server, request: Request<Bytes>) -> Result<Response<Bytes>> {
        // The error names the validator's address, which clients are not to learn.
        let reply = server.forward(request).await.map_err(|error| {
            debug!(%error, "the validator did not answer");
            unreachable()
        })?;
        // A proxy in front of the validator gives these when it has lost that.
        let is_proxys = matches!(reply.status().as_u16(), 502..=504) && problem(&reply).is_none();
        if is_proxys {
            return Err(unreachable().into());
        }
        if self.silent_polls.swap(0, Relaxed) >= LOST_AFTER {
            info!("the validator answers again");
        }
        self.named_era.fetch_max(server.named_era(), Relaxed);
        Ok(reply)
    }

    /// The newest era that any reply has named. A client that hears of it fetches the handovers.
    pub fn named_era(&self) -> u64 {
        self.named_era.load(Relaxed)
    }

    /// Notes that it is time for another poll.
    pub fn count_a_poll(&self) {
        let silent = self.silent_polls.fetch_add(1, Relaxed).saturating_add(1);
        if silent == LOST_AFTER {
            warn!("the validator does not answer, so clients are sent elsewhere");
        }
        if silent >= LOST_AFTER {
            self.still_lost.notify_waiters();
        }
    }

    pub fn is_lost(&self) -> bool {
        self.silent_polls.load(Relaxed) >= LOST_AFTER
    }

    /// Does work that needs the validator, and gives it up if that is lost.
    pub async fn unless_lost<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut work, mut last_poll) = (pin!(work), u32::MAX);
        loop {
            let silent = self.silent_polls.load(Relaxed);
            last_poll = last_poll.min(silent.saturating_add(LAST_CHANCE));
            if silent >= last_poll.max(LOST_AFTER) {
                return Err(unreachable().into());
            }
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                () = self.still_lost.notified() => {}
            }
        }
    }
}

/// What a client is told if the validator gives no answer.
pub fn unreachable() -> Problem {
    let advice = "This gateway cannot reach its validator; ask another.";
    Problem::new(RefusalCode::Recovering, advice).retry_after(RETRY_MS)
}

/// The body of a reply, or else the problem that it tells of.
pub fn successful(reply: &Response<Bytes>) -> Result<&Bytes> {
    match reply.status().is_success() {
        true => Ok(reply.body()),
        false => Err(problem(reply).unwrap_or_else(unreachable).into()),
    }
}

fn problem(reply: &Response<Bytes>) -> Option<Problem> {
    let problem = serde_json::from_slice::<Problem>(reply.body()).ok();
    problem.filter(|it| it.status == reply.status())
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::FutureExt;

    use super::*;

    /// For how many polls a request that comes now is kept waiting.
    fn polls_until_refused(contact: &Contact) -> u32 {
        let mut request = pin!(contact.unless_lost(pending::<Result<()>>()));
        let is_refused = |_: &u32| {
            let is_refused = request.as_mut().now_or_never().is_some();
            contact.count_a_poll();
            is_refused
        };
        (0..100).find(is_refused).unwrap()
    }

    #[test]
    fn a_request_waits_until_the_validator_is_lost_and_a_later_one_only_for_a_moment() {
        let contact = Contact::default();
        assert_eq!(polls_until_refused(&contact), LOST_AFTER);
        assert!(contact.is_lost());
        assert_eq!(polls_until_refused(&contact), LAST_CHANCE);
    }
}
