//! Gathers what concurrent callers send to one server into few, large requests.
//!
//! What one caller sends is a *part*, which is never cut. Parts that may share a request join one *queue*.
//! A quiet queue sends at once. It then gathers parts until that request is answered, or [`GATHER`] has
//! passed, and sends at once any request that fills up. So a queue holds back less than one request, and
//! no part is answered by a request that was sent before it came.

use std::collections::HashMap;
use std::hash::Hash;
use std::iter::zip;
use std::mem::take;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::timers::GATHER;

/// Makes one queue's parts into requests, and cuts the replies up again.
pub trait Carrier: Send + Sync + 'static {
    /// What one caller sends.
    type Part: Send + 'static;
    /// What it gets back.
    type Answer: Send + 'static;

    /// The most that the sizes of one request's parts may add up to.
    const ROOM: usize;

    /// How much of a request a part takes.
    fn size(part: &Self::Part) -> usize;

    /// Whether one part may stand directly after another.
    fn may_follow(_last: &Self::Part, _next: &Self::Part) -> bool {
        true
    }

    /// Sends one request, and gives an answer for each part in turn, or `None` if it failed.
    fn send(&self, parts: Vec<Self::Part>) -> BoxFuture<'static, Option<Vec<Self::Answer>>>;

    /// How much longer than usual to gather the next request.
    fn delay(&self) -> Option<Duration> {
        None
    }

    /// Whether a request is cancelled once all its callers have left.
    fn cancels(&self) -> bool {
        true
    }
}

type Call<C> = (<C as Carrier>::Part, Caller<C>);
type Caller<C> = oneshot::Sender<<C as Carrier>::Answer>;

/// A queue for each kind of part that has lately been sent. Clones share them.
pub struct Gatherer<K, C: Carrier>(Arc<Mutex<HashMap<K, UnboundedSender<Call<C>>>>>);

impl<K, C: Carrier> Default for Gatherer<K, C> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K, C: Carrier> Clone for Gatherer<K, C> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, C: Carrier> Gatherer<K, C> {
    /// Queues a part with others of its kind, and makes a `carrier` for them if there are none. The
    /// answer is `None` if the request failed.
    pub fn send(
        &self,
        kind: K,
        part: C::Part,
        carrier: impl FnOnce() -> C,
    ) -> BoxFuture<'static, Option<C::Answer>> {
        let (caller, answer) = oneshot::channel();
        let mut queues = self.0.lock();
        // A queue is closed if its task has gone with an earlier runtime.
        let unqueued = match queues.get(&kind) {
            Some(queue) => queue.send((part, caller)).err().map(|it| it.0),
            None => Some((part, caller)),
        };
        if let Some(first) = unqueued {
            let (queue, calls) = unbounded_channel();
            queues.insert(kind.clone(), queue);
            let next = NextRequest {
                carrier: carrier(),
                size: C::size(&first.0),
                parts: vec![first.0],
                callers: vec![first.1],
            };
            tokio::spawn(self.clone().serve(kind, calls, next));
        }
        Box::pin(async { answer.await.ok() })
    }

    /// Sends a queue's parts, and removes the queue once it is quiet.
    async fn serve(self, kind: K, mut calls: UnboundedReceiver<Call<C>>, mut next: NextRequest<C>) {
        loop {
            while let Ok(call) = calls.try_recv() {
                next.add(call);
            }
            let (delay, answered) = (next.carrier.delay(), timeout(GATHER, next.send()));
            let mut gathering = pin!(async {
                _ = answered.await;
                OptionFuture::from(delay.map(sleep)).await
            });
            loop {
                tokio::select! {
                    Some(call) = calls.recv() => next.add(call),
                    _ = &mut gathering => break,
                }
            }
            // Parts are queued under this lock, so none can be left behind.
            let mut queues = self.0.lock();
            if next.callers.is_empty() && calls.is_empty() {
                queues.remove(&kind);
                return;
            }
        }
    }
}

/// A request that is being filled.
struct NextRequest<C: Carrier> {
    carrier: C,
    parts: Vec<C::Part>,
    size: usize,
    callers: Vec<Caller<C>>,
}

impl<C: Carrier> NextRequest<C> {
    /// Adds a part, after sending what there is if the part cannot follow it.
    fn add(&mut self, (part, caller): Call<C>) {
        let size = C::size(&part);
        if let Some(last) = self.parts.last()
            && (self.size + size > C::ROOM || !C::may_follow(last, &part))
        {
            self.send();
        }
        self.size += size;
        self.parts.push(part);
        self.callers.push(caller);
    }

    /// Sends the request in a task of its own, and begins another.
    fn send(&mut self) -> JoinHandle<()> {
        let (reply, cancels) = (
            self.carrier.send(take(&mut self.parts)),
            self.carrier.cancels(),
        );
        let mut callers = take(&mut self.callers);
        self.size = 0;
        tokio::spawn(async move {
            let all_have_left = async {
                for caller in &mut callers {
                    caller.closed().await;
                }
            };
            let answers = tokio::select! {
                answers = reply => answers,
                () = all_have_left, if cancels => None,
            };
            for (caller, answer) in zip(callers, answers.into_iter().flatten()) {
                // A caller leaves once another server has served it.
                _ = caller.send(answer);
            }
        })
    }
}
