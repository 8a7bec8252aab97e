//! One try at one validator, and the news that it can bring.

use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use tidemark_types::ValidatorId;
use tokio::time::Instant;

use crate::experience::UnderWay;
use crate::failover::errand::ReplySummary;
use crate::timers::REST;

pub enum Event<R> {
    Sign,
    Reply(R),
}

/// Dropping it ends the try, and so the kernel's repeats of a call too.
pub struct Try<R> {
    pub validator: ValidatorId,
    pub asked_at: Instant,
    /// Its reply, and its next sign, while they are awaited.
    pub reply: Option<(BoxFuture<'static, R>, UnderWay)>,
    pub sign: Option<BoxFuture<'static, ()>>,
    /// When the ping went whose answer is that sign.
    pub pinged_at: Option<Instant>,
    /// While it waits for its handshake, when that will have had time enough in a healthy mesh.
    pub overdue_at: Option<Instant>,
    /// Whether the call is ended soon, since only a validator with time to spare should take it.
    pub is_brief: bool,
    /// Until when it puts off the next step, while its reply is awaited.
    pub holds_until: Instant,
    /// Whether the validator has given a sign, a receipt, or a refusal for the time being.
    pub is_alive: bool,
    /// What it replied, and when.
    pub heard: Option<(ReplySummary, Instant)>,
}

impl<R> Try<R> {
    pub fn poll(&mut self, context: &mut Context) -> Option<Event<R>> {
        if let Poll::Ready(reply) = self.reply.as_mut()?.0.as_mut().poll(context) {
            self.end();
            return Some(Event::Reply(reply));
        }
        let sign = self.sign.take_if(|it| it.as_mut().poll(context).is_ready());
        sign.map(|_| Event::Sign)
    }

    pub fn end(&mut self) {
        (self.reply, self.sign, self.overdue_at) = (None, None, None);
    }

    /// Whether it still waits for its handshake.
    pub fn is_call(&self) -> bool {
        self.overdue_at.is_some()
    }

    pub fn is_awaited(&self) -> bool {
        self.reply.is_some()
    }

    /// Whether it has replied, and in this way.
    pub fn said(&self, is_so: fn(ReplySummary) -> bool) -> bool {
        self.heard.is_some_and(|it| is_so(it.0))
    }

    pub fn proves_an_outage(&self) -> bool {
        self.said(|it| !it.refusers.is_empty())
    }

    /// When it may be asked again, if it has refused for the time being.
    pub fn retry_at(&self) -> Option<Instant> {
        let (heard, at) = self.heard?;
        (heard.busy || heard.unbundle || !heard.retry_after.is_zero())
            .then(|| at + heard.retry_after.min(REST))
    }

    /// Whether it has ended in a way that is not worth waiting after.
    pub fn has_failed(&self) -> bool {
        let is_hopeless = self.retry_at().is_none() || self.said(|it| it.too_early);
        !self.is_awaited() && (is_hopeless || self.is_brief)
    }
}
