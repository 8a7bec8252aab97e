//! Gives callers their turns at a TLS handshake, by the rule of [`Callers`]. They come here from the [lobbies](crate::lobbies).

use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tidemark_admission::{Arrival, Callers, HANDSHAKE_GAP, MOST_CALLERS, SHORT_BACKLOG, Sign};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::Strain;

/// How many handshakes begin for each thread, before the requests that are ready meanwhile have run.
const AT_ONCE: usize = 2;

pub(crate) struct Handshakes {
    callers: Mutex<Callers<oneshot::Sender<()>>>,
    began_at: Instant,
    has_callers: Notify,
    acceptor: AtomicWaker,
    strain: Arc<Strain>,
}

/// A place in the queue. Dropping it leaves the queue.
struct Place<'a>(&'a Handshakes, Arrival);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.callers.lock().leave(self.1);
        self.0.acceptor.wake();
    }
}

impl Handshakes {
    /// Call it within the runtime whose threads serve the requests.
    pub fn noting(strain: Arc<Strain>) -> Self {
        let threads = Handle::current().metrics().num_workers() as u32;
        Self {
            callers: Callers::new(HANDSHAKE_GAP / threads).into(),
            began_at: Instant::now(),
            has_callers: Notify::new(),
            acceptor: AtomicWaker::new(),
            strain,
        }
    }

    /// Whether another caller may be accepted. If not, this task is woken when one leaves.
    pub fn has_room(&self, context: &Context<'_>) -> bool {
        let callers = self.callers.lock();
        let is_full = callers.count() >= MOST_CALLERS;
        if is_full {
            self.acceptor.register(context.waker());
        }
        !is_full
    }

    /// Waits for a turn, which [`give_turns`](Self::give_turns) gives. The caller may have been waiting
    /// `since` long before it was accepted.
    pub async fn wait(&self, since: Instant) {
        let (give, turn) = oneshot::channel();
        let _place = Place(self, self.callers.lock().join(since - self.began_at, give));
        self.has_callers.notify_one();
        turn.await.expect("only a turn takes it from the queue");
    }

    /// Runs for ever, as a task on the threads that serve the requests. `backlog` says how long the
    /// uplink's queue will take to clear.
    pub async fn give_turns(&self, backlog: impl Fn() -> Duration) {
        let runtime = Handle::current().metrics();
        loop {
            let Some(wait) = self.longest_wait() else {
                self.has_callers.notified().await;
                continue;
            };
            self.strain.note_wait(Sign::Handshake, wait);
            let is_held_up = backlog() > SHORT_BACKLOG;
            // Tasks go to the common queue when a thread's own is full, and when another thread of the
            // process wakes them, as with a receipt. Yielding does not let those go first.
            let is_behind = is_held_up || runtime.global_queue_depth() > 0;
            let next = || self.callers.lock().next(self.began_at.elapsed(), is_behind);
            for turn in std::iter::from_fn(next).take(AT_ONCE * runtime.num_workers()) {
                // One that has just left needs no turn.
                _ = turn.send(());
            }
            match is_held_up {
                true => sleep(HANDSHAKE_GAP).await,
                false => yield_now().await,
            }
        }
    }

    fn longest_wait(&self) -> Option<Duration> {
        self.callers.lock().longest_wait(self.began_at.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::task::JoinSet;

    use super::*;

    /// Queues 100 callers, of which only so many stay. Returns how long it takes to serve those.
    async fn serve(staying: usize, backlog: Duration) -> Duration {
        let handshakes = Handshakes::noting(Arc::default());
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
        assert!(handshakes.longest_wait().is_none());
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
    async fn callers_go_in_order_and_none_is_accepted_while_the_queue_is_full() {
        let handshakes = Arc::new(Handshakes::noting(Arc::default()));
        let has_room = || handshakes.has_room(&Context::from_waker(std::task::Waker::noop()));
        let mut callers = JoinSet::new();
        for number in 0..MOST_CALLERS {
            assert!(has_room());
            let (handshakes, now) = (handshakes.clone(), Instant::now());
            callers.spawn(async move { handshakes.wait(now).map(|()| number).await });
            sleep(Duration::from_millis(20)).await;
        }
        assert!(!has_room());
        let giver = handshakes.clone();
        tokio::spawn(async move { giver.give_turns(Duration::default).await });
        assert_eq!(callers.join_all().await, Vec::from_iter(0..MOST_CALLERS));
        assert!(has_room());
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_waits_for_the_threads_goes_before_all_but_the_newcomers_share() {
        let (handshakes, done) = (
            Arc::new(Handshakes::noting(Arc::default())),
            Arc::<AtomicUsize>::default(),
        );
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
