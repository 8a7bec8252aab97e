//! Long replies on slow links, liars that dribble, and proxies that refuse.
//!
//! The clock moves only when the server moves it, so minutes take no time.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use h2::Ping;
use hyper::Response;
use tidemark_client::{Client, Directory, Error, Server};
use tidemark_types::api::{Addresses, BatchReply};
use tidemark_types::*;
use tokio::net::TcpListener;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, advance};

use crate::mesh::{Mesh, Network, Reply};

const TICK: Duration = Duration::from_millis(100);
/// What a link of 3.2 Mbit/s carries in a tick.
const SLOW_LINK: usize = 40_000;

/// A server that sends `body(path)`, with `piece(tick)` bytes of it in each tick.
async fn serve(
    body: impl Fn(&str) -> String + Clone + Send + 'static,
    piece: fn(usize) -> usize,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    // While blocking work is under way, a paused clock does not skip ahead by itself.
    let (serving, stopped) = mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || stopped.recv());
    tokio::spawn(async move {
        let _serving = serving;
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (mut pings, body) = (connection.ping_pong().unwrap(), body.clone());
            let (accepted, mut requests) = unbounded_channel();
            tokio::spawn(async move {
                while let Some(Ok(request)) = connection.accept().await {
                    _ = accepted.send(request);
                }
            });
            tokio::spawn(async move {
                while let Some((request, mut respond)) = requests.recv().await {
                    let mut rest = Bytes::from(body(request.uri().path()));
                    let mut stream = respond.send_response(Response::new(()), false)?;
                    for tick in 0.. {
                        let piece = rest.split_to(piece(tick).min(rest.len()));
                        if !piece.is_empty() {
                            stream.send_data(piece, rest.is_empty())?;
                        }
                        if rest.is_empty() {
                            break;
                        }
                        // The first ping may overtake the piece.
                        for _ in 0..2 {
                            pings.ping(Ping::opaque()).await?;
                        }
                        advance(TICK).await;
                    }
                }
                Ok::<_, h2::Error>(())
            });
        }
    });
    url
}

fn padded(value: &impl serde::Serialize, bytes: usize) -> String {
    serde_json::to_string(value).unwrap() + &" ".repeat(bytes)
}

fn nowhere() -> Addresses {
    let anchor = String::from("http://unknown..invalid");
    let validators = vec![anchor.clone(); 4];
    Addresses { validators, anchor }
}

/// Starts from a server whose genesis has this length. Beside the outcome are the seconds that it took.
async fn start(bytes: usize, piece: fn(usize) -> usize) -> (Result<Client, Error>, u64) {
    let (genesis, began) = (Network::new(4, 300_000).genesis, Instant::now());
    let hash = genesis.hash();
    let body = move |path: &str| match path {
        "/v1/genesis" => padded(genesis.charter(), bytes),
        _ => padded(&nowhere(), 0),
    };
    let client = Client::connect(&serve(body, piece).await, hash).await;
    (client, began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_genesis_may_take_minutes_while_it_keeps_coming() {
    let (client, seconds) = start(70_000_000, |_| SLOW_LINK).await;
    client.unwrap();
    assert_eq!(seconds, 175);
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_dribbles_a_genesis_does_not_hold_a_client() {
    let (client, seconds) = start(1 << 20, |_| 100).await;
    assert!(matches!(client, Err(Error::Unreachable { .. })));
    assert_eq!(seconds, 8);
}

#[tokio::test(start_paused = true)]
async fn a_quick_beginning_earns_no_right_to_fall_silent() {
    let piece = |tick| if tick < 100 { SLOW_LINK } else { 0 };
    let (client, seconds) = start(5 << 20, piece).await;
    assert!(client.is_err() && seconds <= 18, "{seconds}");
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_is_just_fast_enough_is_left_after_ten_minutes() {
    let (client, seconds) = start(30 << 20, |_| 4000).await;
    assert!(client.is_err() && seconds == 600, "{seconds}");
}

// Open bug: journal/bugs/clients/slow-liar-delays-an-error.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the liar held the client")]
async fn a_liar_that_trickles_a_genesis_is_given_up_within_two_minutes() {
    let (_, seconds) = start(6 << 20, |_| 4000).await;
    assert!(seconds <= 120, "the liar held the client for {seconds} s");
}

/// A client whose servers all give this reply, on a slow link.
async fn reading(network: &Network, reply: String) -> Client {
    let url = serve(move |_| reply.clone(), |_| SLOW_LINK).await;
    let directory = Directory {
        genesis: "unused".into(),
        validators: vec![url.clone(); 4],
        anchor: url,
        newcomers: Default::default(),
    };
    Client::new(network.genesis.clone(), &directory, Default::default()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_batch_may_come_slowly_but_only_to_a_reader_that_can_ask_others_meanwhile() {
    let network = Network::new(4, 300_000);
    let header = network.chain(&[&[]])[0].header().clone();
    let reply = padded(&BatchReply::new(network.sign(header), None), 5 << 20);
    let client = reading(&network, reply).await;
    client.anchor().batch(Epoch(0)).await.unwrap();
    let alone = Server::at(client.anchor().url()).unwrap();
    alone.batch(Epoch(0)).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn amendments_may_come_slowly() {
    let network = Network::new(4, 300_000);
    let change = Change::Registry(RegistryChange::default());
    let amendment = network.genesis.draft(change, Epoch(9));
    let (last, after) = (amendment.hash(), 0);
    let reply = padded(&[amendment.sign(&network.genesis, [])], 5 << 20);
    let (client, missing) = (
        reading(&network, reply).await,
        MissingAmendments { last, after },
    );
    client.anchor().amendments(missing).await.unwrap();
}

/// Starts through a proxy that answers with this status and a page of its own, in these turns.
async fn start_behind_proxy(status: u16, turns: &'static [usize]) -> Result<Client, Error> {
    let mesh = Mesh::start(
        Network::new(4, 300_000),
        &[],
        move |network, asked| match &asked.route[..] {
            _ if turns.contains(&asked.turn) => Reply::Body(status, "<html>No.</html>".into()),
            "genesis" => Reply::json(network.genesis.charter()),
            _ => Reply::json(&nowhere()),
        },
    );
    Client::connect(mesh.client.anchor().url(), mesh.client.genesis().hash()).await
}

#[tokio::test]
async fn a_proxy_that_limits_requests_only_delays_a_start() {
    for status in [429, 503] {
        start_behind_proxy(status, &[0, 2]).await.unwrap();
    }
}

#[tokio::test]
async fn any_other_page_of_a_proxy_is_explained() {
    let error = start_behind_proxy(502, &[0])
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(
        error.contains("502 Bad Gateway: a proxy in front of it"),
        "{error}"
    );
}
