//! A smoothed estimate of the round trip to one peer, computed much as in TCP and QUIC (RFC 6298).

#[derive(Clone, Copy)]
pub(super) struct RoundTrip {
    /// This and `variation` are in eighths of a millisecond, so that small changes are not rounded
    /// away.
    smoothed: u64,
    variation: u64,
}

impl RoundTrip {
    pub fn new(sample_ms: u64) -> Self {
        Self {
            smoothed: 8 * sample_ms,
            variation: sample_ms,
        }
    }

    pub fn update(&mut self, sample_ms: u64) {
        // A sample under half of the estimate means that a slow spell has ended. The estimate is
        // halved at once, so that timeouts do not stay long.
        if 16 * sample_ms < self.smoothed {
            (self.smoothed, self.variation) = (self.smoothed / 2, self.variation / 2);
            return;
        }
        self.variation = (3 * self.variation + self.smoothed.abs_diff(8 * sample_ms)) / 4;
        self.smoothed = (7 * self.smoothed + 8 * sample_ms) / 8;
    }

    pub fn usual_ms(self) -> u64 {
        self.smoothed / 8
    }

    /// A time that nearly every round trip stays under.
    pub fn longest_ms(self) -> u64 {
        (self.smoothed + 4 * self.variation) / 8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_follows_a_sudden_rise_at_once_and_the_usual_follows_in_time() {
        let mut estimate = RoundTrip::new(200);
        estimate.update(6000);
        assert!(estimate.longest_ms() > 6000 && estimate.usual_ms() < 1000);
        (0..60).for_each(|_| estimate.update(6000));
        assert!(estimate.usual_ms() > 5950 && estimate.longest_ms() < 6100);
        (0..8).for_each(|_| estimate.update(200));
        assert!(estimate.longest_ms() < 800);
    }
}
