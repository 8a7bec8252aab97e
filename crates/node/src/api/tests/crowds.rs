//! Readers that are slow, behind or long-lived cost each other neither their connections nor the newest batch.

use std::net::SocketAddr;
use std::sync::mpsc;

use futures_util::FutureExt;
use tidemark_http::{Account, ServerLimits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::*;

const READERS: usize = 60;

/// A server with a batch of the rated size for each reader, and memory for only a few of those.
fn small_server() -> (Fixture, SocketAddr) {
    let api = Fixture::start();
    for epoch in 0..READERS as u32 + 2 {
        let results = Vec::from_iter((0..2000).map(|project| ProjectResult {
            hash: Some(Hash::tagged("test", &(epoch, project))),
            ..ProjectResult::unsubmitted(ProjectId(project))
        }));
        let entries = Vec::from_iter((0..2000).map(|it| (claim(epoch, it, 1), Listing::Counted)));
        api.archive(api.batch(&entries, &results));
    }
    let listener = tidemark_http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let site = crate::api::router(api.reader.clone(), api.handle.clone(), None, None, 1);
    let limits = ServerLimits {
        held_bytes: 5 << 20,
        ..ServerLimits::default()
    };
    let never = std::future::pending();
    tokio::spawn(tidemark_http::serve(listener, site, limits, |_| {}, never));
    (api, address)
}

/// All readers begin their replies, and only then does each take the rest of its own.
async fn expect_whole_replies(path: impl Fn(usize) -> String) {
    let ((api, address), mut replies) = (small_server(), Vec::new());
    for reader in 0..READERS {
        let http = reqwest::Client::builder()
            .no_proxy()
            .http2_prior_knowledge();
        let http = http.http2_initial_stream_window_size(20_000).build();
        let request = http
            .unwrap()
            .get(format!("http://{address}{}", path(reader)));
        let request = request.header("accept-encoding", "identity");
        let mut reply = request.send().await.unwrap();
        replies.push((reply.chunk().await.unwrap().unwrap(), reply));
    }
    for (reader, (start, reply)) in replies.into_iter().enumerate() {
        let whole = [start, reply.bytes().await.expect("it was evicted")].concat();
        let expected = api.request(&path(reader)).await.bytes().await.unwrap();
        assert!(whole.len() > 80_000 && whole == expected);
    }
}

#[tokio::test]
async fn slow_followers_that_catch_up_do_not_evict_each_other() {
    expect_whole_replies(|it| format!("/v1/stream?from={it}&to={}", it + 1)).await;
}

#[tokio::test]
async fn nor_do_slow_readers_of_old_batches_or_of_their_entries() {
    for part in ["", "/entries", "/binary"] {
        expect_whole_replies(|it| format!("/v1/batches/{it}{part}")).await;
    }
}

/// Asks for a compressed batch through a narrow window, and takes only the reply's head.
async fn begin_compressed(address: SocketAddr, epoch: usize) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let (mut socket, mut head) = (socket.connect(address).await.unwrap(), String::new());
    let request = format!("GET /v1/batches/{epoch} HTTP/1.0\r\naccept-encoding: gzip\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap().into());
    }
    assert!(head.contains("content-encoding: gzip"));
    socket
}

#[tokio::test]
async fn a_compressed_reply_is_the_same_when_it_is_written_again() {
    let ((_api, address), mut sockets) = (small_server(), Vec::new());
    let finish = async |mut socket: TcpStream| {
        let mut body = Vec::new();
        socket.read_to_end(&mut body).await.expect("it was evicted");
        body
    };
    for epoch in 0..READERS {
        sockets.push(begin_compressed(address, epoch).await);
    }
    for (epoch, socket) in sockets.into_iter().enumerate().take(5) {
        assert!(finish(socket).await == finish(begin_compressed(address, epoch).await).await);
    }
}

#[tokio::test]
async fn a_projects_newest_result_does_not_wait_for_reads_of_old_batches() {
    let api = Fixture::start();
    let account = Account::stranger([10, 0, 0, 1].into());
    let _old_reads = [(); 2].map(|()| {
        let (finish, stuck) = mpsc::channel::<()>();
        let read = api.reader.pool.run(&account, move || Ok(stuck.recv()));
        assert!(read.now_or_never().is_none());
        finish
    });
    let mut stream = api.request("/v1/stream?from=0&project=1").await;
    api.archive(api.batch(&[], &[]));
    let result = api.request("/v1/batches/latest/results/1").await;
    let line = result.error_for_status().unwrap().bytes().await.unwrap();
    assert!(line.starts_with(&stream.chunk().await.unwrap().unwrap()));
}
