//! Reads busy connections in turns, a few kilobytes at a time, so that quiet ones are served first.
//!
//! By default, HTTP/2 reads all that a connection has sent and starts every request in it. If
//! requests come faster than they can even be refused, every client then waits behind those. With
//! turns, a flood waits in its own sockets, and disappears when its connections close.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidemark_admission::Sign;
use tidemark_types::api::DEFAULT_WAIT_MS;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::ServerLimits;
use crate::clients::OpenConnection;
use crate::egress;
use crate::ports::Newcomer;
use crate::shallow::Shallow;
use crate::timers::STALE_AFTER;

/// The cost is in starting requests, and not in their bytes. So a connection queues once it has
/// started this many. With shorter turns, an overloaded mesh counts less: see journal/unread-overload.md.
const REQUESTS_A_TURN: usize = 32;
/// It also queues once its [frames](crate::frames) have been this much work, which is several times what
/// those of so many requests are.
const WORK_A_TURN: usize = 32 << 10;
/// A connection that has sent this much, and none of it was for HTTP, is closed. TLS's longest record fits.
const MOST_UNDELIVERED_BYTES: usize = 24 << 10;
/// The same for a handshake. With a post-quantum key, one takes under a third of this.
const MOST_HANDSHAKE_BYTES: usize = 8 << 10;

/// The state that is shared between a connection's socket and its requests.
#[derive(Default)]
pub(crate) struct Backlog {
    /// The time since which the socket has continuously had more to read.
    since: Mutex<Option<Instant>>,
    /// How many requests have begun since the connection last queued.
    asked: AtomicUsize,
    /// How much work its frames have been since then.
    work: AtomicUsize,
    /// How many bytes have been read since any reached HTTP. That is limited, since TLS would otherwise hold more than its
    /// slot has room for, as an unfinished message.
    undelivered: AtomicUsize,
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

    /// Records that a handshake begins.
    pub fn begin_handshake(&self) {
        let taken = MOST_UNDELIVERED_BYTES - MOST_HANDSHAKE_BYTES;
        self.undelivered.store(taken, Ordering::Relaxed);
    }

    /// Records that the handshake has ended, or that bytes have reached HTTP.
    pub fn delivered(&self) {
        self.undelivered.store(0, Ordering::Relaxed);
    }

    pub fn add_work(&self, work: usize) {
        self.work.fetch_add(work, Ordering::Relaxed);
    }

    /// Whether the server has put off reading what may be waiting in the socket.
    pub fn is_unread(&self) -> bool {
        self.since.lock().is_some()
    }

    fn set(&self, more_to_read: bool) {
        let mut since = self.since.lock();
        *since = more_to_read.then(|| since.unwrap_or_else(Instant::now));
    }
}

/// The queue of connections that have used up a turn. Each is in it at most once.
pub(crate) struct Turns {
    line: mpsc::Sender<oneshot::Sender<()>>,
    bytes: usize,
}

impl Turns {
    /// Starts the task that gives the next queued connection a turn whenever the server has caught
    /// up.
    pub fn start(limits: &ServerLimits) -> Self {
        // A closed connection stays in the queue until its turn comes, so the queue has room for
        // twice as many as can be open.
        let (line, mut waiting) = mpsc::channel::<oneshot::Sender<()>>(2 * limits.connections);
        tokio::spawn(async move {
            while let Some(next) = waiting.recv().await {
                if next.send(()).is_ok() {
                    tokio::task::yield_now().await;
                }
            }
        });
        Self {
            line,
            bytes: limits.turn_bytes,
        }
    }

