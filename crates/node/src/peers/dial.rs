//! Calls a peer until it answers. Of each pair of validators, the one with the lower number makes
//! the call.
//!
//! The other may not be at the address that the caller has. So while it has no live connection it
//! *knocks*: it makes a call that only proves its key, and the caller calls back to where that came
//! from. Only one side ever chooses a connection, so the two cannot choose different ones.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_types::ValidatorId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{debug, warn};

use super::address::Address;
use super::crew::Crew;
use super::formats::warn_if_other;
use super::leash::Leashed;
use super::quic::{Port, Session, last_found, look_up};
use super::trouble::Report;
use crate::timers::{BRIEF_CALL, HANDSHAKE, HEAD_START, KNOCKING, REDIAL};

/// How many calls may be turned away before we log a warning. Around a handover, validators take
/// and leave their seats a moment apart, so a few refusals are normal.
const TOLERATED: usize = 8;

/// The address from which a peer last knocked.
pub type Knocks = watch::Sender<Option<SocketAddr>>;

pub struct Dialer {
    pub port: Arc<Port>,
    /// Where the peer may be. Calls go to each in turn.
    pub addresses: Vec<Address>,
    /// The place in `addresses` at which the peer last answered, and which is called first.
    pub answered_at: AtomicUsize,
    pub peer: ValidatorId,
    /// Whether the operator has been told that something else answers at this address.
    pub warned: AtomicBool,
    pub knocks: Knocks,
    /// Whether the operator has been told that the peer is somewhere else.
    pub was_found_elsewhere: AtomicBool,
    /// Where the last connection leads, if it came of a knock.
    pub called_back: Mutex<Option<SocketAddr>>,
    /// How many [detours](super::detour) have been tried. Each goes to the next address.
    pub detours: AtomicUsize,
    pub crew: Crew,
    pub report: Arc<Report>,
}

impl Dialer {
    /// Calls until there is a connection, by racing calls that have a short timeout against calls
    /// that have a long one. A call that is made during a partition backs off for many seconds, so
    /// only brief calls notice at once when it heals. On a very slow path, only a long call can
    /// succeed.
    pub async fn dial(&self) -> Session {
        loop {
            let (connection, called_back) = tokio::select! {
                it = self.persist(HANDSHAKE) => (it, None),
                it = async { sleep(REDIAL).await; self.persist(BRIEF_CALL).await } => (it, None),
                it = self.call_back() => (it.clone(), Some(it.remote_address())),
                session = self.detour(|from, to| self.call_from(from, to)) => return session,
            };
            // Only the winner opens its streams, and the other side adopts a connection only then.
            if let Ok(Ok(session)) = timeout(HANDSHAKE, Session::open(connection)).await {
                self.warned.store(false, Ordering::Relaxed);
                *self.called_back.lock() = called_back;
                return session;
            }
            sleep(REDIAL).await;
        }
    }

    /// Makes one brief call.
    pub async fn dial_once(&self) -> Option<Session> {
        self.connect(0, BRIEF_CALL).await
    }

    /// If the connection came of a knock, waits for a knock from elsewhere, which shows a second
    /// process with the peer's key. If one answers at a given address, it is to have the link.
    pub async fn reclaim(&self) -> Session {
        let (mut knocks, mut attempt) = (self.knocks.subscribe(), 0);
        loop {
            knocks.changed().await.expect("we hold the sender");
            let (knock, present) = (*knocks.borrow_and_update(), *self.called_back.lock());
            if present.is_some() && knock != present {
                if let Some(session) = self.connect(attempt, KNOCKING).await {
                    return session;
                }
                attempt += 1;
            }
        }
    }

    async fn connect(&self, attempt: usize, patience: Duration) -> Option<Session> {
        let call = async { Session::open(self.call(attempt, patience).await?).await };
        let session = timeout(patience, call).await.ok()?.ok()?;
        *self.called_back.lock() = None;
        Some(session)
    }

