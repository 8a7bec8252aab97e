//! The link to one peer. It outlives any one connection, and replaces a connection that fails.
//!
//! A connection that falls silent is kept while we try to make a new one. If the old one comes back
//! to life first, then either the path has become slow or an outage has ended. One call with a
//! short timeout tells which. On a slow path that call fails, and the old connection is kept. After
//! an outage the call succeeds, and its connection takes over. That is better because the old
//! connection has measured the outage as a round trip, and may wait as long again before it
//! retransmits.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::{io, iter};

use bytes::Bytes;
use futures_util::FutureExt;
use quinn::Connection;
use tidemark_types::ValidatorId;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, sleep_until};
use tracing::debug;

use super::arrival::{Arrival, Deliver};
use super::dial::{Dialer, Knocks};
use super::health::{Gauges, Health};
use super::pipe::{Pipe, PipeError};
use super::quic::Session;
use super::{congestion, duplicate};
use crate::timers::{HEAD_START, LINK_CHECK, REDIAL};

/// Once a link has been live for this many checks, an [echo](duplicate) is of no knock of ours.
const BEATS_AFTER_A_KNOCK: u32 = 25;
/// An honest peer sends a keep-alive, and rarely an echo.
const DATAGRAMS_A_BEAT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkState {
    Down,
    Silent,
    Live,
}

pub struct Link {
    pub peer: ValidatorId,
    /// The two pipes, indexed by channel.
    pub pipes: [Pipe; 2],
    pub state: watch::Sender<LinkState>,
    /// Where its last connection led.
    pub place: parking_lot::Mutex<Option<std::net::SocketAddr>>,
    pub gauges: Gauges,
    pub duplicates: duplicate::DuplicateReports,
}

/// Where a link's connections come from. Of two validators, the one with the lower number calls the
/// other, which only knocks.
pub enum ConnectionSource {
    Dial(Dialer),
    Accept(mpsc::Receiver<Session>, Dialer),
}

impl Link {
    /// Keeps the link up for ever. All links time their health checks from the same `origin`, so
    /// that they share wake-ups.
    pub async fn run(
        self: Arc<Self>,
        mut source: ConnectionSource,
        deliver: Deliver,
        origin: Instant,
    ) {
        let (ConnectionSource::Dial(dialer) | ConnectionSource::Accept(_, dialer)) = &source;
        let knocks = dialer.knocks.clone();
        let (mut session, _) = self.next(&mut source).await;
        loop {
            // A peer that reconnects is sent our votes again, so we limit how often it may do so.
            let earliest = Instant::now() + REDIAL;
            *self.place.lock() = Some(session.connection.remote_address());
            self.start_afresh(LinkState::Live);
            deliver(Arrival::Connected(self.peer));

            let connection = session.connection.clone();
            let carry = async {
                let Err(error) = tokio::select! {
                    biased;
                    failed = self.carry(session, &deliver, origin) => failed,
                    never = duplicate::echo(&knocks, &connection) => match never {},
                };
                debug!(peer = %self.peer, %error, "lost a connection");
                self.duplicates.read(&connection);
                connection.close(0u8.into(), b"");
                self.start_afresh(LinkState::Down);
                pending().await
            };
            let may_be_rival;
            (session, may_be_rival) = tokio::select! {
                never = carry => never,
                fresh = async { sleep_until(earliest).await; self.next(&mut source).await } => fresh,
            };
            if may_be_rival {
                duplicate::close_replaced(&connection, &session.connection);
            }
        }
    }

    fn start_afresh(&self, state: LinkState) {
        self.pipes.iter().for_each(|pipe| pipe.queue.clear());
        self.state.send_replace(state);
    }

    /// The next connection, and whether a new address would show another process with the peer's key.
    /// When we dial, it is usually just another of the peer's DNS records.
    async fn next(&self, source: &mut ConnectionSource) -> (Session, bool) {
        let dialer = match source {
            ConnectionSource::Dial(dialer) => dialer,
            ConnectionSource::Accept(calls, dialer) => tokio::select! {
                Some(session) = calls.recv() => return (session, true),
                never = self.knock(dialer) => match never {},
            },
        };
        let mut state = self.state.subscribe();
        loop {
            tokio::select! {
                session = dialer.reclaim() => return (session, true),
                _ = state.wait_for(|&state| state != LinkState::Live) => {}
            }
            tokio::select! {
                session = dialer.dial() => return (session, false),
                _ = state.wait_for(|&state| state == LinkState::Live) => {}
            }
            if let Some(session) = dialer.dial_once().await {
                return (session, false);
            }
        }
    }

    /// Knocks whenever the link is not live, and the peer does not soon call by itself.
    async fn knock(&self, dialer: &Dialer) -> Infallible {
        let (mut state, mut attempt) = (self.state.subscribe(), 0);
        loop {
            let _ = state.wait_for(|&state| state != LinkState::Live).await;
            sleep(HEAD_START).await;
            if *state.borrow() != LinkState::Live {
                dialer.knock(attempt).await;
                attempt += 1;
            }
        }
    }

    /// Carries both channels until anything fails.
    async fn carry(&self, session: Session, deliver: &Deliver, origin: Instant) -> PipeError {
        let [control, bulk] = &self.pipes;
        let [(control_out, control_in), (bulk_out, bulk_in)] = session.streams;
        tokio::select! {
            biased;
            failed = control.write(control_out) => failed,
            failed = control.read(control_in, deliver) => failed,
            failed = bulk.write(bulk_out) => failed,
            failed = bulk.read(bulk_in, deliver) => failed,
            failed = self.watch(&session.connection, origin) => failed,
        }
    }

    async fn watch(&self, connection: &Connection, origin: Instant) -> PipeError {
        let mut beats = interval_at(origin, LINK_CHECK);
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut health, mut frames_sent) = (Health::new(&self.gauges), 0);
        let mut live_beats = 0_u32;
        loop {
            beats.tick().await;
            let datagrams = iter::from_fn(|| connection.read_datagram().now_or_never()?.ok());
            for datagram in datagrams.take(DATAGRAMS_A_BEAT) {
                if live_beats > BEATS_AFTER_A_KNOCK {
                    self.duplicates.note(&datagram);
                }
            }
            if self.pipes.iter().any(|pipe| pipe.queue.has_overflowed()) {
                self.gauges.overflows.inc();
                return Err(io::Error::other("too much was waiting for it"));
            }
            let stats = connection.stats();
            if std::mem::replace(&mut frames_sent, stats.frame_tx.stream) == frames_sent {
                // Nothing was sent since the last beat, so send a keep-alive. Unlike stream data, a
                // datagram gets through to a peer that is too busy to read.
                connection
                    .send_datagram(Bytes::from_static(&[0]))
                    .map_err(io::Error::other)?;
            }
            let written = self.pipes.iter().map(Pipe::take_written).sum();
            let queued = self
                .pipes
                .iter()
                .map(|pipe| pipe.queue.bytes() as u64)
                .sum();
            health.observe(stats, congestion::delivered(connection), written, queued);
            let state = if health.is_silent() {
                live_beats = 0;
                LinkState::Silent
            } else {
                live_beats = live_beats.saturating_add(1);
                LinkState::Live
            };
            self.state
                .send_if_modified(|old| std::mem::replace(old, state) != state);
        }
    }
}

pub type Callers = HashMap<ValidatorId, Caller>;

/// What a peer's calls are for, and the channel on which its link takes them.
#[derive(Clone)]
pub enum Caller {
    /// It has the lower number.
    Connects(mpsc::Sender<Session>),
    /// It has the higher number, and [is to be called back](super::dial).
    Knocks(Knocks),
}
