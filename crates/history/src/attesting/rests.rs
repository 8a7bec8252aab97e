//! Slows the search for old attestations that nobody gives. It never ends, since a share may come back.

use std::time::{Duration, Instant};

use crate::timers::LONGEST_GATHERING_REST;

/// A rest lasts one part in this many of the time for which the search has been in vain.
const PARTS: u32 = 4;

/// The rests between a [sweep's](super::sweep) laps of the older epochs.
#[derive(Clone, Copy, Default)]
pub struct Rests {
    in_vain_since: Option<Instant>,
    has_asked_in_this_lap: bool,
}

impl Rests {
    pub fn note_asked(&mut self, now: Instant, has_gained: bool) {
        self.has_asked_in_this_lap = true;
        self.in_vain_since = self.in_vain_since.or(Some(now)).filter(|_| !has_gained);
    }

    /// How long to rest after a lap that ends now.
    pub fn after_lap(&mut self, now: Instant) -> Duration {
        let has_asked = std::mem::take(&mut self.has_asked_in_this_lap);
        self.in_vain_since.take_if(|_| !has_asked);
        LONGEST_GATHERING_REST.min((now - self.in_vain_since.unwrap_or(now)) / PARTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timers::SWEEP_PAUSE;

    #[test]
    fn what_nobody_gives_is_asked_for_ever_more_seldom_until_something_comes() {
        let (start, mut rests) = (Instant::now(), Rests::default());
        let (mut now, mut laps) = (start, 0);
        while now < start + Duration::from_hours(24) {
            rests.note_asked(now, false);
            (now, laps) = (now + SWEEP_PAUSE + rests.after_lap(now), laps + 1);
        }
        assert!((96..130).contains(&laps), "{laps}");
        rests.note_asked(now, true);
        assert_eq!(rests.after_lap(now), Duration::ZERO);
    }
}
