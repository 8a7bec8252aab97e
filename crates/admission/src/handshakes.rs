//! Decides which TLS handshake begins next, and when.
//!
//! A handshake costs as much as several requests, and brings more work. If it went ahead of the work
//! that is waiting, those clients would give up and make handshakes elsewhere, and so feed the
//! overload. So callers queue, and the queue slows down while the server is behind. It never stops, or
//! whoever kept the server busy could lock newcomers out.
//!
//! Callers go in order, and the queue is short. Once it is full the server accepts no more, and once the
//! kernel's own queue is full too, that drops calls unanswered. Such a call costs one packet, and its caller's
//! kernel repeats it. So whoever gets a handshake has waited little, and is still there to use it.
//! See journal/short-queue.md.

use std::collections::BTreeMap;
use std::time::Duration;

/// Handshakes begin freely while the uplink's queue would clear within this time, and no work waits
/// for a thread.
pub const SHORT_BACKLOG: Duration = Duration::from_millis(50);
/// Otherwise each thread begins one this often, which takes about a tenth of its time.
pub const HANDSHAKE_GAP: Duration = Duration::from_millis(2);
/// How many callers a server accepts ahead of their turns.
pub const MOST_CALLERS: usize = 128;
/// How many more the kernel holds for it. That is a second's share for two threads, and keeps a free
/// server busy during a round trip across the world.
pub const KERNEL_CALLERS: u32 = 1024;

/// The callers that wait for a handshake. Times are counted from any one moment.
pub struct Callers<T> {
    waiting: BTreeMap<Arrival, T>,
    arrivals: u64,
    /// The time between two handshakes of the newcomers' share, and when the next is due.
    gap: Duration,
    due: Duration,
}

/// When a caller came, and a number that tells it from others who came then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival(Duration, u64);

impl<T> Callers<T> {
    /// However far behind the server is, one handshake begins in each `gap`.
    pub fn new(gap: Duration) -> Self {
        Self {
            waiting: BTreeMap::new(),
            arrivals: 0,
            gap,
            due: Duration::ZERO,
        }
    }

    /// Queues a caller that has been waiting `since` then.
    pub fn join(&mut self, since: Duration, caller: T) -> Arrival {
        self.arrivals += 1;
        let arrival = Arrival(since, self.arrivals);
        self.waiting.insert(arrival, caller);
        arrival
    }

    /// Forgets a caller that has hung up, if it still waits.
    pub fn leave(&mut self, arrival: Arrival) {
        self.waiting.remove(&arrival);
    }

    /// How many wait. The server accepts no more while they are [`MOST_CALLERS`].
    pub fn count(&self) -> usize {
        self.waiting.len()
    }

    /// How long the oldest caller has waited, if there is one.
    pub fn longest_wait(&self, now: Duration) -> Option<Duration> {
        let (Arrival(since, _), _) = self.waiting.first_key_value()?;
        Some(now.saturating_sub(*since))
    }

    /// The caller whose handshake begins now, if any.
    pub fn next(&mut self, now: Duration, is_behind: bool) -> Option<T> {
        let next = self.waiting.first_entry()?;
        // A server that is behind looks here seldom, so a little of the share can be saved up.
        self.due = (self.due).max((now + self.gap).saturating_sub(2 * HANDSHAKE_GAP).min(now));
        if is_behind && self.due > now {
            return None;
        }
        self.due = self.due.min(now) + self.gap;
        Some(next.remove())
    }
}
