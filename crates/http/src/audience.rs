//! Limits the open streams to those that fit in the memory budget.
//!
//! Other connections make room by [eviction](crate::clients). But a stream never ends, and its reader
//! comes straight back, so too many readers would evict each other for ever. Each stream therefore
//! needs a *place*, and one that finds none is refused, and can ask another server.
//!
//! Whoever came first must not keep everyone out. So a newcomer takes a place from the address that
//! holds the most, if its own then holds no more than that one. This only evens out the shares, and
//! so it comes to an end.
//!
//! With more addresses than places, the shares cannot be even, so the addresses take *turns*. One
//! that has no stream takes the place of the oldest. Turns are few, and an address that has just had
//! one must wait for the next. So those who come straight back evict nobody, and leave the turns to others.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::clients::OpenConnection;

/// No stream's turn is shorter. A reader that finds no place is told to come back after this long.
pub(crate) const SHORTEST_TURN: Duration = Duration::from_secs(10);
/// The most turns that may end in one second.
const TURNS_A_SECOND: usize = 20;
/// For how long an address whose turn has ended can end no other's.
const BETWEEN_TURNS: Duration = Duration::from_mins(5);

/// The places of one server's open streams.
#[derive(Default)]
pub(crate) struct Audience(Mutex<Places>);

#[derive(Default)]
struct Places {
    /// The bytes that each stream takes.
    streams: BTreeMap<Key, usize>,
    by_address: HashMap<IpAddr, usize>,
    bytes: usize,
    issued: u64,
    /// The turns that have lately ended, the latest first.
    ended: VecDeque<(Instant, IpAddr)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    address: IpAddr,
    number: u64,
    since: Instant,
}

impl Audience {
    /// A place for a stream on this connection, if there is one.
    pub fn admit(self: &Arc<Self>, client: &Arc<OpenConnection>) -> Option<Place> {
        let (address, bytes) = (client.address, client.bytes_a_stream());
        // The rest is for lines on their way, for other readers, and for those about to be refused.
        let room = client.budget_bytes() / 8 * 7;
        let places = &mut *self.0.lock();
        while places.bytes + bytes > room {
            let uneven = places.uneven_share(address, bytes);
            let key = uneven.or_else(|| places.end_a_turn_for(address))?;
            places.remove(key);
        }
        places.issued += 1;
        let key = Key {
            address,
            number: places.issued,
            since: Instant::now(),
        };
        places.insert(key, bytes);
        let (audience, client) = (self.clone(), client.clone());
        Some(Place {
            audience,
            client,
            key,
        })
    }
}

impl Places {
    /// The newest place of the address that holds the most, unless taking it would be unfair.
    fn uneven_share(&self, newcomer: IpAddr, bytes: usize) -> Option<Key> {
        let (&largest, &held) = self.by_address.iter().max_by_key(|(_, held)| **held)?;
        let last = Key {
            address: largest,
            number: u64::MAX,
            since: Instant::now(),
        };
        let (&key, &freed) = self.streams.range(..=last).next_back()?;
        let own = self.by_address.get(&newcomer).unwrap_or(&0) + bytes;
        // An address with one stream is left with nothing, so it gives way only to a far smaller one.
        (own <= (held - freed).max(held / 4)).then_some(key)
    }

    /// The oldest place, if the newcomer may have a turn in it.
    fn end_a_turn_for(&mut self, newcomer: IpAddr) -> Option<Key> {
        let now = Instant::now();
        let within = |time| self.ended.partition_point(|(at, _)| now - *at < time);
        let (this_second, lately) = (within(Duration::from_secs(1)), within(BETWEEN_TURNS));
        self.ended.truncate(lately);
        if this_second >= TURNS_A_SECOND
            || self.by_address.contains_key(&newcomer)
            || self.ended.iter().any(|(_, address)| *address == newcomer)
        {
            return None;
        }
        let oldest = self.streams.keys().min_by_key(|it| it.number);
        let oldest = *oldest.filter(|it| now - it.since >= SHORTEST_TURN)?;
        self.ended.push_front((now, oldest.address));
        Some(oldest)
    }

