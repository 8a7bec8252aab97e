//! The ways in which a stranger can make a server hold memory.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use tidemark_types::api::{BINARY, MAX_CLAIMS, OutcomesRequest};
use tidemark_types::{Claim, Epoch, Hash, ProjectId, SubmitterId, encode};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::history::OLD_BATCHES;

/// Many connections, each of which sends the same bytes and never reads.
pub struct Attack {
    pub name: &'static str,
    pub connections: usize,
    bytes: Vec<u8>,
}

/// Every attack. Each of the large ones would take far more than the budget, if it were not
/// stopped.
pub fn all() -> Vec<Attack> {
    let attack = |name, connections, bytes| Attack {
        name,
        connections,
        bytes,
    };
    let old = |route: &'static str| {
        (0..OLD_BATCHES)
            .cycle()
            .map(move |epoch| route.replace('#', &epoch.to_string()))
    };
    let fate =
        "/v1/submissions/#/0/0/0000000000000000000000000000000000000000000000000000000000000000";
    let same = |route: &str| std::iter::repeat(route.to_owned());
    vec![
        attack(
            "one entry of old batches",
            1500,
            http1(old("/v1/batches/#/entries?limit=1").take(8)),
        ),
        attack(
            "proofs from old batches",
            200,
            http2(old(fate).take(2000), GET),
        ),
        attack(
            "unread entries",
            300,
            http1(old("/v1/batches/#/entries").take(4)),
        ),
        attack(
            "unread batches",
            100,
            http2(old("/v1/batches/#/binary").take(100), GET),
        ),
        attack(
            "unread streams",
            100,
            http2(same("/v1/stream?from=0").take(1000), GET),
        ),
        attack(
            "unread metrics",
            100,
            http2(same("/metrics").take(4000), GET),
        ),
        attack(
            "many small requests",
            2000,
            http2(same("/livez").take(4000), GET),
        ),
        attack(
            "replies with no body",
            500,
            http2(same("/livez").take(4000), HEAD),
        ),
        attack("small half-sent bodies", 10_000, half_sent_body(60_000)),
        attack("large half-sent bodies", 1000, half_sent_body(900_000)),
        attack(
            "half-sent headers",
            14_000,
            [b"GET / HTTP/1.1\r\nx: ", &[b'x'; 15_000][..]].concat(),
        ),
        attack("idle HTTP/2", 14_000, http2(same("/livez").take(1), GET)),
        attack("headers that unfold", 14_000, unfolding_headers()),
        attack(
            "headers that keep buffers",
            500,
            remembered(&[&head(HEAD, "/livez")[..], b"\x61\x01x"].concat()),
        ),
        attack(
            "paths that keep buffers",
            500,
            remembered(&[HEAD, b"\x86\x01\x01x\x44\x01/"].concat()),
        ),
        attack("endless waits", 200, endless_waits(400)),
    ]
}

impl Attack {
    /// Opens this many of its connections, from a few addresses, and gives those that were
    /// accepted.
    pub async fn launch(&self, server: SocketAddr, connections: usize) -> Vec<TcpStream> {
        let open = async |number: usize| {
            let socket = TcpSocket::new_v4().ok()?;
            socket.set_recv_buffer_size(4096).ok()?;
            socket
                .bind(([127, 0, 1, 1 + (number % 4) as u8], 0).into())
                .ok()?;
            let mut socket = socket.connect(server).await.ok()?;
            // The server may stop reading, or hang up, at any point.
            let _ = timeout(Duration::from_millis(500), socket.write_all(&self.bytes)).await;
            Some(socket)
        };
        let sockets = futures_util::stream::iter(0..connections)
            .map(open)
            .buffer_unordered(500);
        sockets.filter_map(async |socket| socket).collect().await
    }
}

fn http1(routes: impl Iterator<Item = String>) -> Vec<u8> {
    routes
        .flat_map(|route| format!("GET {route} HTTP/1.1\r\nhost: x\r\n\r\n").into_bytes())
        .collect()
}

fn half_sent_body(sent: usize) -> Vec<u8> {
    let head = b"POST /v1/submissions HTTP/1.1\r\ncontent-length: 1000000\r\n\r\n";
    [&head[..], &vec![b' '; sent]].concat()
}

// Frames, flags and compressed headers, from RFC 9113 and RFC 7541.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const UNKNOWN_FRAME: u8 = 0xf0;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const GET: &[u8] = &[0x82];
const POST: &[u8] = &[0x83];
const HEAD: &[u8] = b"\x02\x04HEAD";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The start of a connection whose client has no room for any reply's body.
fn preface() -> Vec<u8> {
    let no_window = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &no_window].concat()
}

fn head(method: &[u8], route: &str) -> Vec<u8> {
    [
        method,
        b"\x86\x01\x01x\x04",
        &[route.len() as u8],
        route.as_bytes(),
    ]
    .concat()
}

fn streams() -> impl Iterator<Item = u32> {
    (1..).step_by(2)
}

fn http2(routes: impl Iterator<Item = String>, method: &[u8]) -> Vec<u8> {
    let request = |(route, stream): (String, _)| {
        frame(
            HEADERS,
            END_STREAM | END_HEADERS,
            stream,
            &head(method, &route),
        )
    };
    preface()
        .into_iter()
        .chain(routes.zip(streams()).flat_map(request))
        .collect()
}

/// One whole request, and then one that never ends, in which each byte is a header.
fn unfolding_headers() -> Vec<u8> {
    let block = [
        head(GET, "/"),
        (0..170).map(|i| 0x80 + 19 + (i % 9) as u8).collect(),
    ]
    .concat();
    [
        http2(["/livez".into()].into_iter(), GET),
        frame(HEADERS, 0, 3, &block),
    ]
    .concat()
}

/// Each request has a header that the server must remember, and arrives in a buffer of its own.
fn remembered(block: &[u8]) -> Vec<u8> {
    let request = |stream| {
        let padding = frame(UNKNOWN_FRAME, 0, 0, &[0; 8000]);
        [
            frame(HEADERS, END_STREAM | END_HEADERS, stream, block),
            padding,
        ]
        .concat()
    };
    preface()
        .into_iter()
        .chain(streams().take(110).flat_map(request))
        .collect()
}

/// Requests for the outcomes of a batch that will never come.
fn endless_waits(count: usize) -> Vec<u8> {
    let (project, submitter, epoch) = (ProjectId(0), SubmitterId(0), Epoch(u64::MAX));
    let claims = vec![
        Claim {
            project,
            epoch,
            submitter,
            hash: Hash::ZERO
        };
        MAX_CLAIMS / 2
    ];
    let body = encode(&OutcomesRequest {
        claims,
        wait_for: Some(epoch),
    });
    let content_type = [&[0x0f, 0x10, BINARY.len() as u8], BINARY.as_bytes()].concat();
    let block = [head(POST, "/v1/outcomes"), content_type].concat();
    let request = |stream| {
        [
            frame(HEADERS, END_HEADERS, stream, &block),
            frame(DATA, END_STREAM, stream, &body),
        ]
        .concat()
    };
    preface()
        .into_iter()
        .chain(streams().take(count).flat_map(request))
        .collect()
}
