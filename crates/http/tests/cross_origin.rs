//! What a script on a web page of another origin may send and read.

use axum::routing::post;
use reqwest::Method;
use tidemark_http::{ServerLimits, finish, serve};
use tokio::net::TcpListener;
use utoipa_axum::router::OpenApiRouter;

#[tokio::test]
async fn a_page_may_post_and_read_the_reply_with_its_headers_even_if_it_is_refused() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/v1/echo", listener.local_addr().unwrap());
    let routes = OpenApiRouter::new().route("/v1/echo", post(async || ()));
    let limits = ServerLimits {
        body_bytes: 1,
        ..ServerLimits::default()
    };
    let never = std::future::pending();
    tokio::spawn(serve(listener, finish("", routes), limits, |_| {}, never));

    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let options = || client.request(Method::OPTIONS, &url);
    let preflight = options().header("access-control-request-method", "POST");
    for (request, status) in [
        (client.post(&url), 200),
        (client.post(&url).body("long"), 413),
        (options(), 405),
        (preflight, 204),
    ] {
        let reply = request.send().await.unwrap();
        let headers = reply.headers();
        assert_eq!(reply.status(), status);
        assert_eq!(headers["access-control-allow-origin"], "*");
        assert_eq!(headers["access-control-expose-headers"], "*");
        let allows_headers = headers.contains_key("access-control-allow-headers");
        assert_eq!(allows_headers, status == 204);
    }
}
