//! Accepts connections, serves HTTP/1.1 or HTTP/2 on each, and closes those that make no progress.

use std::convert::Infallible;
use std::mem::MaybeUninit;
use std::pin::pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use rustls::server::Acceptor;
use socket2::SockRef;
use tidemark_admission::{SHORT_BACKLOG, Sign};
use tidemark_types::BusyReason;
use tidemark_types::api::{Problem, RequestCode};
use tokio::io::{AsyncRead, AsyncWrite, join};
use tokio::task::coop::consume_budget;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::clients::{ConnectionSlot, ConnectionTable, OpenConnection, Order};
use crate::conversation::{Conversation, NewRequests};
use crate::corked::Corked;
use crate::exchange::Exchange;
use crate::frames::CountedFrames;
use crate::handshakes::Handshakes;
use crate::limits::{MAX_STREAMS, ServerLimits};
use crate::lobbies::Lobbies;
use crate::machine::Capacity;
use crate::ports::{Newcomer, Ports};
use crate::slots::{Slot, TLS_BYTES};
use crate::timers::PARTING;
use crate::turns::{Backlog, Paced, Turns, has_hung_up, until_hung_up};
use crate::{Account, Certificate, Error, Site};

/// The most that a request's line and headers may take.
const MAX_HEAD_BYTES: u32 = 16 * 1024;
/// The limit on headers in HTTP/2. It is lower, because there one compressed byte can stand for a
/// whole header, and cost a hundred bytes of memory.
const MAX_HTTP2_HEAD_BYTES: u32 = 8 * 1024;
/// How many requests may be cancelled before the server has started them. One more closes the
/// connection, with all that share it. A turn, or a record of TLS, has room for fewer.
const MAX_EARLY_CANCELLATIONS: usize = 1024;
/// The most encrypted bytes that may wait for a client to take them.
const TLS_UNSENT_BYTES: usize = TLS_BYTES / 2;
/// After accepting this many connections, the server pauses to serve those that it already has.
const NEWCOMERS_IN_TURN: u64 = 8;

/// The routes that the port for TLS does not serve, since they are for the operator alone.
const NOT_PUBLIC: &[&str] = &["/metrics"];

