//! Who is connected and what they make us hold, and whom to drop when there is too much of either.
//!
//! A cap that turns newcomers away lets whoever came first lock everyone out. So a newcomer is
//! always let in, and room is made by dropping those who have kept it longest without using it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// More than a request for a few receipts, or its answer, takes.
const SMALL_BYTES: usize = 16 * 1024;

/// One connection.
pub(crate) struct Client {
    pub address: IpAddr,
    pub connected: Instant,
    progress: Mutex<Option<Instant>>,
    /// Since when there has always been more to read.
    backlogged: Mutex<Option<Instant>>,
    asked: AtomicBool,
    eviction: Notify,
}

impl Client {
    /// Notes that a request arrived or that part of an answer was taken. Stray bytes don't count,
    /// or a client could hold a connection by dripping them.
    pub fn made_progress(&self) {
        *self.progress.lock() = Some(Instant::now());
    }

    /// When it last made progress, if it ever did.
    pub fn progress(&self) -> Option<Instant> {
        *self.progress.lock()
    }

    pub fn note_request(&self) {
        self.asked.store(true, Ordering::Relaxed);
    }

    /// Whether a request has begun since this was last called.
    pub fn take_asked(&self) -> bool {
        self.asked.swap(false, Ordering::Relaxed)
    }

    pub fn set_backlogged(&self, more_to_read: bool) {
        let mut since = self.backlogged.lock();
        *since = more_to_read.then(|| since.unwrap_or_else(Instant::now));
    }

    /// Whether its next request has waited so long to be read that its sender has turned elsewhere.
    /// Refusing may not clear the backlog either, so in every other second requests are served.
    pub fn is_stale(&self) -> bool {
        self.backlogged.lock().is_some_and(|since| since.elapsed().as_secs() % 2 == 1)
    }

    /// Resolves once this connection must be dropped to make room.
    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }
}

/// Every open connection, and the memory held for each.
pub(crate) struct Clients {
    max_connections: usize,
    max_held_bytes: usize,
    table: Mutex<Table>,
}

/// Large charges go before small ones, so that bulk readers can't crowd out submitters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    small: bool,
    id: u64,
}

#[derive(Default)]
struct Table {
    next_id: u64,
    open: HashMap<u64, Arc<Client>>,
    /// In the order of eviction.
    charges: BTreeMap<Rank, (Arc<Client>, usize)>,
    held_bytes: usize,
}

impl Table {
    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Drops the stalest connections of the addresses that have the most.
    fn evict(&mut self, count: usize) {
        let mut crowd = HashMap::<IpAddr, usize>::new();
        for client in self.open.values() {
            *crowd.entry(client.address).or_default() += 1;
        }
        let mut ranked: Vec<_> = self
            .open
            .iter()
            .map(|(&id, c)| (Reverse(crowd[&c.address]), c.progress().unwrap_or(c.connected), id))
            .collect();
        ranked.sort_unstable();
        for (_, _, id) in ranked.into_iter().take(count) {
            if let Some(client) = self.open.remove(&id) {
                client.eviction.notify_one();
            }
        }
    }
}

impl Clients {
    pub fn new(max_connections: usize, max_held_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_connections, max_held_bytes, table: Mutex::default() })
    }

    /// Lets a connection in, at the expense of others if need be.
    pub fn admit(self: &Arc<Self>, address: IpAddr) -> Seat {
        let client = Arc::new(Client {
            address,
            connected: Instant::now(),
            progress: Mutex::default(),
            backlogged: Mutex::default(),
            asked: AtomicBool::new(false),
            eviction: Notify::new(),
        });
        let mut table = self.table.lock();
        if table.open.len() >= self.max_connections {
            // Many at once, so that ranking them costs little for each newcomer.
            table.evict(self.max_connections.div_ceil(16));
        }
        let id = table.fresh_id();
        table.open.insert(id, client.clone());
        Seat { clients: self.clone(), id, client }
    }
}

/// A connection's place in the table, given up when dropped.
pub(crate) struct Seat {
    clients: Arc<Clients>,
    id: u64,
    pub client: Arc<Client>,
}

impl Seat {
    /// Accounts for `bytes` held on this connection's behalf until the charge is dropped.
    ///
    /// Past the budget, the connections with the oldest charges go. A prompt client's charges last
    /// a moment, so those belong to slow senders and slow readers.
    pub fn charge(&self, bytes: usize) -> Charge {
        let mut table = self.clients.table.lock();
        table.held_bytes += bytes;
        while table.held_bytes > self.clients.max_held_bytes
            && let Some((_, (client, freed))) = table.charges.pop_first()
        {
            table.held_bytes -= freed;
            client.eviction.notify_one();
        }
        let rank = Rank { small: bytes <= SMALL_BYTES, id: table.fresh_id() };
        table.charges.insert(rank, (self.client.clone(), bytes));
        Charge { clients: self.clients.clone(), rank }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.clients.table.lock().open.remove(&self.id);
    }
}

/// Memory held for a client.
pub(crate) struct Charge {
    clients: Arc<Clients>,
    rank: Rank,
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut table = self.clients.table.lock();
        if let Some((_, bytes)) = table.charges.remove(&self.rank) {
            table.held_bytes -= bytes;
        }
    }
}
