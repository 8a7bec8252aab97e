//! A call in progress on a worker, and the two ways for Python to wait for it.
//!
//! The worker leaves its outcome as Rust values, and the thread that waits converts them. So the
//! worker never needs the GIL, and can neither be held up by Python nor outlive it and crash.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::FutureExt;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::task::AbortHandle;

use crate::error::closed;
use crate::worker::{Local, Worker};

/// How often a thread that waits lets Python handle signals, such as Ctrl-C.
const SIGNALS: Duration = Duration::from_millis(50);
const UNPOISONED: &str = "nothing panics under this lock";

type Outcome = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;

/// What a call can return.
pub trait Value: for<'py> IntoPyObject<'py> + Send + 'static {}
impl<T: for<'py> IntoPyObject<'py> + Send + 'static> Value for T {}

/// Its locks are the standard library's. Those of `parking_lot` queue all waiting threads in one
/// table, which a fork could leave locked.
#[derive(Default)]
struct Slot {
    state: Mutex<State>,
    filled: Condvar,
}

#[derive(Default)]
struct State {
    outcome: Option<Outcome>,
    /// The bell to ring when the call ends, and the call's number there.
    bell: Option<(Arc<Ringing>, u64)>,
}

impl Slot {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }
}

/// Fills a slot when it is dropped, so that a call ends even if its worker is stopped.
struct Ending(Arc<Slot>, Option<Outcome>);

impl Ending {
    fn with(mut self, result: PyResult<impl Value>) {
        self.1 = Some(Box::new(|py| result?.into_py_any(py)));
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        let outcome = self.1.take().unwrap_or_else(|| Box::new(|_| Err(closed())));
        let bell = {
            let mut state = self.0.state();
            state.outcome = Some(outcome);
            state.bell.take()
        };
        match bell {
            Some((bell, number)) => bell.ring(number),
            None => self.0.filled.notify_one(),
        }
    }
}

/// Work that has begun on a client's thread.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Call {
    running: Local<(Arc<Slot>, AbortHandle)>,
    /// Its worker, if it belongs to no client.
    worker: Option<Local<Worker>>,
}

impl Call {
    pub fn start<T: Value>(
        worker: &Worker,
        work: impl Future<Output = PyResult<T>> + Send + 'static,
    ) -> Self {
        let slot = Arc::new(Slot::default());
        let (ending, work) = (Ending(slot.clone(), None), Box::pin(work));
        let task = worker.spawn(async move {
            let panicked = |_| {
                Err(PyRuntimeError::new_err(
                    "the Rust client panicked, which is a bug",
                ))
            };
            ending.with(
                AssertUnwindSafe(work)
                    .catch_unwind()
                    .await
                    .unwrap_or_else(panicked),
            );
        });
        Self {
            running: Local::new((slot, task)),
            worker: None,
        }
    }

    /// Starts work on a thread of its own.
    pub fn apart<T: Value>(
        work: impl Future<Output = PyResult<T>> + Send + 'static,
    ) -> PyResult<Self> {
        let worker = Worker::start()?;
        let mut call = Self::start(&worker, work);
        call.worker = Some(Local::new(worker));
        Ok(call)
    }
}

#[pymethods]
impl Call {
    /// Waits without the GIL until it ends, and returns or raises its outcome. Call this once.
    fn wait(&self, py: Python) -> PyResult<Py<PyAny>> {
        let slot = &self.running.0;
        loop {
            let outcome = slot.state().outcome.take();
            if let Some(outcome) = outcome {
                return outcome(py);
            }
            py.detach(|| {
                drop(
                    slot.filled
                        .wait_timeout_while(slot.state(), SIGNALS, |it| it.outcome.is_none()),
                );
            });
            py.check_signals()?;
        }
    }

    /// Has the bell give this number once the call has ended.
    fn ring(&self, bell: &Bell, number: u64) {
        let mut state = self.running.0.state();
        match state.outcome {
            Some(_) => bell.0.ring(number),
            None => state.bell = Some((bell.0.clone(), number)),
        }
    }

    /// Stops the work, unless it has ended.
    fn cancel(&self) {
        if !self.running.is_inherited() {
            self.running.1.abort();
        }
    }
}

/// Tells an event loop which calls have ended, through a socket that it can watch.
#[pyclass(frozen, module = "tidemark_mesh._native")]
pub struct Bell(Arc<Ringing>);

/// The socket holds one byte if any call has `ended`, and otherwise none. So it never blocks.
struct Ringing {
    ended: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl Ringing {
    fn ring(&self, number: u64) {
        let mut ended = self.ended.lock().expect(UNPOISONED);
        if ended.is_empty() {
            // This fails only if the program has closed our socket, and then nobody listens.
            let _ = (&self.writer).write_all(&[0]);
        }
        ended.push(number);
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> io::Result<Self> {
        let ((reader, writer), ended) = (UnixStream::pair()?, Mutex::default());
        Ok(Self(Arc::new(Ringing {
            ended,
            reader,
            writer,
        })))
    }

    /// This can be read whenever `ended` has something to give.
    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// The numbers of the calls that have ended since this was last called.
    fn ended(&self) -> io::Result<Vec<u64>> {
        let mut ended = self.0.ended.lock().expect(UNPOISONED);
        if !ended.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut ended))
    }
}
