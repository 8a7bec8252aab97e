//! The rule for a path that makes no progress: change something, and the cheapest thing first.
//!
//! 1. Hand the kernel single packets, and not *runs* of them for it to cut apart (segmentation
//!    offload), which some drivers lose in silence. This costs only processor time.
//! 2. Replace the connection by one from a new port, to the peer's next address. Routers, NATs and
//!    firewalls then see a flow that they know nothing of. This costs the messages under way.
//!
//! A link that has no connection goes straight to the second. Each link has its own [`Remedies`], so
//! a peer that feigns trouble changes only its own. See journal/paths.md.

use std::time::Duration;

use crate::timers::{
    FIRST_NEW_PORT, LONGEST_NEW_PORT, LONGEST_REMEDY, LOSS_SAMPLE, MOVE_AFTER, SINGLY_AFTER,
    SINGLY_FOR, STEADY_AFTER,
};

/// Fewer lost packets than this say nothing about a path.
const TELLING_LOSSES: u64 = 8;
/// A path is failing if it loses one packet in this many. Congestion control keeps a path that is
/// merely full at about one in twenty.
const SENT_PER_LOST: u64 = 6;
/// It is also failing if it falls silent this often, without a steady time between.
const TELLING_SILENCES: u32 = 3;

/// Counts of our packets on one link.
#[derive(Clone, Copy, Default)]
pub struct Packets {
    pub sent: u64,
    /// How many of those were sent in runs.
    pub in_runs: u64,
    pub lost: u64,
}

/// What one link does about its path. It outlasts connections, and its times are the link's age.
#[derive(Default)]
pub struct Remedies {
    sample: Packets,
    sample_began: Duration,
    lossy_since: Option<Duration>,
    silences: u32,
    last_silence: Duration,
    singly_until: Duration,
    singly_for: Duration,
    wants_to_move: bool,
    moves: u32,
    last_move: Duration,
}

impl Remedies {
    pub fn sends_singly(&self, now: Duration) -> bool {
        now < self.singly_until
    }

    /// Whether the connection is to be replaced by one from a new port.
    pub fn wants_to_move(&self) -> bool {
        self.wants_to_move
    }

    /// Whether the path has lost too much for more than a moment.
    pub fn is_lossy(&self) -> bool {
        self.has_been_lossy_for(SINGLY_AFTER)
    }

    /// Takes in what a live connection has sent and lost since this was last called.
    pub fn on_packets(&mut self, now: Duration, packets: Packets) {
        self.sample.sent += packets.sent;
        self.sample.in_runs += packets.in_runs;
        self.sample.lost += packets.lost;
        let is_telling = self.sample.lost >= TELLING_LOSSES;
        if !is_telling && now < self.sample_began + LOSS_SAMPLE {
            return;
        }
        let Packets {
            sent,
            in_runs,
            lost,
        } = std::mem::take(&mut self.sample);
        self.sample_began = now;
        if is_telling && lost * SENT_PER_LOST >= sent {
            self.lossy_since.get_or_insert(now);
        } else {
            self.lossy_since = None;
        }
        let runs_explain_it = is_telling && (in_runs / 2..=2 * in_runs).contains(&lost);
        if runs_explain_it || self.is_lossy() {
            self.send_singly(now);
        }
        self.wants_to_move = self.has_been_lossy_for(MOVE_AFTER) && self.may_move(now);
    }

    /// Notes that a live connection has fallen silent. Some paths let each handshake through, and
    /// little after it.
    pub fn on_silence(&mut self, now: Duration) {
        if now >= self.last_silence + STEADY_AFTER {
            self.silences = 0;
        }
        (self.silences, self.last_silence) = (self.silences.saturating_add(1), now);
        if self.silences >= TELLING_SILENCES {
            self.send_singly(now);
            self.wants_to_move = self.may_move(now);
        }
    }

    /// Notes that the link has a connection between other ports or addresses than before.
    pub fn on_moved(&mut self, now: Duration) {
        if now >= self.last_move + 2 * LONGEST_REMEDY {
            self.moves = 0;
        }
        if std::mem::take(&mut self.wants_to_move) {
            (self.moves, self.last_move) = (self.moves.saturating_add(1), now);
        }
        (self.lossy_since, self.silences) = (None, 0);
    }

