//! Shares one UDP port among all of a process's seats. Around a handover, a process may have a seat
//! in two eras. A call names its era in the handshake, so each era has its own connections, which
//! exist only between validators that both have a seat in it. Introductions need no seat.

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use quinn::{Connection, Endpoint, Incoming};
use tidemark_types::{Genesis, PublicKey, SecretKey, ValidatorId};
use tokio::task::JoinSet;

use super::arrival::Deliver;
use super::badge::Inlet;
use super::crew::Crew;
use super::inlets::Inlets;
use super::introductions::{Host, Introductions};
use super::leash::Leashed;
use super::link::{Caller, Callers};
use super::links::PeerLinks;
use super::listen::{FEW_SLOTS, SLOTS, listen};
use super::quic::{Port, Session};
use super::tls::{Tls, WHICH_FORMAT};
use super::{formats, quic, tls, whereabouts};
use crate::metrics::Metrics;

pub struct Switchboard {
    pub introductions: Introductions,
    /// That of the socket which all callers without a badge share.
    pub(super) endpoint: Endpoint,
    pub(super) inlets: Mutex<Inlets>,
    pub crew: Crew,
    key: PublicKey,
    tls: Tls,
    /// The names of the peers whose addresses our operator has set. Nobody is asked where those are.
    pub set_by_operator: RwLock<Vec<String>>,
    eras: RwLock<BTreeMap<u64, EraLinks>>,
}

/// One era's links. Dropping this ends them.
struct EraLinks {
    port: Port,
    whereabouts: Vec<u8>,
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
        let inlets = Inlets::new(key, socket, crew.clone())?;
        let switchboard = Arc::new(Self {
            introductions: Introductions::new(genesis, &tls, host),
            endpoint: inlets.shared.clone(),
            inlets: inlets.into(),
            crew,
            key: key.public(),
            tls,
            set_by_operator: RwLock::default(),
            eras: RwLock::default(),
        });
        switchboard.keep_only(&[]);
        let this = switchboard.clone();
        // A call that came just before its inlet was opened would keep its link on the shared socket.
        let has_no_inlet = move |call: &Incoming| !this.inlets.lock().takes(&call.orig_dst_cid());
        let this = switchboard.clone();
        let take = |call| admit(call, this);
        tokio::spawn(listen(
            switchboard.endpoint.clone(),
            SLOTS,
            has_no_inlet,
            take,
        ));
        Ok(switchboard)
    }

    /// The inlet of the validator with this key.
    pub fn inlet(self: &Arc<Self>, peer: &PublicKey) -> Inlet {
        let (eras, this) = (self.eras.read(), self.clone());
        self.inlets.lock().of(peer, |endpoint| {
            quic::answer_up_to(FEW_SLOTS, endpoint, &self.tls, self.protocols(&eras));
            tokio::spawn(listen(
                endpoint.clone(),
                FEW_SLOTS,
                |_| true,
                |call| admit(call, this),
            ));
        })
    }

    /// Starts the links to the committee of the era that `genesis` dereferences to.
    pub fn connect(
        self: &Arc<Self>,
        genesis: &Genesis,
        addresses: &BTreeMap<ValidatorId, Vec<String>>,
        deliver: &Deliver,
        metrics: &Metrics,
    ) -> Arc<PeerLinks> {
        let me = genesis
            .validator_with(&self.key)
            .expect("we have a seat in this era");
        let port = Port::on(self.endpoint.clone(), genesis, &self.tls);
        let ports = BTreeMap::from_iter(addresses.keys().map(|peer| {
            let inlet = self.inlet(&genesis.council().validators[peer.index()].key);
            (*peer, Arc::new(port.through(&inlet)))
        }));
        let (peers, callers, mut tasks) =
            PeerLinks::start(genesis, me, addresses, &ports, &self.crew, deliver, metrics);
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
            tasks.spawn(whereabouts::seek(ports, peers.clone(), sought));
        }
        let lines = EraLinks {
            port,
            whereabouts: tls::whereabouts_in(genesis),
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
            protocol.as_ref() == Some(&it.whereabouts) && it.port.other_side(call).is_some()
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
        let protocols = self.protocols(&eras);
        for inlet in &self.inlets.lock().opened {
            quic::answer_up_to(FEW_SLOTS, &inlet.endpoint, &self.tls, protocols.clone());
        }
        quic::answer_for(&self.endpoint, &self.tls, protocols);
    }

    fn protocols(&self, eras: &BTreeMap<u64, EraLinks>) -> Vec<Vec<u8>> {
        let links = (eras.values()).flat_map(|it| [it.port.protocol(), it.whereabouts.clone()]);
        Vec::from_iter(links.chain([self.introductions.protocol.clone(), WHICH_FORMAT.into()]))
    }
}

async fn admit(connection: Leashed, switchboard: Arc<Switchboard>) -> io::Result<()> {
    if formats::answer(&connection) || switchboard.tells_whereabouts(&connection) {
        return Ok(());
    }
    if switchboard.introductions.is_meant_by(&connection) {
        return switchboard.introductions.receive(connection).await;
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
