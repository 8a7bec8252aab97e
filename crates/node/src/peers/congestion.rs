//! Congestion control for the links to peers: CUBIC, changed to tolerate random packet loss, and
//! to suit traffic that comes in waves.
//!
//! CUBIC takes every lost packet as a sign of a full link, and slows down. But a long path also
//! loses packets at random. At 0.5% loss CUBIC settles at about 1 Mbit/s, which is less than a busy
//! lane needs. So the library's CUBIC is told of losses only while they exceed about 5% of the
//! bytes delivered. BBRv2 uses a similar threshold.
//!
//! CUBIC's window grows only as a full window is acknowledged, which is too late for a wave that
//! lasts a few round trips. So while a path is *calm*, with no sign of congestion, its window also
//! doubles in two other cases: after each round trip, until it is back at its first size, and at
//! once if we send as fast as it allows. journal/quic-window.md has the trials.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::Connection;
use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

use super::half_speed::to_quic;
use crate::timers::{SHORTEST_ROUND_TRIP, TRAFFIC_SAMPLE};

/// One lost byte is ignored for every this many bytes that are delivered.
const DELIVERED_PER_LOST: u64 = 20;
/// How many more packets than that may be lost by chance before CUBIC is told.
const CHANCE: u64 = 10;
/// The congestion window of a new connection. It holds the busiest lane's rush at the end of an
/// epoch. Packets are paced by the window, so a larger one would send each parcel in a burst that
/// overflows a narrow uplink.
const INITIAL_WINDOW: u64 = 512 << 10;
/// How far a wave may open the window before any of it is acknowledged. With 24 peers across the
/// world, that fills 1 Gbit/s.
const WAVE_WINDOW: u64 = 2 << 20;
/// A path is calm after this many round trips in which CUBIC was told of no loss.
const CALM_ROUNDS: u32 = 4;

/// Makes the controller of each new connection.
pub struct LossTolerantFactory;

impl ControllerFactory for LossTolerantFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(LossTolerant::new(now, mtu))
    }
}

/// How many of our bytes the peer has acknowledged. The library reports this only to the congestion
/// controller.
pub fn delivered(connection: &Connection) -> u64 {
    let controller = connection.congestion_state().into_any();
    controller
        .downcast::<LossTolerant>()
        .expect("every connection has this controller")
        .delivered
}

struct LossTolerant {
    cubic: Box<dyn Controller>,
    mtu: u16,
    /// Lost bytes that deliveries have not yet made up for.
    unforgiven: u64,
    delivered: u64,
    round_trip: Duration,
    round_began: Instant,
    rounds_until_calm: u32,
    sample_began: Instant,
    sent_in_sample: u64,
}

fn cubic(window: u64, now: Instant, mtu: u16) -> Box<dyn Controller> {
    let mut config = CubicConfig::default();
    config.initial_window(window);
    Arc::new(config).build(now, mtu)
}

impl LossTolerant {
    fn new(now: Instant, mtu: u16) -> Self {
        Self {
            cubic: cubic(INITIAL_WINDOW, now, mtu),
            mtu,
            unforgiven: 0,
            delivered: 0,
            round_trip: Duration::ZERO,
            round_began: now,
            rounds_until_calm: CALM_ROUNDS,
            sample_began: now,
            sent_in_sample: 0,
        }
    }

    fn double_if_calm(&mut self, now: Instant, limit: u64) {
        if self.rounds_until_calm == 0 && self.window() < limit {
            self.cubic = cubic(limit.min(2 * self.window()), now, self.mtu);
        }
    }

    fn forgive(&mut self, delivered: u64) {
        self.unforgiven = self
            .unforgiven
            .saturating_sub(delivered / DELIVERED_PER_LOST);
    }
}

impl Controller for LossTolerant {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        if now >= self.sample_began + to_quic(TRAFFIC_SAMPLE) {
            (self.sample_began, self.sent_in_sample) = (now, 0);
        }
        self.sent_in_sample += bytes;
        let samples = self.round_trip.div_duration_f64(to_quic(TRAFFIC_SAMPLE));
        let needed = (self.sent_in_sample as f64 * samples) as u64;
        if (INITIAL_WINDOW..needed).contains(&self.window()) {
            self.double_if_calm(now, WAVE_WINDOW);
        }
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.delivered += bytes;
        self.forgive(bytes);
        self.cubic.on_ack(now, sent, bytes, idle, rtt);
        self.round_trip = rtt.get();
        if now >= self.round_began + self.round_trip.max(to_quic(SHORTEST_ROUND_TRIP)) {
            self.round_began = now;
            self.rounds_until_calm = self.rounds_until_calm.saturating_sub(1);
            self.double_if_calm(now, INITIAL_WINDOW);
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, outage: bool, lost: u64) {
        self.unforgiven += lost;
        if outage {
            // An outage says nothing of how much the path carries, so start as a new connection
            // would.
            *self = Self {
                delivered: self.delivered,
                ..Self::new(now, self.mtu)
            };
        } else if self.unforgiven >= CHANCE * u64::from(self.mtu) {
            self.unforgiven = 0;
            (self.rounds_until_calm, self.round_began) = (CALM_ROUNDS, now);
            self.cubic.on_congestion_event(now, sent, false, lost);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self {
            cubic: self.cubic.clone_box(),
            ..*self
        })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const PACKET: u64 = 1400;

    /// The window after 10,000 packets, of which one in so many was lost.
    fn window_after_losing_one_in(period: u64) -> u64 {
        let start = Instant::now();
        let mut controller = LossTolerant::new(start, PACKET as u16);
        for packet in 1..=10_000 {
            let now = start + Duration::from_millis(packet);
            match packet % period {
                0 => controller.on_congestion_event(now, now, false, PACKET),
                _ => controller.forgive(PACKET),
            }
        }
        controller.window()
    }

    #[test]
    fn light_loss_is_ignored_and_heavy_loss_shrinks_the_window() {
        assert_eq!(window_after_losing_one_in(30), INITIAL_WINDOW);
        assert!(window_after_losing_one_in(10) < 10 * PACKET);
    }
}
