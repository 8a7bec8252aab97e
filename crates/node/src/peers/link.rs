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
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{io, iter};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidemark_types::ValidatorId;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, sleep_until};
use tracing::{debug, info};

use super::arrival::{Arrival, Deliver};
use super::dial::{Dialer, Knocks};
use super::health::{Gauges, Health};
use super::leash::Leashed;
use super::pipe::{Pipe, PipeError};
use super::quic::Session;
use super::remedy::{Packets, Remedies};
use super::trouble::{Report, Trouble};
use super::{congestion, duplicate};
use crate::timers::{HEAD_START, LINK_CHECK, REDIAL};

/// Once a link has been live for this many checks, an [echo](duplicate) is of no knock of ours.
const BEATS_AFTER_A_KNOCK: u32 = 25;
/// An honest peer sends a keep-alive, and rarely an echo.
const DATAGRAMS_A_BEAT: usize = 16;
/// The datagram that asks the caller to replace the connection. Only a sender sees its own losses.
const MOVE: &[u8] = &[1];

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
    pub remedies: parking_lot::Mutex<Remedies>,
    /// Notified at each check while either side wants the connection replaced from a new port.
    pub move_asked: Notify,
    pub report: Arc<Report>,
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
            let (address, new_port) = (session.connection.remote_address(), session.new_port);
            if self.place.lock().replace(address) != Some(address) || new_port.is_some() {
                self.remedies.lock().on_moved(origin.elapsed());
            }
            if let Some(port) = new_port {
                info!(peer = self.report.peer, %address, port, "reached a peer from a new port, after the last path had made no progress");
            }
            let singly = self.remedies.lock().sends_singly(origin.elapsed());
            session.connection.runs.are_off.store(singly, Relaxed);
            self.start_afresh(LinkState::Live);
            deliver(Arrival::Connected(self.peer));

            let connection = session.connection.clone();
            let carry = async {
                let Err(error) = self.carry(session, &knocks, &deliver, origin).await;
                debug!(peer = %self.peer, %error, "lost a connection");
                // To the peer, our usual port looks like a second process beside a new one.
                if new_port.is_none() {
                    self.duplicates.read(&connection);
                }
                connection.close(0u8.into(), b"");
                self.start_afresh(LinkState::Down);
                pending().await
            };
            let replace = async {
                sleep_until(earliest).await;
                self.next(&mut source).await
            };
            let may_be_rival;
            (session, may_be_rival) = first_of([carry.boxed(), replace.boxed()]).await;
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
                session = self.knock_from_new_ports(dialer) => return (session, false),
                never = self.knock(dialer) => match never {},
            },
        };
        let mut state = self.state.subscribe();
        loop {
            tokio::select! {
                session = dialer.reclaim() => return (session, true),
                session = self.move_when_asked(dialer) => return (session, false),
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

    async fn move_when_asked(&self, dialer: &Dialer) -> Session {
        loop {
            self.move_asked.notified().await;
            match dialer
                .try_new_port(|from, to| dialer.call_from(from, to))
                .await
            {
                Ok(session) => return session,
                Err(_) => sleep(HEAD_START).await,
            }
        }
    }

    async fn knock_from_new_ports(&self, dialer: &Dialer) -> Session {
        let mut state = self.state.subscribe();
        loop {
            let _ = state.wait_for(|&state| state != LinkState::Live).await;
            tokio::select! {
                session = dialer.detour(|from, to| dialer.knock_from(from, to)) => return session,
                _ = state.wait_for(|&state| state == LinkState::Live) => {}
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
    async fn carry(
        &self,
        session: Session,
        knocks: &Knocks,
        deliver: &Deliver,
        origin: Instant,
    ) -> PipeError {
        let [control, bulk] = &self.pipes;
        let [(control_out, control_in), (bulk_out, bulk_in)] = session.streams;
        first_of([
            control.write(control_out).boxed(),
            control.read(control_in, deliver).boxed(),
            bulk.write(bulk_out).boxed(),
            bulk.read(bulk_in, deliver).boxed(),
            self.watch(&session.connection, origin).boxed(),
            duplicate::echo(knocks, &session.connection).map(Ok).boxed(),
        ])
        .await
    }

    /// Applies the [rule](super::remedy) to a live connection that has sent these packets since the
    /// last check. Returns whether its path is lossy.
    fn remedy(&self, connection: &Leashed, now: Duration, packets: Packets) -> bool {
        let mut remedies = self.remedies.lock();
        remedies.on_packets(now, packets);
        let singly = remedies.sends_singly(now);
        if !connection.runs.are_off.swap(singly, Relaxed) && singly {
            info!(
                peer = self.report.peer,
                "many packets to a peer were lost, so for a while they are sent without segmentation offload"
            );
        }
        if remedies.wants_to_move() {
            self.move_asked.notify_waiters();
            let _may_be_lost = connection.send_datagram(MOVE.into());
        }
        remedies.is_lossy()
    }

    async fn watch(&self, connection: &Leashed, origin: Instant) -> PipeError {
        let mut beats = interval_at(origin, LINK_CHECK);
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut health, mut frames_sent) = (Health::new(&self.gauges), 0);
        let (mut live_beats, mut counted) = (0_u32, connection.stats().path);
        loop {
            beats.tick().await;
            let datagrams = iter::from_fn(|| connection.read_datagram().now_or_never()?.ok());
            for datagram in datagrams.take(DATAGRAMS_A_BEAT) {
                if datagram == MOVE {
                    self.move_asked.notify_waiters();
                } else if live_beats > BEATS_AFTER_A_KNOCK {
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
                if std::mem::take(&mut live_beats) > 0 {
                    self.remedies.lock().on_silence(origin.elapsed());
                }
                LinkState::Silent
            } else {
                live_beats = live_beats.saturating_add(1);
                let before = std::mem::replace(&mut counted, stats.path);
                let packets = Packets {
                    sent: stats.path.sent_packets - before.sent_packets,
                    in_runs: connection.runs.packets.swap(0, Relaxed),
                    lost: stats.path.lost_packets - before.lost_packets,
                };
                let lossy = self
                    .remedy(connection, origin.elapsed(), packets)
                    .then_some(Trouble::Lossy);
                self.report
                    .set(lossy.or(health.is_behind().then_some(Trouble::Slow)));
                LinkState::Live
            };
            self.state
                .send_if_modified(|old| std::mem::replace(old, state) != state);
        }
    }
}

/// Races futures, and polls each only when it has been woken. `select!` would poll them all for every
/// packet, and their state has left the cache by then.
async fn first_of<F: Future>(futures: impl IntoIterator<Item = F>) -> F::Output {
    let mut racing = FuturesUnordered::from_iter(futures);
    racing.next().await.expect("there are some")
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
