//! A simulated network between real processes, with distance, slow senders and partitions.
//!
//! Each link is a proxy in this process, so the validators are unmodified and nobody needs root.
//! Links between validators carry UDP, and drop their packets while they are cut, which the
//! validators notice through their own timeouts. Links for HTTP, to and from clients and the anchor
//! log, carry TCP.

mod conditions;
mod datagrams;
mod regions;
mod relay;
mod rtt;
mod uplinks;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};

pub use conditions::{Conditions, LinkEnd};
pub(crate) use regions::{NO_LINK, by_region, client_link_addresses, seen_from_regions};
pub use rtt::RoundTrips;
pub use uplinks::Uplinks;

/// Every link of one mesh. Dropping it closes them all.
pub struct Links {
    conditions: watch::Sender<Conditions>,
    shards: Vec<RelayThread>,
    routes: AtomicUsize,
}

impl Links {
    /// Starts the threads that will carry the traffic.
    pub fn start(conditions: Conditions) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let shards = (0..cores.div_ceil(8))
            .map(|_| RelayThread::start())
            .collect::<io::Result<_>>()?;
        Ok(Self {
            conditions: watch::Sender::new(conditions),
            shards,
            routes: AtomicUsize::new(0),
        })
    }

    /// Opens a TCP link that listens on `near`, and returns the address at which `from` reaches `to`,
    /// who listens on `target`.
    pub fn route(
        &self,
        near: SocketAddr,
        from: LinkEnd,
        to: LinkEnd,
        target: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let shard = self.next_shard();
        let _inside = shard.runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind(near)?;
        let listener = socket.listen(1024)?;
        let address = listener.local_addr()?;
        let link = relay::RelayLink {
            from,
            to,
            conditions: self.conditions.subscribe(),
        };
        shard.runtime.spawn(relay::serve(listener, target, link));
        Ok(address)
    }

    /// The same for the UDP packets between two validators.
    pub fn route_peers(
        &self,
        near: Ipv4Addr,
        from: usize,
        to: usize,
        target: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let shard = self.next_shard();
        let _inside = shard.runtime.enter();
        let socket = datagrams::LinkSocket::open(near)?;
        let address = socket.address()?;
        let (from, to) = (LinkEnd::Validator(from), LinkEnd::Validator(to));
        let link = relay::RelayLink {
            from,
            to,
            conditions: self.conditions.subscribe(),
        };
        shard.runtime.spawn(datagrams::serve(socket, target, link));
        Ok(address)
    }

    fn next_shard(&self) -> &RelayThread {
        &self.shards[self.routes.fetch_add(1, Ordering::Relaxed) % self.shards.len()]
    }

    /// Changes the conditions at once. Bytes under way keep their time of arrival, unless cut off.
    pub fn change(&self, change: impl FnOnce(&mut Conditions)) {
        self.conditions.send_modify(change);
    }
}

/// A thread with its own timers and poller. Sharing neither with other links nor with the load
/// generator keeps delays true to a millisecond, and spares each message a wake-up across threads.
struct RelayThread {
    runtime: Handle,
    _stop_on_drop: oneshot::Sender<()>,
}

impl RelayThread {
    fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let shard = Self {
            runtime: runtime.handle().clone(),
            _stop_on_drop: stop,
        };
        std::thread::Builder::new()
            .name("links".into())
            .spawn(move || runtime.block_on(stopped))?;
        Ok(shard)
    }
}
