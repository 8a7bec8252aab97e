//! Spare threads, which take over the links while their traffic is heavy.
//!
//! Light traffic costs mostly wake-ups, so it is cheapest on one thread. A wave of submissions
//! needs more encryption and system calls than one thread can do. So each connection's and each
//! link's task runs on the network thread, moves to the *crew* during a *surge* of traffic, and
//! moves back afterwards. The socket is always read by the network thread, which also keeps the
//! timers. See journal/link-threads.md.

use std::future::poll_fn;
use std::io;
use std::num::NonZero;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::thread::available_parallelism;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

use crate::memory::keep_freed_pages;
use crate::timers::{SURGE_LINGERS, TRAFFIC_SAMPLE};

/// More threads than this would only wait for the one socket.
const MOST_THREADS: usize = 4;
/// A surge begins when this many bytes of messages, in their usual encoding, are sent or received
/// within `TRAFFIC_SAMPLE`. That is about 230,000 submissions a second, or four times what the busiest
/// validator sends at the rated load.
const SURGE_BYTES: usize = 1 << 20;

pub type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// A handle on the spare threads.
#[derive(Clone, Debug)]
pub struct Crew {
    threads: Handle,
    traffic: Arc<Mutex<Traffic>>,
}

/// Notices surges. Outside them it seldom reads the clock, since it is asked at every poll.
#[derive(Debug, Default)]
struct Traffic {
    bytes: usize,
    /// When `bytes` last reached [`SURGE_BYTES`], and began again.
    counted_since: Option<Instant>,
    surges_until: Option<Instant>,
}

impl Traffic {
    fn count(&mut self, bytes: usize, clock: impl Fn() -> Instant) {
        self.bytes += bytes;
        if self.bytes >= SURGE_BYTES {
            self.bytes = 0;
            let now = clock();
            let since = self.counted_since.replace(now);
            if since.is_some_and(|since| now < since + TRAFFIC_SAMPLE) {
                self.surges_until = Some(now + SURGE_LINGERS);
            }
        }
    }

    fn place(&mut self, clock: impl Fn() -> Instant) -> Place {
        self.surges_until.take_if(|until| *until <= clock());
        self.surges_until.map_or(Place::Home, |_| Place::Crew)
    }
}

/// Where the tasks belong.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Home,
    Crew,
}

/// Why a task is no longer polled in a place.
enum Left {
    Moved,
    Ended,
}

impl Crew {
    /// Starts the threads, which sleep until the first surge, and end with the current runtime.
    pub fn start() -> io::Result<Self> {
        // Between surges, the calling thread decodes the parcels.
        keep_freed_pages();
        let count = available_parallelism().map_or(1, NonZero::get);
        let runtime = Builder::new_multi_thread()
            .worker_threads(count.min(MOST_THREADS))
            .thread_name("links")
            .on_thread_start(keep_freed_pages)
            .build()?;
        let threads = runtime.handle().clone();
        let owner = Threads(Some(runtime));
        tokio::spawn(async move {
            let _owner = owner;
            std::future::pending::<()>().await;
        });
        Ok(Self {
            threads,
            traffic: Arc::default(),
        })
    }

    /// Counts a message that is sent to a peer, or has come from one.
    pub fn count(&self, bytes: usize) {
        self.traffic.lock().count(bytes, Instant::now);
    }

    /// Whether there is a surge.
    pub fn is_at_work(&self) -> bool {
        self.traffic.lock().place(Instant::now) == Place::Crew
    }

    /// Wraps a task so that it runs where it is spawned, except during a surge.
    pub fn assist(&self, task: Task) -> Task {
        let (crew, owner) = (self.clone(), Owner(Arc::new(Some(task).into())));
        Box::pin(async move {
            let stay = |place| crew.clone().stay(place, owner.slot(), Handle::current());
            let mut away = JoinSet::new();
            while let Left::Moved = stay(Place::Home).await {
                away.spawn_on(stay(Place::Crew), &crew.threads);
                let Some(Ok(Left::Moved)) = away.join_next().await else {
                    return;
                };
            }
        })
    }

    /// Polls a task until it ends, or wakes to find that it belongs elsewhere.
    async fn stay(self, place: Place, slot: Slot, home: Handle) -> Left {
        poll_fn(|context| {
            if self.traffic.lock().place(Instant::now) != place {
                return Poll::Ready(Left::Moved);
            }
            let _timers = (place == Place::Crew).then(|| home.enter());
            match &mut *slot.lock() {
                Some(task) => task.as_mut().poll(context).map(|()| Left::Ended),
                None => Poll::Ready(Left::Ended),
            }
        })
        .await
    }
}

type Slot = Arc<Mutex<Option<Task>>>;

/// Drops a task at once, wherever it is. Otherwise the crew might poll it after its own runtime has
/// shut down, when its timers would panic.
struct Owner(Slot);

impl Owner {
    fn slot(&self) -> Slot {
        self.0.clone()
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

/// Ends the threads without waiting for them, which a task must not do.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use tokio::sync::{mpsc, oneshot};
    use tokio::time::sleep;

    use super::*;

    fn send_to(crew: &Crew, place: Place) {
        let later = Instant::now() + Duration::from_secs(3600);
        crew.traffic.lock().surges_until = (place == Place::Crew).then_some(later);
    }

    #[test]
    fn steady_light_traffic_is_no_surge_and_a_surge_ends_by_itself() {
        let mut now = Instant::now();
        let mut traffic = Traffic::default();
        for _ in 0..100 {
            now += TRAFFIC_SAMPLE / 2;
            traffic.count(SURGE_BYTES / 3, || now);
            assert_eq!(traffic.place(|| now), Place::Home);
        }
        (0..24).for_each(|_| traffic.count(SURGE_BYTES / 10, || now));
        assert_eq!(traffic.place(|| now + TRAFFIC_SAMPLE), Place::Crew);
        assert_eq!(traffic.place(|| now + SURGE_LINGERS), Place::Home);
    }

    #[tokio::test]
    async fn a_task_moves_to_the_crew_for_each_surge_and_its_timers_go_on() {
        let (crew, home) = (Crew::start().unwrap(), thread::current().id());
        let (ask, mut asked) = mpsc::channel::<oneshot::Sender<_>>(1);
        let task = tokio::spawn(crew.assist(Box::pin(async move {
            while let Some(answer) = asked.recv().await {
                sleep(Duration::from_millis(1)).await;
                answer.send(thread::current().id()).unwrap();
            }
        })));
        for place in [Place::Home, Place::Crew, Place::Home, Place::Crew] {
            send_to(&crew, place);
            let (answer, thread) = oneshot::channel();
            ask.send(answer).await.unwrap();
            assert_eq!(thread.await.unwrap() == home, place == Place::Home);
        }
        drop(ask);
        task.await.unwrap();
    }

    #[tokio::test]
    async fn a_task_that_is_aborted_while_the_crew_polls_it_is_gone_when_the_abort_is_done() {
        let crew = Crew::start().unwrap();
        send_to(&crew, Place::Crew);
        let (alive, mut signs) = mpsc::channel(1);
        let task = tokio::spawn(crew.assist(Box::pin(async move {
            alive.send(()).await.unwrap();
            thread::sleep(Duration::from_millis(100));
            std::future::pending().await
        })));
        signs.recv().await.unwrap();
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
        assert!(signs.is_closed());
    }
}
