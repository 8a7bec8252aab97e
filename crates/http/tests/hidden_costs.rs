//! What a client makes the HTTP library or the kernel hold or do is bounded too.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::http::Uri;
use axum::routing::get;
use futures_util::future::join_all;
use tidemark_http::{ServerLimits, listen, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

const SOON: Duration = Duration::from_secs(20);
const LARGE: usize = 1 << 20;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;

fn start(held_bytes: usize) -> SocketAddr {
    let large = Bytes::from(vec![b'x'; LARGE]);
    // How far apart the request's authority and path are in memory.
    let spread = |uri: Uri| async move {
        let [host, path] = [uri.host().unwrap(), uri.path()].map(|it| it.as_ptr().addr());
        host.abs_diff(path).to_string()
    };
    let router = Router::new()
        .route("/large", get(|| async { large }))
        .route("/small", get(|| async { vec![b'x'; 12_000] }))
        .route("/spread", get(spread));
    let limits = ServerLimits {
        held_bytes,
        ..ServerLimits::default()
    };
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let for_ever = std::future::pending();
    tokio::spawn(serve(listener, router, limits, |_| {}, for_ever));
    address
}

/// Asks through a narrow window, and takes only the first byte of the reply's body.
async fn stop_reading(address: SocketAddr, route: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut socket = socket.connect(address).await.unwrap();
    let request = format!("GET {route} HTTP/1.1\r\nconnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    while socket.read_u8().await.unwrap() != b'x' {}
    socket
}

/// What the kernel holds to send from a server to this client, even if the server has closed the socket.
fn unsent(server: SocketAddr, client: &TcpStream) -> usize {
    let ends =
        [server, client.local_addr().unwrap()].map(|it| format!("0100007F:{:04X}", it.port()));
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    table.split_once(&ends.join(" ")).map_or(0, |(_, row)| {
        usize::from_str_radix(&row.split_whitespace().nth(1).unwrap()[..8], 16).unwrap()
    })
}

async fn is_reset(socket: &TcpStream) -> bool {
    let failure = socket.ready(tokio::io::Interest::ERROR);
    timeout(SOON, failure).await.is_ok()
}

#[tokio::test]
async fn readers_that_pause_take_little_of_the_kernel_or_the_budget_and_lose_nothing() {
    const READERS: usize = 50;
    let address = start(LARGE + READERS * (45 << 10));
    let readers = join_all((0..READERS).map(|_| stop_reading(address, "/large"))).await;
    sleep(Duration::from_millis(500)).await;
    for mut reader in readers {
        assert!(unsent(address, &reader) < 40 << 10);
        let rest = reader.read_to_end(&mut Vec::new()).await;
        assert_eq!(rest.unwrap(), LARGE - 1);
    }
}

#[tokio::test]
async fn a_last_reply_that_only_the_kernel_holds_still_counts_and_is_freed_by_eviction() {
    let address = start(200 << 10);
    let mut readers = Vec::new();
    for _ in 0..20 {
        readers.push(stop_reading(address, "/small").await);
    }
    assert!(is_reset(&readers[0]).await);
    assert_eq!(unsent(address, &readers[0]), 0);
}

#[tokio::test]
async fn what_a_client_sends_while_it_takes_nothing_is_charged() {
    let mut socket = stop_reading(start(200 << 10), "/large").await;
    _ = timeout(SOON, socket.write_all(&vec![b' '; 100 << 10])).await;
    assert!(is_reset(&socket).await);
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

async fn speak_http2(address: SocketAddr) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let hello = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        &*frame(SETTINGS, 0, 0, &[]),
    ];
    socket.write_all(&hello.concat()).await.unwrap();
    socket
}

/// Sends frames, and returns the payload of the next of this kind, unless the connection ends first.
async fn exchange(socket: &mut TcpStream, frames: &[u8], kind: u8) -> Option<Vec<u8>> {
    socket.write_all(frames).await.ok()?;
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).await.ok()?;
        let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
        socket.read_exact(&mut payload).await.ok()?;
        if head[3] == kind {
            return Some(payload);
        }
    }
}

