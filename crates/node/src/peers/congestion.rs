//! How much may be on its way to one peer.
//!
//! CUBIC takes every lost packet for a sign of a full link, and slows down. But a long path also
//! loses packets at random, and at 0.5% CUBIC settles at about 1 Mbit/s, less than a busy lane needs.
//! So the library's CUBIC is told of losses only while they exceed what a path with room to spare
//! might lose. BBR's second version draws the same kind of line.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn::Connection;
use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

/// One lost byte is forgiven for this many that arrive.
const DELIVERED_PER_LOST: u64 = 20;
/// How far losses may run ahead of that by chance: about ten packets.
const CHANCE: u64 = 14_000;
/// A window grows only while it is full, so a rush would meet a small one and wait several round
/// trips for it to open. This one holds the busiest lane's last moment of an epoch.
const INITIAL_WINDOW: u64 = 512 << 10;

/// Makes the controller of each new connection.
pub struct LossTolerantFactory;

impl ControllerFactory for LossTolerantFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(LossTolerant::new(now, mtu))
    }
}

/// How many of our bytes the peer has acknowledged. Only the controller is told this.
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
}

impl LossTolerant {
    fn new(now: Instant, mtu: u16) -> Self {
        let mut config = CubicConfig::default();
        config.initial_window(INITIAL_WINDOW);
        Self {
            cubic: Arc::new(config).build(now, mtu),
            mtu,
            unforgiven: 0,
            delivered: 0,
        }
    }

    fn forgive(&mut self, delivered: u64) {
        self.unforgiven = self
            .unforgiven
            .saturating_sub(delivered / DELIVERED_PER_LOST);
    }
}

impl Controller for LossTolerant {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.delivered += bytes;
        self.forgive(bytes);
        self.cubic.on_ack(now, sent, bytes, idle, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, outage: bool, lost: u64) {
        self.unforgiven += lost;
        // With nothing lost, it is a router that has marked our packets to say that it is full.
        let marked = lost == 0;
        if outage {
            // An outage says nothing of how much the path carries, so start as a new connection would.
            *self = Self {
                delivered: self.delivered,
                ..Self::new(now, self.mtu)
            };
        } else if marked || self.unforgiven > CHANCE {
            self.unforgiven = 0;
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
        self.cubic.initial_window()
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
