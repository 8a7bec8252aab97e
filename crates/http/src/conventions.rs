//! Middleware that applies to every route under `/v1`, in every service.
//!
//! - A query parameter that the route does not declare is refused, so that a typo is not mistaken
//!   for a filter that worked.
//! - A browser that asks whether a page may send a request is [told yes](crate::cross_origin).
//! - A large reply to a `GET` is compressed, if the client accepts that.

use std::collections::HashMap;
use std::io::Write;
use std::sync::Arc;

use axum::body::{Bytes, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, VARY};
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

use crate::cache::Cache;
use crate::rewritable::Recipe;
use crate::{RETRY_MS, Result, cross_origin};

/// Smaller replies are not compressed, since they take only a few packets anyway.
const WORTH_COMPRESSING: u64 = 16 << 10;

pub(crate) struct Conventions {
    /// The query parameters that each route declares, by the route's path.
    parameters: HashMap<String, Vec<String>>,
    /// One reply is compressed at a time, so that readers cannot take more than one core for it.
    compressor: Arc<Semaphore>,
    /// The compressed forms of replies that many clients share, so that they share those too.
    shared: Cache<Same, Bytes>,
}

/// A buffer that is equal only to its clones.
struct Same(Bytes);

impl PartialEq for Same {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_ptr_range() == other.0.as_ptr_range()
    }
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
            // That is the genesis and the newest batch.
            shared: Cache::new(2),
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
    async fn compress(&self, response: Response) -> Response {
        let is_json = response
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|it| it == "application/json");
        if !is_json || response.body().size_hint().exact() < Some(WORTH_COMPRESSING) {
            return response;
        }
        let (mut head, body) = response.into_parts();
        let plain = body
            .collect()
            .await
            .expect("a body of known length is in memory")
            .to_bytes();
        let compressed = match plain.is_unique() {
            true => self.gzip(plain.clone()).await,
            false => {
                self.shared
                    .get(Same(plain.clone()), self.gzip(plain.clone()))
                    .await
            }
        };
        if let Ok(compressed) = &compressed {
            if let Some(recipe) = head.extensions.remove::<Recipe>() {
                head.extensions.insert(recipe.encoded(compressed, gzip));
            }
            head.headers
                .insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
            // An inner router may have stated the plain length. The outermost states the new one.
            head.headers.remove(CONTENT_LENGTH);
        }
        Response::from_parts(head, compressed.unwrap_or(plain).into())
    }

    /// Fails if the compressor is in use, or the process is stopping.
    async fn gzip(&self, plain: Bytes) -> Result<Bytes> {
        let busy = BusyReason::QueueFull.retry_after(RETRY_MS);
        let turn = self
            .compressor
            .clone()
            .try_acquire_owned()
            .map_err(|_| busy)?;
        let compressed = spawn_blocking(move || (gzip(&plain), turn).0).await;
        Ok(compressed.map_err(|_| busy)?)
    }
}

fn gzip(plain: &[u8]) -> Bytes {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(2));
    let compressed = encoder.write_all(plain).and_then(|()| encoder.finish());
    // A reply is charged by its length, so its buffer must have no spare capacity.
    (compressed.expect("it is in memory").into_boxed_slice()).into()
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
            response = conventions.compress(response).await;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Json;

    #[tokio::test]
    async fn those_who_share_a_reply_share_its_compressed_form_too() {
        let conventions = Conventions::new(&OpenApi::default());
        let body = async |json: Json| {
            let response = conventions.compress(json.into_response()).await;
            assert_eq!(response.headers()[CONTENT_ENCODING], "gzip");
            response.into_body().collect().await.unwrap().to_bytes()
        };
        let new = || Json::of(&vec![0; 20_000]);
        let shared = new();
        let first = body(shared.clone()).await;
        for _ in 0..3 {
            assert!(body(new()).await.is_unique());
        }
        assert_eq!(body(shared.clone()).await.as_ptr(), first.as_ptr());
    }
}
