//! The headers that the server adds to a reply.

use std::future::pending;
use std::io::Read;

use axum::Router;
use flate2::read::GzDecoder;
use tidemark_http::{Json, ServerLimits, finish_in_front_of, listen, serve};
use utoipa_axum::router::OpenApiRouter;

/// Gets a long list over HTTP/2, from a service that leaves that route to an inner router.
async fn get_long_list() -> reqwest::Response {
    let inner = Router::new().fallback(async || Json::of(&vec![7; 20_000]));
    let site = finish_in_front_of(inner, OpenApiRouter::new());
    let port = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}/v1/list", port.local_addr().unwrap());
    tokio::spawn(serve(port, site, ServerLimits::default(), drop, pending()));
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
async fn a_reply_over_http2_has_no_date_to_fill_the_connections_table_of_headers() {
    assert!(!get_long_list().await.headers().contains_key("date"));
}
