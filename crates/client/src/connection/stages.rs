//! Tells failover how far one request has come, so that it need not guess what a silence means.
//!
//! The last stage is the **early sign**: the answer to a ping that leaves in the request's own packet. Every
//! HTTP/2 server must give it at once, and it takes the place of TCP's bare acknowledgement. So its absence always
//! means trouble. Its presence proves little, since a liar or a proxy gives it too. See journal/early-sign.md.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::sync::{Notify, watch};

/// How far a request has come. It begins again, once at most, if its connection turns out to have closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Nothing has answered.
    #[default]
    Calling,
    /// The server's machine has accepted the call, as it does even for a frozen server.
    Accepted,
    /// The connection is open. If it is new and has TLS, the server has just made the handshake.
    Open,
    /// The server has given its early sign, so it is running and has read the request's first packet.
    Signed,
}

/// Where a request reports its [`Stage`].
pub type Stages = watch::Sender<Stage>;

/// An extension of a request: those who follow its stages. Without any, it asks for no early sign.
#[derive(Clone, Default)]
pub(crate) struct Watchers(pub Vec<Stages>);

impl Watchers {
    pub(super) fn tell(&self, stage: Stage) {
        for watcher in &self.0 {
            watcher.send_if_modified(|it| std::mem::replace(it, stage) != stage);
        }
    }

    /// Awaits `work`, and runs `reporting` meanwhile if anyone watches.
    pub(super) async fn beside<T>(
        &self,
        work: impl Future<Output = T>,
        reporting: impl Future<Output = ()>,
    ) -> T {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            outcome = &mut work => outcome,
            () = reporting, if !self.0.is_empty() => work.await,
        }
    }
}

/// A connection's latest call. Requests that come meanwhile wait for the same one.
#[derive(Default)]
pub(super) struct Call {
    is_accepted: AtomicBool,
    has_changed: Notify,
}

impl Call {
    pub fn set_accepted(&self, is_accepted: bool) {
        self.is_accepted.store(is_accepted, SeqCst);
        self.has_changed.notify_waiters();
    }

    /// Keeps these watchers up to date, and never ends.
    pub async fn report_to(&self, watchers: &Watchers) {
        loop {
            let change = self.has_changed.notified();
            watchers.tell(match self.is_accepted.load(SeqCst) {
                true => Stage::Accepted,
                false => Stage::Calling,
            });
            change.await;
        }
    }
}
