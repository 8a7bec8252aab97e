//! Decides which TLS handshake begins next, and when.
//!
//! A handshake costs as much as several requests, and brings more work. If it went ahead of the work
//! that is waiting, those clients would give up and make handshakes elsewhere, and so feed the
//! overload. So callers queue, and the queue slows down while the server is behind. It never stops, or
//! whoever kept the server busy could lock newcomers out.
//!
//! The newest caller goes first. In a long queue the oldest is always about to hang up, so serving
//! that one would fill the server with handshakes that lead to nothing. See journal/storms.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::timers::{HANDSHAKE_GAP, SHORT_BACKLOG};

/// How many handshakes begin for each thread, before the requests that are ready meanwhile have run.
const AT_ONCE: u32 = 2;
/// With more than this unfinished, packets are being lost or replies are not being read.
const MOST_UNDER_WAY: usize = 1024;

/// The callers that wait for a handshake, by their order of arrival.
#[derive(Default)]
pub(crate) struct Handshakes {
    waiting: Mutex<BTreeMap<u64, oneshot::Sender<UnderWay>>>,
    arrivals: AtomicU64,
    has_callers: Notify,
    under_way: UnderWay,
}

/// Each handshake holds a clone until it has ended.
pub(crate) type UnderWay = Arc<()>;

/// A place in the queue. Dropping it leaves the queue.
struct Place<'a>(&'a Handshakes, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Handshakes {
    /// Waits for a turn, which [`give_turns`](Self::give_turns) gives.
    pub async fn wait(&self) -> UnderWay {
        let (place, (give, turn)) = (
            Place(self, self.arrivals.fetch_add(1, Relaxed)),
            oneshot::channel(),
        );
        self.waiting.lock().insert(place.1, give);
        self.has_callers.notify_one();
        turn.await.expect("only a turn takes it from the queue")
    }

    /// Runs for ever, as a task on the threads that serve the requests. `backlog` says how long the work
    /// that has left those threads will take to clear.
    pub async fn give_turns(&self, backlog: impl Fn() -> Duration) {
        let runtime = Handle::current().metrics();
        let threads = runtime.num_workers() as u32;
        let (gap, at_once) = (HANDSHAKE_GAP / threads, AT_ONCE * threads);
        // When the next handshake of the newcomers' share is due.
        let mut due = Instant::now();
        loop {
            while self.waiting.lock().is_empty() {
                self.has_callers.notified().await;
            }
            let is_held_up = backlog() > SHORT_BACKLOG || self.is_window_full();
            // Tasks go to the common queue when a thread's own is full, and when another thread of the
            // process wakes them, as with a receipt. Yielding does not let those go first.
            let is_behind = is_held_up || runtime.global_queue_depth() > 0;
            let now = Instant::now();
            due = due.max(now - gap * (at_once - 1));
            for _ in 0..at_once {
                if is_behind && due > now {
                    break;
                }
                let Some((_, newest)) = self.waiting.lock().pop_last() else {
                    break;
                };
                // One that has just left needs no turn.
                _ = newest.send(self.under_way.clone());
                due = (due + gap).min(now + gap);
            }
            match is_held_up {
                true => sleep(HANDSHAKE_GAP).await,
                false => yield_now().await,
            }
        }
    }

    pub fn is_long(&self) -> bool {
        self.waiting.lock().len() > 64
    }

    fn is_window_full(&self) -> bool {
        Arc::strong_count(&self.under_way) > MOST_UNDER_WAY
    }
}
