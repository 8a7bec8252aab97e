//! The defences against floods do not close the connections of honest clients.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Bytes;
use axum::routing::post;
use axum::{Extension, Router};
use h2::client::{ResponseFuture, SendRequest};
use hyper::Request;
use tidemark_http::{Account, ServerLimits, Site, Uplink, listen, serve};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

fn start(router: Router, limits: ServerLimits) -> SocketAddr {
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let never = std::future::pending();
    tokio::spawn(serve(listener, router, limits, |_| {}, never));
    address
}

async fn connect(address: SocketAddr) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let (sender, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

/// Posts as many bytes as five submissions take.
fn submit(sender: &SendRequest<Bytes>) -> ResponseFuture {
    let head = Request::post("http://validator/").body(()).unwrap();
    let (reply, mut body) = sender.clone().send_request(head, false).unwrap();
    body.send_data(vec![0; 565].into(), true).unwrap();
    reply
}

#[tokio::test]
async fn callers_that_cancel_at_once_do_not_close_the_connection_that_they_share() {
    let router = Router::new().route("/", post(async || ()));
    let sender = connect(start(router, ServerLimits::default())).await;
    submit(&sender).await.unwrap();
    for _ in 0..100 {
        let head = Request::get("http://validator/").body(()).unwrap();
        drop(sender.clone().send_request(head, true).unwrap());
    }
    submit(&sender).await.unwrap();
}

/// How many of 100 new connections get their answers, if none is given until all have asked.
async fn served_of_a_hundred(held_bytes: usize, prove_useful: bool) -> usize {
    let shared = Arc::new((Semaphore::new(0), Semaphore::new(0)));
    let (asked, answers) = &*shared.clone();
    let handler = async move |Extension(account): Extension<Account>| {
        let (asked, answers) = &*shared;
        if prove_useful {
            account.earned();
        }
        asked.add_permits(1);
        let _answer = answers.acquire().await;
        account.earned();
    };
    let limits = ServerLimits {
        held_bytes,
        ..ServerLimits::default()
    };
    let address = start(Router::new().route("/", post(handler)), limits);
    let mut replies = Vec::new();
    for _ in 0..100 {
        replies.push(submit(&connect(address).await));
        asked.acquire().await.unwrap().forget();
    }
    answers.add_permits(1);
    let replies = futures_util::future::join_all(replies).await;
    replies.iter().flatten().count()
}

#[tokio::test]
async fn a_newcomer_whose_submissions_are_genuine_is_not_closed_while_it_awaits_its_receipts() {
    assert_eq!(served_of_a_hundred(1 << 20, true).await, 100);
    assert!(served_of_a_hundred(1 << 20, false).await < 35);
}

#[tokio::test]
async fn a_newcomers_body_is_not_charged_as_if_it_were_compressed_headers() {
    assert_eq!(served_of_a_hundred(5 << 20, false).await, 100);
}

#[tokio::test]
async fn the_silence_of_a_connection_that_was_opened_ahead_of_time_is_no_backlog() {
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let handle = async move |Extension(account): Extension<Account>| {
        tell.send(account.stale_since()).unwrap();
    };
    let limits = ServerLimits::default();
    let body = "x".repeat(limits.turn_bytes);
    let address = start(Router::new().route("/", post(handle)), limits);
    let mut socket = TcpStream::connect(address).await.unwrap();
    sleep(Duration::from_millis(1500)).await;
    let request = format!(
        "POST / HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let sent = Instant::now();
    socket.write_all(request.as_bytes()).await.unwrap();
    assert!(told.recv().await.unwrap().is_none_or(|since| since >= sent));
}

/// Makes 1,000 equal requests on one connection, to a server with little memory.
async fn poll_on_one_connection(keeps_one_open: bool) {
    let limits = ServerLimits {
        held_bytes: 256 << 10,
        ..ServerLimits::default()
    };
    let route = post(async |_: Bytes| ()).get(std::future::pending::<()>);
    let sender = connect(start(Router::new().route("/", route), limits)).await;
    let head = Request::get("http://validator/").body(()).unwrap();
    let _open = keeps_one_open.then(|| sender.clone().send_request(head, true).unwrap());
    for _ in 0..1000 {
        submit(&sender).await.expect("it was closed");
    }
}

#[tokio::test]
async fn a_connection_that_keeps_making_requests_does_not_outgrow_the_budget() {
    poll_on_one_connection(false).await;
    poll_on_one_connection(true).await;
}

#[tokio::test]
async fn nor_does_one_whose_headers_are_cut_between_two_reads() {
    let limits = ServerLimits {
        held_bytes: 256 << 10,
        ..ServerLimits::default()
    };
    let sender = connect(start(Router::new().fallback(async || ()), limits)).await;
    for length in 0..1000 {
        let head = Request::get(format!("http://validator/{}", "x".repeat(length)));
        let sent = sender.clone().send_request(head.body(()).unwrap(), true);
        sent.expect("it was closed").0.await.unwrap();
    }
}

/// Makes 5,000 requests to a server with little memory, each with a new header for the cache, and
/// reconnects whenever it is asked to.
/// Every request that is sent must be answered. Returns how often it reconnected.
async fn poll_for_long(held_bytes: usize, keeps_one_open: bool) -> usize {
    let limits = ServerLimits {
        held_bytes,
        ..ServerLimits::default()
    };
    let go = Arc::new(Semaphore::new(0));
    let may_go = go.clone();
    let wait = async move || may_go.acquire().await.unwrap().forget();
    let route = post(async |_: Bytes| ()).get(wait);
    let address = start(Router::new().route("/", route), limits);
    let (mut polls, mut renewals) = (0, 0);
    loop {
        let mut sender = connect(address).await;
        let head = Request::get("http://validator/").body(()).unwrap();
        let open = keeps_one_open.then(|| sender.send_request(head, true).unwrap().0);
        let head = |polls: u32| {
            let head = Request::post("http://validator/").header("authorization", "t".repeat(75));
            head.header("x-poll", polls).body(()).unwrap()
        };
        while let Ok((reply, mut body)) = sender.clone().send_request(head(polls), false) {
            body.send_data(vec![0; 565].into(), true).unwrap();
            reply.await.expect("it was closed");
            polls += 1;
            if polls == 5000 {
                return renewals;
            }
        }
        if let Some(open) = open {
            go.add_permits(1);
            open.await.expect("it was closed");
        }
        renewals += 1;
    }
}

#[tokio::test]
async fn a_client_that_keeps_making_requests_loses_none_however_small_the_budget() {
    assert!((1..50).contains(&poll_for_long(256 << 10, false).await));
}

#[tokio::test]
async fn nor_does_one_that_always_has_a_request_open() {
    assert!((1..50).contains(&poll_for_long(256 << 10, true).await));
}

#[tokio::test]
async fn and_neither_reconnects_while_there_is_room() {
    assert_eq!(poll_for_long(4 << 20, true).await, 0);
}

#[tokio::test]
async fn a_full_uplink_holds_back_every_kind_of_reply() {
    let looks = Arc::new(AtomicU64::new(0));
    let count = looks.clone();
    // The peers are always found to have taken another gigabyte.
    let uplink = Uplink::new(move || count.fetch_add(1, Relaxed) << 30);
    let mut probe = uplink.probe();
    [10, 90]
        .into_iter()
        .for_each(|ms| probe.observe(Duration::from_millis(ms)));
    let reply = async || vec![0; 40_000];
    let site = Site::from(Router::new().fallback(reply)).sharing(uplink);
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}/v1", listener.local_addr().unwrap());
    let never = std::future::pending();
    tokio::spawn(serve(listener, site, ServerLimits::default(), drop, never));

    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for request in [
        client.get(format!("{url}/batches/1")),
        client.post(format!("{url}/outcomes")),
        client.post(format!("{url}/submissions")),
        client.post(format!("{url}/submission")),
    ] {
        let before = looks.load(Relaxed);
        let reply = request.send().await.unwrap().bytes().await.unwrap();
        assert_eq!((reply.len(), looks.load(Relaxed) > before), (40_000, true));
    }
}
