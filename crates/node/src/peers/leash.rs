//! Frees a connection's memory as soon as we have no more use for it.
//!
//! QUIC keeps a closed connection, with all that it has buffered, for as long as the other side's
//! last packets may take to come. The other side says how long that is, and can make it minutes. So
//! we end the library's task for the connection ourselves.

use std::cell::Cell;
use std::ops::Deref;
use std::sync::Arc;

use futures_util::future::{BoxFuture, FutureExt};
use quinn::{Connection, ConnectionError};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::crew::{Crew, Task};
use super::packets::{RUNS, Runs};
use crate::timers::PARTING;

thread_local! {
    /// The leash for the task that the library is about to spawn. It gives us no other way to know
    /// which task belongs to which connection.
    static NEXT: Cell<Option<(oneshot::Receiver<()>, Arc<Runs>)>> = const { Cell::new(None) };
}

/// A connection that is freed when the last clone of this is dropped.
#[derive(Clone)]
pub struct Leashed {
    connection: Connection,
    pub runs: Arc<Runs>,
    _leash: Arc<oneshot::Sender<()>>,
}

impl Deref for Leashed {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

/// Makes or answers a call with `start`, and returns its handshake. Dropping that frees it too.
pub fn leashed<H, E>(
    start: impl FnOnce() -> Result<H, E>,
) -> Result<BoxFuture<'static, Result<Leashed, ConnectionError>>, E>
where
    H: Future<Output = Result<Connection, ConnectionError>> + Send + 'static,
{
    let (leash, dropped) = oneshot::channel();
    let runs = Arc::<Runs>::default();
    NEXT.set(Some((dropped, runs.clone())));
    let handshake = start();
    NEXT.take();
    handshake.map(|handshake| {
        async {
            let (connection, _leash) = (handshake.await?, Arc::new(leash));
            Ok(Leashed {
                connection,
                runs,
                _leash,
            })
        }
        .boxed()
    })
}

/// Puts a task that the library spawns on its leash, and in the crew's care, if it is a connection's.
pub fn attach(task: Task, crew: Option<&Crew>) -> Task {
    let Some((dropped, runs)) = NEXT.take() else {
        return task;
    };
    let task: Task = Box::pin(RUNS.scope(runs, task));
    let task = match crew {
        Some(crew) => crew.assist(task),
        None => task,
    };
    Box::pin(async {
        tokio::select! {
            () = task => {}
            () = async { _ = dropped.await; sleep(PARTING).await } => {}
        }
    })
}
