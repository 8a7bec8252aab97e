//! A server that takes passes, as the anchor log does, keeps its validators' connections in a storm.

use std::sync::Arc;

use axum::routing::post;
use axum::{Extension, Router};
use parking_lot::Mutex;
use tidemark_client::Server;
use tidemark_http::{Account, ServerLimits, Site, listen, serve};
use tidemark_types::{Charter, Genesis, Limits, Member, SecretKey};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn network(start_ms: u64) -> Arc<Genesis> {
    let mut keys = Vec::from_iter((0..4).map(|it| key(it).public()));
    keys.sort();
    let member = |key: &tidemark_types::PublicKey| Member {
        name: key.to_string(),
        key: *key,
    };
    let charter = Charter {
        start_ms,
        epoch_ms: 1000,
        limits: Limits::for_submitters(0),
        validators: keys.iter().map(member).collect(),
        coin: Vec::new(),
        projects: 1,
        submitters: Vec::new(),
        described: Vec::new(),
        assignments: Vec::new(),
        registrar: None,
    };
    Genesis::new(charter).unwrap().into()
}

/// Whether a connection with this key's pass for this network outlasts strangers who overfill network 0's log.
async fn outlasts_a_storm(key: &SecretKey, genesis: &Genesis) -> bool {
    let (callers, waiting) = (
        Arc::new(Mutex::new(Vec::new())),
        Arc::new(Semaphore::new(0)),
    );
    let (noted, counted) = (callers.clone(), waiting.clone());
    let note = async move |Extension(it): Extension<Account>| noted.lock().push(it);
    let wait = async move || {
        counted.add_permits(1);
        std::future::pending::<()>().await;
    };
    let router = (Router::new().route("/v1/note", post(note))).route("/v1/submission", post(wait));
    let site = Site::from(router).taking_passes(|| network(0));
    let limits = ServerLimits {
        connections: 16,
        ..ServerLimits::default()
    };
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, site, limits, drop, std::future::pending()));

    let url = format!("http://{address}").as_str().into();
    let log = Server::as_validator(&url, key, genesis).unwrap().apart();
    log.post("note", Vec::new()).await.unwrap();
    let mut strangers = Vec::new();
    for _ in 0..100 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket
            .write_all(b"POST /v1/submission HTTP/1.1\r\n\r\n")
            .await
            .unwrap();
        waiting.acquire().await.unwrap().forget();
        strangers.push(socket);
    }
    _ = log.post("note", Vec::new()).await;
    matches!(&callers.lock()[..], [first, second] if Arc::ptr_eq(first.credit(), second.credit()))
}

#[tokio::test]
async fn only_a_validators_genuine_pass_keeps_its_connection_in_a_storm() {
    assert!(outlasts_a_storm(&key(0), &network(0)).await);
    assert!(!outlasts_a_storm(&key(0), &network(1)).await);
    assert!(!outlasts_a_storm(&key(9), &network(0)).await);
}