    fn insert(&mut self, key: Key, bytes: usize) {
        self.streams.insert(key, bytes);
        *self.by_address.entry(key.address).or_default() += bytes;
        self.bytes += bytes;
    }

    fn remove(&mut self, key: Key) -> Option<()> {
        let bytes = self.streams.remove(&key)?;
        self.bytes -= bytes;
        if let left @ 1.. = self.by_address.remove(&key.address)? - bytes {
            self.by_address.insert(key.address, left);
        }
        Some(())
    }
}

/// One stream's place. Dropping it frees the place.
pub(crate) struct Place {
    audience: Arc<Audience>,
    client: Arc<OpenConnection>,
    key: Key,
}

impl Place {
    /// Brings the place's size up to date. Returns false if a newcomer has taken it.
    pub fn renew(&self) -> bool {
        let bytes = self.client.bytes_a_stream();
        let places = &mut *self.audience.0.lock();
        let held = places.remove(self.key);
        held.map(|()| places.insert(self.key, bytes)).is_some()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.audience.0.lock().remove(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::ConnectionTable;

    #[test]
    fn a_full_server_evens_out_the_addresses_shares_and_then_displaces_nobody() {
        let (table, audience) = (
            ConnectionTable::new(100, 2 << 20),
            Arc::<Audience>::default(),
        );
        let slots = [1, 2].map(|host| table.admit([10, 0, 0, host].into()));
        let fill =
            |of: usize| Vec::from_iter((0..1000).map_while(|_| audience.admit(&slots[of].0)));
        let (first, second) = (fill(0), fill(1));
        let kept = first.iter().take_while(|place| place.renew()).count();
        assert_eq!([first.len(), kept, second.len()], [448, 224, 224]);
        assert!(fill(0).is_empty() && fill(1).is_empty());
        drop(second);
        assert_eq!(fill(0).len(), 224);
    }

    #[test]
    fn a_few_addresses_with_one_swollen_stream_each_keep_no_reader_out() {
        let (table, audience) = (
            ConnectionTable::new(100, 8 << 20),
            Arc::<Audience>::default(),
        );
        let follow = |host, sent_bytes| {
            let slot = table.admit([10, 0, 0, host].into());
            slot.0.update_footprint(|it| it.received(sent_bytes));
            Some((audience.admit(&slot.0)?, slot))
        };
        let swollen = Vec::from_iter((0..100).map_while(|host| follow(host, 920 << 10)));
        let readers = Vec::from_iter((100..110).map_while(|host| follow(host, 100)));
        let kept = swollen.iter().filter(|(place, _)| place.renew()).count();
        assert_eq!([swollen.len(), readers.len(), kept], [7, 10, 6]);
    }

    #[tokio::test(start_paused = true)]
    async fn more_addresses_than_places_take_turns_and_do_not_evict_each_other_for_ever() {
        let (table, audience) = (
            ConnectionTable::new(2000, 2 << 20),
            Arc::<Audience>::default(),
        );
        let follow = |host: u32| audience.admit(&table.admit(host.to_be_bytes().into()).0);
        let come = |hosts: std::ops::Range<u32>| Vec::from_iter(hosts.filter_map(follow));
        let first = come(0..600);
        let cut = || first.iter().filter(|place| !place.renew()).count();
        assert_eq!([first.len(), cut()], [448, 0]);

        tokio::time::advance(SHORTEST_TURN).await;
        assert!(come(0..448).is_empty(), "they have a stream each");
        let second = come(448..600);
        assert_eq!([second.len(), cut()], [20, 20]);

        // The oldest were cut. They come straight back, and leave the next turn to a newcomer.
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(come(0..20).is_empty() && first[20].renew());
        let newcomer = follow(1000);
        assert!(newcomer.is_some() && cut() == 21);

        tokio::time::advance(BETWEEN_TURNS).await;
        assert_eq!(come(0..20).len(), 20);
    }
}
