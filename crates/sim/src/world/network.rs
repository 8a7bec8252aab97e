//! The simulated links between validators, and their faults.
//!
//! A healthy link behaves like a real one: it loses nothing, keeps its order, has a limited
//! bandwidth, and closes its connection if its queue fills. In the storm it also loses, duplicates
//! and reorders packets. A real link does none of those, but the protocol must survive them.

use std::collections::VecDeque;

use tidemark_lab::links::RoundTrips;
use tidemark_protocol::{Channel, Packet};
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::dice::Dice;
use crate::scenario::{Blow, Harm, Scale, Scenario, Weather};

/// The most that a packet is delayed beyond the table of round trips.
const JITTER_MS: u64 = 4;
/// How long a link that has lost its connection waits before it calls again.
const RETRY_MS: u64 = 250;
const CHANNELS: [Channel; 2] = [Channel::Control, Channel::Bulk];

/// What a real link may hold, in bytes.
pub(super) struct Bounds {
    /// Waiting to be sent.
    pub queue: usize,
    /// Received, and waiting for the voting thread.
    pub credit: usize,
}

impl Bounds {
    pub fn of(channel: Channel) -> Self {
        match channel {
            Channel::Control => Self {
                queue: 4 << 20,
                credit: 256 << 10,
            },
            Channel::Bulk => Self {
                queue: 64 << 20,
                credit: 2 << 20,
            },
        }
    }
}

/// One direction of one connection: from whom, to whom, and on which channel.
pub(super) type SimRoute = (ValidatorId, ValidatorId, Channel);

/// A packet on its way.
#[derive(Clone)]
pub(super) struct Transit {
    pub from: ValidatorId,
    /// The era that it belongs to, and the sender's seat in it.
    pub era: u64,
    pub seat: ValidatorId,
    pub channel: Channel,
    pub packet: Packet,
    pub bytes: usize,
    pub sent_at: u64,
}

#[derive(Clone, Default)]
struct SimLink {
    /// Its usual delay in a drawn network, in percent of the longest.
    share: Option<u64>,
    /// When its last packet arrives.
    last_arrival: u64,
    /// The packets that it has yet to send in full: the microsecond of each one's end, and its
    /// size.
    queue: VecDeque<(u64, usize)>,
    queued_bytes: usize,
    /// When its present connection began, or will begin. What was sent earlier is lost.
    connected_at: u64,
}

pub(super) struct SimNetwork {
    dice: Dice,
    weather: Weather,
    /// The world's round trips, unless delays are drawn.
    table: Option<RoundTrips>,
    chokes: Vec<Blow>,
    calm_at: u64,
    size: usize,
    mbit_per_s: u64,
    links: Vec<SimLink>,
    /// For each link, the microsecond until which it is sending.
    busy_until: Vec<u64>,
    /// One side of each partition now in force.
    pub partitions: Vec<ValidatorSet>,
}

impl SimNetwork {
    pub fn new(scenario: &Scenario) -> Self {
        let chokes = scenario
            .blows
            .iter()
            .filter(|blow| matches!(blow.harm, Harm::Choke(_)));
        let world = || include_str!("../../../../data/world-rtt.csv").parse();
        let size = scenario.roles.len();
        let count = size * size * CHANNELS.len();

        Self {
            links: vec![SimLink::default(); count],
            busy_until: vec![0; count],
            table: (scenario.scale != Scale::Toy).then(|| world().expect("the table is sound")),
            weather: scenario.weather,
            chokes: chokes.cloned().collect(),
            calm_at: scenario.calm_at,
            mbit_per_s: scenario.mbit_per_s,
            partitions: Vec::new(),
            size,
            dice: Dice::new("network", scenario.seed),
        }
    }

    pub fn weather(&self, now: u64) -> Weather {
        if now < self.calm_at {
            self.weather
        } else {
            Weather::default()
        }
    }

    pub fn connects(&self, from: ValidatorId, to: ValidatorId) -> bool {
        self.partitions
            .iter()
            .all(|side| side.contains(from) == side.contains(to))
    }

    /// Whether the connection that was there at `sent_at` is there still.
    pub fn has_lasted(&self, route: SimRoute, sent_at: u64) -> bool {
        self.links[self.index(route)].connected_at <= sent_at
    }

    /// What distance alone adds to a delay.
    pub fn distance_ms(&self, from: ValidatorId, to: ValidatorId) -> u64 {
        let one_way = |table: &RoundTrips| table.one_way(from.index(), to.index()).as_millis();
        self.table.as_ref().map_or(0, one_way) as u64
    }

    /// Whether a link's queue can take more.
    pub fn has_room(&mut self, now: u64, route: SimRoute) -> bool {
        let index = self.index(route);
        let link = &mut self.links[index];
        while let Some((_, bytes)) = link.queue.pop_front_if(|(end_us, _)| *end_us / 1000 <= now) {
            link.queued_bytes -= bytes;
        }
        link.queued_bytes < Bounds::of(route.2).queue
    }

    /// Ends a connection, with all that it carries either way, and says when the next one begins.
    pub fn disconnect(&mut self, now: u64, (from, to, channel): SimRoute) -> u64 {
        // A handshake takes a round trip, and the first stream on it half of another.
        let connected_at = now + RETRY_MS + 3 * self.distance_ms(from, to);
        for index in [
            self.index((from, to, channel)),
            self.index((to, from, channel)),
        ] {
            let share = self.links[index].share;
            self.links[index] = SimLink {
                share,
                connected_at,
                ..SimLink::default()
            };
            self.busy_until[index] = 0;
        }
        connected_at
    }

