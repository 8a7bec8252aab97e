//! Decides which TLS handshake begins next, and when.
//!
//! A handshake costs as much as several requests, and brings more work. If it went ahead of the work
//! that is waiting, those clients would give up and make handshakes elsewhere, and so feed the
//! overload. So callers queue, and the queue slows down while the server is behind. It never stops, or
//! whoever kept the server busy could lock newcomers out.
//!
//! Callers go in order while the queue is short, and otherwise newest first. In a long queue the
//! oldest is always about to hang up, so serving that one would fill the server with handshakes that lead
//! to nothing. See journal/storms.md.

use std::collections::BTreeMap;
use std::time::Duration;

/// Handshakes begin freely while the work that has been admitted would clear within this time, and
/// none waits for a thread.
pub const SHORT_BACKLOG: Duration = Duration::from_millis(50);
/// Otherwise each thread begins one this often, which takes about a tenth of its time.
pub const HANDSHAKE_GAP: Duration = Duration::from_millis(2);
/// A caller that has queued this long for its handshake may well hang up before its receipt.
pub const LONG_CALL: Duration = Duration::from_secs(1);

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

    /// How long the oldest caller has waited, if there is one.
    pub fn longest_wait(&self, now: Duration) -> Option<Duration> {
        let (Arrival(since, _), _) = self.waiting.first_key_value()?;
        Some(now.saturating_sub(*since))
    }

    /// The caller whose handshake begins now, if any.
    pub fn next(&mut self, now: Duration, is_behind: bool) -> Option<T> {
        let wait = self.longest_wait(now)?;
        // A server that is behind looks here seldom, so a little of the share can be saved up.
        self.due = (self.due).max((now + self.gap).saturating_sub(2 * HANDSHAKE_GAP).min(now));
        if is_behind && self.due > now {
            return None;
        }
        self.due = self.due.min(now) + self.gap;
        let next = match wait > LONG_CALL {
            true => self.waiting.pop_last(),
            false => self.waiting.pop_first(),
        };
        next.map(|(_, caller)| caller)
    }
}
