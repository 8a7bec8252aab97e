//! What it costs a process without a seat to keep asking a validator how far it is.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tidemark_protocol::{Query, Server};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::queries::Queries;

/// Passes one connection on to a server, and counts the bytes that come back.
async fn meter(listener: TcpListener, url: String, bytes: Arc<AtomicUsize>) -> std::io::Result<()> {
    let (mut near, _) = listener.accept().await?;
    let mut far = TcpStream::connect(url.replace("http://", "")).await?;
    let ((mut requests, mut back), (mut replies, mut on)) = (near.split(), far.split());
    let count = async {
        let mut piece = [0; 5000];
        while let length @ 1.. = replies.read(&mut piece).await? {
            bytes.fetch_add(length, SeqCst);
            back.write_all(&piece[..length]).await?;
        }
        Ok(())
    };
    tokio::try_join!(count, copy(&mut requests, &mut on)).map(drop)
}

#[tokio::test]
async fn learning_that_a_server_has_no_new_batch_takes_under_two_kilobytes() {
    let (validator, newcomer) = (Fixture::start(), Fixture::start());
    for _ in 0..50 {
        validator.archive(validator.batch(&[], &[]));
    }
    validator.handle.report.recall(&validator.handle.history);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let bytes = Arc::new(AtomicUsize::new(0));
    tokio::spawn(meter(listener, validator.url.clone(), bytes.clone()));

    let log = tidemark_client::Server::at(&url).unwrap();
    let queries = Queries::new(
        newcomer.handle.clone(),
        tokio::runtime::Handle::current(),
        log,
        Vec::new(),
    );
    queries.ask((Server::Url(url), Query::Batches(Epoch(50))));
    assert_eq!(newcomer.turn().await.news.len(), 1);
    assert!((1..2000).contains(&bytes.load(SeqCst)), "{bytes:?}");
}

/// Every release refuses a parameter that it does not know.
#[tokio::test]
async fn a_server_that_knows_of_no_brief_status_gives_its_whole_one() {
    let status = serde_json::to_string(&Fixture::start().handle.status()).unwrap();
    let reply = async move |uri: axum::http::Uri| match uri.query() {
        Some(_) => Err(axum::http::StatusCode::BAD_REQUEST),
        None => Ok(status),
    };
    let listener = tidemark_http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().route("/v1/status", axum::routing::get(reply));
    let stop = std::future::pending();
    tokio::spawn(tidemark_http::serve(
        listener,
        router,
        Default::default(),
        |_| (),
        stop,
    ));
    let server = tidemark_client::Server::at(&url).unwrap();
    assert_eq!(server.brief_status().await.unwrap().next, Epoch(0));
}
