//! Each client's thread, and what becomes of it in a `fork()`.
//!
//! A child has its parent's memory and sockets, but none of its threads. So every worker stands still
//! between two tasks during a fork, where it holds no lock. The child never uses or drops what
//! belongs to its parent's workers, and starts its own.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;
use std::{io, process, thread};

use parking_lot::Mutex;
use pyo3::pyfunction;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::AbortHandle;

/// How long closing a client waits for its thread. Only a look-up in the DNS takes longer.
const LONGEST_STOP: Duration = Duration::from_millis(100);

/// Every worker. Like [`FORKS`], it is used only under the GIL.
static WORKERS: Mutex<Vec<Local<Weak<Handle>>>> = Mutex::new(Vec::new());
/// How many threads are about to fork.
static FORKS: AtomicU64 = AtomicU64::new(0);
/// This rises when the workers that stand still may go on.
static PHASE: AtomicU64 = AtomicU64::new(0);

/// A value that only the process which made it may drop.
pub struct Local<T> {
    value: Option<T>,
    process: u32,
}

impl<T> Local<T> {
    pub fn new(value: T) -> Self {
        Self {
            value: Some(value),
            process: process::id(),
        }
    }

    /// Whether it was made before a fork, of which this process is the child.
    pub fn is_inherited(&self) -> bool {
        self.process != process::id()
    }
}

impl<T> Deref for Local<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("only dropping takes the value")
    }
}

impl<T> DerefMut for Local<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value.as_mut().expect("only dropping takes the value")
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.value.take());
        }
    }
}

/// A thread that runs tasks. Dropping it ends them, and closes their connections.
pub struct Worker {
    runtime: Option<Runtime>,
    handle: Arc<Handle>,
}

impl Worker {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("tidemark")
            .enable_all()
            .build()?;
        let handle = Arc::new(runtime.handle().clone());
        if FORKS.load(SeqCst) > 0 {
            halt(&handle);
        }
        let mut workers = WORKERS.lock();
        workers.retain(|it| it.strong_count() > 0);
        workers.push(Local::new(Arc::downgrade(&handle)));
        Ok(Self {
            runtime: Some(runtime),
            handle,
        })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        self.handle.spawn(task).abort_handle()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_timeout(LONGEST_STOP);
        }
    }
}

/// Returns once a worker stands still, as it then does until the phase changes.
fn halt(worker: &Handle) {
    let (phase, (arrival, has_arrived)) = (PHASE.load(SeqCst), mpsc::channel::<()>());
    worker.spawn(async move {
        drop(arrival);
        // It polls, because to wait for a signal it would have to take a lock.
        while PHASE.load(SeqCst) == phase {
            thread::sleep(Duration::from_micros(200));
        }
    });
    let _ = has_arrived.recv();
}

/// Halts every worker.
#[pyfunction]
pub fn before_fork() {
    if FORKS.fetch_add(1, SeqCst) == 0 {
        let workers = WORKERS.lock();
        let ours = workers.iter().filter(|it| !it.is_inherited());
        ours.filter_map(|it| it.upgrade()).for_each(|it| halt(&it));
        tidemark_client::names::NAMES.finish_lookups();
    }
}

/// Lets the workers go on, unless another thread is about to fork too.
#[pyfunction]
pub fn after_fork_in_parent() {
    if FORKS.fetch_update(SeqCst, SeqCst, |forks| forks.checked_sub(1)) == Ok(1) {
        PHASE.fetch_add(1, SeqCst);
    }
}

/// Forgets the parent's forks.
#[pyfunction]
pub fn after_fork_in_child() -> io::Result<()> {
    FORKS.store(0, SeqCst);
    // Otherwise all the children of one parent would draw the same validator to prefer.
    rand::rng().reseed().map_err(io::Error::other)
}
