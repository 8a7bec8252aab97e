//! Finds out when a connection is dead.
//!
//! A firewall that has forgotten a connection drops all that is sent on it, and the server then looks
//! like one that is overloaded. Such a server must not be sent its requests again. So a silent connection
//! is given up early only if the server answers on a new one. A large crowd cannot afford those handshakes, and
//! leaves a silent connection to failover.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use h2::{Ping, PingPong};
use hyper::Uri;
use parking_lot::Mutex;
use tidemark_types::PublicKey;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::{Instant, sleep};

use super::handshake::handshake;
use crate::timers::{POLL, PONG, TIMEOUT};

/// A ping may be queued behind our requests, which are taken to leave at this pace at least. That is
/// one connection's share of a slow uplink.
const SENT_BYTES_A_SECOND: usize = 1000;

/// A server, and the key that it may prove.
type Target<'a> = (&'a Uri, Option<PublicKey>);

/// Whether a connection is alive. Its task holds this, and so does each request that is under way.
#[derive(Default)]
pub(super) struct Pulse {
    /// How many replies, and pieces of them, have come.
    pub heard: AtomicUsize,
    /// A request is overdue, and nothing has come since it was sent.
    pub has_doubt: Notify,
    has_pong: Notify,
    pub has_ended: AtomicBool,
    /// Whether the last request was that of a [crowd's member](super::InCrowd).
    pub is_in_crowd: AtomicBool,
    /// How many requests have had no reply, those that were cancelled included.
    pub unanswered: AtomicUsize,
    /// How many bytes of requests have been sent.
    pub sent_bytes: AtomicUsize,
    /// How many of those are known to have arrived, since they or something later was answered.
    pub arrived_bytes: AtomicUsize,
    pinger: Option<Mutex<Pinger>>,
    /// How many replies should be on their way. While there are none, the connection's task has no timer.
    expected: AtomicUsize,
    /// Wakes that task when there may be something to watch.
    is_needed: Notify,
    /// Whether no more requests will be sent.
    is_abandoned: AtomicBool,
}

/// Says that the server should be sending something, until this is dropped.
pub(super) struct Expectation(Arc<Pulse>);

impl Drop for Expectation {
    fn drop(&mut self) {
        self.0.expected.fetch_sub(1, Relaxed);
    }
}

struct Pinger {
    pings: PingPong,
    /// If a ping is under way, how many bytes were sent before it.
    behind: Option<usize>,
    sent_at: Instant,
    /// How long the last ping took.
    round_trip: Option<Duration>,
}

impl Pinger {
    fn note_pong(&mut self) {
        (self.behind, self.round_trip) = (None, Some(self.sent_at.elapsed()));
    }

    /// Sends a ping, unless one is under way, and returns how many bytes were sent before that.
    fn ping(&mut self, sent_bytes: usize) -> usize {
        *self.behind.get_or_insert_with(|| {
            // This fails only if the connection has closed, and its task then ends.
            _ = self.pings.send_ping(Ping::opaque());
            self.sent_at = Instant::now();
            sent_bytes
        })
    }
}

impl Pulse {
    /// Without `pings`, the server may be silent for any time.
    pub fn new(pings: Option<PingPong>) -> Self {
        let pinger = |pings| {
            Mutex::new(Pinger {
                pings,
                behind: None,
                sent_at: Instant::now(),
                round_trip: None,
            })
        };
        Self {
            pinger: pings.map(pinger),
            ..Self::default()
        }
    }

    pub fn expect(self: &Arc<Self>) -> Expectation {
        if self.expected.fetch_add(1, Relaxed) == 0 {
            self.is_needed.notify_one();
        }
        Expectation(self.clone())
    }

