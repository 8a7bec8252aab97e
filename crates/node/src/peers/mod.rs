//! Authenticated, encrypted links to the other validators. They carry bytes, and may lose them.
//!
//! Each pair of validators has a connection for each [`Channel`], so votes never queue behind
//! parcels. Each link has its own queue out and its own credit in: a peer that reads slowly loses
//! its own packets, and one that floods waits for its own turn.

mod dial;
#[cfg(fuzzing)]
pub mod fuzzing;
mod link;
mod listen;
mod oversize;
mod queue;
#[cfg(test)]
mod tests;
mod tls;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::Channel;
use tidemark_types::{Genesis, SecretKey, ValidatorId};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;

use self::dial::Dialer;
use self::link::{Link, Source, State};
use self::oversize::Oversize;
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

/// What a link may hold, in bytes.
#[derive(Clone, Copy)]
struct Bounds {
    queue: usize,
    credit: usize,
}

impl Bounds {
    fn of(channel: Channel) -> Self {
        match channel {
            Channel::Control => Self { queue: 1 << 20, credit: 256 << 10 },
            Channel::Bulk => Self { queue: 4 << 20, credit: 2 << 20 },
        }
    }
}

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
    /// A packet came. Its link reads only so far ahead of the credit that has been dropped.
    Packet { from: ValidatorId, bytes: &'a [u8], credit: OwnedSemaphorePermit },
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
                callers.insert((peer, channel), sender);
                Source::Accept(calls)
            };
            let traffic = metrics.traffic(name(channel));
            let link = Arc::new(Link::new(peer, Bounds::of(channel), oversize.clone(), traffic));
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

    /// Has `packet` write itself into a peer's queue, unless the peer is unreachable or too far
    /// behind in its reading.
    pub fn send(&self, to: ValidatorId, channel: Channel, packet: impl FnOnce(&mut Vec<u8>)) {
        match self.link(to, channel) {
            Some(link) if link.queue.has_room() => link.queue.push(packet),
            Some(link) => _ = link.traffic.dropped.inc(),
            None => {}
        }
    }

    /// Lets a peer send packets as large as a batch, for a while.
    pub fn expect_batches(&self, from: ValidatorId) {
        if let Some([_, bulk]) = self.links.get(&from) {
            *bulk.batches_until.lock() = Instant::now() + BATCHES_WITHIN;
        }
    }

    /// Whether [`send`](Self::send) would queue a packet now.
    pub fn has_room(&self, to: ValidatorId, channel: Channel) -> bool {
        self.link(to, channel).is_some_and(|link| link.queue.has_room())
    }

    fn link(&self, to: ValidatorId, channel: Channel) -> Option<&Link> {
        let link = &self.links.get(&to)?[channel as usize];
        (*link.state.borrow() != State::Down).then_some(link)
    }
}
