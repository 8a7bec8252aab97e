//! Gives each peer a socket of its own on our one port, so that a flood delays only its sender.
//!
//! Two validators derive a *badge* from their keys, which nobody else can. Each of their QUIC
//! connection IDs begins with it, from a call's first packet on. The kernel sorts packets by their
//! badges before it queues them, into one *inlet* for each peer: a socket with its own buffers, QUIC
//! endpoint and slots for calls. All other packets share the port's first socket.
//!
//! Addresses play no part, so a peer may move or be behind a NAT, and forging its address gains nothing.
//! See journal/inlets.md.

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;

use nix::libc::{self, sock_filter, sock_fprog};
use nix::sys::socket::{setsockopt, sockopt};
use quinn::{ConnectionId, Endpoint};
use socket2::{Domain, SockRef, Socket, Type};
use tidemark_types::{PublicKey, SecretKey};
use tracing::warn;

use super::badge::{Badge, Inlet};
use super::crew::Crew;
use super::packets::LONG_HEADER;
use super::quic;

/// All the sockets of our port. The kernel numbers them in the order in which they were opened, and
/// renumbers them when one closes. So an inlet is kept until the process ends.
pub struct Inlets {
    key: SecretKey,
    first: UdpSocket,
    /// The endpoint of the first socket.
    pub shared: Endpoint,
    crew: Crew,
    /// In the order of their sockets.
    pub opened: Vec<Inlet>,
    by_key: BTreeMap<PublicKey, Inlet>,
}

impl Inlets {
    pub fn new(key: &SecretKey, socket: UdpSocket, crew: Crew) -> io::Result<Self> {
        Ok(Self {
            key: key.clone(),
            first: socket.try_clone()?,
            shared: quic::endpoint_of(key, socket, crew.clone())?,
            crew,
            opened: Vec::new(),
            by_key: BTreeMap::new(),
        })
    }

    /// The inlet of the validator with this key. If it is new, `serve` is given its endpoint.
    pub fn of(&mut self, peer: &PublicKey, serve: impl FnOnce(&Endpoint)) -> Inlet {
        if let Some(inlet) = self.by_key.get(peer) {
            return inlet.clone();
        }
        let badge = Badge::between(&self.key, peer);
        let endpoint = self.open(badge).inspect(serve).unwrap_or_else(|error| {
            warn!(%peer, %error, "cannot give a peer a socket of its own, so a flood of `peer_listen` can cut its link: let only validators reach that port");
            self.shared.clone()
        });
        let inlet = Inlet { endpoint, badge };
        self.by_key.insert(*peer, inlet.clone());
        inlet
    }

    /// Whether packets with this connection ID now go to an inlet.
    pub fn takes(&self, id: &ConnectionId) -> bool {
        self.opened.iter().any(|it| id.starts_with(&it.badge.0))
    }

    fn open(&mut self, badge: Badge) -> io::Result<Endpoint> {
        let (first, address) = (SockRef::from(&self.first), self.first.local_addr()?);
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(first.only_v6()?)?;
        }
        // The first socket was bound without this, so a second validator on our port still fails to start.
        first.set_reuse_port(true)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        self.sort_by(self.opened.iter().map(|it| it.badge).chain([badge]))?;
        let endpoint =
            quic::lasting_endpoint(&self.key, socket.into(), self.crew.clone(), Some(badge));
        if let Ok(endpoint) = endpoint.as_ref().cloned() {
            self.opened.push(Inlet { endpoint, badge });
        } else {
            self.sort_by(self.opened.iter().map(|it| it.badge))?;
        }
        endpoint
    }

    /// Gives the kernel a program in classic BPF, which needs no privilege. It returns the number of
    /// the socket for a datagram, and 0 for one that is too short.
    fn sort_by(&self, badges: impl Iterator<Item = Badge>) -> io::Result<()> {
        use libc::{BPF_ABS, BPF_B, BPF_IND, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX};
        use libc::{BPF_MEM, BPF_MISC, BPF_RET, BPF_ST};
        const COPY_A_TO_X: u32 = BPF_MISC;
        const COPY_X_TO_A: u32 = BPF_MISC | 0x80;
        // A test that fails skips `jf` instructions.
        let test = |code: u32, k: u32, jf: u8| sock_filter {
            code: code as u16,
            jt: 0,
            jf,
            k,
        };
        let op = |code, k| test(code, k, 0);
        let mut program = vec![
            // X = where the connection ID begins.
            op(BPF_LDX, 1),
            op(BPF_LD | BPF_B | BPF_ABS, 0),
            test(BPF_JMP | BPF_JSET, LONG_HEADER.into(), 1),
            op(BPF_LDX, 6),
            // M[0] = its first four bytes, and X = the next four.
            op(BPF_LD | BPF_IND, 0),
            op(BPF_ST, 0),
            op(BPF_LD | BPF_IND, 4),
            op(COPY_A_TO_X, 0),
        ];
        for (socket, badge) in (1..).zip(badges) {
            let badge = u64::from_be_bytes(badge.0);
            program.extend([
                op(BPF_LD | BPF_MEM, 0),
                test(BPF_JMP | BPF_JEQ, (badge >> 32) as u32, 3),
                op(COPY_X_TO_A, 0),
                test(BPF_JMP | BPF_JEQ, badge as u32, 1),
                op(BPF_RET, socket),
            ]);
        }
        program.push(op(BPF_RET, 0));
        let program = sock_fprog {
            len: program.len() as u16,
            filter: program.as_mut_ptr(),
        };
        Ok(setsockopt(
            &self.first,
            sockopt::AttachReusePortCbpf,
            &program,
        )?)
    }
}
