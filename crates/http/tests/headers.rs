//! The headers that the server adds to a reply.

use std::future::pending;
use std::io::Read;
use std::net::SocketAddr;

use axum::Router;
use flate2::read::GzDecoder;
use tidemark_http::{Json, ServerLimits, finish_in_front_of, listen, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use utoipa_axum::router::OpenApiRouter;

/// Starts a service that leaves every route to an inner router, which gives a long list.
fn start() -> SocketAddr {
    let inner = Router::new().fallback(async || Json::of(&vec![7; 20_000]));
    let site = finish_in_front_of(inner, OpenApiRouter::new());
    let port = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap();
    tokio::spawn(serve(port, site, ServerLimits::default(), drop, pending()));
    address
}

/// Gets that list over HTTP/2.
async fn get_long_list() -> reqwest::Response {
    let url = format!("http://{}/v1/list", start());
    let client = reqwest::Client::builder().no_proxy();
    let client = client.http2_prior_knowledge().build().unwrap();
    let request = client.get(url).header("accept-encoding", "gzip");
    request.send().await.unwrap()
}

#[tokio::test]
async fn a_compressed_reply_states_its_own_length_whichever_router_made_it() {
    let reply = get_long_list().await;
    let stated = reply.headers()["content-length"].clone();
    let (compressed, mut plain) = (reply.bytes().await.unwrap(), Vec::new());
    assert_eq!(stated, compressed.len().to_string());
    (GzDecoder::new(&compressed[..]).read_to_end(&mut plain)).unwrap();
    assert_eq!(plain, Json::of(&vec![7; 20_000]).as_ref());
}

#[tokio::test]
async fn the_date_of_a_reply_over_http2_is_kept_out_of_the_connections_table_of_headers() {
    const SETTINGS: &[u8] = &[0, 0, 0, 4, 0, 0, 0, 0, 0];
    const GET_ROOT: &[u8] = &[0, 0, 6, 1, 5, 0, 0, 0, 1, 0x82, 0x86, 0x84, 1, 1, b'x'];
    const HEADERS: u8 = 1;
    const NEVER_INDEXED_DATE: &[u8] = &[0x1f, 0x12];
    let mut socket = TcpStream::connect(start()).await.unwrap();
    let request = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", SETTINGS, GET_ROOT].concat();
    socket.write_all(&request).await.unwrap();
    let (mut head, mut payload) = ([0; 9], Vec::new());
    while head[3] != HEADERS {
        socket.read_exact(&mut head).await.unwrap();
        payload.resize(u16::from_be_bytes([head[1], head[2]]).into(), 0);
        socket.read_exact(&mut payload).await.unwrap();
    }
    assert!(payload.windows(2).any(|it| it == NEVER_INDEXED_DATE));
}
