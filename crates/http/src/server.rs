//! Accepts connections, serves HTTP/1.1 or HTTP/2 on each, and closes those that make no progress.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tidemark_types::BusyReason;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::coop::consume_budget;
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Account;
use crate::clients::{ConnectionSlot, ConnectionTable, OpenConnection};
use crate::exchange::Exchange;
use crate::turns::{Backlog, Turns, has_hung_up};

/// The most that a request's line and headers may take.
const MAX_HEAD_BYTES: u32 = 16 * 1024;
/// The limit on headers in HTTP/2. It is lower, because there one compressed byte can stand for a
/// whole header, and cost a hundred bytes of memory.
const MAX_HTTP2_HEAD_BYTES: u32 = 8 * 1024;
/// Requests at once on an HTTP/2 connection. Many submitters may share one.
const MAX_STREAMS: u32 = 4096;
/// After accepting this many connections, the server pauses to serve those that it already has.
const NEWCOMERS_IN_TURN: u64 = 8;
/// How long responses in progress may take to finish when their connection is being closed.
const PARTING: Duration = Duration::from_secs(1);

/// The limits on the resources that clients may use.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// The most open connections. It is lowered if the process's limit on open files requires that.
    pub connections: usize,
    /// The largest body of one request.
    pub body_bytes: usize,
    /// The memory for all connections, requests not yet answered and answers not yet sent,
    /// together. The process may grow by up to twice this, since freed memory cannot always be
    /// reused at once.
    pub held_bytes: usize,
    /// How many bytes are read from one connection before the others get their turns.
    pub turn_bytes: usize,
    /// How long there may be connections waiting to be accepted. All that wait are then closed.
    pub accept_timeout: Duration,
    /// The time allowed for a new connection's first headers, and also for any request's body.
    pub request_timeout: Duration,
    /// How long a connection may go without sending a request or reading a response.
    pub idle_timeout: Duration,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            connections: 20_000,
            body_bytes: 1 << 20,
            held_bytes: 140 << 20,
            turn_bytes: 4096,
            accept_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(60),
        }
    }
}

/// Listens with a backlog that is deep enough for every client to connect at once, as they do after
/// a restart.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(16_384)
}