    /// Shows the peer where we are. It hangs up once it has seen our key.
    pub async fn knock(&self, attempt: usize) {
        match self.call(attempt, KNOCKING).await {
            Ok(connection) => {
                self.warned.store(false, Ordering::Relaxed);
                let _ = timeout(KNOCKING, connection.closed()).await;
            }
            Err(error)
                if error.kind() == io::ErrorKind::InvalidData
                    && !self.warned.swap(true, Ordering::Relaxed) =>
            {
                let (port, peer) = (self.port.clone(), self.peer);
                let address = self.addresses[self.place(attempt)].name.clone();
                tokio::spawn(async move { warn_if_other(&port, peer, &address).await });
            }
            Err(_) => {}
        }
    }

    /// Answers the knocks that come from now on, until a call succeeds.
    async fn call_back(&self) -> Leashed {
        let (mut knocks, peer) = (self.knocks.subscribe(), self.peer);
        loop {
            knocks.changed().await.expect("we hold the sender");
            sleep(HEAD_START).await;
            let address = knocks.borrow_and_update().expect("it has knocked");
            if let Ok(Ok(connection)) = timeout(KNOCKING, self.port.call(address, peer)).await {
                if !self.was_found_elsewhere.swap(true, Ordering::Relaxed) {
                    let given = self.names();
                    warn!(%peer, given, %address, "a peer answered only where it had called from: check the address that was given for it");
                }
                return connection;
            }
        }
    }

    async fn persist(&self, patience: Duration) -> Leashed {
        let mut attempt = 0;
        loop {
            let next = Instant::now() + REDIAL;
            match self.call(attempt, patience).await {
                Ok(connection) => return connection,
                Err(error) => self.note_failure(attempt, error),
            }
            sleep_until(next).await;
            attempt += 1;
        }
    }

    /// Logs why a call failed. If calls keep being turned away, it asks for the cause, and warns once.
    fn note_failure(&self, attempt: usize, error: io::Error) {
        let (port, peer) = (self.port.clone(), self.peer);
        let is_refused = error.kind() == io::ErrorKind::InvalidData && attempt >= TOLERATED;
        if !is_refused || self.warned.swap(true, Ordering::Relaxed) {
            return debug!(%peer, address = self.names(), %error, "a call to a peer failed");
        }
        let address = self.addresses[self.place(attempt)].name.clone();
        tokio::spawn(async move {
            if !warn_if_other(&port, peer, &address).await {
                warn!(%peer, address, %error, "a peer's address is wrong, or what answers there has another key, genesis or version, or has yet to take its seat");
            }
        });
    }

    /// The place in `addresses` that this attempt calls.
    fn place(&self, attempt: usize) -> usize {
        (self.answered_at.load(Ordering::Relaxed) + attempt) % self.addresses.len().max(1)
    }

    async fn call(&self, attempt: usize, patience: Duration) -> io::Result<Leashed> {
        let (place, address) = (self.place(attempt), self.address(attempt).await?);
        let connection = timeout(patience, self.port.call(address, self.peer)).await??;
        self.answered_at.store(place, Ordering::Relaxed);
        self.addresses[place].answered_at(address);
        Ok(connection)
    }

    /// Where the next detour is to lead.
    pub async fn next_address(&self) -> io::Result<SocketAddr> {
        self.address(self.detours.fetch_add(1, Ordering::Relaxed))
            .await
    }

    async fn address(&self, attempt: usize) -> io::Result<SocketAddr> {
        let (count, place) = (self.addresses.len(), self.place(attempt));
        let given = self.addresses.get(place).ok_or(io::ErrorKind::NotFound)?;
        let (endpoint, name) = (self.port.endpoint.clone(), given.name.clone());
        given.found_at(last_found(&endpoint, &name, attempt / count));
        let lookup = async move { look_up(&endpoint, &name, attempt / count).await };
        given.resolve(lookup).await
    }

    fn names(&self) -> String {
        Vec::from_iter(self.addresses.iter().map(|it| it.name.as_str())).join(" or ")
    }
}
