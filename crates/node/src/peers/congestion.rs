//! Congestion control for the links to peers: CUBIC, changed to tolerate random packet loss.
//!
//! CUBIC takes every lost packet as a sign of a full link, and slows down. But a long path also
//! loses packets at random. At 0.5% loss CUBIC settles at about 1 Mbit/s, which is less than a busy
//! lane needs. So the library's CUBIC is told of losses only while they exceed about 5% of the
//! bytes delivered. BBRv2 uses a similar threshold.
//!
//! CUBIC's window also grows only while it is full, and then slowly. Our traffic comes in waves, so
//! a spell of loss would slow the waves of the next minute. So once the losses have stopped, the
//! window returns to its first size, whether or not it is in use. See journal/quic-window.md.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::Connection;
use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

use super::half_speed::to_quic;

/// One lost byte is ignored for every this many bytes that are delivered.
const DELIVERED_PER_LOST: u64 = 20;
/// How many more bytes than that may be lost by chance before CUBIC is told. It is about ten
/// packets.
const CHANCE: u64 = 14_000;
/// The congestion window of a new connection. A window grows only while it is full, so with a small
/// one, a rush of submissions would wait several round trips for it to grow. This size holds the
/// busiest lane's rush at the end of an epoch.
const INITIAL_WINDOW: u64 = 512 << 10;
/// After this many round trips with no congestion, a window that has shrunk begins to grow back.
const CALM_ROUNDS: u32 = 4;
/// A round counts as at least this long, so that it has a few parcels in it.
const SHORTEST_ROUND: Duration = Duration::from_millis(100);

pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
} // TRIAL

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
    /// When the present round trip began, and how many have passed since CUBIC was told of a loss.
    round_began: Instant,
    calm_rounds: u32,
    rtt: Duration,
    beat_began: Instant,
    sent: u64,
}

fn cubic(window: u64, now: Instant, mtu: u16) -> Box<dyn Controller> {
    let mut config = CubicConfig::default();
    config.initial_window(window);
    Arc::new(config).build(now, mtu)
}

impl LossTolerant {
    fn new(now: Instant, mtu: u16) -> Self {
        Self {
            cubic: cubic(knob("WIN", INITIAL_WINDOW >> 10) << 10, now, mtu),
            mtu,
            unforgiven: 0,
            delivered: 0,
            round_began: now,
            calm_rounds: 0,
            rtt: Duration::ZERO,
            beat_began: now,
            sent: 0,
        }
    }

    /// Ends a round trip. If the path has been calm for long enough, one cut of the window is undone.
    fn end_round(&mut self, now: Instant) {
        self.round_began = now;
        self.calm_rounds = self.calm_rounds.saturating_add(1);
        let (window, first) = (
            self.window(),
            self.initial_window()
                .max(knob("RATE", 0) * 2 * self.rtt.as_millis() as u64),
        );
        if self.calm_rounds >= knob("CALM", 4) as u32 && window < first {
            self.cubic = cubic(first.min(2 * window), now, self.mtu);
            // A new CUBIC would double a full window in the next round trip. This cut stops that,
            // and leaves the window at 1.4 times what it was.
            if 2 * window < first && knob("CUT", 1) == 1 {
                self.cubic.on_congestion_event(now, now, false, 0);
            }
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
        let beat = to_quic(Duration::from_millis(40));
        if now >= self.beat_began + beat {
            (self.beat_began, self.sent) = (now, 0);
        }
        self.sent += bytes;
        let window = self.window();
        if self.sent as f64 * self.rtt.div_duration_f64(beat) > window as f64
            && self.calm_rounds >= CALM_ROUNDS
            && window >= knob("FROM", 0) << 10
            && window < knob("RAMP", 0) << 10
        {
            self.cubic = cubic((2 * window).min(knob("RAMP", 0) << 10), now, self.mtu);
        }
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.delivered += bytes;
        self.rtt = rtt.get();
        self.forgive(bytes);
        self.cubic.on_ack(now, sent, bytes, idle, rtt);
        if now >= self.round_began + rtt.get().max(to_quic(SHORTEST_ROUND)) {
            self.end_round(now);
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, outage: bool, lost: u64) {
        self.unforgiven += lost;
        // An event with nothing lost means that a router has marked our packets as congested (ECN).
        let marked = lost == 0;
        if outage {
            // An outage says nothing of how much the path carries, so start as a new connection
            // would.
            *self = Self {
                delivered: self.delivered,
                ..Self::new(now, self.mtu)
            };
        } else if marked || self.unforgiven > CHANCE {
            (self.unforgiven, self.calm_rounds, self.round_began) = (0, 0, now);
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
