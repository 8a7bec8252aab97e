//! Finds how fast a server may send without filling the queue in front of its uplink.
//!
//! Nobody states the link's rate. A queue there lengthens the round trip to every peer, so the rate
//! falls when they all grow, and rises while it is what holds replies back. See journal/uplink.md.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use crate::timers::{LONGEST_BURST, LONGEST_DEBT, PACE_STEP, SHORT_QUEUE};

/// Bytes a second. A server begins a little below 200 Mbit/s.
const FIRST_RATE: f64 = 180e6 / 8.0;
/// Round trips also grow when processors are full, which must not stop the readers.
pub(crate) const LEAST_RATE: f64 = 80e6 / 8.0;
/// Nor may it slow receipts and outcomes below the 200 Mbit/s that validators should have, less the
/// headers that we do not count.
pub(crate) const RATED: f64 = 190e6 / 8.0;
/// The rate rises by one of these factors at each step. It is gentle near the *ceiling*, which is the rate
/// that last met a queue. What overshoots is sent again and again, so even the other is small.
const GENTLE_RISE: f64 = 1.01;
const STEEP_RISE: f64 = 1.05;
const NEAR_THE_CEILING: Range<f64> = 0.75..1.15;
const RISE_AFTER_A_PAUSE: f64 = 1.1;

/// A token bucket that everything which is sent draws on, and the control of its rate.
pub(crate) struct Pace {
    rate: f64,
    least_rate: f64,
    /// How many bytes may be sent now.
    credit: f64,
    /// When the credit was brought up to date, and how much had been sent in all by then.
    counted: (Instant, u64),
    step: Step,
    ceiling: f64,
    /// Whether the last step that changed the rate lowered it.
    has_fallen: bool,
}

struct Step {
    began: Instant,
    sent_before: u64,
    /// How much of what was sent had asked for room.
    paced_bytes: u64,
    has_held_back: bool,
    /// Whether the rate has just fallen, which the round trips do not show yet.
    is_draining: bool,
}

impl Step {
    fn new(began: Instant, sent_before: u64, is_draining: bool) -> Self {
        Self {
            began,
            sent_before,
            paced_bytes: 0,
            has_held_back: false,
            is_draining,
        }
    }
}

impl Pace {
    pub fn new(now: Instant, least_rate: f64) -> Self {
        Self {
            rate: FIRST_RATE.max(least_rate),
            least_rate,
            credit: FIRST_RATE * LONGEST_BURST.as_secs_f64(),
            counted: (now, 0),
            step: Step::new(now, 0, false),
            ceiling: FIRST_RATE / 0.9,
            has_fallen: false,
        }
    }

    /// How many bytes pass in this time, or in the longest that can be owed.
    pub fn bytes_in(&self, time: Duration) -> f64 {
        self.rate * time.min(LONGEST_DEBT).as_secs_f64()
    }

    /// How many more bytes may be sent now, given all that has been `sent`, and the length of the queue.
    pub fn room(&mut self, now: Instant, sent: u64, queue: Duration) -> f64 {
        let (then, sent_before) = std::mem::replace(&mut self.counted, (now, sent));
        let earned = self.rate * (now - then).as_secs_f64() - (sent - sent_before) as f64;
        let [most, debt] = [LONGEST_BURST, LONGEST_DEBT].map(|it| self.rate * it.as_secs_f64());
        self.credit = (self.credit + earned).clamp(-debt, most);
        if now - self.step.began >= PACE_STEP {
            self.end_step(now, sent, queue);
        }
        self.step.has_held_back |= self.credit <= 0.0;
        self.credit
    }

    /// Records that so many bytes, which had asked for room, are about to be sent.
    pub fn let_pass(&mut self, bytes: u64) {
        self.step.paced_bytes += bytes;
    }