    /// Queues a ping now, unless one is under way, and gives a future that ends with its answer.
    pub fn ping(&self) -> Notified<'_> {
        let pong = self.has_pong.notified();
        if let Some(pinger) = &self.pinger {
            pinger.lock().ping(self.sent_bytes.load(Relaxed));
            self.has_doubt.notify_one();
        }
        pong
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.pinger.as_ref()?.lock().round_trip
    }

    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
        self.is_needed.notify_one();
    }

    /// Sends a ping ahead of a request of this length, if that makes the queue a long one. A later ping
    /// would wait in the queue, and so its silence would not tell a dead connection from a slow one.
    pub fn ping_ahead_of(&self, bytes: usize) {
        let queued = self.queued_before(self.sent_bytes.load(Relaxed));
        let is_used_again = self.heard.load(Relaxed) > 0;
        if is_used_again && (queued..queued + bytes).contains(&SENT_BYTES_A_SECOND) {
            drop(self.ping());
        }
    }

    /// Pings a server that owes us a reply and sends nothing. Resolves if it stays silent, or once
    /// nobody has a use for the connection. New connections are tried only if there is a `server`.
    pub async fn until_useless(self: &Arc<Self>, server: Option<Target<'_>>) {
        while !self.is_abandoned.load(Relaxed) || Arc::strong_count(self) > 1 {
            let (has_doubt, is_silent) = tokio::select! {
                biased;
                () = self.has_doubt.notified() => (true, true),
                is_silent = self.watch() => (false, is_silent),
            };
            let is_silent = is_silent && self.expected.load(Relaxed) > 0;
            if let Some(pinger) = &self.pinger
                && (is_silent || pinger.lock().behind.is_some())
            {
                let sent = pinger.lock().ping(self.sent_bytes.load(Relaxed));
                // An early ping does not shorten the silence that a server is allowed.
                let longest = TIMEOUT + TIMEOUT / 2 * has_doubt.into();
                tokio::select! {
                    biased;
                    _ = poll_fn(|it| pinger.lock().pings.poll_pong(it)) => {
                        pinger.lock().note_pong();
                        self.has_pong.notify_waiters();
                        self.arrived_bytes.fetch_max(sent, Relaxed);
                    }
                    () = self.until_silent_for(longest) => return,
                    () = Box::pin(self.until_forgotten(server, self.queued_before(sent))) => return,
                }
            }
        }
    }

    /// Waits until there is something to watch, and then says whether the server stays silent for a while.
    async fn watch(&self) -> bool {
        while self.expected.load(Relaxed) == 0 && !self.is_abandoned.load(Relaxed) {
            self.is_needed.notified().await;
        }
        let before = self.heard.load(Relaxed);
        sleep(TIMEOUT / 2).await;
        self.heard.load(Relaxed) == before
    }

    /// How many of the first bytes that were sent may have yet to arrive.
    fn queued_before(&self, sent_bytes: usize) -> usize {
        sent_bytes.saturating_sub(self.arrived_bytes.load(Relaxed))
    }

    async fn until_silent_for(&self, time: Duration) {
        loop {
            let before = self.heard.load(Relaxed);
            sleep(time).await;
            if self.heard.load(Relaxed) == before {
                return;
            }
        }
    }

    async fn until_forgotten(&self, server: Option<Target<'_>>, queued_bytes: usize) {
        let queue = Duration::from_secs_f64(queued_bytes as f64 / SENT_BYTES_A_SECOND as f64);
        self.until_silent_for(PONG + queue).await;
        let before = self.heard.load(Relaxed);
        if let Some(server) = server.filter(|_| !self.is_in_crowd.load(Relaxed))
            && answers_afresh(server).await
        {
            // A server that has just woken answers on both, in either order.
            sleep(POLL).await;
            if self.heard.load(Relaxed) == before {
                return;
            }
        }
        pending().await
    }
}

/// Whether a server answers a ping on a new connection.
async fn answers_afresh((uri, key): Target<'_>) -> bool {
    let Ok((_sender, mut pings, _, connection)) = handshake(uri.clone(), key).await else {
        return false;
    };
    tokio::select! {
        _ = connection => false,
        pong = pings.ping(Ping::opaque()) => pong.is_ok(),
    }
}
