//! The mesh's clock: the time of day by which this validator closes epochs.
//!
//! Closing an epoch cannot be undone, and a wall clock can jump. So the time of day is the steady
//! (monotonic) clock plus an *offset*, and the offset changes only as far as the peers' wall clocks
//! confirm.
//!
//! Each heartbeat gives a [`Reading`], which is a lower and an upper bound on its sender's wall
//! clock. We take the (f+1)-th highest lower bound and the (f+1)-th lowest upper bound. At least
//! one correct clock supports each of those, so f wrong clocks cannot move either, and network
//! delay only widens them. We follow our own wall clock while it is between the two, and otherwise
//! the nearer bound.
//!
//! Heartbeats carry the raw wall clock, and not this corrected one. The steady clock stops while a
//! machine is suspended, so a mesh that was suspended overnight would otherwise agree that it is
//! still yesterday.

use tidemark_types::Committee;

use crate::machine::Now;
use crate::timers::{DRIFT_MS, WRONG_CLOCK_MS};

/// Bounds on one wall clock, each as an offset from our steady clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    pub least: i64,
    pub most: i64,
}

#[derive(Default)]
pub(crate) struct Clock {
    /// What we add to the steady clock to get the time of day. It is `None` until our clock has
    /// been compared with a quorum's.
    offset: Option<i64>,
    /// A large change of the offset that the readings have called for without a break, and the
    /// steady time at which they began to.
    proposed: Option<(i64, u64)>,
    /// Whether the last comparison had a quorum of readings.
    had_quorum: bool,
}

impl Clock {
    /// Whether the clock has been compared with the peers'. Until then the validator must not close
    /// an epoch.
    pub fn is_set(&self) -> bool {
        self.offset.is_some()
    }

    pub fn unix_ms(&self, now: Now) -> u64 {
        self.offset.map_or(now.unix_ms, |offset| {
            now.steady_ms.saturating_add_signed(offset)
        })
    }

    /// Whether the last comparison leaves it open that this clock is far behind, as after the whole mesh was
    /// suspended. It had too few readings, or they have not yet said so for long enough to move the clock.
    pub fn may_be_behind(&self) -> bool {
        !self.had_quorum || (self.proposed).is_some_and(|(step, _)| step > WRONG_CLOCK_MS as i64)
    }

    /// How far this clock is ahead of our wall clock.
    pub fn correction_ms(&self, now: Now) -> i64 {
        difference(self.unix_ms(now), now.unix_ms)
    }

    /// Compares the clock with fresh readings of the peers' wall clocks, and adjusts the offset.
    ///
    /// A reading stays fresh for up to `fresh_ms`. So several clocks that were each wrong for a
    /// moment, one after another, can seem for that long to be wrong together. A large change is
    /// therefore made only after the readings have called for it for longer than that.
    pub fn compare(&mut self, now: Now, committee: Committee, peers: &[Reading], fresh_ms: u64) {
        let wall = difference(now.unix_ms, now.steady_ms);
        let bounds = bounds(committee, peers, wall);
        self.had_quorum = bounds.is_some();
        let Some((low, high)) = bounds else {
            self.proposed = None;
            return;
        };
        let Some(offset) = self.offset else {
            self.offset = Some(wall.clamp(low, high));
            return;
        };
        // Wide bounds may still contain our wall clock after it has jumped. So we follow a jump
        // only if it takes us nearer to the middle of the bounds.
        let middle = low.midpoint(high);
        let follow =
            wall.abs_diff(offset) <= DRIFT_MS || wall.abs_diff(middle) < offset.abs_diff(middle);
        let step = if follow { wall } else { offset }
            .clamp(low, high)
            .saturating_sub(offset);

        let (step, since) = match self.proposed.take() {
            Some((earlier, since))
                if step.unsigned_abs() > DRIFT_MS && earlier.signum() == step.signum() =>
            {
                (
                    std::cmp::min_by_key(earlier, step, |step| step.unsigned_abs()),
                    since,
                )
            }
            _ => (step, now.steady_ms),
        };
        if step.unsigned_abs() <= DRIFT_MS || now.steady_ms > since + fresh_ms {
            self.offset = Some(offset.saturating_add(step));
        } else {
            self.proposed = Some((step, since));
        }
    }
}

