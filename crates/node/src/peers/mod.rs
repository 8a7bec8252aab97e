//! Authenticated, encrypted links to the other validators. 
//!
//! Each pair of validators has a connection for each [`Channel`], so votes never queue behind
//! parcels. Each link has its own queue out and its own credit in: a peer that reads too slowly loses
//! its own connection, and one that floods waits for its own turn.

mod dial;
#[cfg(fuzzing)]
pub mod fuzzing;
mod link;
mod listen;
mod oversize;
mod pipe;
mod queue;
mod stripes;
#[cfg(test)]
mod tests;
mod tls;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::{Channel, Message, SignedPosition};
use tidemark_types::{Genesis, SecretKey, ValidatorId};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;

use self::dial::Dialer;
use self::link::{Link, Source, State};
use self::oversize::Oversize;
use self::pipe::Pipe;
use self::tls::Tls;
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
    Packet { from: ValidatorId, position: Option<SignedPosition>, bytes: &'a [u8], credit: OwnedSemaphorePermit },
}

/// Takes arrivals, without waiting.
pub type Deliver = Arc<dyn Fn(Arrival) + Send + Sync>;

/// The links to all peers.
pub struct Peers {
    links: BTreeMap<ValidatorId, [Arc<Link>; 2]>,
}

impl Peers {
    /// Starts a link's task for each peer and channel on the current runtime, and ends with it.
    pub fn start(
        genesis: &Genesis,
        key: &SecretKey,
        addresses: &BTreeMap<ValidatorId, String>,
        listener: TcpListener,
        deliver: Deliver,
        metrics: &Metrics,
    ) -> Self {
        let me = genesis.validator_with(&key.public()).expect("the key was checked");
        let (tls, origin) = (Arc::new(Tls::new(genesis, key)), Instant::now());
        let oversize = Arc::new(Oversize::new(genesis));
        let mut callers = listen::Callers::new();
        let mut start = |peer, address: &String, channel| {
            let source = if me < peer {
                let (tls, address) = (tls.clone(), address.clone());
                Source::Dial(Dialer { tls, address, peer, channel, warned: false.into() })
            } else {
                let (sender, calls) = mpsc::channel(1);
                callers.insert((peer, channel), listen::Caller { link: sender, bundle: Default::default() });
                Source::Accept(calls)
            };
            let traffic = metrics.traffic(name(channel));
            let link = Arc::new(Link::new(peer, Pipe::new(peer, channel, oversize.clone(), traffic)));
            tokio::spawn(link.clone().run(source, deliver.clone(), origin));
            link
        };
        let links = addresses
            .iter()
            .map(|(&peer, address)| (peer, CHANNELS.map(|channel| start(peer, address, channel))))
            .collect();
        tokio::spawn(listen::listen(listener, tls, Arc::new(callers)));
        Self { links }
    }

    /// Queues a message for a peer that is connected. It arrives after all that were sent before it
    /// on its channel, or else the connection ends.
    pub fn send(&self, to: ValidatorId, channel: Channel, position: Option<SignedPosition>, message: Message) {
        if let Some(link) = self.link(to, channel) {
            link.pipe.queue.push((position, message));
        }
    }

    /// Lets a peer send packets as large as a batch, for a while.
    pub fn expect_batches(&self, from: ValidatorId) {
        if let Some([_, bulk]) = self.links.get(&from) {
            *bulk.pipe.batches_until.lock() = Instant::now() + BATCHES_WITHIN;
        }
    }

    /// Whether the peer is connected, and has read most of what it was sent.
    pub fn has_room_for_batches(&self, to: ValidatorId) -> bool {
        self.link(to, Channel::Bulk).is_some_and(|link| link.pipe.queue.bytes() < ROOM_FOR_BATCHES)
    }

    fn link(&self, to: ValidatorId, channel: Channel) -> Option<&Link> {
        let link = &self.links.get(&to)?[channel as usize];
        (*link.state.borrow() != State::Down).then_some(link)
    }
}
