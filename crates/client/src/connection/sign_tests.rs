use bytes::Bytes;
use futures_util::FutureExt;
use hyper::Request;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::{Connection, Watcher, Watchers};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PING: u8 = 6;

async fn listen(scheme: &str) -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}/", listener.local_addr().unwrap());
    (listener, url)
}

fn vote(url: &str, watcher: Option<&Watcher>) -> Request<Bytes> {
    let mut request = Request::post(url);
    if let Some(watcher) = watcher {
        request = request.extension(Watchers(vec![watcher.clone()]));
    }
    request.body(vec![7; 341].into()).unwrap()
}

/// The kinds of the frames that a client sends up to its first body, apart from its settings.
async fn frames(socket: &mut TcpStream) -> Vec<u8> {
    socket.read_exact(&mut [0; 24]).await.unwrap();
    let (mut kinds, mut head) = (Vec::new(), [0; 9]);
    while kinds.last() != Some(&DATA) {
        socket.read_exact(&mut head).await.unwrap();
        let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
        socket.read_exact(&mut payload).await.unwrap();
        kinds.extend(Some(head[3]).filter(|it| [DATA, HEADERS, PING].contains(it)));
    }
    kinds
}

#[tokio::test]
async fn a_server_that_holds_a_vote_gives_its_sign_only_once_it_runs() {
    let ((listener, url), watcher) = (listen("http").await, Watcher::default());
    let (connection, vote) = (Connection::new(), vote(&url, Some(&watcher)));
    let serve = async {
        let socket = listener.accept().await.unwrap().0;
        socket.readable().await.unwrap();
        assert!(watcher.notified().now_or_never().is_none());
        let mut server = h2::server::handshake(socket).await.unwrap();
        let _held = server.accept().await;
        tokio::select! {
            _ = server.accept() => unreachable!(),
            () = watcher.notified() => {}
        }
    };
    tokio::select! {
        _ = connection.request(&vote) => unreachable!(),
        () = serve => {}
    }
}

#[tokio::test]
async fn only_a_watched_vote_has_a_ping_which_goes_ahead_of_it() {
    let sent = async |watcher: Option<&Watcher>| {
        let (listener, url) = listen("http").await;
        let (connection, vote) = (Connection::probing(true), vote(&url, watcher));
        tokio::select! {
            _ = connection.request(&vote) => unreachable!(),
            kinds = async { frames(&mut listener.accept().await.unwrap().0).await } => kinds,
        }
    };
    assert_eq!(sent(Some(&Watcher::default())).await, [PING, HEADERS, DATA]);
    assert_eq!(sent(None).await, [HEADERS, DATA]);
}

#[tokio::test]
async fn a_frozen_server_that_accepts_a_call_gives_no_sign_and_leaving_it_ends_the_call() {
    let ((listener, url), watcher) = (listen("https").await, Watcher::default());
    let (connection, vote) = (Connection::new(), vote(&url, Some(&watcher)));
    let hello = async {
        let mut socket = listener.accept().await.unwrap().0;
        socket.read_u8().await.unwrap();
        socket
    };
    let mut socket = tokio::select! {
        _ = connection.request(&vote) => unreachable!(),
        socket = hello => socket,
    };
    let end = socket.read_to_end(&mut Vec::new()).await.unwrap_err();
    assert_eq!(end.kind(), std::io::ErrorKind::ConnectionReset);
    assert!(watcher.notified().now_or_never().is_none());
}