    /// Wraps a new socket so that it is read in turns. If it already has a whole turn's bytes
    /// waiting, it starts in the queue. Otherwise a flood of such connections would each get a free
    /// turn, and keep other clients from even being accepted.
    pub async fn pace(
        &self,
        Newcomer {
            socket, queued_at, ..
        }: Newcomer,
        client: Arc<OpenConnection>,
        backlog: Arc<Backlog>,
    ) -> Paced {
        let is_backlogged = socket.peek(&mut vec![0; self.bytes]).await.ok() == Some(self.bytes);
        *backlog.since.lock() = is_backlogged.then_some(queued_at);
        let asked = usize::from(is_backlogged) * REQUESTS_A_TURN;
        backlog.asked.store(asked, Ordering::Relaxed);
        egress::count_connection();
        Paced {
            socket: Shallow::new(socket, client.clone()),
            client,
            backlog,
            has_taken_more: false,
            line: self.line.clone(),
            turn_bytes: self.bytes,
            left: if is_backlogged { 0 } else { self.bytes },
            call: None,
            paused: None,
            put_off: Duration::ZERO,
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

/// Resolves once that is so.
pub(crate) async fn until_hung_up(socket: &TcpStream) {
    // No socket of ours is watched for urgent data, so this waits only for the end, or for an error.
    _ = socket.ready(Interest::PRIORITY).await;
}

/// A socket that is read in turns.
pub(crate) struct Paced {
    socket: Shallow,
    client: Arc<OpenConnection>,
    backlog: Arc<Backlog>,
    /// While responses wait for a client, its requests are not read, since each would add another.
    /// But one on a slow link is read once each time that it has taken more.
    has_taken_more: bool,
    line: mpsc::Sender<oneshot::Sender<()>>,
    turn_bytes: usize,
    /// How many bytes may still be read in this turn.
    left: usize,
    /// How many requests had begun when reading last paused, if it has since this turn was used up.
    paused: Option<usize>,
    /// While the connection is queued, the signal that its next turn has come, and when it joined the queue.
    call: Option<(oneshot::Receiver<()>, Instant)>,
    /// How long it has queued since its socket was last empty. Unlike the age of its backlog, this does not
    /// grow while the client itself holds the reading up.
    put_off: Duration,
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
            has_taken_more,
            line,
            turn_bytes,
            left,
            call,
            paused,
            put_off,
        } = self.get_mut();
        if backlog.is_unread() && has_hung_up(&socket.stream) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        if socket.is_blocked() && !*has_taken_more {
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
            let asked = backlog.asked.load(Ordering::Relaxed);
            let has_worked = backlog.work.load(Ordering::Relaxed) >= WORK_A_TURN;
            if call.is_none() && (asked >= REQUESTS_A_TURN || has_worked) {
                backlog.work.store(0, Ordering::Relaxed);
                backlog.asked.store(0, Ordering::Relaxed);
                let (send, called) = oneshot::channel();
                line.try_send(send)
                    .map_err(|_| io::Error::other("too many wait to be read"))?;
                *call = Some((called, Instant::now()));
            }
            if let Some((called, since)) = call {
                let _ = ready!(Pin::new(called).poll(context));
                *put_off += since.elapsed();
                if client.sharers.are_many() {
                    client.table().strain.note_wait(Sign::Read, *put_off);
                    if *put_off > Duration::from_millis(DEFAULT_WAIT_MS) {
                        client.table().strain.note(Sign::Stale);
                    }
                }
            } else if paused.replace(asked) != Some(asked) {
                // HTTP/2 starts the requests that it has read only once reading pauses, and one at each pause.
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            (*left, *call, *paused) = (*turn_bytes, None, None);
        }
        if backlog.undelivered.load(Ordering::Relaxed) > MOST_UNDELIVERED_BYTES {
            return Poll::Ready(Err(io::Error::other("a message of TLS is too long")));
        }
        let room = buffer.remaining().min(*left);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
        let outcome = Pin::new(&mut socket.stream).poll_read(context, &mut part);
        *has_taken_more = false;
        let read = part.filled().len();
        buffer.advance(read);
        // A short read has emptied the socket, and a connection that keeps up needs no turn.
        (*left, *put_off) = match read < room {
            true => (*turn_bytes, Duration::ZERO),
            false => (*left - read, *put_off),
        };
        backlog.set(read == room);
        if read > 0 {
            egress::count_read(read);
            backlog.undelivered.fetch_add(read, Ordering::Relaxed);
        }
        outcome
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let was_blocked = self.socket.is_blocked();
        let outcome = self.socket.poll_write(context, slices);
        if let Poll::Ready(Ok(written)) = outcome {
            egress::count_write(written);
        }
        if was_blocked && outcome.is_ready() {
            self.has_taken_more = true;
            // A read may have been put off while the write was blocked, and nothing else would wake
            // it.
            context.waker().wake_by_ref();
        }
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::frames::CountedFrames;
    use crate::{Account, Ports, listen};

    /// How often a connection that has sent these bytes queues while `read` reads them.
    async fn times_queued(sent: &[u8], read: impl AsyncFnOnce(Paced, Arc<Backlog>)) -> usize {
        let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let mut fleet = TcpStream::connect(address).await.unwrap();
        fleet.write_all(sent).await.unwrap();
        let newcomer = Ports::from(listener).accept(|_| true).await.unwrap();
        let ((line, mut queued), backlog) = (mpsc::channel(1), Arc::<Backlog>::default());
        let (turns, client) = (
            Turns { line, bytes: 10 },
            Account::stranger(address.ip()).client,
        );
        let socket = turns.pace(newcomer, client, backlog.clone()).await;

        let mut times_queued = 0;
        let call = async {
            while let Some(next) = queued.recv().await {
                times_queued += 1;
                next.send(()).unwrap();
            }
        };
        tokio::select! { () = call => {}, () = read(socket, backlog) => {} }
        times_queued
    }

    #[tokio::test]
    async fn a_connection_queues_no_sooner_because_its_requests_are_large() {
        let read = async |mut socket: Paced, backlog: Arc<Backlog>| {
            for _ in 0..2 * REQUESTS_A_TURN {
                socket.read_exact(&mut [0; 50]).await.unwrap();
                backlog.begin_request();
            }
        };
        assert_eq!(times_queued(&[0; 4000], read).await, 2);
    }

    #[tokio::test]
    async fn only_a_shared_connections_wait_for_its_turns_is_a_sign_of_strain() {
        use tokio::time::{advance, pause, resume};
        let long = Duration::from_millis(tidemark_admission::LONG_WAIT_MS);
        for (sharers, is_our_doing, is_sign) in
            [(16, true, true), (15, true, false), (16, false, false)]
        {
            let read = async |mut socket: Paced, backlog: Arc<Backlog>| {
                let client = socket.client.clone();
                (client.sharers).add((0..99).map(|it| tidemark_types::SubmitterId(it % sharers)));
                pause();
                for _ in 0..2 {
                    backlog.asked.store(REQUESTS_A_TURN, Ordering::Relaxed);
                    if is_our_doing {
                        assert!(socket.read(&mut [0; 10]).now_or_never().is_none());
                    }
                    advance(long / 2 + long / 10).await;
                    socket.read_exact(&mut [0; 10]).await.unwrap();
                }
                assert_eq!(client.table().strain.last()[0].is_some(), is_sign);
                resume();
            };
            times_queued(&[0; 100], read).await;
        }
    }

    #[tokio::test]
    async fn frames_that_begin_no_request_queue_too_unless_they_are_a_body_in_large_pieces() {
        let (data, continuation) = (0, 9);
        for (kind, length, count, times) in [
            (data, 1, 1100, 3),
            (continuation, 12_000, 3, 2),
            (data, 12_000, 3, 1),
        ] {
            let [high, low] = u16::to_be_bytes(length);
            let frame = [
                vec![0, high, low, kind, 0, 0, 0, 0, 1],
                vec![4; length.into()],
            ]
            .concat();
            let sent = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &*frame.repeat(count)].concat();
            let read = async |socket: Paced, backlog| {
                let client = socket.client.clone();
                let mut socket = CountedFrames::new(socket, client, backlog);
                socket.read_exact(&mut sent.clone()).await.unwrap();
            };
            assert_eq!(times_queued(&sent, read).await, times);
        }
    }
}
