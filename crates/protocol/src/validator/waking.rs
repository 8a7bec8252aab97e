//! Tells a sleep of this machine from a wrong step of its wall clock.
//!
//! Either way the wall clock leaps ahead of the steady one. After a sleep the mesh's
//! [clock](crate::clock) is behind for a while, and votes that are long overdue would seem timely. So
//! nothing is packed from a leap until a quorum has answered later pings, and their clocks show together which it was.

use crate::clock::difference;
use crate::machine::Now;
use crate::timers::{DRIFT_MS, WRONG_CLOCK_MS};

#[derive(Default)]
pub(super) struct Waking {
    /// How far the wall clock was ahead of the steady one when we last looked.
    wall_ms: Option<i64>,
    pub leap: Option<Leap>,
    /// The steady time of the last leap. No reading of a clock from before it may be used.
    pub leapt_at: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Leap {
    /// The steady time at which we noticed it.
    at: u64,
    /// The time of day by the mesh's clock at that moment.
    unix_ms: u64,
}

impl Waking {
    /// Returns whether the wall clock has just leapt ahead of the mesh's, which shows `unix_ms`.
    pub fn look(&mut self, now: Now, unix_ms: u64) -> bool {
        let wall_ms = difference(now.unix_ms, now.steady_ms);
        let before_ms = self.wall_ms.replace(wall_ms).unwrap_or(wall_ms);
        let has_leapt = wall_ms.saturating_sub(before_ms) > DRIFT_MS as i64
            && now.unix_ms > unix_ms.saturating_add(WRONG_CLOCK_MS);
        if has_leapt {
            let at = now.steady_ms;
            (self.leap, self.leapt_at) = (Some(Leap { at, unix_ms }), at);
        }
        has_leapt
    }
}

impl Leap {
    /// Whether the mesh's clock, which now shows `unix_ms`, has followed the leap.
    pub fn was_sleep(self, now: Now, unix_ms: u64) -> bool {
        unix_ms.saturating_sub(self.unix_ms) > now.steady_ms - self.at + WRONG_CLOCK_MS
    }
}
