//! Serves the status page. It is four static files, which read the public API and load nothing
//! from anywhere else.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const FILES: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    (
        "/page.css",
        "text/css; charset=utf-8",
        include_str!("page.css"),
    ),
    (
        "/page.js",
        "text/javascript; charset=utf-8",
        include_str!("page.js"),
    ),
    // The bundle of `clients/typescript`, whose tests check that this copy is current.
    (
        "/tidemark.js",
        "text/javascript; charset=utf-8",
        include_str!("tidemark.js"),
    ),
];

/// Names come from other operators, so the browser is told to run nothing but our own script.
const POLICY: &str = "default-src 'self'; img-src data:";

pub(super) fn routes() -> Router {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, kind, text)| {
            let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)];
            router.route(path, get(move || async move { (headers, text) }))
        })
}
