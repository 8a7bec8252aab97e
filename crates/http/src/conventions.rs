//! Middleware that applies to every route under `/v1`, in every service.
//!
//! - A query parameter that the route does not declare is refused, so that a typo is not mistaken
//!   for a filter that worked.
//! - A browser that asks whether a page may send a request is [told yes](crate::cross_origin).
//! - A large reply to a `GET` is compressed, if the client accepts that.

use std::collections::HashMap;
use std::io::Write;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use flate2::Compression;
use flate2::write::GzEncoder;
use http_body_util::BodyExt;
use tidemark_types::api::Problem;
use tidemark_types::{BusyReason, RefusalCode};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use utoipa::openapi::OpenApi;

use crate::{Error, RETRY_MS, Result, cross_origin};

/// Smaller replies are not compressed, since they take only a few packets anyway.
const WORTH_COMPRESSING: u64 = 16 << 10;

pub(crate) struct Conventions {
    /// The query parameters that each route declares, by the route's path.
    parameters: HashMap<String, Vec<String>>,
    /// One reply is compressed at a time, so that readers cannot take more than one core for it.
    compressor: Arc<Semaphore>,
}

impl Conventions {
    /// The conventions for the routes in this description.
    pub fn new(openapi: &OpenApi) -> Arc<Self> {
        let description = serde_json::to_value(&openapi.paths).expect("it has a JSON form");
        let mut parameters = HashMap::new();
        for (path, operations) in description.as_object().into_iter().flatten() {
            let operations = operations
                .as_object()
                .into_iter()
                .flat_map(|it| it.values());
            let declared = operations.filter_map(|operation| operation["parameters"].as_array());
            let in_query = declared
                .flatten()
                .filter(|parameter| parameter["in"] == "query");
            let names = in_query.filter_map(|parameter| parameter["name"].as_str());
            parameters.insert(path.clone(), names.map(String::from).collect());
        }
        Arc::new(Self {
            parameters,
            compressor: Arc::new(Semaphore::new(1)),
        })
    }

    fn check_query(&self, request: &Request) -> Result<()> {
        let Some(query) = request.uri().query() else {
            return Ok(());
        };
        let route = request.extensions().get::<MatchedPath>();
        let Some(known) = route.and_then(|route| self.parameters.get(route.as_str())) else {
            return Ok(());
        };
        let mut names = form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        let Some(unknown) = names.find(|name| !known.iter().any(|known| known == name)) else {
            return Ok(());
        };
        let known = if known.is_empty() {
            "none".into()
        } else {
            known.join(", ")
        };
        let advice = format!("This route has no parameter `{unknown:.40}`; it takes {known}.");
        Err(Problem::new(RefusalCode::Malformed, advice).into())
    }

    /// Compresses a large reply. If the compressor is in use, the reply is sent uncompressed,
    /// because replies that waited for it would hold memory that no client is charged for. For the
    /// same reason a stream is never compressed: it would hold a compressor's memory for as long as
    /// it lasts.
    async fn compress(&self, response: Response) -> Result<Response> {
        let is_json = response
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|it| it == "application/json");
        if !is_json || response.body().size_hint().exact() < Some(WORTH_COMPRESSING) {
            return Ok(response);
        }
        let Ok(turn) = self.compressor.clone().try_acquire_owned() else {
            return Ok(response);
        };
        let (mut head, body) = response.into_parts();
        let plain = body
            .collect()
            .await
            .expect("a body of known length is in memory")
            .to_bytes();
        let gzip = move || {
            let _turn = turn;
            let mut encoder = GzEncoder::new(Vec::new(), Compression::new(2));
            encoder
                .write_all(&plain)
                .and_then(|()| encoder.finish())
                .expect("it is in memory")
        };
        // Work is cancelled only when the process is stopping.
        let stopping = |_| Error::from(BusyReason::QueueFull.retry_after(RETRY_MS));
        let mut compressed = spawn_blocking(gzip).await.map_err(stopping)?;
        // A reply is charged by its length, so its buffer must have no spare capacity.
        compressed.shrink_to_fit();
        head.headers
            .insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        Ok(Response::from_parts(head, Body::from(compressed)))
    }
}

/// Whether the conventions apply to a request.
pub(crate) fn cover<B>(request: &Request<B>) -> bool {
    request.uri().path().starts_with("/v1/")
}

/// Whether [`apply`] could do anything but pass this request on. Most submissions are spared it.
pub(crate) fn may_affect<B>(request: &Request<B>) -> bool {
    cover(request) && (request.method() != Method::POST || request.uri().query().is_some())
}

/// The middleware that applies the conventions.
pub(crate) async fn apply(
    State(conventions): State<Arc<Conventions>>,
    request: Request,
    next: Next,
) -> Response {
    if let Some(answer) = cross_origin::preflight(&request) {
        return answer;
    }
    let (is_read, gzip) = (
        request.method() == Method::GET,
        accepts_gzip(request.headers()),
    );
    let mut response = match conventions.check_query(&request) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    if is_read {
        if gzip {
            response = conventions.compress(response).await.into_response();
        }
        let headers = response.headers_mut();
        headers.insert(VARY, HeaderValue::from_static("accept-encoding"));
    }
    response
}

/// Whether the request lists `gzip`, other than with the weight 0 that forbids it.
fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers
        .get_all(ACCEPT_ENCODING)
        .iter()
        .filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
        let weight = weight
            .trim()
            .strip_prefix("q=")
            .and_then(|weight| weight.parse().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && weight != Some(0.0)
    })
}
