//! Every reply tells caches and proxies how to treat it.

use std::convert::Infallible;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use tidemark_http::{ServerLimits, listen, serve};

#[tokio::test]
async fn no_cache_may_keep_a_reply_and_no_proxy_may_hold_back_a_stream() {
    let lines = || futures_util::stream::iter([Ok::<_, Infallible>("line\n")]);
    let router = Router::new()
        .route("/latest", get(async || "7"))
        .route("/stream", get(async move || Body::from_stream(lines())));
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let limits = ServerLimits {
        body_bytes: 1,
        ..ServerLimits::default()
    };
    let never = std::future::pending();
    tokio::spawn(serve(listener, router, limits, |_| {}, never));

    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for (request, status) in [
        (client.get(format!("{url}/latest")), 200),
        (client.head(format!("{url}/latest")), 200),
        (client.get(format!("{url}/missing")), 404),
        (client.post(format!("{url}/latest")), 405),
        (client.post(format!("{url}/latest")).body("long"), 413),
    ] {
        let reply = request.send().await.unwrap();
        assert_eq!(reply.status(), status);
        assert_eq!(reply.headers()["cache-control"], "no-store");
        assert_eq!(reply.headers()["keep-alive"], "timeout=60");
    }
    let stream = client.get(format!("{url}/stream")).send().await.unwrap();
    assert_eq!(stream.headers()["cache-control"], "no-store, no-transform");
    assert_eq!(stream.headers()["x-accel-buffering"], "no");
}
