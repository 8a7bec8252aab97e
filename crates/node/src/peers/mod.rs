//! Authenticated, encrypted links to the other validators.
//!
//! Each pair of validators shares one QUIC connection, with a stream for each [`Channel`]. The
//! protocol relies on these properties:
//!
//! - While a connection lasts, each channel delivers every message, in order. Messages are lost only
//!   with a connection, and both sides hear of the next one as [`Arrival::Connected`].
//! - Votes never wait behind parcels, in a queue or for a lost packet.
//! - A slow connection is never given up. A dead one is replaced within a second of a heal.
//! - Each link has its own queue out and its own credit in. A peer that reads too slowly loses its
//!   own connection, and one that floods waits for its own turn.
//!
//! From the top down: a [`link`] keeps a connection to one peer, which it gets from [`dial`] or
//! [`listen`] and watches through [`health`]. For each channel it has a [`pipe`], which turns the
//! messages in a [`queue`] into the bytes of [`wire`], and back. [`quic`], [`tls`], [`congestion`]
//! and [`half_speed`] set up the library underneath. The [`switchboard`] holds the links of each era.

mod congestion;
mod dial;
mod duplicate;
#[cfg(fuzzing)]
pub mod fuzzing;
mod half_speed;
mod health;
mod link;
mod listen;
mod oversize;
mod pipe;
mod queue;
mod quic;
mod switchboard;
#[cfg(test)]
mod tests;
mod tls;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::{Channel, Message, SignedPosition};
use tidemark_types::{Genesis, ValidatorId};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::dial::Dialer;
use self::health::Gauges;
use self::link::{ConnectionSource, Link, LinkState};
use self::oversize::Oversize;
use self::pipe::Pipe;
pub use self::quic::Port;
pub use self::switchboard::Switchboard;
use crate::metrics::Metrics;

const CHANNELS: [Channel; 2] = [Channel::Control, Channel::Bulk];
/// How long a handshake may take.
const HANDSHAKE: Duration = Duration::from_secs(15);
/// The least time between two calls, or two connections, on one link.
const RETRY: Duration = Duration::from_millis(250);

/// The largest packet: room for the longest answer to a pull.
const MAX_PACKET: usize = 8 << 20;
/// For how long a peer that was asked for batches may begin a [larger one](oversize).
const BATCHES_WITHIN: Duration = Duration::from_secs(120);

/// A peer is served more batches only while less than this waits for it.
const ROOM_FOR_BATCHES: usize = 4 << 20;

fn name(channel: Channel) -> &'static str {
    match channel {
        Channel::Control => "control",
        Channel::Bulk => "bulk",
    }
}

/// What the links tell the validator.
pub enum Arrival<'a> {
    /// A connection to the peer is new, so packets in either direction may have been lost.
    Connected(ValidatorId),
    /// A message came, in its usual encoding and not yet decoded. Its link reads only so far ahead of the credit that has been dropped.
    Packet {
        from: ValidatorId,
        position: Option<SignedPosition>,
        bytes: &'a [u8],
        credit: OwnedSemaphorePermit,
    },
}

/// Takes arrivals, without waiting.
pub type Deliver = Arc<dyn Fn(Arrival) + Send + Sync>;

/// The links to all peers.
pub struct PeerLinks {
    links: BTreeMap<ValidatorId, Arc<Link>>,
}

impl PeerLinks {
    /// Starts a link's task for each peer. Also gives the links that wait to be called, and the tasks.
    fn start(
        genesis: &Genesis,
        me: ValidatorId,
        addresses: &BTreeMap<ValidatorId, String>,
        port: &Arc<Port>,
        deliver: &Deliver,
        metrics: &Metrics,
    ) -> (Self, listen::Callers, JoinSet<()>) {
        let (mut tasks, origin) = (JoinSet::new(), Instant::now());
        let oversize = Arc::new(Oversize::new(genesis));
        let (mut links, mut callers) = (BTreeMap::new(), listen::Callers::new());
        for (&peer, address) in addresses {
            let source = if me < peer {
                let (port, address) = (port.clone(), address.clone());
                ConnectionSource::Dial(Dialer {
                    port,
                    address,
                    peer,
                    warned: false.into(),
                })
            } else {
                let (sender, calls) = mpsc::channel(1);
                callers.insert(peer, sender);
                ConnectionSource::Accept(calls)
            };
            let pipe = |channel| {
                Pipe::new(
                    peer,
                    channel,
                    oversize.clone(),
                    metrics.traffic(name(channel)),
                )
            };
            let peer_name = &genesis.council().validators[peer.index()].name;
            let link = Arc::new(Link {
                peer,
                pipes: CHANNELS.map(pipe),
                state: watch::Sender::new(LinkState::Down),
                gauges: Gauges::new(metrics, peer_name),
                duplicates: duplicate::DuplicateReports::new(metrics, peer_name),
            });
            tasks.spawn(link.clone().run(source, deliver.clone(), origin));
            links.insert(peer, link);
        }
        (Self { links }, callers, tasks)
    }

    /// Queues a message for a peer that is connected. It arrives after all that were sent before it
    /// on its channel, or else the connection ends.
    pub fn send(
        &self,
        to: ValidatorId,
        channel: Channel,
        position: Option<SignedPosition>,
        message: Message,
    ) {
        if let Some(pipe) = self.pipe(to, channel) {
            pipe.queue.push((position, message));
        }
    }

    /// Lets a peer send packets as large as a batch, for a while.
    pub fn expect_batches(&self, from: ValidatorId) {
        if let Some(link) = self.links.get(&from) {
            *link.pipes[Channel::Bulk as usize].batches_until.lock() =
                Instant::now() + BATCHES_WITHIN;
        }
    }

    /// Whether the peer is connected, and has read most of what it was sent.
    pub fn has_room_for_batches(&self, to: ValidatorId) -> bool {
        self.pipe(to, Channel::Bulk)
            .is_some_and(|pipe| pipe.queue.bytes() < ROOM_FOR_BATCHES)
    }

    fn pipe(&self, to: ValidatorId, channel: Channel) -> Option<&Pipe> {
        let link = self.links.get(&to)?;
        (*link.state.borrow() != LinkState::Down).then_some(&link.pipes[channel as usize])
    }
}