    /// When a packet sent now arrives, if it does, and when it arrives again.
    pub fn arrivals(&mut self, now: u64, route: SimRoute, bytes: usize) -> [Option<u64>; 2] {
        let weather = self.weather(now);
        let Some(choked_ms) = self.choked_ms(now, route) else {
            return [None; 2];
        };
        if self.dice.percent(weather.loss) {
            return [None; 2];
        }
        let sent = self.transmit(now, route, bytes);
        let (index, distance_ms) = (self.index(route), self.distance_ms(route.0, route.1));
        let (link, dice) = (&mut self.links[index], &mut self.dice);
        let delay_ms = match self.table {
            Some(_) => distance_ms + dice.roll(0..=JITTER_MS),
            None => {
                let share = *link.share.get_or_insert_with(|| dice.roll(5..=80));
                weather.link_ms * (share + dice.roll(0..=20)) / 100
            }
        };
        // Cap the delay, so that packets from the storm do not keep arriving long into the calm.
        let latest = self.calm_at.max(sent) + distance_ms + Weather::default().link_ms;
        let last = (sent + delay_ms + choked_ms)
            .min(latest)
            .max(link.last_arrival);
        link.last_arrival = last;

        let straggle = |dice: &mut Dice| (last + dice.magnitude(weather.straggle_ms)).min(latest);
        let first = if dice.percent(weather.stragglers) {
            straggle(dice)
        } else {
            last
        };
        [
            Some(first),
            dice.percent(weather.duplicates).then(|| straggle(dice)),
        ]
    }

    /// Queues a packet, and returns when its last byte leaves. The busy links of a machine share
    /// its bandwidth equally. So each other busy link adds the packet's own transmission time
    /// again, or less if it finishes sooner. Traffic that begins later does not slow a packet that
    /// is already queued.
    fn transmit(&mut self, now: u64, route @ (from, to, _): SimRoute, bytes: usize) -> u64 {
        let (index, now_us) = (self.index(route), now * 1000);
        let alone_us = 8 * bytes as u64 / self.mbit_per_s;
        let overlap_us = |rival: SimRoute| match rival == route {
            true => 0,
            false => self.busy_until[self.index(rival)]
                .saturating_sub(now_us)
                .min(alone_us),
        };
        let (mut sending_us, mut receiving_us) = (0, 0);
        for peer in (0..self.size as u8).map(ValidatorId) {
            for channel in CHANNELS {
                sending_us += overlap_us((from, peer, channel));
                receiving_us += overlap_us((peer, to, channel));
            }
        }
        let end_us = self.busy_until[index].max(now_us) + alone_us + sending_us.max(receiving_us);
        self.busy_until[index] = end_us;
        self.links[index].queue.push_back((end_us, bytes));
        self.links[index].queued_bytes += bytes;
        end_us / 1000
    }

    /// What chokes add to a link's delay, or none if one of them cuts it.
    fn choked_ms(&self, now: u64, (from, to, channel): SimRoute) -> Option<u64> {
        let delay_ms = |blow: &Blow| match blow.harm {
            Harm::Choke(choke)
                if choke.from.contains(from)
                    && choke.to.contains(to)
                    && choke.channel.is_none_or(|choked| choked == channel) =>
            {
                choke.delay_ms
            }
            _ => Some(0),
        };
        let in_force = |blow: &&Blow| now < self.calm_at && blow.span.contains(&now);
        self.chokes.iter().filter(in_force).map(delay_ms).sum()
    }

    fn index(&self, (from, to, channel): SimRoute) -> usize {
        (from.index() * self.size + to.index()) * CHANNELS.len() + channel as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: usize = 1_000_000;

    fn route(to: u8, channel: Channel) -> SimRoute {
        (ValidatorId(0), ValidatorId(to), channel)
    }

    #[test]
    fn bytes_take_time_and_a_vote_does_not_wait_behind_them() {
        let mut network = SimNetwork::new(&Scenario::quiet(4, 0, 0));
        let ends = [1, 2, 3].map(|to| network.transmit(0, route(to, Channel::Bulk), MEGABYTE));
        assert_eq!(ends, [40, 80, 120]);
        assert_eq!(network.transmit(0, route(1, Channel::Control), 200), 0);
        assert_eq!(network.transmit(200, route(1, Channel::Control), 200), 200);
        assert_eq!(
            network.transmit(200, route(1, Channel::Bulk), MEGABYTE),
            240
        );
    }

    #[test]
    fn a_queue_fills_and_drains_and_a_new_connection_loses_what_the_old_one_carried() {
        let (mut network, bulk) = (
            SimNetwork::new(&Scenario::quiet(4, 0, 0)),
            route(1, Channel::Bulk),
        );
        (0..68).for_each(|_| _ = network.transmit(0, bulk, MEGABYTE));
        assert!(!network.has_room(39, bulk) && network.has_room(40, bulk));
        let connected_at = network.disconnect(50, bulk);
        assert!(!network.has_lasted(bulk, 0) && network.has_lasted(bulk, connected_at));
    }
}
