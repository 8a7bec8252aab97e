//! Calls and knocks from a new port, for faults that stick to one pair of ports: a NAT's or a
//! firewall's stale entry, or one bad route among several.
//!
//! Each try has a socket of its own, which closes with the try or with the connection that came of
//! it. The usual calls go on meanwhile, and have a head start.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use quinn::{Endpoint, Incoming};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::dial::Dialer;
use super::leash::Leashed;
use super::listen::{FEW_SLOTS, listen};
use super::quic::{self, Session};
use super::remedy::pause_before_new_port;
use super::trouble::Trouble;
use crate::timers::{BRIEF_CALL, HEAD_START, KNOCKING};

/// QUIC answers this with a stateless reset, as it does any packet of a connection that it lacks.
const SMALL_PACKET: [u8; 64] = [0x40; 64];

impl Dialer {
    /// Makes `attempt` from one new port after another until there is a connection, and meanwhile
    /// reports why there is none.
    pub async fn detour<F>(&self, attempt: impl Fn(Endpoint, SocketAddr) -> F) -> Session
    where
        F: Future<Output = io::Result<Session>>,
    {
        let (mut failures, mut last) = (0_u32, None);
        loop {
            sleep(pause_before_new_port(failures, rand::random())).await;
            let trouble = match self.try_new_port(&attempt).await {
                Ok(session) => return session,
                Err(trouble) => trouble,
            };
            // One failure may be that of a peer that is just starting.
            if last.replace(trouble) == Some(trouble) || failures >= 2 {
                self.report.set(Some(trouble));
            }
            failures = failures.saturating_add(1);
        }
    }

    /// Makes `attempt` once, from a new port to the next of the peer's addresses.
    pub async fn try_new_port<F>(
        &self,
        attempt: impl Fn(Endpoint, SocketAddr) -> F,
    ) -> Result<Session, Trouble>
    where
        F: Future<Output = io::Result<Session>>,
    {
        let Ok(Ok(address)) = timeout(KNOCKING, self.next_address()).await else {
            return Err(Trouble::NoAddress);
        };
        let outcome = async {
            let endpoint = quic::spare_endpoint(self.new_socket()?, self.crew.clone())?;
            let new_port = Some(endpoint.local_addr()?.port());
            let session = attempt(endpoint, address).await?;
            io::Result::Ok(Session {
                new_port,
                ..session
            })
        };
        let error = match outcome.await {
            Ok(session) => return Ok(session),
            Err(error) => error,
        };
        debug!(peer = %self.peer, %address, %error, "a call from a new port failed");
        Err(match error.kind() {
            io::ErrorKind::InvalidData => Trouble::Refused,
            io::ErrorKind::TimedOut if self.ping(address).await.is_ok() => Trouble::NoHandshake,
            _ => Trouble::NoAnswer,
        })
    }

    pub async fn call_from(&self, endpoint: Endpoint, to: SocketAddr) -> io::Result<Session> {
        let call = self.port.call_from(&endpoint, to, self.peer);
        let session = timeout(KNOCKING, async { Session::open(call.await?).await }).await??;
        *self.called_back.lock() = None;
        Ok(session)
    }

    /// Knocks, and waits at the same port for the peer to call back.
    pub async fn knock_from(&self, endpoint: Endpoint, to: SocketAddr) -> io::Result<Session> {
        self.port.answer_at(&endpoint);
        let _knock = timeout(KNOCKING, self.port.call_from(&endpoint, to, self.peer)).await??;
        let ((sessions, mut admitted), port, peer) =
            (mpsc::channel(1), self.port.clone(), self.peer);
        let admit = move |call: Leashed| async move {
            if port.other_side(&call) == Some(peer) {
                let _only_the_first = sessions.try_send(Session::accept(call).await?);
            }
            Ok(())
        };
        let is_peers =
            |call: &Incoming| call.remote_address().ip().to_canonical() == to.ip().to_canonical();
        tokio::select! {
            Some(session) = admitted.recv() => Ok(session),
            _ = timeout(HEAD_START + KNOCKING, listen(endpoint, FEW_SLOTS, is_peers, admit)) => {
                Err(io::Error::other("it did not call back"))
            }
        }
    }

    /// Succeeds if a small packet is answered, which tells a narrow path from a closed one.
    async fn ping(&self, address: SocketAddr) -> io::Result<()> {
        let socket = self.new_socket()?;
        socket.set_nonblocking(true)?;
        let socket = tokio::net::UdpSocket::from_std(socket)?;
        socket.connect(address).await?;
        socket.send(&SMALL_PACKET).await?;
        timeout(BRIEF_CALL, socket.recv(&mut [0])).await?.map(drop)
    }

    /// It has the usual port's address, which an operator may have chosen for its network.
    fn new_socket(&self) -> io::Result<UdpSocket> {
        let mut address = self.port.endpoint.local_addr()?;
        address.set_port(0);
        tidemark_http::bind_udp(address)
    }
}
