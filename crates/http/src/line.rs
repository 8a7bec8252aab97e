//! A fair queue for the work that readers ask for.
//!
//! A request passes three first-come, first-served queues: one for its connection, one for its
//! address, and one for all addresses. So however many requests a connection makes, and however
//! many connections an address opens, it delays the others by only one turn.
//!
//! Addresses that have several requests waiting also pass through a shared queue before the last
//! one. So a reader that asks for one thing at a time waits for one turn of all those addresses
//! together, and not for one turn of each.
//!
//! Strangers all pass through one more. So a validator that has shown its pass waits for one turn of theirs,
//! however many addresses they have.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::Arc;

use futures_util::future::select_ok;
use parking_lot::Mutex;
use tidemark_types::BusyReason;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::clients::OpenConnection;
use crate::eviction::Owner;
use crate::timers::LINE_PATIENCE;
use crate::{Account, RETRY_MS, Result};

/// Limits how much work runs at once, and shares it fairly. The caller chooses the unit of work.
pub struct Line {
    width: u32,
    connections: Arc<Queues<u64>>,
    addresses: Arc<Queues<Owner>>,
    busy_addresses: Arc<Semaphore>,
    strangers: Arc<Semaphore>,
    everyone: Arc<Semaphore>,
}

/// A permit to do some work. Dropping it lets the next request in the queue go ahead.
pub struct Turn {
    _everyone: OwnedSemaphorePermit,
    _strangers: Option<OwnedSemaphorePermit>,
    _busy_addresses: Option<OwnedSemaphorePermit>,
    address: QueuePlace<Owner>,
    connection: QueuePlace<u64>,
}

impl Turn {
    /// How many requests its client had here when this one came, counting itself.
    pub fn company(&self) -> usize {
        self.address.company.max(self.connection.company)
    }
}

impl Line {
    /// A queue that lets `width` units of work run at once.
    pub fn new(width: u32) -> Self {
        let [busy_addresses, strangers, everyone] =
            [(); 3].map(|()| Arc::new(Semaphore::new(width as usize)));
        let (connections, addresses) = Default::default();
        Self {
            width,
            connections,
            addresses,
            busy_addresses,
            strangers,
            everyone,
        }
    }

    /// Waits for a permit for this much work. Refuses as `busy` if the wait is too long.
    pub async fn wait(&self, account: &Account, work: u32) -> Result<Turn> {
        Ok(timeout(LINE_PATIENCE, self.turn(&account.client, work))
            .await
            .map_err(|_| BusyReason::Readers.retry_after(RETRY_MS))?)
    }

    /// The same for one unit of work that several clients share. It has the first turn that any of them gets.
    pub async fn wait_for_any(&self, accounts: &[Account]) -> Result<Turn> {
        let mut connections = HashSet::new();
        let distinct = accounts
            .iter()
            .filter(|it| connections.insert(it.client.id));
        let turns = distinct.map(|it| Box::pin(self.wait(it, 1)));
        Ok(select_ok(turns).await?.0)
    }

    /// The same, however long it takes.
    pub(crate) async fn turn(&self, client: &OpenConnection, work: u32) -> Turn {
        let work = work.clamp(1, self.width);
        let connection = self.connections.wait(client.id, self.width, work).await;
        let owner = client.owner();
        let address = self.addresses.wait(owner, self.width, work).await;
        let (mut _busy_addresses, mut _strangers) = (None, None);
        if let Owner::Address(_) = owner {
            if connection.company > 1 || address.company > 1 {
                _busy_addresses = Some(acquire(&self.busy_addresses, work).await);
            }
            _strangers = Some(acquire(&self.strangers, work).await);
        }
        let _everyone = acquire(&self.everyone, work).await;
        Turn {
            _everyone,
            _strangers,
            _busy_addresses,
            address,
            connection,
        }
    }
}

async fn acquire(queue: &Arc<Semaphore>, work: u32) -> OwnedSemaphorePermit {
    queue
        .clone()
        .acquire_many_owned(work)
        .await
        .expect("a line is never closed")
}

/// A queue for each key that has requests, with the number of those requests.
struct Queues<K>(Mutex<HashMap<K, (Arc<Semaphore>, usize)>>);