/// Serves `site` until `stop` resolves. Each request that is refused whole as `busy` is reported
/// to `count_busy`.
pub async fn serve(
    ports: impl Into<Ports>,
    site: impl Into<Site>,
    limits: ServerLimits,
    count_busy: impl Fn(BusyReason) + Send + Sync + 'static,
    stop: impl Future<Output = ()>,
) {
    let mut ports = ports.into();
    let mut capacity = Capacity::here();
    capacity.connections = capacity.connections.min(limits.connections);
    let room = capacity.connections;
    let site: Site = site.into();
    let strain = site.strain.clone().unwrap_or_default();
    let clients = ConnectionTable::noting(strain.clone(), capacity, limits.held_bytes);
    let server = Arc::new(ConnectionServer {
        handshakes: Handshakes::noting(strain.clone()),
        lobbies: Lobbies::default(),
        site,
        withholder: Router::new().fallback(withhold).into(),
        limits,
        turns: Turns::start(&limits),
        count_busy: Box::new(count_busy),
    });

    let (mut background, giver) = (JoinSet::new(), server.clone());
    background.spawn(async move {
        giver
            .handshakes
            .give_turns(|| giver.site.uplink_queue())
            .await
    });
    if server.site.strain.is_some() {
        background.spawn(strain.clone().watch_threads());
    }

    let mut connections = JoinSet::new();
    let mut newcomers = 0_u64;
    let mut stop = pin!(stop);
    let has_room = |context: &Context<'_>| server.handshakes.has_room(context);
    loop {
        tokio::select! {
            () = &mut stop => break,
            Some(_) = connections.join_next() => {}
            // An evicted connection keeps its socket until its task ends, so tasks are what is
            // counted here. The one that is accepted beyond the room evicts some.
            accepted = ports.accept(has_room), if connections.len() <= room => match accepted {
                Ok(newcomer) => {
                    let wait = newcomer.crowded_since.elapsed();
                    strain.note_wait(Sign::Accept, wait);
                    if newcomer.has_displaced {
                        strain.note(Sign::Accept);
                    }
                    if wait > limits.accept_timeout {
                        strain.note(Sign::Stale);
                    }
                    // This is the cheapest refusal. Without it the queue outgrows every client's patience,
                    // and the server reads only those who are about to leave. The one for TLS is too short.
                    if newcomer.tls.is_none() && newcomer.queued_at.elapsed() > limits.accept_timeout {
                        (server.count_busy)(BusyReason::StaleRequest);
                        drop(newcomer);
                        consume_budget().await;
                        continue;
                    }
                    let seat = clients.admit(newcomer.from.ip());
                    connections.spawn(server.clone().converse(newcomer, seat));
                    newcomers += 1;
                    if newcomers.is_multiple_of(NEWCOMERS_IN_TURN) {
                        yield_now().await;
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client's connection");
                    sleep(Duration::from_millis(50)).await;
                }
            },
        }
    }
    drop(ports);
    clients.stop();
    while connections.join_next().await.is_some() {}
}

/// The settings of both versions of HTTP.
fn http(executor: NewRequests) -> Builder<NewRequests> {
    let mut http = Builder::new(executor);
    http.http1()
        .max_buf_size(MAX_HEAD_BYTES as usize)
        .header_read_timeout(None);
    // Each new `Date` would stay in the connection's table of headers, and so add to its memory.
    http.http2()
        .auto_date_header(false)
        .max_header_list_size(MAX_HTTP2_HEAD_BYTES)
        .max_pending_accept_reset_streams(MAX_EARLY_CANCELLATIONS)
        .max_concurrent_streams(MAX_STREAMS);
    http
}

async fn withhold() -> Error {
    Error(Problem::new(
        RequestCode::NotFound,
        "This route is served only on the port without TLS.",
    ))
}

struct ConnectionServer {
    site: Site,
    /// It answers in place of the routes that are not public.
    withholder: Site,
    limits: ServerLimits,
    turns: Turns,
    handshakes: Handshakes,
    lobbies: Lobbies,
    count_busy: Box<dyn Fn(BusyReason) + Send + Sync>,
}

impl ConnectionServer {
    async fn converse(self: Arc<Self>, mut newcomer: Newcomer, seat: ConnectionSlot) {
        let socket = &newcomer.socket;
        let was_silent = SockRef::from(socket)
            .peek(&mut [MaybeUninit::uninit()])
            .is_err();
        // Wait for the first byte before allocating the HTTP state, which is large, so that a
        // silent connection costs little.
        let mut byte = [0];
        let spoke = tokio::select! {
            first = timeout(self.limits.request_timeout, socket.peek(&mut byte)) => {
                matches!(first, Ok(Ok(1)))
            }
            () = seat.0.ordered_to(Order::Stop) => false,
        };
        // The client's own silence is no time spent unread.
        if was_silent {
            newcomer.queued_at = Instant::now();
        }
        if spoke && !has_hung_up(socket) && socket.set_nodelay(true).is_ok() {
            Box::pin(self.greet(newcomer, &seat.0)).await;
        }
    }

    /// Makes the TLS handshake, if the port has one, and then serves requests.
    async fn greet(self: &Arc<Self>, mut newcomer: Newcomer, client: &Arc<OpenConnection>) {
        let backlog = Arc::<Backlog>::default();
        // Each stage is boxed, so that a connection holds only the state of the one that it is in.
        let Some(tls) = newcomer.tls.take() else {
            let socket = (self.turns.pace(newcomer, client.clone(), backlog.clone())).await;
            return Box::pin(self.speak_http(socket, client, backlog, &[])).await;
        };
        let deadline = client.connected + self.limits.request_timeout;
        let handshake = Box::pin(self.shake_hands(newcomer, tls, client, &backlog));
        let socket = tokio::select! {
            socket = timeout_at(deadline, handshake) => socket,
            () = client.ordered_to(Order::Stop) => return,
        };
        if let Ok(Some(socket)) = socket {
            Box::pin(self.speak_http(socket, client, backlog, NOT_PUBLIC)).await;
        }
    }

    /// Waits for a turn before it takes any memory. TLS lies above the pacing of reads.
    async fn shake_hands(
        &self,
        newcomer: Newcomer,
        certificate: Certificate,
        client: &Arc<OpenConnection>,
        backlog: &Arc<Backlog>,
    ) -> Option<Box<TlsStream<Paced>>> {
        let stale_at = client.connected + self.limits.accept_timeout;
        let is_fresh = || {
            let is_stale = Instant::now() >= stale_at;
            if is_stale {
                (self.count_busy)(BusyReason::StaleRequest);
            }
            !is_stale
        };
        let lobby = client.lobby.get_or_init(|| self.lobbies.of(client.address));
        let mut queued_at = None;
        let turn = async {
            let (_place, since) = lobby.pass(newcomer.queued_at).await;
            self.handshakes.wait(*queued_at.insert(since)).await;
        };
        tokio::select! {
            biased;
            () = until_hung_up(&newcomer.socket) => return None,
            _ = timeout_at(stale_at, turn) => {}
        }
        if !is_fresh() {
            // The caller's own silence is no sign, and nor is its wait in the lobby.
            if queued_at.is_some_and(|it| it.elapsed() >= self.limits.accept_timeout) {
                client.table().strain.note(Sign::Stale);
            }
            return None;
        }
        client.update_slot(Slot::begin_handshake);
        backlog.begin_handshake();

        let socket = (self.turns.pace(newcomer, client.clone(), backlog.clone())).await;
        let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await;
        let hello = hello.ok().filter(|_| is_fresh())?;
        let config = (self.site.proof.borrow().as_ref())
            .and_then(|it| it.if_asked_by(&hello.client_hello()))
            .unwrap_or_else(|| certificate.settings_for(&hello.client_hello()));
        let rest =
            hello.into_stream_with(config, |tls| tls.set_buffer_limit(Some(TLS_UNSENT_BYTES)));
        let (answered_at, socket) = (Instant::now(), rest.await);
        // Unless our uplink is full, and so loses packets, the rest is as slow as the caller makes it.
        if self.site.uplink_queue() > SHORT_BACKLOG {
            (client.table().strain).note_wait(Sign::Handshake, answered_at.elapsed());
        }
        let socket = socket.ok()?;
        backlog.delivered();
        Some(Box::new(socket))
    }

    async fn speak_http(
        self: &Arc<Self>,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
        client: &Arc<OpenConnection>,
        backlog: Arc<Backlog>,
        withheld: &[&str],
    ) {
        let account = Account::new(client.clone());
        let service = service_fn(|mut request: Request<_>| {
            self.site.check_pass(request.headers(), client);
            request
                .extensions_mut()
                .insert(account.for_request(backlog.begin_request()));
            let is_withheld = withheld.contains(&request.uri().path());
            let exchange = Exchange::open(client.clone(), &mut request);
            let (server, request, backlog) = (self.clone(), Box::new(request), backlog.clone());
            async move {
                let site = if is_withheld {
                    &server.withholder
                } else {
                    &server.site
                };
                let response = exchange
                    .answer(request, site, &server.limits, &backlog)
                    .await;
                if let Some(&reason) = response.extensions().get() {
                    (server.count_busy)(reason);
                }
                Ok::<_, Infallible>(response)
            }
        });
        let (socket, requests) = (Corked::new(socket, client.clone()), NewRequests::default());
        let mut conversation = Conversation::new(socket.clone(), requests.clone());
        let http = http(requests);
        let frames = CountedFrames::new(socket.clone(), client.clone(), backlog.clone());
        let socket = join(frames, socket);
        let mut connection = pin!(http.serve_connection(TokioIo::new(socket), service));
        let mut order = Order::Renew;
        loop {
            tokio::select! {
                biased;
                () = client.ordered_to(order) => {}
                () = conversation.run(connection.as_mut()) => return,
                () = self.stalled(client) => break,
            }
            if client.must(Order::Stop) {
                break;
            }
            // The requests that are under way may take as long as they need.
            connection.as_mut().graceful_shutdown();
            order = Order::Stop;
        }
        if client.must(Order::Evict) {
            if client.update_slot(|it| it.has_requests()) {
                (self.count_busy)(BusyReason::Evicted);
            }
            return;
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            () = client.ordered_to(Order::Evict) => {}
            _ = timeout(PARTING, conversation.run(connection)) => {}
        }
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