/// The lowest and highest offsets that a correct clock supports. Returns `None` unless the readings
/// and our own wall clock make a quorum.
fn bounds(committee: Committee, peers: &[Reading], wall: i64) -> Option<(i64, i64)> {
    let readings = peers.iter().map(|reading| (reading.least, reading.most));
    let (mut least, mut most): (Vec<_>, Vec<_>) = readings.chain([(wall, wall)]).unzip();
    if least.len() < committee.quorum() {
        return None;
    }
    least.sort_unstable_by(|a, b| b.cmp(a));
    most.sort_unstable();
    // The two bounds cross if correct clocks differ by more than the network delay between them.
    let (least, most) = (least[committee.faults()], most[committee.faults()]);
    Some((least.min(most), least.max(most)))
}

/// `a - b`, saturating instead of overflowing, since a peer may send any time at all.
pub(crate) fn difference(a: u64, b: u64) -> i64 {
    a.checked_signed_diff(b)
        .unwrap_or(if a > b { i64::MAX } else { i64::MIN })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The true time of day when the steady clock started.
    const START: i64 = 1_800_000_000_000;
    const DAY: i64 = 86_400_000;

    #[derive(Default)]
    struct Scene {
        clock: Clock,
        steady_ms: u64,
    }

    impl Scene {
        /// Runs for `ms`, with our wall clock `ours` ahead of the true time, and the first
        /// `stepped` of our 24 peers' wall clocks `theirs` ahead. Returns how far ahead our
        /// corrected clock then is.
        fn run(&mut self, ms: u64, ours: i64, stepped: usize, theirs: i64) -> i64 {
            let lead = |peer| START + if peer < stepped { theirs } else { 0 };
            let reading = |peer| Reading {
                least: lead(peer) - 50,
                most: lead(peer) + 50,
            };
            let readings: Vec<_> = (0..24).map(reading).collect();
            let mut error = 0;
            for _ in 0..ms / 250 {
                self.steady_ms += 250;
                let unix_ms = self.steady_ms.saturating_add_signed(START + ours);
                let now = Now {
                    unix_ms,
                    steady_ms: self.steady_ms,
                };
                self.clock
                    .compare(now, Committee::new(25).unwrap(), &readings, 1500);
                error = self.clock.correction_ms(now) + ours;
            }
            error
        }
    }

    #[test]
    fn eight_clocks_stepped_by_any_amount_move_nobody_even_if_ours_is_one() {
        for step in [300, 2000, DAY, -300, -2000, -DAY] {
            let mut scene = Scene::default();
            scene.run(1000, 0, 0, 0);
            assert_eq!(scene.run(250, step, 7, step), 0);
            assert_eq!(scene.run(60_000, step, 7, step), 0);
            assert_eq!(scene.run(60_000, 0, 8, step), 0);
        }
    }

    #[test]
    fn two_groups_that_seem_stepped_together_until_old_readings_expire_move_nobody() {
        let mut scene = Scene::default();
        scene.run(1000, 0, 0, 0);
        assert!(scene.run(1500, 0, 16, DAY) <= 50);
        assert_eq!(scene.run(5000, 0, 8, DAY), 0);
    }

    #[test]
    fn a_validator_that_starts_with_a_wrong_clock_takes_its_peers_time_at_once() {
        assert_eq!(Scene::default().run(250, DAY, 0, 0), 50);
    }

    #[test]
    fn a_mesh_that_was_suspended_moves_on_to_the_present() {
        let mut scene = Scene::default();
        scene.run(1000, 0, 0, 0);
        assert_eq!(scene.run(2000, DAY, 24, DAY), DAY);
    }

    #[test]
    fn the_clock_is_not_set_by_fewer_than_a_quorum() {
        let (mut clock, now) = (
            Clock::default(),
            Now {
                unix_ms: 0,
                steady_ms: 0,
            },
        );
        clock.compare(
            now,
            Committee::new(25).unwrap(),
            &[Reading { least: 0, most: 0 }; 15],
            0,
        );
        assert!(!clock.is_set());
    }
}