    fn end_step(&mut self, now: Instant, sent: u64, queue: Duration) {
        let step = std::mem::replace(&mut self.step, Step::new(now, sent, false));
        if now - step.began > 2 * PACE_STEP {
            // Batches come too seldom to undo by steps a fall that busy processors caused.
            self.rate = self
                .rate
                .max(FIRST_RATE.min(self.rate * RISE_AFTER_A_PAUSE));
            return;
        }
        // A wave of votes can fill the link by itself, and the rate then has nothing to do with the queue.
        let is_crowded_out = 4 * step.paced_bytes < sent - step.sent_before;
        if !step.has_held_back || step.is_draining || is_crowded_out {
            return;
        }
        let had_fallen = std::mem::replace(&mut self.has_fallen, queue > SHORT_QUEUE);
        if self.has_fallen {
            // One queue may take several falls to drain.
            if !had_fallen {
                self.ceiling = self.rate;
            }
            let fall = 1.0 / (1.0 + 2.0 * queue.div_duration_f64(PACE_STEP));
            self.rate = self.least_rate.max(self.rate * fall.clamp(0.6, 0.9));
            self.step.is_draining = true;
        } else if NEAR_THE_CEILING.contains(&(self.rate / self.ceiling)) {
            self.rate *= GENTLE_RISE;
        } else {
            self.rate *= STEEP_RISE;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A link with a queue of up to 100 ms, whose length is reported as smoothed round trips are. What does
    /// not fit is sent again.
    struct Link {
        pace: Pace,
        now: Instant,
        sent: u64,
        queued: f64,
        delays: VecDeque<f64>,
        reported: Duration,
    }

    impl Link {
        fn new() -> Self {
            Self {
                pace: Pace::new(Instant::now(), LEAST_RATE),
                now: Instant::now(),
                sent: 0,
                queued: 0.0,
                delays: [0.0; 500].into(),
                reported: Duration::ZERO,
            }
        }

        /// Plays some seconds in which readers take all that they may, beside urgent traffic. Returns the
        /// readers' Mbit/s, and the longest queue in ms.
        fn play(&mut self, seconds: u64, link_mbit: u64, urgent_mbit: u64) -> (u64, u64) {
            let (mut read, mut longest, bytes_a_ms) = (0, 0.0, link_mbit as f64 * 125.0);
            for ms in 0..1000 * seconds {
                self.now += Duration::from_millis(1);
                let before = self.sent;
                self.sent += urgent_mbit * 125;
                while self.pace.room(self.now, self.sent, self.reported) > 0.0 {
                    self.pace.let_pass(16_000);
                    (self.sent, read) = (self.sent + 16_000, read + 16_000);
                }
                self.queued += (self.sent - before) as f64 - bytes_a_ms;
                self.queued = self.queued.max(0.0);
                longest = f64::max(longest, self.queued / bytes_a_ms);
                self.delays.pop_front();
                self.delays.push_back(100_f64.min(self.queued / bytes_a_ms));
                if ms % 400 == 0 {
                    let late = self.delays.iter().take(400).sum::<f64>() / 400.0;
                    self.reported = Duration::from_secs_f64(late / 1000.0);
                }
            }
            (read / seconds / 125_000, longest as u64)
        }
    }

    #[test]
    fn readers_get_most_of_any_link_and_leave_its_queue_short() {
        for link_mbit in [100, 200, 1000, 10_000] {
            let mut link = Link::new();
            link.play(60, link_mbit, 10);
            let (read, longest_ms) = link.play(60, link_mbit, 10);
            assert!(read > link_mbit * 7 / 10, "{read} of {link_mbit}");
            assert!(longest_ms < 70, "{longest_ms} ms at {link_mbit}");
        }
    }

    #[test]
    fn the_first_readers_do_not_overflow_a_link_of_200_mbit() {
        assert!(Link::new().play(60, 200, 10).1 < 70);
    }

    #[test]
    fn they_give_way_at_once_to_a_wave_of_urgent_traffic() {
        let mut link = Link::new();
        link.play(20, 200, 10);
        let (read, longest_ms) = link.play(2, 200, 150);
        assert!(read < 60 && longest_ms < 80, "{read}, {longest_ms} ms");
    }

    #[test]
    fn a_wave_that_fills_the_link_by_itself_does_not_slow_the_outcomes_after_it() {
        let mut link = Link::new();
        link.play(5, 200, 300);
        assert_eq!(link.pace.rate, FIRST_RATE);
    }

    #[test]
    fn the_rate_follows_a_link_that_changes() {
        let mut link = Link::new();
        link.play(40, 1000, 10);
        link.play(120, 100, 10);
        assert!(link.play(10, 100, 10).1 < 80);
        link.play(40, 1000, 10);
        assert!(link.play(10, 1000, 10).0 > 700);
    }
}
