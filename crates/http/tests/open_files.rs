//! This test counts its process's open files, so no other may run beside it.

use std::future::poll_fn;
use std::net::TcpStream;
use std::task::Poll;

use axum::Router;
use tidemark_http::{ServerLimits, listen, serve};

fn open_files() -> usize {
    std::fs::read_dir("/proc/self/fd").unwrap().count()
}

#[tokio::test]
async fn an_evicted_connection_counts_against_the_limit_until_its_socket_is_closed() {
    let limits = ServerLimits {
        connections: 16,
        ..ServerLimits::default()
    };
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let connect = |_| TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut clients: Vec<_> = (0..100).map(connect).collect();
    let evicted = clients.remove(80);
    evicted.set_nonblocking(true).unwrap();
    let evicted = tokio::net::TcpStream::from_std(evicted).unwrap();

    let (before, mut most) = (open_files(), 0);
    // The server asks whether to stop between one connection and the next.
    let count = poll_fn(|_| {
        most = most.max(open_files() - before);
        Poll::Pending
    });
    tokio::select! {
        () = serve(listener, Router::new(), limits, drop, count) => {}
        _ = evicted.readable() => {}
    }
    // One more than the limit is accepted, since that is what evicts the others.
    assert!((16..=17).contains(&most), "{most}");
}
