use bytes::Bytes;
use hyper::Request;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::{Connection, Stage, Stages, Watchers};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PING: u8 = 6;

async fn listen(scheme: &str) -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}/", listener.local_addr().unwrap());
    (listener, url)
}

fn vote(url: &str, stages: Option<&Stages>) -> Request<Bytes> {
    let request = Request::post(url).extension(Watchers(Vec::from_iter(stages.cloned())));
    request.body(vec![7; 341].into()).unwrap()
}

async fn reach(stages: &Stages, stage: Stage) {
    (stages.subscribe().wait_for(|it| *it == stage).await).unwrap();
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
    let ((listener, url), stages) = (listen("http").await, Stages::default());
    let (connection, vote) = (Connection::new(), vote(&url, Some(&stages)));
    let serve = async {
        let socket = listener.accept().await.unwrap().0;
        reach(&stages, Stage::Open).await;
        socket.readable().await.unwrap();
        assert_eq!(*stages.borrow(), Stage::Open);
        let mut server = h2::server::handshake(socket).await.unwrap();
        let _held = server.accept().await;
        tokio::select! {
            _ = server.accept() => unreachable!(),
            () = reach(&stages, Stage::Signed) => {}
        }
    };
    tokio::select! {
        _ = connection.request(&vote) => unreachable!(),
        () = serve => {}
    }
}

#[tokio::test]
async fn only_a_watched_vote_has_a_ping_which_goes_ahead_of_it() {
    let sent = async |stages: Option<&Stages>| {
        let (listener, url) = listen("http").await;
        let (connection, vote) = (Connection::probing(true), vote(&url, stages));
        tokio::select! {
            _ = connection.request(&vote) => unreachable!(),
            kinds = async { frames(&mut listener.accept().await.unwrap().0).await } => kinds,
        }
    };
    assert_eq!(sent(Some(&Stages::default())).await, [PING, HEADERS, DATA]);
    assert_eq!(sent(None).await, [HEADERS, DATA]);
}

#[tokio::test]
async fn a_vote_shares_a_call_that_a_frozen_server_has_accepted_and_leaving_ends_it() {
    let ((listener, url), connection) = (listen("https").await, Connection::new());
    let (first, second) = (Stages::default(), Stages::default());
    let (uri, watchers) = (url.parse().unwrap(), Watchers(vec![first.clone()]));
    let vote = vote(&url, Some(&second));
    let vote_meanwhile = async {
        reach(&first, Stage::Accepted).await;
        connection.request(&vote).await
    };
    tokio::select! {
        _ = connection.call(&uri, &watchers) => unreachable!(),
        _ = vote_meanwhile => unreachable!(),
        () = reach(&second, Stage::Accepted) => {}
    }
    let mut socket = listener.accept().await.unwrap().0;
    socket.read_to_end(&mut Vec::new()).await.unwrap();
    let listener = listener.into_std().unwrap();
    assert!(listener.accept().is_err());
}
