//! Rate limits on the work that one peer can make us do. An honest peer stays far below them.

use std::collections::VecDeque;

use crate::Serve;
use crate::context::Context;
use crate::message::Cost;
use crate::timers::{ANSWER_GAP_MS, least_answer_gap_ms};

/// How many answers from the archive a peer may have in a burst.
const ANSWERS_AT_ONCE: u64 = 8;

/// One peer's rate limits. Each resource has a separate bucket, because liars can make an honest
/// peer fetch a great deal, and that must not stop us from reading its votes.
#[derive(Default)]
pub(super) struct Allowance {
    work: Bucket,
    parcels: Bucket,
    batches: Bucket,
    congested_batches: Bucket,
    unserved: VecDeque<Serve>,
}

impl Allowance {
    /// Charges for work before it is done. Returns false if the peer is over its limit, and the
    /// work must then be skipped.
    pub fn charge(&mut self, cx: &Context, cost: Cost) -> bool {
        match cost {
            // A peer gets a twentieth of the state machine's thread, so the 8 liars that 25
            // validators may include cannot take half of it.
            Cost::Micros(micros) => self.work.take(cx.now, micros, 100_000, 2000),
            // A peer may ask for one full lane in each epoch. No honest peer needs that much from a
            // single holder.
            Cost::Submissions(count) => {
                let lane = u64::from(cx.limits().lane_submissions).max(100_000);
                self.parcels.take(cx.now, count, lane, cx.epoch_ms())
            }
            Cost::Batches => {
                let refill_ms = ANSWERS_AT_ONCE * least_answer_gap_ms(cx.committee());
                self.batches.take(cx.now, 1, ANSWERS_AT_ONCE, refill_ms)
            }
        }
    }

    /// Queues a request for batches that has been paid for.
    pub fn queue(&mut self, serve: Serve) {
        if self.unserved.len() < ANSWERS_AT_ONCE as usize {
            self.unserved.push_back(serve);
        }
    }

    /// The next of those that may be answered now. While our votes are queueing on their way, answers
    /// are put off. They must not be dropped, or the peer might conclude that we lack those batches.
    pub fn next_serve(&mut self, now_ms: u64, is_congested: bool) -> Option<Serve> {
        let (bucket, refill_ms) = (&mut self.congested_batches, ANSWERS_AT_ONCE * ANSWER_GAP_MS);
        (self.unserved)
            .pop_front_if(|_| !is_congested || bucket.take(now_ms, 1, ANSWERS_AT_ONCE, refill_ms))
    }
}

/// A token bucket, kept as the time at which it will be full again, in microseconds.
#[derive(Default)]
struct Bucket {
    full_at: u64,
}

impl Bucket {
    /// Takes `amount` from a bucket that holds `size` and refills in `refill_ms`. Returns false if
    /// the bucket is empty. A bucket that is not empty may be overdrawn, so that a request larger
    /// than `size` can still be served.
    fn take(&mut self, now_ms: u64, amount: u64, size: u64, refill_ms: u64) -> bool {
        let (now, refill) = (1000 * now_ms, 1000 * refill_ms);
        let allowed = self.full_at < now + refill;
        if allowed {
            self.full_at = self.full_at.max(now) + (amount * refill).div_ceil(size);
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_allows_one_burst_and_then_its_rate() {
        let mut bucket = Bucket::default();
        let mut taken_at = |now| (0..1000).filter(|_| bucket.take(now, 1, 100, 1000)).count();
        assert_eq!([0, 0, 100, 60_000].map(&mut taken_at), [100, 0, 10, 100]);
    }
}
