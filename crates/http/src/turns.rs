//! Reads busy connections in turns, a few kilobytes at a time, so that quiet ones are served first.
//!
//! By default, HTTP/2 reads all that a connection has sent and starts every request in it. If
//! requests come faster than they can even be refused, every client then waits behind those. With
//! turns, a flood waits in its own sockets, and disappears when its connections close.
//!
//! A socket can be read only in order, so whatever is sent after a stale backlog is stale in its turn.
//! Such a connection is *retired*: its client is told to send new requests on another, and all the
//! retired connections together get only every second turn.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{SetOnce, mpsc, oneshot};
use tokio::time::Instant;

use crate::ServerLimits;
use crate::clients::OpenConnection;
use crate::ports::Newcomer;
use crate::timers::STALE_AFTER;

/// The cost is in starting requests, and not in their bytes. So a connection queues only once it has
/// started this many, which is about as many small submissions as fit in a turn.
const REQUESTS_A_TURN: usize = 8;

/// The state that is shared between a connection's socket and its requests.
#[derive(Default)]
pub(crate) struct Backlog {
    /// The time since which the socket has continuously had more to read.
    since: Mutex<Option<Instant>>,
    /// How many requests have begun since the connection last queued.
    asked: AtomicUsize,
    retired: SetOnce<()>,
}

impl Backlog {
    /// Records that a request has begun. If it may have waited so long to be read that its sender
    /// has asked another validator, returns when that wait may have begun.
    pub fn begin_request(&self) -> Option<Instant> {
        self.asked.fetch_add(1, Ordering::Relaxed);
        self.since
            .lock()
            .filter(|since| since.elapsed() > STALE_AFTER)
    }

    /// Whether the server has put off reading what may be waiting in the socket.
    pub fn is_unread(&self) -> bool {
        self.since.lock().is_some()
    }

    pub fn retire(&self) {
        _ = self.retired.set(());
    }

    pub async fn retired(&self) {
        self.retired.wait().await;
    }

    fn set(&self, more_to_read: bool) {
        let mut since = self.since.lock();
        *since = more_to_read.then(|| since.unwrap_or_else(Instant::now));
    }
}

/// Where connections queue. The second line is for those that are retired.
type Lines = [mpsc::Sender<oneshot::Sender<()>>; 2];

/// The queue of connections that have used up a turn. Each is in it at most once.
pub(crate) struct Turns {
    lines: Lines,
    bytes: usize,
}

impl Turns {
    /// Starts the task that gives the next queued connection a turn whenever the server has caught
    /// up.
    pub fn start(limits: &ServerLimits) -> Self {
        // A closed connection stays in the queue until its turn comes, so the queue has room for
        // twice as many as can be open.
        let [(current, first), (retired, second)] = [(); 2].map(|()| {
            let (line, mut waiting) = mpsc::channel::<oneshot::Sender<()>>(2 * limits.connections);
            (
                line,
                stream::poll_fn(move |context| waiting.poll_recv(context)),
            )
        });
        let mut waiting = stream::select(first, second);
        tokio::spawn(async move {
            while let Some(next) = waiting.next().await {
                if next.send(()).is_ok() {
                    tokio::task::yield_now().await;
                }
            }
        });
        Self {
            lines: [current, retired],
            bytes: limits.turn_bytes,
        }
    }

    /// Wraps a new socket so that it is read in turns. If it already has a whole turn's bytes
    /// waiting, it starts in the queue. Otherwise a flood of such connections would each get a free
    /// turn, and keep other clients from even being accepted. So does one that begins with
    /// a TLS handshake, which is as much work as a turn of requests.
    pub async fn pace(
        &self,
        Newcomer {
            socket, queued_at, ..
        }: Newcomer,
        client: Arc<OpenConnection>,
        backlog: Arc<Backlog>,
        is_tls: bool,
    ) -> Paced {
        let is_backlogged =
            is_tls || socket.peek(&mut vec![0; self.bytes]).await.ok() == Some(self.bytes);
        *backlog.since.lock() = is_backlogged.then_some(queued_at);
        let asked = usize::from(is_backlogged) * REQUESTS_A_TURN;
        backlog.asked.store(asked, Ordering::Relaxed);
        Paced {
            socket,
            client,
            backlog,
            write_blocked: false,
            lines: self.lines.clone(),
            turn_bytes: self.bytes,
            left: if is_backlogged { 0 } else { self.bytes },
            call: None,
            paused: false,
        }
    }
}

/// Whether the client has closed its end, even if some of what it sent is unread. Nobody is waiting
/// for the answers to those requests, and serving them would delay clients that are still
/// connected.
pub(crate) fn has_hung_up(socket: &TcpStream) -> bool {
    let readiness = socket.ready(Interest::READABLE).now_or_never();
    matches!(readiness, Some(Ok(ready)) if ready.is_read_closed())
}

/// A socket that is read in turns.
pub(crate) struct Paced {
    socket: TcpStream,
    client: Arc<OpenConnection>,
    backlog: Arc<Backlog>,
    /// Whether the client has stopped reading its responses. The server then stops reading its
    /// requests, since each would add another response to those that are waiting.
    write_blocked: bool,
    lines: Lines,
    turn_bytes: usize,
    /// How many bytes may still be read in this turn.
    left: usize,
    /// Whether reading has paused since this turn was used up.
    paused: bool,
    /// While the connection is queued, the signal that its next turn has come.
    call: Option<oneshot::Receiver<()>>,
}

impl AsyncRead for Paced {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self {
            socket,
            client,
            backlog,
            write_blocked,
            lines,
            turn_bytes,
            left,
            call,
            paused,
        } = self.get_mut();
        if backlog.is_unread() && has_hung_up(socket) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        if *write_blocked {
            return Poll::Pending;
        }
        if !client.may_be_read() {
            backlog.set(true);
            // The tasks that will free the memory are ready to run, so it is enough to yield to
            // them.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if *left == 0 {
            if call.is_none() && backlog.asked.load(Ordering::Relaxed) >= REQUESTS_A_TURN {
                backlog.asked.store(0, Ordering::Relaxed);
                let line = &lines[usize::from(backlog.retired.initialized())];
                let (send, called) = oneshot::channel();
                line.try_send(send)
                    .map_err(|_| io::Error::other("too many wait to be read"))?;
                *call = Some(called);
            }
            if let Some(called) = call {
                let _ = ready!(Pin::new(called).poll(context));
            } else if !std::mem::replace(paused, true) {
                // HTTP/2 starts the requests that it has read only once reading pauses.
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            (*left, *call, *paused) = (*turn_bytes, None, false);
        }
        let room = buffer.remaining().min(*left);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
        let outcome = Pin::new(socket).poll_read(context, &mut part);
        let read = part.filled().len();
        buffer.advance(read);
        // A short read has emptied the socket, and a connection that keeps up needs no turn.
        *left = if read < room {
            *turn_bytes
        } else {
            *left - read
        };
        backlog.set(read == room);
        if read > 0 {
            client.update_footprint(|footprint| footprint.received(read));
        }
        outcome
    }
}

impl Paced {
    fn note_write<T>(&mut self, context: &Context<'_>, outcome: Poll<T>) -> Poll<T> {
        if std::mem::replace(&mut self.write_blocked, outcome.is_pending()) && outcome.is_ready() {
            // A read may have been put off while the write was blocked, and nothing else would wake
            // it.
            context.waker().wake_by_ref();
        }
        outcome
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.note_write(context, outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.note_write(context, outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
