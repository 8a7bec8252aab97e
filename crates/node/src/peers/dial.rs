//! Calls a peer until it answers. Of each pair of validators, the one with the lower number makes
//! the call.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tidemark_types::ValidatorId;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{debug, warn};

use super::leash::Leashed;
use super::quic::{Port, Session, look_up};
use super::{HANDSHAKE, RETRY};

/// The timeout of a brief call. It is enough for a handshake's one round trip between any two
/// places on Earth.
const BRIEF: Duration = Duration::from_millis(500);
/// How many calls may be turned away before we log a warning. Around a handover, validators take
/// and leave their seats a moment apart, so a few refusals are normal.
const TOLERATED: usize = 8;

pub struct Dialer {
    pub port: Arc<Port>,
    /// Where the peer may be. Calls go to each in turn.
    pub addresses: Vec<String>,
    /// The place in `addresses` at which the peer last answered, and which is called first.
    pub answered_at: AtomicUsize,
    pub peer: ValidatorId,
    /// Whether the operator has been told that something else answers at this address.
    pub warned: AtomicBool,
}

impl Dialer {
    /// Calls until there is a connection, by racing calls that have a short timeout against calls
    /// that have a long one. A call that is made during a partition backs off for many seconds, so
    /// only brief calls notice at once when it heals. On a very slow path, only a long call can
    /// succeed.
    pub async fn dial(&self) -> Session {
        loop {
            let connection = tokio::select! {
                connection = self.persist(HANDSHAKE) => connection,
                connection = async { sleep(RETRY).await; self.persist(BRIEF).await } => connection,
            };
            // Only the winner opens its streams, and the other side adopts a connection only then.
            if let Ok(Ok(session)) = timeout(HANDSHAKE, Session::open(connection)).await {
                self.warned.store(false, Ordering::Relaxed);
                return session;
            }
            sleep(RETRY).await;
        }
    }

    /// Makes one brief call.
    pub async fn dial_once(&self) -> Option<Session> {
        let call = async { Session::open(self.call(0, BRIEF).await?).await };
        timeout(BRIEF, call).await.ok()?.ok()
    }

    async fn persist(&self, patience: Duration) -> Leashed {
        let (address, peer) = (self.addresses.join(" or "), self.peer);
        let mut attempt = 0;
        loop {
            let next = Instant::now() + RETRY;
            match self.call(attempt, patience).await {
                Ok(connection) => return connection,
                Err(error)
                    if error.kind() == io::ErrorKind::InvalidData
                        && attempt >= TOLERATED
                        && !self.warned.swap(true, Ordering::Relaxed) =>
                {
                    warn!(%peer, address, %error, "a peer's address is wrong, or what answers there has another key, genesis or version, or has yet to take its seat");
                }
                Err(error) => debug!(%peer, address, %error, "a call to a peer failed"),
            }
            sleep_until(next).await;
            attempt += 1;
        }
    }

    async fn call(&self, attempt: usize, patience: Duration) -> io::Result<Leashed> {
        let count = self.addresses.len().max(1);
        let place = (self.answered_at.load(Ordering::Relaxed) + attempt) % count;
        let name = self.addresses.get(place).ok_or(io::ErrorKind::NotFound)?;
        let address = look_up(&self.port.endpoint, name, attempt / count).await?;
        let connection = timeout(patience, self.port.call(address, self.peer)).await??;
        self.answered_at.store(place, Ordering::Relaxed);
        Ok(connection)
    }
}
