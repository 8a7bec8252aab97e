//! One era's links to all its peers, and what is sent over them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::wire::ShortLanes;
use tidemark_protocol::{Channel, Message, SignedPosition};
use tidemark_types::{Genesis, ValidatorId};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::arrival::{Arrival, Deliver};
use super::crew::Crew;
use super::dial::Dialer;
use super::duplicate;
use super::health::Gauges;
use super::link::{Caller, Callers, ConnectionSource, Link, LinkState};
use super::oversize::Oversize;
use super::pipe::Pipe;
use super::quic::Port;
use super::trouble::Report;
use crate::metrics::Metrics;
use crate::timers::BATCHES_WITHIN;

const CHANNELS: [Channel; 2] = [Channel::Control, Channel::Bulk];

/// A peer is sent more batches only while fewer than this many bytes are queued for it.
const ROOM_FOR_BATCHES: usize = 4 << 20;

pub fn name(channel: Channel) -> &'static str {
    match channel {
        Channel::Control => "control",
        Channel::Bulk => "bulk",
    }
}

/// The links to all peers.
pub struct PeerLinks {
    links: BTreeMap<ValidatorId, Arc<Link>>,
    lanes: Mutex<ShortLanes>,
    crew: Crew,
}

impl PeerLinks {
    /// Starts a task for the link to each peer. Also returns where each peer's calls are to go, and
    /// the tasks.
    pub(super) fn start(
        genesis: &Genesis,
        me: ValidatorId,
        addresses: &BTreeMap<ValidatorId, Vec<String>>,
        ports: &BTreeMap<ValidatorId, Arc<Port>>,
        crew: &Crew,
        deliver: &Deliver,
        metrics: &Metrics,
    ) -> (Self, Callers, JoinSet<()>) {
        let (mut tasks, origin) = (JoinSet::new(), Instant::now());
        let (counter, deliver) = (crew.clone(), deliver.clone());
        let deliver: Deliver = Arc::new(move |arrival| {
            if let Arrival::Packet { bytes, .. } = &arrival {
                counter.count(bytes.len());
            }
            deliver(arrival);
        });
        let oversize = Arc::new(Oversize::new(genesis));
        let (mut links, mut callers) = (BTreeMap::new(), Callers::new());
        for (&peer, addresses) in addresses {
            let peer_name = &genesis.council().validators[peer.index()].name;
            let report = Arc::new(Report::new(metrics, peer_name));
            let dialer = Dialer {
                port: ports[&peer].clone(),
                addresses: addresses.iter().map(Into::into).collect(),
                answered_at: 0.into(),
                peer,
                warned: false.into(),
                knocks: Default::default(),
                was_found_elsewhere: false.into(),
                called_back: Default::default(),
                detours: 0.into(),
                crew: crew.clone(),
                report: report.clone(),
            };
            let source = if me < peer {
                callers.insert(peer, Caller::Knocks(dialer.knocks.clone()));
                ConnectionSource::Dial(dialer)
            } else {
                let (sender, calls) = mpsc::channel(1);
                callers.insert(peer, Caller::Connects(sender));
                ConnectionSource::Accept(calls, dialer)
            };
            let pipe = |channel| {
                Pipe::new(
                    peer,
                    channel,
                    oversize.clone(),
                    metrics.traffic(name(channel)),
                )
            };
            let link = Arc::new(Link {
                peer,
                pipes: CHANNELS.map(pipe),
                state: watch::Sender::new(LinkState::Down),
                place: Mutex::default(),
                remedies: Mutex::default(),
                move_asked: Default::default(),
                report,
                gauges: Gauges::new(metrics, peer_name),
                duplicates: duplicate::DuplicateReports::new(metrics, peer_name),
            });
            let task = link.clone().run(source, deliver.clone(), origin);
            tasks.spawn(crew.assist(Box::pin(task)));
            links.insert(peer, link);
        }
        let (lanes, crew) = (Mutex::default(), crew.clone());
        (Self { links, lanes, crew }, callers, tasks)
    }

    /// Where each live link leads.
    pub(super) fn places(&self) -> BTreeMap<ValidatorId, SocketAddr> {
        let live = self
            .links
            .values()
            .filter(|it| *it.state.borrow() == LinkState::Live);
        let plain = |it: SocketAddr| SocketAddr::new(it.ip().to_canonical(), it.port());
        live.filter_map(|it| Some((it.peer, it.place.lock().map(plain)?)))
            .collect()
    }

    /// Queues a message for a peer, or drops it if the peer is not connected. A queued message
    /// arrives after all that were sent before it on its channel, unless the connection ends.
    pub fn send(
        &self,
        to: ValidatorId,
        channel: Channel,
        position: Option<SignedPosition>,
        message: Message,
    ) {
        let shared = self.lanes.lock().list_for(&message);
        if let Some(pipe) = self.pipe(to, channel) {
            let bytes = pipe.queue.push((position, message, shared));
            self.crew.count(bytes);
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