#[tokio::test]
async fn a_request_does_not_keep_the_frame_that_its_target_came_in() {
    let mut socket = speak_http2(start(LARGE)).await;
    // The scheme lies between the path and the authority.
    let scheme = [&[6, 60][..], &[b's'; 60]].concat();
    let headers = [b"\x82\x04\x07/spread", &*scheme, b"\x01\x01v"].concat();
    let spread = exchange(&mut socket, &frame(HEADERS, 5, 1, &headers), DATA).await;
    assert_eq!(spread.unwrap(), b"1");
}

#[tokio::test]
async fn frames_that_visit_every_request_are_taken_only_in_moderation() {
    let settings = frame(SETTINGS, 0, 0, &[0, 4, 0, 1, 0, 0]);
    for costly in [settings, frame(GOAWAY, 0, 0, &[0; 8])] {
        for (count, is_served) in [(20, true), (1000, false)] {
            let mut socket = speak_http2(start(LARGE)).await;
            let unfinished = frame(HEADERS, 4, 1, b"\x83\x86\x84\x01\x01v");
            let frames = [unfinished, costly.repeat(count), frame(PING, 0, 0, &[0; 8])];
            let pong = exchange(&mut socket, &frames.concat(), PING).await;
            assert_eq!(pong.is_some(), is_served);
        }
    }
}

#[tokio::test]
async fn requests_that_the_server_cut_off_are_charged_since_the_library_remembers_them() {
    let mut socket = speak_http2(start(LARGE)).await;
    let huge = b"\x83\x86\x84\x01\x01v\x0f\x0d\x09999999999";
    let room_for_replies = frame(WINDOW_UPDATE, 0, 0, &[1, 0, 0, 0]);
    socket.write_all(&room_for_replies).await.unwrap();
    let mut stream = 1;
    while (exchange(&mut socket, &frame(HEADERS, 4, stream, huge), RESET).await).is_some() {
        stream += 2;
        assert!(stream < 4000, "it was never evicted");
    }
    assert!(stream > 1000);
}

/// How many of 200 rounds of signals a connection outlasts, with or without a request after each.
async fn rounds_of_signals(with_requests: bool) -> u32 {
    let mut socket = speak_http2(start(120 << 10)).await;
    let request = |round| frame(HEADERS, 5, 2 * round + 1, b"\x82\x86\x84\x41\x01v");
    let acknowledgements = frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 1]).repeat(100);
    let signals = [acknowledgements, frame(PING, 0, 0, &[0; 8])].concat();
    for round in 0..200 {
        let asks = round == 0 || with_requests;
        if asks
            && exchange(&mut socket, &request(round), HEADERS)
                .await
                .is_none()
            || exchange(&mut socket, &signals, PING).await.is_none()
        {
            return round;
        }
    }
    200
}

#[tokio::test]
async fn pings_and_acknowledgements_are_charged_only_if_a_header_could_keep_them_in_memory() {
    assert_eq!(rounds_of_signals(false).await, 200);
    assert!(rounds_of_signals(true).await < 50);
}

#[tokio::test]
async fn a_client_whose_headers_keep_buffers_is_closed_although_it_ignores_the_request_to_go() {
    let padding = frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 1]).repeat(300);
    // The first is served, and the second is malformed, so that the server never sees it.
    for fields in [&b"\x82\x86\x84\x41\x01v"[..], b"\x41\x01v\x41\x01v"] {
        let (mut socket, mut rounds) = (speak_http2(start(256 << 10)).await, 0);
        let unfinished = frame(HEADERS, 4, 1, b"\x83\x86\x84\x01\x01v");
        socket.write_all(&unfinished).await.unwrap();
        let padded = |round: u32| {
            let request = frame(HEADERS, 5, 2 * round + 3, fields);
            [&*padding, &request, &frame(PING, 0, 0, &[0; 8])].concat()
        };
        while exchange(&mut socket, &padded(rounds), PING).await.is_some() {
            rounds += 1;
            assert!(rounds < 100, "it was never closed");
        }
        assert!(rounds > 10);
    }
}