impl<K> Default for Queues<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Copy + Eq + Hash> Queues<K> {
    async fn wait(self: &Arc<Self>, key: K, width: u32, work: u32) -> QueuePlace<K> {
        let (queue, company) = {
            let mut queues = self.0.lock();
            let empty = || (Arc::new(Semaphore::new(width as usize)), 0);
            let (queue, requests) = queues.entry(key).or_insert_with(empty);
            *requests += 1;
            (queue.clone(), *requests)
        };
        let mut place = QueuePlace {
            queues: self.clone(),
            key,
            company,
            _permit: None,
        };
        place._permit = Some(acquire(&queue, work).await);
        place
    }
}

/// A place in one key's queue. The queue is removed when its last place is dropped.
struct QueuePlace<K: Copy + Eq + Hash> {
    queues: Arc<Queues<K>>,
    key: K,
    /// How many places the queue had once this one was taken.
    company: usize,
    _permit: Option<OwnedSemaphorePermit>,
}

impl<K: Copy + Eq + Hash> Drop for QueuePlace<K> {
    fn drop(&mut self) {
        let mut queues = self.queues.0.lock();
        if let Some((queue, requests @ 2..)) = queues.remove(&self.key) {
            queues.insert(self.key, (queue, requests - 1));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::task::JoinSet;
    use tokio::time::{Instant, sleep};

    use super::*;

    const WORK: Duration = Duration::from_millis(10);

    async fn turns_behind(flooder: impl Fn() -> Account) -> u128 {
        turns_behind_after(1, flooder).await
    }

    /// How many turns a new client from address 1 waits, if it arrives after `turns` of a flood of
    /// 300 requests have been served.
    async fn turns_behind_after(turns: u32, flooder: impl Fn() -> Account) -> u128 {
        let (line, mut flood) = (Arc::new(Line::new(1)), JoinSet::new());
        for _ in 0..300 {
            let (line, account) = (line.clone(), flooder());
            flood.spawn(async move {
                let _turn = line.wait(&account, 1).await;
                sleep(WORK).await;
            });
        }
        sleep(turns * WORK).await;
        let start = Instant::now();
        drop(
            line.wait(&Account::stranger([10, 0, 0, 1].into()), 1)
                .await
                .unwrap(),
        );
        let waited = start.elapsed();
        flood.shutdown().await;
        assert!(line.connections.0.lock().is_empty() && line.addresses.0.lock().is_empty());
        waited.as_millis() / WORK.as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_with_many_requests_costs_its_neighbour_one_turn() {
        let neighbour = Account::stranger([10, 0, 0, 1].into());
        assert!(turns_behind(|| neighbour.clone()).await <= 1);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_connections_costs_another_address_one_turn() {
        assert!(turns_behind(|| Account::stranger([10, 0, 0, 2].into())).await <= 1);
        let one_network = || Account::stranger([0x2001, 0xdb8, 0, 0, 0, 0, 0, unique()].into());
        assert!(turns_behind(one_network).await <= 1);
    }

    #[tokio::test(start_paused = true)]
    async fn many_busy_addresses_cost_a_quiet_one_a_single_turn_between_them() {
        let one_of_ten = || Account::stranger([10, 0, 1, (unique() % 10) as u8].into());
        // The first request of each address found its queue empty, so the address did not count as
        // busy yet.
        assert!(turns_behind_after(20, one_of_ten).await <= 1);
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_addresses_cost_a_validator_one_turn() {
        let (line, mut flood) = (Arc::new(Line::new(1)), JoinSet::new());
        for host in 0..1000_u32 {
            let (line, account) = (line.clone(), Account::stranger(host.to_be_bytes().into()));
            flood.spawn(async move {
                let _turn = line.wait(&account, 1).await;
                sleep(WORK).await;
            });
        }
        sleep(WORK).await;
        let (validator, start) = (Account::stranger([0, 0, 0, 9].into()), Instant::now());
        let key = tidemark_types::SecretKey::from_seed([0; 32]).public();
        validator.client.validator.set(Some(key)).unwrap();
        assert!(line.wait(&validator, 1).await.is_ok() && start.elapsed() <= WORK);
    }

    fn unique() -> u16 {
        static NEXT: std::sync::atomic::AtomicU16 = std::sync::atomic::AtomicU16::new(0);
        NEXT.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
    }
}
