//! Clients that are huge, slow, silent or many get an error or are dropped, and others are served.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::Bytes;
use axum::routing::{get, post};
use axum::{Extension, Router};
use tidemark_http::{Account, ServerLimits, listen, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{self, Instant, sleep, timeout};

const LARGE: usize = 32 << 20;
const SHORT: Duration = Duration::from_millis(300);
/// Far longer than anything here should take, and far shorter than [`patient`] waits.
const SOON: Duration = Duration::from_secs(20);

fn patient() -> ServerLimits {
    let hour = Duration::from_secs(3600);
    ServerLimits {
        request_timeout: hour,
        idle_timeout: hour,
        ..ServerLimits::default()
    }
}

async fn start(limits: ServerLimits) -> SocketAddr {
    let router = Router::new()
        .route("/echo", post(|body: Bytes| async { body }))
        .route("/large", get(|| async { vec![b'x'; LARGE] }));
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(
        listener,
        router,
        limits,
        |_| {},
        std::future::pending(),
    ));
    address
}

async fn send(address: SocketAddr, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

/// All that the server says before it closes the connection, which it must do soon.
async fn until_closed(mut socket: TcpStream) -> String {
    let mut said = Vec::new();
    let _reset = timeout(SOON, socket.read_to_end(&mut said))
        .await
        .expect("still open");
    String::from_utf8_lossy(&said).into_owned()
}

async fn echo(socket: &mut TcpStream) {
    socket
        .write_all(b"POST /echo HTTP/1.1\r\ncontent-length: 1\r\n\r\n!")
        .await
        .unwrap();
    while timeout(SOON, socket.read_u8()).await.unwrap().unwrap() != b'!' {}
}

/// Asks for a large answer and takes only its first byte.
async fn stop_reading(address: SocketAddr) -> TcpStream {
    let mut socket = send(address, "GET /large HTTP/1.1\r\nconnection: close\r\n\r\n").await;
    while socket.read_u8().await.unwrap() != b'x' {}
    socket
}

#[tokio::test]
async fn both_versions_of_http_are_served_on_one_port() {
    let url = format!("http://{}/large", start(patient()).await);
    let builder = || reqwest::Client::builder().no_proxy();
    for client in [builder().http1_only(), builder().http2_prior_knowledge()] {
        let response = client.build().unwrap().get(&url).send().await.unwrap();
        assert_eq!(response.content_length(), Some(LARGE as u64));
        assert_eq!(response.bytes().await.unwrap().len(), LARGE);
    }
}

#[tokio::test]
async fn a_body_announced_as_huge_is_refused_before_it_is_sent() {
    let address = start(patient()).await;
    let socket = send(
        address,
        "POST /echo HTTP/1.1\r\ncontent-length: 99999999999\r\n\r\n",
    )
    .await;
    let answer = until_closed(socket).await;
    assert!(
        answer.starts_with("HTTP/1.1 413") && answer.contains("too_large"),
        "{answer}"
    );
}

#[tokio::test]
async fn a_body_that_grows_past_the_limit_is_refused() {
    let address = start(ServerLimits {
        body_bytes: 10,
        ..patient()
    })
    .await;
    let chunks = "6\r\nabcdef\r\n".repeat(2);
    let request = format!("POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n{chunks}");
    assert!(
        until_closed(send(address, &request).await)
            .await
            .starts_with("HTTP/1.1 413")
    );
}

#[tokio::test]
async fn a_client_that_sends_all_of_a_large_body_before_it_reads_still_learns_why_it_was_refused() {
    let head =
        format!("POST /echo HTTP/1.1\r\nconnection: close\r\ncontent-length: {LARGE}\r\n\r\n");
    let socket = send(start(patient()).await, &(head + &"x".repeat(LARGE))).await;
    assert!(until_closed(socket).await.contains("too_large"));
}

#[tokio::test]
async fn a_client_that_asks_before_it_sends_a_large_body_is_not_told_to_go_on() {
    let head =
        format!("POST /echo HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: {LARGE}\r\n\r\n");
    let answer = until_closed(send(start(patient()).await, &head).await).await;
    assert!(answer.starts_with("HTTP/1.1 413"), "{answer}");
}

#[tokio::test]
async fn huge_headers_are_refused() {
    let request = format!("GET /large HTTP/1.1\r\npadding: {}", "x".repeat(20_000));
    let answer = until_closed(send(start(patient()).await, &request).await).await;
    assert!(answer.starts_with("HTTP/1.1 431"), "{answer}");
}

#[tokio::test]
async fn a_body_that_never_ends_gets_a_timeout() {
    let address = start(ServerLimits {
        request_timeout: SHORT,
        ..patient()
    })
    .await;
    let socket = send(
        address,
        "POST /echo HTTP/1.1\r\ncontent-length: 9\r\n\r\nab",
    )
    .await;
    let answer = until_closed(socket).await;
    assert!(
        answer.starts_with("HTTP/1.1 408") && answer.contains("too_slow"),
        "{answer}"
    );
}

#[tokio::test]
async fn a_body_that_the_server_is_slow_to_read_is_not_called_too_slow() {
    let limits = ServerLimits {
        turn_bytes: 1,
        ..ServerLimits::default()
    };
    let body = "x".repeat(32 << 10);
    let head = "POST /echo HTTP/1.1\r\nconnection: close\r\nexpect: 100-continue";
    let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut socket = send(start(limits).await, &request).await;
    // The server says "continue" as it begins on the body, which will take it thousands of turns.
    socket.read_u8().await.unwrap();
    time::pause();
    time::advance(2 * limits.request_timeout).await;
    time::resume();
    let answer = until_closed(socket).await;
    assert!(answer.ends_with(&body), "{answer}");
}

#[tokio::test]
async fn dripping_headers_does_not_keep_a_connection_open() {
    let address = start(ServerLimits {
        request_timeout: SHORT,
        ..patient()
    })
    .await;
    let mut socket = send(address, "GET /large HTTP/1.1\r\npadding: ").await;
    let drip = async {
        while socket.write_all(b"x").await.is_ok() {
            sleep(SHORT / 10).await;
        }
    };
    timeout(SOON, drip).await.expect("still open");
}

#[tokio::test]
async fn silent_connections_are_closed_whatever_they_began_with() {
    let address = start(ServerLimits {
        request_timeout: SHORT,
        idle_timeout: SHORT,
        ..patient()
    })
    .await;
    for opening in [
        "",
        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        "POST /echo HTTP/1.1\r\n\r\n",
    ] {
        until_closed(send(address, opening).await).await;
    }
}

#[tokio::test]
async fn a_reader_that_stops_is_dropped() {
    let address = start(ServerLimits {
        request_timeout: SHORT,
        idle_timeout: SHORT,
        ..patient()
    })
    .await;
    let mut socket = stop_reading(address).await;
    // Writing fails only once the server has closed its end.
    let probe = async {
        while socket.write_all(b"\r\n").await.is_ok() {
            sleep(SHORT).await;
        }
    };
    timeout(SOON, probe).await.expect("still open");
}

#[tokio::test]
async fn when_memory_is_short_the_oldest_slow_reader_goes_and_small_requests_stay() {
    let address = start(ServerLimits {
        held_bytes: LARGE * 5 / 2,
        ..patient()
    })
    .await;
    let head = "POST /echo HTTP/1.1\r\ncontent-length: 2\r\nconnection: close\r\n\r\n";
    let mut submitter = send(address, &format!("{head}o")).await;
    let oldest = stop_reading(address).await;
    let (older, newest) = (stop_reading(address).await, stop_reading(address).await);

    assert!(until_closed(oldest).await.len() < LARGE - 1);
    assert_eq!(until_closed(older).await.len(), LARGE - 1);
    assert_eq!(until_closed(newest).await.len(), LARGE - 1);
    submitter.write_all(b"k").await.unwrap();
    assert!(until_closed(submitter).await.ends_with("ok"));
}

#[tokio::test]
async fn a_full_server_drops_idle_connections_and_not_busy_or_new_ones() {
    let address = start(ServerLimits {
        connections: 32,
        ..patient()
    })
    .await;
    let mut busy = send(address, "").await;
    let mut idle = Vec::new();
    for _ in 0..200 {
        let mut newcomer = send(address, "").await;
        echo(&mut newcomer).await;
        echo(&mut busy).await;
        idle.push(newcomer);
    }
    for socket in idle.drain(..200 - 32) {
        until_closed(socket).await;
    }
}

#[cfg(target_os = "linux")] // Elsewhere loopback has one address.
#[tokio::test]
async fn a_full_server_drops_the_crowding_address_first() {
    let address = start(ServerLimits {
        connections: 32,
        ..patient()
    })
    .await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
    let mut quiet = socket.connect(address).await.unwrap();
    let mut connections = Vec::new();
    for _ in 0..200 {
        connections.push(send(address, "").await);
    }
    until_closed(connections.remove(0)).await;
    echo(&mut quiet).await;
}

#[tokio::test]
async fn ten_thousand_idle_connections_lock_nobody_out() {
    // Both ends of every connection count against this process's files, so the server is made to
    // keep fewer than it could.
    let files = rlimit::increase_nofile_limit(1 << 20).unwrap() as usize;
    assert!(
        files >= 16_000,
        "this test needs a hard limit of 16,000 open files (ulimit -Hn)"
    );
    let address = start(ServerLimits {
        connections: files - 12_000,
        ..patient()
    })
    .await;
    let mut idle = Vec::new();
    for count in 1..=10_000 {
        idle.push(send(address, "").await);
        if count % 100 == 0 {
            echo(&mut send(address, "").await).await;
        }
    }
}

/// 10,000 requests, over 20 HTTP/2 connections.
async fn flood(address: SocketAddr) -> Vec<TcpStream> {
    // The preface, empty settings, and for each stream `GET http://aaa…/` with nothing to follow.
    let mut flood = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in (1..1000_u32).step_by(2) {
        let (frame, headers) = ([0, 0, 105, 1, 5], [0x82, 0x86, 0x84, 1, 100]);
        flood.extend([&frame[..], &stream.to_be_bytes(), &headers, &[b'a'; 100]].concat());
    }
    let mut floods = Vec::new();
    for _ in 0..20 {
        floods.push(TcpStream::connect(address).await.unwrap());
        floods.last_mut().unwrap().write_all(&flood).await.unwrap();
    }
    floods
}

/// Starts a server that answers each request with the number that it served before.
fn start_counting(listener: TcpListener, limits: ServerLimits) -> Arc<AtomicUsize> {
    let served = Arc::new(AtomicUsize::new(0));
    let counter = served.clone();
    let count = get(move || async move { counter.fetch_add(1, Ordering::Relaxed).to_string() });
    let router = Router::new().route("/", count);
    tokio::spawn(serve(
        listener,
        router,
        limits,
        |_| {},
        std::future::pending(),
    ));
    served
}

/// How many of a flood's requests are served before one more, which has a body of this size.
async fn served_before_a_latecomer(limits: ServerLimits, bytes: usize) -> usize {
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let _floods = flood(address).await;
    let head = format!("GET / HTTP/1.1\r\nconnection: close\r\ncontent-length: {bytes}\r\n\r\n");
    let latecomer = send(address, &(head + &"x".repeat(bytes))).await;
    start_counting(listener, limits);
    until_closed(latecomer)
        .await
        .lines()
        .last()
        .unwrap()
        .parse()
        .unwrap()
}

#[tokio::test]
async fn a_flood_waits_in_its_own_sockets_while_others_go_ahead() {
    let without_turns = served_before_a_latecomer(
        ServerLimits {
            turn_bytes: 1 << 20,
            ..patient()
        },
        0,
    )
    .await;
    let with_turns = served_before_a_latecomer(patient(), 0).await;
    assert!(
        with_turns < 1500 && without_turns > 5000,
        "{with_turns} against {without_turns}"
    );
}

#[tokio::test]
async fn one_long_request_does_not_wait_behind_a_flood_for_each_piece_of_its_body() {
    let served = served_before_a_latecomer(patient(), 64 << 10).await;
    assert!(served < 5000, "{served}");
}

#[tokio::test]
async fn what_a_client_left_unread_when_it_hung_up_is_not_served() {
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut floods = flood(listener.local_addr().unwrap()).await;
    for socket in &mut floods {
        socket.shutdown().await.unwrap();
    }
    let served = start_counting(listener, patient());
    for socket in floods {
        until_closed(socket).await;
    }
    // The news that a client has gone may itself wait until the first turn has made room for it.
    let served = served.load(Ordering::Relaxed);
    assert!(served < 1500, "{served}");
}

#[tokio::test]
async fn a_backlog_is_stale_although_it_did_its_waiting_before_its_connection_was_accepted() {
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let requests = Arc::new(AtomicUsize::new(0));
    let handle = move |Extension(account): Extension<Account>| async move {
        if requests.fetch_add(1, Ordering::Relaxed) == 0 {
            // The server has one thread, so nobody is accepted meanwhile.
            std::thread::sleep(Duration::from_millis(1100));
        }
        tell.send(account.stale_since()).unwrap();
    };
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let body = "x".repeat(patient().turn_bytes);
    let request = format!(
        "POST / HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut queued = Vec::new();
    for _ in 0..120 {
        queued.push(send(address, &request).await);
    }
    let router = Router::new().route("/", post(handle));
    tokio::spawn(serve(
        listener,
        router,
        patient(),
        |_| {},
        std::future::pending(),
    ));
    let mut last = None;
    for _ in &queued {
        last = timeout(SOON, told.recv()).await.unwrap().unwrap();
    }
    assert!(last.is_some());

    // The queue has emptied, so the next to come is not taken to have waited in it.
    let now = Instant::now();
    let _next = send(address, &request).await;
    let stale_since = timeout(SOON, told.recv()).await.unwrap().unwrap();
    assert!(stale_since.is_none_or(|since| since >= now));
}

#[tokio::test]
async fn connections_that_have_long_waited_to_be_accepted_are_closed_and_the_next_is_served() {
    const QUEUED: usize = 120;
    let (requests, refusals) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (seen, refused) = (requests.clone(), refusals.clone());
    let handle = move |body: Bytes| async move {
        if seen.fetch_add(1, Ordering::Relaxed) == 0 {
            // The server has one thread, so nobody is accepted meanwhile.
            std::thread::sleep(2 * SHORT);
        }
        body
    };
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let mut queued = Vec::new();
    for _ in 0..QUEUED {
        queued.push(send(address, "POST /echo HTTP/1.1\r\nconnection: close\r\n\r\n").await);
    }
    tokio::spawn(serve(
        listener,
        Router::new().route("/echo", post(handle)),
        ServerLimits {
            accept_timeout: SHORT,
            ..patient()
        },
        move |_| _ = refused.fetch_add(1, Ordering::Relaxed),
        std::future::pending(),
    ));
    for socket in queued {
        until_closed(socket).await;
    }
    let refusals = refusals.load(Ordering::Relaxed);
    assert!(refusals > 0);
    assert_eq!(refusals + requests.load(Ordering::Relaxed), QUEUED);
    echo(&mut send(address, "").await).await;
}

/// The clock moves only when the test says, so the machine's speed does not matter.
#[tokio::test]
async fn an_upload_that_keeps_its_pace_is_not_taken_for_idle() {
    const PIECE: usize = 8 << 20;
    let limits = ServerLimits {
        body_bytes: 6 * PIECE,
        held_bytes: 64 * PIECE,
        ..patient()
    };
    let pause = limits.idle_timeout * 2 / 5;
    let head = format!(
        "POST /echo HTTP/1.1\r\ncontent-length: {}\r\n\r\n",
        6 * PIECE
    );
    let mut socket = send(start(limits).await, &head).await;
    for _ in 0..5 {
        socket.write_all(&vec![0; PIECE]).await.unwrap();
        time::pause();
        time::advance(pause).await;
        time::resume();
    }
    socket.write_all(&vec![0; PIECE]).await.unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}
