//! Runs a connection and all its requests in one task, and sends what they say in one write.
//!
//! By default, HTTP/2 gives each request a task, and each reply a system call and a packet. But
//! receipts come a parcel at a time, so the replies on a shared connection are ready together. And
//! since a connection starts its own requests, it cannot be read faster than they are started. See
//! journal/request-cost.md.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::task::AtomicWaker;
use hyper::rt::Executor;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use crate::corked::Corked;

/// How often the connection and its requests may wake each other before other tasks get to run.
/// That is enough to read a request, answer it and write the reply.
const ROUNDS: usize = 3;

/// The requests that a connection has read, and not yet started.
#[derive(Clone, Default)]
pub(crate) struct NewRequests(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for NewRequests {
    fn execute(&self, request: F) {
        self.0.lock().push(Box::pin(request));
    }
}

/// A connection's requests in progress. Dropping it cancels them.
pub(crate) struct Conversation<S> {
    socket: Corked<S>,
    new: NewRequests,
    started: FuturesUnordered<BoxFuture<'static, ()>>,
    bell: Arc<Bell>,
    has_ended: bool,
}

impl<S: AsyncWrite + Unpin> Conversation<S> {
    pub fn new(socket: Corked<S>, new: NewRequests) -> Self {
        Self {
            socket,
            new,
            started: FuturesUnordered::new(),
            bell: Arc::default(),
            has_ended: false,
        }
    }

    /// Drives the connection that was given this socket and executor, until it has ended and its last
    /// words are sent, or a write fails.
    pub async fn run(&mut self, mut connection: Pin<&mut impl Future>) {
        // The caller may have changed the connection since it was last polled.
        let door = Arc::new(Door(true.into(), self.bell.clone()));
        let wakers = [Waker::from(door.clone()), Waker::from(self.bell.clone())];
        poll_fn(|task| {
            self.bell.task.register(task.waker());
            let [its_own, requests] = &mut wakers.each_ref().map(Context::from_waker);
            for _ in 0..ROUNDS {
                self.bell.state.store(RUNNING, SeqCst);
                if door.0.swap(false, SeqCst) && !self.has_ended {
                    self.has_ended = connection.as_mut().poll(its_own).is_ready();
                }
                self.run_requests(requests);
                if self.bell.state.load(SeqCst) != RUNG {
                    break;
                }
            }
            if let Poll::Ready(sent) = self.socket.poll_uncork(its_own)
                && (self.has_ended || sent.is_err())
            {
                return Poll::Ready(());
            }
            if self.bell.state.swap(ASLEEP, SeqCst) == RUNG {
                task.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await;
    }

    fn run_requests(&mut self, context: &mut Context<'_>) {
        self.started.extend(std::mem::take(&mut *self.new.0.lock()));
        if self.has_ended {
            self.started.clear();
        }
        while let Poll::Ready(Some(())) = self.started.poll_next_unpin(context) {}
    }
}

/// Notes that the connection itself has work, and rings. A request that wakes alone spares it a poll, which
/// would pass through all of HTTP/2 and TLS to find nothing.
struct Door(AtomicBool, Arc<Bell>);

impl Wake for Door {
    fn wake(self: Arc<Self>) {
        self.0.store(true, SeqCst);
        self.1.wake_by_ref();
    }
}

const ASLEEP: u8 = 0;
const RUNNING: u8 = 1;
const RUNG: u8 = 2;

/// Wakes a task only if it is asleep. The runtime would send a task that wakes itself to the back of
/// the queue, and wake another thread to take it from there.
#[derive(Default)]
struct Bell {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(RUNG, SeqCst) == ASLEEP {
            self.task.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::io;
    use std::pin::pin;

    use axum::body::{Body, Bytes};
    use futures_util::future::join_all;
    use h2::client::{ResponseFuture, SendRequest};
    use hyper::server::conn::http2::Builder;
    use hyper::service::service_fn;
    use hyper::{Request, Response};
    use hyper_util::rt::TokioIo;
    use tokio::io::{DuplexStream, WriteHalf};
    use tokio::sync::{Semaphore, watch};
    use tokio::task::JoinHandle;

    use super::*;
    use crate::Account;

    /// Notes the length of each write.
    struct Noting(WriteHalf<DuplexStream>, Arc<Mutex<Vec<usize>>>);

    impl AsyncWrite for Noting {
        fn poll_write(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.1.lock().push(bytes.len());
            Pin::new(&mut self.0).poll_write(context, bytes)
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    /// A connection with 20 requests, whose replies wait until `go` changes.
    struct Waiting {
        go: watch::Sender<()>,
        writes: Arc<Mutex<Vec<usize>>>,
        replies: Vec<ResponseFuture>,
        client: (SendRequest<Bytes>, JoinHandle<Result<(), h2::Error>>),
    }

    async fn waiting(reply: &'static [u8], socket_bytes: usize) -> Waiting {
        let (near, far) = tokio::io::duplex(socket_bytes);
        let (go, writes) = (watch::Sender::new(()), Arc::<Mutex<_>>::default());
        let (reader, writer) = tokio::io::split(far);
        let socket = tokio::io::join(reader, Noting(writer, Arc::clone(&writes)));
        let socket = Corked::new(socket, Account::stranger([10, 0, 0, 1].into()).client);
        let asked = Arc::new(Semaphore::new(0));
        let (signal, count) = (go.clone(), asked.clone());
        let service = service_fn(move |_| {
            let (mut go, count) = (signal.subscribe(), count.clone());
            async move {
                count.add_permits(1);
                go.changed().await.unwrap();
                Ok::<_, Infallible>(Response::new(Body::from(reply)))
            }
        });
        tokio::spawn(async move {
            let new = NewRequests::default();
            let mut conversation = Conversation::new(socket.clone(), new.clone());
            let connection = Builder::new(new).serve_connection(TokioIo::new(socket), service);
            conversation.run(pin!(connection)).await;
        });
        let (sender, connection) = h2::client::handshake(near).await.unwrap();
        let ask = |_| {
            let request = Request::get("http://validator/").body(()).unwrap();
            sender.clone().send_request(request, true).unwrap().0
        };
        let replies = (0..20).map(ask).collect();
        let client = (sender, tokio::spawn(connection));
        asked.acquire_many(20).await.unwrap().forget();
        writes.lock().clear();
        Waiting {
            go,
            writes,
            replies,
            client,
        }
    }

    async fn read(reply: ResponseFuture) -> Vec<u8> {
        let (mut body, mut bytes) = (reply.await.unwrap().into_body(), Vec::new());
        while let Some(piece) = body.data().await.transpose().unwrap() {
            body.flow_control().release_capacity(piece.len()).unwrap();
            bytes.extend(piece);
        }
        bytes
    }

    #[tokio::test]
    async fn replies_that_are_ready_together_share_one_write() {
        let it = waiting(&[7; 1000], 1 << 20).await;
        it.go.send_replace(());
        let replies = join_all(it.replies.into_iter().map(read)).await;
        assert_eq!(replies, [[7; 1000]; 20]);
        assert_eq!(it.writes.lock().len(), 1);
    }

    #[tokio::test]
    async fn long_replies_pass_whole_through_a_narrow_socket_and_little_is_gathered() {
        // The longer replies pass a frame at a time.
        for (length, longest_write) in [(4000, 32 << 10..=32 << 10), (50_000, 16 << 10..=32 << 10)]
        {
            let reply = Vec::from_iter((0..length).map(|it| (it % 251) as u8)).leak();
            let it = waiting(reply, 1000).await;
            it.go.send_replace(());
            let replies = join_all(it.replies.into_iter().map(read)).await;
            assert!(replies.iter().all(|it| *it == *reply));
            assert!(longest_write.contains(it.writes.lock().iter().max().unwrap()));
        }
    }

    #[tokio::test]
    async fn a_request_that_wakes_alone_costs_its_connection_no_poll() {
        let client = Account::stranger([10, 0, 0, 1].into()).client;
        let (new, (done, ended)) = (NewRequests::default(), tokio::sync::oneshot::channel());
        new.execute(async {
            tokio::task::yield_now().await;
            _ = done.send(());
        });
        let mut conversation = Conversation::new(Corked::new(tokio::io::sink(), client), new);
        let mut polls = 0;
        let mut connection = poll_fn(|_| {
            polls += 1;
            Poll::<()>::Pending
        });
        tokio::select! {
            () = conversation.run(Pin::new(&mut connection)) => {}
            _ = ended => {}
        }
        assert_eq!(polls, 1);
    }

    #[tokio::test]
    async fn requests_end_with_their_connection() {
        let it = waiting(&[], 1 << 20).await;
        assert_eq!(it.go.receiver_count(), 20);
        it.client.1.abort();
        it.go.closed().await;
    }
}
