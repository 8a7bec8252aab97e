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
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_admission::Sign;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::Strain;
use crate::timers::{HANDSHAKE_GAP, LONG_CALL, SHORT_BACKLOG};

/// How many handshakes begin for each thread, before the requests that are ready meanwhile have run.
const AT_ONCE: u32 = 2;

/// The callers that wait for a handshake, by their order of arrival.
#[derive(Default)]
pub(crate) struct Handshakes {
    waiting: Mutex<BTreeMap<Arrival, oneshot::Sender<()>>>,
    arrivals: AtomicU64,
    has_callers: Notify,
    strain: Arc<Strain>,
}

/// When a caller came, and a number that tells it from others who came then.
type Arrival = (Instant, u64);

/// A place in the queue. Dropping it leaves the queue.
struct Place<'a>(&'a Handshakes, Arrival);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Handshakes {
    pub fn noting(strain: Arc<Strain>) -> Self {
        Self {
            strain,
            ..Self::default()
        }
    }

    /// Waits for a turn, which [`give_turns`](Self::give_turns) gives. The caller may have been waiting
    /// `since` long before it was accepted.
    pub async fn wait(&self, since: Instant) {
        let (place, (give, turn)) = (
            Place(self, (since, self.arrivals.fetch_add(1, Relaxed))),
            oneshot::channel(),
        );
        self.waiting.lock().insert(place.1, give);
        self.has_callers.notify_one();
        turn.await.expect("only a turn takes it from the queue");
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
            let is_held_up = backlog() > SHORT_BACKLOG;
            // Tasks go to the common queue when a thread's own is full, and when another thread of the
            // process wakes them, as with a receipt. Yielding does not let those go first.
            let is_behind = is_held_up || runtime.global_queue_depth() > 0;
            let now = Instant::now();
            due = due.max(now - gap * (at_once - 1));
            for _ in 0..at_once {
                if is_behind && due > now {
                    break;
                }
                let Some(next) = self.next(now) else {
                    break;
                };
                // One that has just left needs no turn.
                _ = next.send(());
                due = (due + gap).min(now + gap);
            }
            match is_held_up {
                true => sleep(HANDSHAKE_GAP).await,
                false => yield_now().await,
            }
        }
    }

    /// Takes the oldest caller, or the newest if the oldest has waited long.
    fn next(&self, now: Instant) -> Option<oneshot::Sender<()>> {
        let mut waiting = self.waiting.lock();
        let (&(oldest, _), _) = waiting.first_key_value()?;
        self.strain.note_wait(Sign::Handshake, now - oldest);
        let next = match now - oldest > LONG_CALL {
            true => waiting.pop_last(),
            false => waiting.pop_first(),
        };
        next.map(|(_, turn)| turn)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;

    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::task::JoinSet;

    use super::*;

    /// Queues 100 callers, of which only so many stay. Returns how long it takes to serve those.
    async fn serve(staying: usize, backlog: Duration) -> Duration {
        let handshakes = Handshakes::default();
        let call = async |number| {
            let mut turn = pin!(handshakes.wait(Instant::now()));
            assert!(turn.as_mut().now_or_never().is_none());
            if number < staying {
                turn.await;
            }
        };
        let start = Instant::now();
        tokio::select! {
            biased;
            _ = join_all((0..100).map(call)) => {}
            () = handshakes.give_turns(|| backlog) => {}
        }
        assert!(handshakes.waiting.lock().is_empty());
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_slows_handshakes_and_never_stops_them() {
        assert_eq!(serve(100, SHORT_BACKLOG).await, Duration::ZERO);
        let slowed = serve(100, Duration::MAX).await;
        assert_eq!(slowed, 99 * HANDSHAKE_GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_have_left_take_none_of_the_newcomers_share() {
        let slowed = serve(3, Duration::MAX).await;
        assert_eq!(slowed, 2 * HANDSHAKE_GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_go_in_order_unless_the_oldest_has_waited_long_and_then_newest_first() {
        for (gap, order) in [(LONG_CALL / 5, [0, 1, 2, 3]), (LONG_CALL / 3, [3, 2, 1, 0])] {
            let (handshakes, mut callers) = (Arc::<Handshakes>::default(), JoinSet::new());
            for number in 0..4 {
                let (handshakes, now) = (handshakes.clone(), Instant::now());
                callers.spawn(async move { handshakes.wait(now).map(|()| number).await });
                sleep(gap).await;
            }
            tokio::spawn(async move { handshakes.give_turns(Duration::default).await });
            assert_eq!(callers.join_all().await, order);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_waits_for_the_threads_goes_before_all_but_the_newcomers_share() {
        let (handshakes, done) = (Arc::<Handshakes>::default(), Arc::<AtomicUsize>::default());
        let (runtime, work) = (Handle::current(), done.clone());
        let receipts = move || {
            for work in std::iter::repeat_n(work, 10_000) {
                runtime.spawn(async move { work.fetch_add(1, Relaxed) });
            }
        };
        std::thread::spawn(receipts).join().unwrap();
        let mut callers = JoinSet::new();
        for _ in 0..100 {
            let (handshakes, done) = (handshakes.clone(), done.clone());
            callers.spawn(async move {
                handshakes.wait(Instant::now()).await;
                done.load(Relaxed)
            });
        }
        tokio::spawn(async move { handshakes.give_turns(Duration::default).await });
        let early = callers
            .join_all()
            .await
            .into_iter()
            .filter(|it| *it < 10_000);
        assert_eq!(early.count(), 1);
    }
}