    fn has_been_lossy_for(&self, time: Duration) -> bool {
        (self.lossy_since).is_some_and(|since| self.sample_began >= since + time)
    }

    /// Where every path is bad, moving only loses messages, so it becomes ever rarer.
    fn may_move(&self, now: Duration) -> bool {
        now >= self.last_move + doubled(MOVE_AFTER / 2, self.moves, LONGEST_REMEDY)
    }

    /// Runs are tried again later, since a full path can look the same. Each relapse lengthens that.
    fn send_singly(&mut self, now: Duration) {
        if self.sends_singly(now) {
            return;
        }
        let is_relapse = now < self.singly_until + STEADY_AFTER;
        let time = 4 * self.singly_for * is_relapse.into();
        self.singly_for = time.clamp(SINGLY_FOR, LONGEST_REMEDY);
        self.singly_until = now + self.singly_for;
    }
}

/// The pause before a link without a connection tries a new port, after this many have failed.
/// `chance` is between 0 and 1, and keeps the links of a mesh from all trying at once.
pub fn pause_before_new_port(failures: u32, chance: f64) -> Duration {
    doubled(FIRST_NEW_PORT, failures / 2, LONGEST_NEW_PORT).mul_f64(0.75 + chance / 2.0)
}

fn doubled(first: Duration, times: u32, longest: Duration) -> Duration {
    longest.min(first.saturating_mul(2_u32.saturating_pow(times)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timers::LINK_CHECK;

    const HOUR: Duration = Duration::from_hours(1);

    /// Plays an hour in which each beat sends 100 packets, 60 of them in runs if it may. `lost` says
    /// how many are lost, given those in runs and the moves so far. Returns the times of the moves,
    /// and the time for which runs were sent.
    fn play(lost: impl Fn(u64, usize) -> u64) -> (Vec<Duration>, Duration) {
        let (mut remedies, mut moves) = (Remedies::default(), Vec::new());
        let (mut now, mut with_runs) = (Duration::ZERO, Duration::ZERO);
        while now < HOUR {
            let has_runs = !remedies.sends_singly(now);
            (now, with_runs) = (now + LINK_CHECK, with_runs + LINK_CHECK * has_runs.into());
            let (sent, in_runs) = (100, 60 * u64::from(has_runs));
            let lost = lost(in_runs, moves.len());
            remedies.on_packets(
                now,
                Packets {
                    sent,
                    in_runs,
                    lost,
                },
            );
            if remedies.wants_to_move() {
                remedies.on_moved(now);
                moves.push(now);
            }
        }
        (moves, with_runs)
    }

    #[test]
    fn a_path_that_is_sound_or_merely_full_is_left_alone() {
        for lost in [0, 2, 10] {
            assert_eq!(play(|_, _| lost), (vec![], HOUR));
        }
    }

    #[test]
    fn a_path_that_loses_runs_is_seldom_sent_any_and_keeps_its_connection() {
        let (moves, with_runs) = play(|in_runs, _| in_runs);
        assert!(moves.is_empty() && with_runs < Duration::from_secs(5));
    }

    #[test]
    fn a_lossy_path_is_left_for_another_on_which_runs_are_sent_again() {
        let (moves, with_runs) = play(|_, moves| if moves < 3 { 25 } else { 0 });
        assert!(moves.len() == 3 && moves[2] < Duration::from_secs(24));
        assert!(with_runs > HOUR - Duration::from_mins(2));
    }

    #[test]
    fn where_no_path_is_better_a_link_seldom_moves() {
        assert!((5..20).contains(&play(|_, _| 50).0.len()));
    }

    #[test]
    fn a_path_that_keeps_falling_silent_is_left_but_not_one_that_seldom_does() {
        for (between, is_left) in [(STEADY_AFTER / 4, true), (STEADY_AFTER, false)] {
            let mut remedies = Remedies::default();
            (1..=3).for_each(|count| remedies.on_silence(count * between));
            assert_eq!(remedies.wants_to_move(), is_left);
        }
    }

    #[test]
    fn new_ports_are_tried_ever_more_seldom_but_in_each_usual_epoch() {
        assert!(pause_before_new_port(0, 1.0) < pause_before_new_port(4, 0.0));
        assert!(pause_before_new_port(u32::MAX, 1.0) < Duration::from_secs(9));
    }
}
