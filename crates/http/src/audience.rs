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
//! With more addresses than places, the shares cannot be even, so the addresses take *turns*. One that
//! has no stream takes a place that is drawn by lot, so that nobody can choose the victim. Turns are few,
//! and an address that has just had one must wait for the next. So those who come straight back evict
//! nobody, and leave the turns to others.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::clients::OpenConnection;
use crate::timers::{BEFORE_TURNS, BETWEEN_TURNS};

/// The most turns that may end in one second.
const TURNS_A_SECOND: usize = 20;

/// The places of one server's open streams.
#[derive(Default)]
pub struct Audience(Mutex<Places>);

#[derive(Default)]
struct Places {
    /// The bytes that each stream takes, by its address and its number.
    streams: BTreeMap<(IpAddr, u64), usize>,
    by_address: HashMap<IpAddr, usize>,
    bytes: usize,
    issued: u64,
    /// When an address first found no place, since the places were last half empty.
    full_since: Option<Instant>,
    /// The turns that have lately ended, the latest first.
    ended: VecDeque<(Instant, IpAddr)>,
}

impl Audience {
    /// A place for a stream on this connection, if there is one. It has room for `own_bytes` of lines
    /// that no other stream shares.
    pub(crate) fn admit(
        self: &Arc<Self>,
        client: &Arc<OpenConnection>,
        own_bytes: usize,
    ) -> Option<Place> {
        let (address, bytes) = (client.address, client.bytes_a_stream() + own_bytes);
        // The rest is for lines on their way, for other readers, and for those about to be refused.
        let room = client.budget_bytes() / 8 * 7;
        let places = &mut *self.0.lock();
        places.full_since.take_if(|_| places.bytes < room / 2);
        while places.bytes + bytes > room {
            let displaced = places.displace_one_for(address, bytes);
            displaced.or_else(|| places.end_a_turn_for(address))?;
        }
        places.issued += 1;
        let key = (address, places.issued);
        places.insert(key, bytes);
        let (audience, client) = (self.clone(), client.clone());
        Some(Place {
            audience,
            client,
            key,
            own_bytes,
        })
    }
}

impl Places {
    /// Takes the newest place of the address that holds the most, unless that would be unfair.
    fn displace_one_for(&mut self, newcomer: IpAddr, bytes: usize) -> Option<()> {
        let (&largest, &held) = self.by_address.iter().max_by_key(|(_, held)| **held)?;
        let (&key, &freed) = self.streams.range(..=(largest, u64::MAX)).next_back()?;
        let own = self.by_address.get(&newcomer).unwrap_or(&0) + bytes;
        // An address with one stream is left with nothing, so it gives way only to a far smaller one.
        self.remove((own <= (held - freed).max(held / 4)).then_some(key)?)
    }

    /// Takes a place by lot, if the newcomer may have a turn.
    fn end_a_turn_for(&mut self, newcomer: IpAddr) -> Option<()> {
        let now = Instant::now();
        let within = |time| self.ended.partition_point(|(at, _)| now - *at < time);
        let (this_second, lately) = (within(Duration::from_secs(1)), within(BETWEEN_TURNS));
        self.ended.truncate(lately);
        if self.by_address.contains_key(&newcomer)
            || now - *self.full_since.get_or_insert(now) < BEFORE_TURNS
            || this_second >= TURNS_A_SECOND
            || self.ended.iter().any(|(_, address)| *address == newcomer)
        {
            return None;
        }
        let lot = (RandomState::new().hash_one(now) as usize).checked_rem(self.streams.len())?;
        let key = *self.streams.keys().nth(lot)?;
        self.ended.push_front((now, key.0));
        self.remove(key)
    }

    fn insert(&mut self, key: (IpAddr, u64), bytes: usize) {
        self.streams.insert(key, bytes);
        *self.by_address.entry(key.0).or_default() += bytes;
        self.bytes += bytes;
    }

    fn remove(&mut self, key: (IpAddr, u64)) -> Option<()> {
        let bytes = self.streams.remove(&key)?;
        self.bytes -= bytes;
        if let left @ 1.. = self.by_address.remove(&key.0)? - bytes {
            self.by_address.insert(key.0, left);
        }
        Some(())
    }
}

/// One stream's place. Dropping it frees the place.
pub struct Place {
    audience: Arc<Audience>,
    client: Arc<OpenConnection>,
    key: (IpAddr, u64),
    /// The room that it has for lines which no other stream shares.
    pub own_bytes: usize,
}

impl Place {
    /// Brings the place's size up to date. Returns false if a newcomer has taken it.
    pub fn renew(&self) -> bool {
        let bytes = self.client.bytes_a_stream() + self.own_bytes;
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
            |of: usize| Vec::from_iter((0..1000).map_while(|_| audience.admit(&slots[of].0, 0)));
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
        let follow = |host, bytes| {
            let slot = table.admit([10, 0, 0, host].into());
            slot.0.update_slot(|it| it.http_bytes = bytes);
            Some((audience.admit(&slot.0, 0)?, slot))
        };
        let swollen = Vec::from_iter((0..100).map_while(|host| follow(host, 1014 << 10)));
        let readers = Vec::from_iter((100..110).map_while(|host| follow(host, 36 << 10)));
        let kept = swollen.iter().filter(|(place, _)| place.renew()).count();
        assert_eq!([swollen.len(), readers.len(), kept], [7, 10, 6]);
    }

    #[tokio::test(start_paused = true)]
    async fn more_addresses_than_places_take_turns_and_do_not_evict_each_other_for_ever() {
        let (table, audience) = (
            ConnectionTable::new(2000, 2 << 20),
            Arc::<Audience>::default(),
        );
        let follow = |host: u32| audience.admit(&table.admit(host.to_be_bytes().into()).0, 0);
        let come = |hosts: std::ops::Range<u32>| Vec::from_iter(hosts.filter_map(follow));
        let cut = |places: &[Place]| places.iter().filter(|place| !place.renew()).count();
        let mut places = come(0..600);
        assert_eq!([places.len(), cut(&places)], [448, 0]);

        tokio::time::advance(BEFORE_TURNS).await;
        places.extend(come(448..600));
        assert_eq!([places.len(), cut(&places)], [468, 20]);

        // Those that have a stream, or have just lost one, leave the next turn to a newcomer.
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(come(0..468).is_empty());
        places.extend(follow(1000));
        assert_eq!([places.len(), cut(&places)], [469, 21]);

        tokio::time::advance(BETWEEN_TURNS).await;
        assert_eq!(come(0..468).len(), 20);
    }

    // Open bug: journal/bugs/bounds/a-full-server-refuses-followers.md
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a follower was cut off")]
    async fn an_address_keeps_its_only_stream_however_long_the_server_is_full() {
        let table = ConnectionTable::new(2000, 2 << 20);
        let audience = Arc::<Audience>::default();
        let follow = |host: u32| audience.admit(&table.admit(host.to_be_bytes().into()).0, 0);
        let places = Vec::from_iter((0..600).map_while(follow));
        tokio::time::advance(BEFORE_TURNS).await;
        let _newcomer = follow(1000);
        assert!(places.iter().all(Place::renew), "a follower was cut off");
    }
}