/// Serves `router` until `stop` resolves. Each request that is refused whole as `busy` is reported
/// to `count_busy`.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    limits: ServerLimits,
    count_busy: impl Fn(BusyReason) + Send + Sync + 'static,
    stop: impl Future<Output = ()>,
) {
    let clients = ConnectionTable::new(
        limits.connections.min(room_for_sockets()),
        limits.held_bytes,
    );
    let mut http = Builder::new(TokioExecutor::new());
    http.http1()
        .max_buf_size(MAX_HEAD_BYTES as usize)
        .header_read_timeout(None);
    http.http2()
        .max_header_list_size(MAX_HTTP2_HEAD_BYTES)
        .max_concurrent_streams(MAX_STREAMS);
    let (turns, stopping) = (Turns::start(&limits), watch::Sender::new(false));
    let server = Arc::new(ConnectionServer {
        http,
        router,
        limits,
        turns,
        count_busy: Box::new(count_busy),
        stopping,
    });

    let mut connections = JoinSet::new();
    let mut newcomers = 0_u64;
    let mut queued_since = None;
    let mut stop = pin!(stop);
    loop {
        tokio::select! {
            () = &mut stop => break,
            Some(_) = connections.join_next() => {}
            accepted = accept(&listener, &mut queued_since) => match accepted {
                // This is the cheapest refusal. Without it the queue outgrows every client's
                // patience, and the server reads only those who are about to leave.
                Ok((.., queued_at)) if queued_at.elapsed() > limits.accept_timeout => {
                    (server.count_busy)(BusyReason::StaleRequest);
                    consume_budget().await;
                }
                Ok((socket, from, queued_at)) => {
                    let seat = clients.admit(from.ip());
                    connections.spawn(server.clone().converse(socket, seat, queued_at));
                    newcomers += 1;
                    if newcomers.is_multiple_of(NEWCOMERS_IN_TURN) {
                        server.turns.catch_up().await;
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client's connection");
                    sleep(Duration::from_millis(50)).await;
                }
            },
        }
    }
    drop(listener);
    server.stopping.send_replace(true);
    while connections.join_next().await.is_some() {}
}

/// Accepts a connection, and says how early it may have arrived. In an overload, connections wait
/// for seconds to be accepted, and their requests with them. `queued_since` keeps the time since
/// which there has always been one waiting.
async fn accept(
    listener: &TcpListener,
    queued_since: &mut Option<Instant>,
) -> io::Result<(TcpStream, SocketAddr, Instant)> {
    // Unconstrained, since the runtime could otherwise say `Pending` while some are waiting.
    unconstrained(poll_fn(|context| {
        let since = queued_since.take().unwrap_or_else(Instant::now);
        let Poll::Ready(accepted) = listener.poll_accept(context) else {
            return Poll::Pending;
        };
        *queued_since = Some(since);
        Poll::Ready(accepted.map(|(socket, from)| (socket, from, since)))
    }))
    .await
}

/// Raises the limit on open files as far as is allowed, and returns three quarters of it. The rest
/// is left for peers and for files on disk.
fn room_for_sockets() -> usize {
    const USUAL_LIMIT: u64 = 1024;
    let files = rlimit::increase_nofile_limit(1 << 20).unwrap_or(USUAL_LIMIT);
    (files / 4 * 3) as usize
}

struct ConnectionServer {
    http: Builder<TokioExecutor>,
    router: Router,
    limits: ServerLimits,
    turns: Turns,
    count_busy: Box<dyn Fn(BusyReason) + Send + Sync>,
    stopping: watch::Sender<bool>,
}

impl ConnectionServer {
    async fn converse(
        self: Arc<Self>,
        socket: TcpStream,
        seat: ConnectionSlot,
        queued_at: Instant,
    ) {
        // Wait for the first byte before allocating the HTTP state, which is large, so that a
        // silent connection costs little.
        let mut byte = [0];
        let spoke = tokio::select! {
            first = timeout(self.limits.request_timeout, socket.peek(&mut byte)) => {
                matches!(first, Ok(Ok(1)))
            }
            () = seat.0.evicted() => false,
            () = self.stopped() => false,
        };
        if spoke && !has_hung_up(&socket) && socket.set_nodelay(true).is_ok() {
            Box::pin(self.speak_http(socket, &seat.0, queued_at)).await;
        }
    }

    async fn speak_http(
        self: &Arc<Self>,
        socket: TcpStream,
        client: &Arc<OpenConnection>,
        queued_at: Instant,
    ) {
        let (account, backlog) = (Account::new(client.clone()), Arc::<Backlog>::default());
        let service = service_fn(|mut request: Request<_>| {
            request
                .extensions_mut()
                .insert(account.for_request(backlog.begin_request()));
            let exchange = Exchange::open(client.clone(), &request);
            let (server, request, backlog) = (self.clone(), Box::new(request), backlog.clone());
            let unstarted = self.turns.unstarted_request();
            async move {
                drop(unstarted);
                let response = exchange
                    .answer(request, &server.router, &server.limits, &backlog)
                    .await;
                if let Some(&reason) = response.extensions().get() {
                    (server.count_busy)(reason);
                }
                Ok::<_, Infallible>(response)
            }
        });
        let socket = TokioIo::new(
            self.turns
                .pace(socket, client.clone(), backlog.clone(), queued_at)
                .await,
        );
        let mut connection = pin!(self.http.serve_connection(socket, service));
        tokio::select! {
            biased;
            () = client.evicted() => return,
            _ = &mut connection => return,
            () = self.stalled(client) => {}
            () = self.stopped() => {}
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            () = client.evicted() => {}
            _ = timeout(PARTING, connection) => {}
        }
    }

    async fn stopped(&self) {
        let _ = self
            .stopping
            .subscribe()
            .wait_for(|&stopping| stopping)
            .await;
    }

    /// Resolves once the client has gone too long without progress. This one rule covers headers
    /// that are sent very slowly, silence and unread responses, in both versions of HTTP.
    async fn stalled(&self, client: &OpenConnection) {
        sleep_until(client.connected + self.limits.request_timeout).await;
        while let Some(progress) = client.progress()
            && progress.elapsed() < self.limits.idle_timeout
        {
            sleep_until(progress + self.limits.idle_timeout).await;
        }
    }
}
