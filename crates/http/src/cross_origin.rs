//! Lets a script on any web page use the routes under `/v1` (CORS). No route needs a login, so there
//! is nothing for such a page to steal, and nothing that it can do in another's name.

use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS,
    ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD,
};
use axum::http::{HeaderMap, HeaderValue, Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};

/// Lets a page read a reply and all its headers.
pub(crate) fn allow(headers: &mut HeaderMap) {
    for name in [ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS] {
        headers.insert(name, HeaderValue::from_static("*"));
    }
}

/// The answer, if this is a browser that asks whether it may send a request with certain headers.
pub(crate) fn preflight<B>(request: &Request<B>) -> Option<Response> {
    let (method, asked) = (request.method(), request.headers());
    let is_preflight =
        method == Method::OPTIONS && asked.contains_key(ACCESS_CONTROL_REQUEST_METHOD);
    let headers = [
        (ACCESS_CONTROL_ALLOW_HEADERS, "*"),
        (ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    is_preflight.then(|| (StatusCode::NO_CONTENT, headers).into_response())
}
