//! Decides how long a reply may take.
//!
//! On a slow link an honest download takes minutes, so its time limit must follow its progress. But a
//! liar can make a little progress for ever, so the progress must be worth the wait, and a reply earns time only
//! for as many bytes as an honest one can have.

use std::time::Duration;

use tokio::time::Instant;

use crate::timers::{LONGEST_DOWNLOAD, TIMEOUT};

/// The slowest rate that counts as progress: about 250 kbit/s.
const LEAST_BYTES_A_SECOND: u32 = 32 << 10;
/// So many bytes earn time while nothing shows how long the reply should be. That is 96 s.
pub(super) const USUAL_BYTES: usize = 3 << 20;

/// The time limit of one reply.
pub(super) struct Pace {
    pub deadline: Instant,
    /// When the request was sent, if progress earns it more time.
    earning_since: Option<Instant>,
    /// No more bytes than this earn time.
    pub expected_bytes: usize,
}

impl Pace {
    /// The whole reply must come in this time. This is for a short reply, and for a caller that
    /// would ask no other server meanwhile, although it could.
    pub fn fixed(time: Duration) -> Self {
        Self {
            deadline: Instant::now() + time,
            earning_since: None,
            expected_bytes: USUAL_BYTES,
        }
    }

    /// The reply has this time, and more for as long as it keeps coming.
    pub fn while_it_flows(time: Duration) -> Self {
        Self {
            earning_since: Some(Instant::now()),
            ..Self::fixed(time)
        }
    }

    /// The reply may be as slow as it likes, as long as it does not stop. This is for a trusted server.
    pub fn until_it_stops(time: Duration) -> Self {
        Self {
            earning_since: Some(Instant::now() + LONGEST_DOWNLOAD),
            ..Self::fixed(time)
        }
    }

    /// The same pace, for a reply that may honestly be this long.
    pub fn expecting(mut self, bytes: usize) -> Self {
        self.expected_bytes = bytes;
        self
    }

    /// Notes that a piece has just come, which makes this many bytes in all.
    pub fn reached(&mut self, bytes: usize) {
        if let Some(start) = self.earning_since {
            let bytes = bytes.min(self.expected_bytes);
            let earned = TIMEOUT + Duration::from_secs(bytes as u64) / LEAST_BYTES_A_SECOND;
            let earned = start + earned.min(LONGEST_DOWNLOAD);
            self.deadline = self.deadline.max(earned.min(Instant::now() + TIMEOUT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_liar_that_trickles_junk_is_given_up_within_two_minutes() {
        let (mut pace, mut bytes) = (Pace::while_it_flows(TIMEOUT), 0);
        for _ in 0..120 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if Instant::now() >= pace.deadline {
                return;
            }
            bytes += 32 << 10;
            pace.reached(bytes);
        }
        panic!("the reader still waits");
    }
}
