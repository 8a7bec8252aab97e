//! Tells failover that a server is running, long before it has replied.
//!
//! This **early sign** is a finished TLS handshake, or else the answer to a ping that leaves in the request's own
//! packet. Every HTTP/2 server must answer that at once, so the lack of a sign always means trouble. A sign itself
//! proves little, since a liar or a proxy gives one too. See journal/early-sign.md.

use std::pin::pin;
use std::sync::Arc;

use tokio::sync::Notify;

/// It is notified when the server gives its sign.
pub type Watcher = Arc<Notify>;

/// An extension of a request that asks for an early sign: those who await it.
#[derive(Clone)]
pub(crate) struct Watchers(pub Vec<Watcher>);

impl Watchers {
    pub(super) fn tell(&self) {
        self.0.iter().for_each(|it| it.notify_one());
    }
}

/// Awaits a reply, and tells any watchers if their ping is answered first.
pub(super) async fn watching<T>(
    reply: impl Future<Output = T>,
    ping: Option<(&Watchers, impl Future)>,
) -> T {
    let mut reply = pin!(reply);
    if let Some((watchers, pong)) = ping {
        tokio::select! {
            biased;
            reply = &mut reply => return reply,
            _ = pong => watchers.tell(),
        }
    }
    reply.await
}
