//! Shares one UDP port among all of a process's seats. Around a handover, a process may have a seat
//! in two eras. A call names its era in the handshake, so each era has its own connections, which
//! exist only between validators that both have a seat in it. Introductions need no seat.

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;
use std::sync::Arc;

use parking_lot::RwLock;
use quinn::{Connection, Endpoint};
use tidemark_types::{Genesis, PublicKey, SecretKey, ValidatorId};
use tokio::task::JoinSet;

use super::arrival::Deliver;
use super::crew::Crew;
use super::introductions::{Host, Introductions};
use super::leash::Leashed;
use super::link::{Caller, Callers};
use super::links::PeerLinks;
use super::listen::{Line, listen};
use super::quic::{Port, Session};
use super::tls::{Tls, WHICH_FORMAT};
use super::{formats, quic, whereabouts};
use crate::metrics::Metrics;

pub struct Switchboard {
    pub introductions: Introductions,
    pub(super) endpoint: Endpoint,
    pub crew: Crew,
    key: PublicKey,
    tls: Tls,
    /// The names of the peers whose addresses our operator has set. Nobody is asked where those are.
    pub set_by_operator: RwLock<Vec<String>>,
    eras: RwLock<BTreeMap<u64, EraLinks>>,
}

/// One era's links. Dropping this ends them.
struct EraLinks {
    port: Arc<Port>,
    callers: Callers,
    peers: Arc<PeerLinks>,
    _tasks: JoinSet<()>,
}

impl Switchboard {
    /// Starts to serve `socket` on the current runtime, and ends with it.
    pub fn start(
        genesis: &Genesis,
        key: &SecretKey,
        socket: UdpSocket,
        host: impl Host,
    ) -> io::Result<Arc<Self>> {
        let (crew, tls) = (Crew::start()?, Tls::new(key));
        let endpoint = quic::endpoint_of(key, socket, crew.clone())?;
        let switchboard = Arc::new(Self {
            introductions: Introductions::new(endpoint.clone(), genesis, &tls, host),
            endpoint,
            crew,
            key: key.public(),
            tls,
            set_by_operator: RwLock::default(),
            eras: RwLock::default(),
        });
        switchboard.keep_only(&[]);
        let this = switchboard.clone();
        let take = |call, line: Arc<Line>| async move { admit(call, &line, &this).await };
        tokio::spawn(listen(switchboard.endpoint.clone(), take));
        Ok(switchboard)
    }

    /// Starts the links to the committee of the era that `genesis` dereferences to.
    pub fn connect(
        &self,
        genesis: &Genesis,
        addresses: &BTreeMap<ValidatorId, Vec<String>>,
        deliver: &Deliver,
        metrics: &Metrics,
    ) -> Arc<PeerLinks> {
        let me = genesis
            .validator_with(&self.key)
            .expect("we have a seat in this era");
        let port = Arc::new(Port::on(self.endpoint.clone(), genesis, &self.tls));
        let (peers, callers, mut tasks) =
            PeerLinks::start(genesis, me, addresses, &port, &self.crew, deliver, metrics);
        let peers = Arc::new(peers);
        let sought = BTreeMap::from_iter(callers.iter().filter_map(|(peer, caller)| {
            let name = &genesis.council().validators[peer.index()].name;
            match caller {
                Caller::Knocks(knocks) if !self.set_by_operator.read().contains(name) => {
                    Some((*peer, knocks.clone()))
                }
                _ => None,
            }
        }));
        if !sought.is_empty() {
            let asker = quic::client(&self.tls, whereabouts::protocol(&port));
            tasks.spawn(whereabouts::seek(
                port.clone(),
                asker,
                peers.clone(),
                sought,
            ));
        }
        let lines = EraLinks {
            port,
            callers,
            peers: peers.clone(),
            _tasks: tasks,
        };
        self.change(|eras| drop(eras.insert(genesis.era().number(), lines)));
        peers
    }

    /// Ends the links of every era but these.
    pub fn keep_only(&self, kept: &[u64]) {
        self.change(|eras| eras.retain(|era, _| kept.contains(era)));
    }

    /// The links of one era, if it has any.
    pub fn peers(&self, era: u64) -> Option<Arc<PeerLinks>> {
        self.eras.read().get(&era).map(|lines| lines.peers.clone())
    }

    /// Answers a call, and returns true, if it is a validator's question where the others are.
    fn tells_whereabouts(&self, call: &Connection) -> bool {
        let (eras, protocol) = (self.eras.read(), quic::protocol_of(call));
        let is_asked = |it: &&EraLinks| {
            protocol == Some(whereabouts::protocol(&it.port)) && it.port.other_side(call).is_some()
        };
        eras.values()
            .find(is_asked)
            .inspect(|it| whereabouts::answer(call, &it.peers))
            .is_some()
    }

    /// Finds the link that should take over a call that has just been answered.
    fn link_for(&self, call: &Connection) -> Option<Caller> {
        let (eras, protocol) = (self.eras.read(), quic::protocol_of(call)?);
        let lines = eras.values().find(|it| it.port.protocol() == protocol)?;
        lines.callers.get(&lines.port.other_side(call)?).cloned()
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<u64, EraLinks>)) {
        let mut eras = self.eras.write();
        change(&mut eras);
        let links = eras
            .values()
            .flat_map(|it| [it.port.protocol(), whereabouts::protocol(&it.port)]);
        let protocols = links.chain([self.introductions.protocol.clone(), WHICH_FORMAT.into()]);
        quic::answer_for(&self.endpoint, &self.tls, protocols.collect());
    }
}

async fn admit(connection: Leashed, line: &Line, switchboard: &Switchboard) -> io::Result<()> {
    if formats::answer(&connection) || switchboard.tells_whereabouts(&connection) {
        return Ok(());
    }
    if switchboard.introductions.is_meant_by(&connection) {
        return switchboard.introductions.receive(connection, line).await;
    }
    let link = switchboard.link_for(&connection);
    let link = match link.ok_or(io::Error::other("no link waits for a call from its key"))? {
        Caller::Connects(link) => link,
        Caller::Knocks(knocks) => {
            // The handshake has shown that the peer receives at this address, so it is not forged.
            knocks.send_replace(Some(connection.remote_address()));
            return Ok(());
        }
    };
    let session = Session::accept(connection).await?;
    link.try_send(session)
        .map_err(|_| io::Error::other("it calls too often"))
}
