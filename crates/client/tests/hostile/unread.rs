//! Replies that are left unread must not hold up the others. HTTP/2 lets a server send 5 MiB that
//! have not been read on one connection, and 2 MiB of that for one reply.

use std::convert::Infallible;
use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::Response;
use hyper::body::Frame;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_client::{Client, Directory};
use tidemark_types::api::BatchReply;
use tidemark_types::*;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::mesh::{Mesh, Network, Reply};
use crate::reading::{ON_TIME, honest, whole};

fn network() -> Network {
    Network::new(4, 300_000)
}

/// A reply that ends in this much white space.
fn padded(reply: &BatchReply, bytes: usize) -> String {
    serde_json::to_string(reply).unwrap() + &" ".repeat(bytes)
}

#[tokio::test]
async fn streams_that_nobody_reads_hold_up_no_other_reply() {
    let mesh = Mesh::start(network(), &[], |network, asked| {
        match asked.route.starts_with("stream") {
            true => Reply::Body(200, "\n".repeat(3 << 20)),
            false => honest(network, ON_TIME, asked),
        }
    });
    let log = mesh.client.anchor();
    let _unread = try_join_all([0; 4].map(|_| log.stream(Epoch(0)))).await;
    sleep(Duration::from_secs(1)).await;
    log.latest_header().await.unwrap();
}

#[tokio::test]
async fn replies_that_wait_for_a_new_era_do_not_hold_up_the_news_of_it() {
    let mesh = Mesh::start(network(), &[], |old, asked| {
        let (handover, new) = old.rescued(old.chain(ON_TIME)[0].header().clone());
        let batch = whole(&new.chain(ON_TIME)[3]);
        let reply = match asked.route.split(['?', '/']).collect::<Vec<_>>()[..] {
            ["handovers", ..] => Reply::After(500, Reply::json(&[handover]).into()),
            [_, "latest", ..] => Reply::json(&batch),
            _ => Reply::Body(200, padded(&batch, 3 << 20)),
        };
        Reply::InEra(Rescue::STRIDE, reply.into())
    });
    let server = mesh.client.validator(ValidatorId(0));
    join_all([0; 4].map(|_| server.batch(Epoch(3)))).await;
    assert_eq!(mesh.client.eras().newest().number(), Rescue::STRIDE);
}

#[tokio::test]
async fn long_replies_that_wait_for_room_do_not_hold_up_those_that_have_it() {
    let network = network();
    let mut header = network.chain(ON_TIME)[0].header().clone();
    // A client has room for only two such batches at a time.
    header.results.count = Registry::MOST_PROJECTS;
    let batch = BatchReply::new(network.sign(header), None);
    let mesh = Mesh::start(network, &[], move |_, _| {
        Reply::Body(200, padded(&batch, 16 << 20))
    });
    let log = mesh.client.anchor();
    let reads = try_join_all([0; 6].map(|_| log.batch(Epoch(0))));
    let reads = timeout(Duration::from_secs(50), reads).await;
    reads.expect("they hold each other up").unwrap();
}

/// A reply of this length has 12 s, but a stream's line has a deadline only if others wait for it.
#[tokio::test]
async fn a_streams_long_line_may_come_slowly_if_that_keeps_nobody_waiting() {
    let network = network();
    let mut header = network.chain(ON_TIME)[0].header().clone();
    header.results.count = 64_000;
    let start = padded(&BatchReply::new(network.sign(header), None), 9 << 20);
    let pieces = [vec![start], vec![" ".into(); 15], vec!["\n".into()]].concat();
    let answer = move |_| {
        let frames = stream::iter(pieces.clone()).then(|piece| async {
            sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(Frame::data(Bytes::from(piece)))
        });
        ready(Ok::<_, Infallible>(Response::new(StreamBody::new(frames))))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let socket = TokioIo::new(listener.accept().await.unwrap().0);
        let server = http2::Builder::new(TokioExecutor::new());
        server.serve_connection(socket, service_fn(answer)).await
    });

    let directory = Directory {
        genesis: "unused".into(),
        validators: vec![url.clone(); 4],
        anchor: url,
        newcomers: Default::default(),
    };
    let client = Client::new(network.genesis, &directory, Default::default()).unwrap();
    let mut stream = client.anchor().stream(Epoch(0)).await.unwrap();
    stream.next().await.unwrap();
}
