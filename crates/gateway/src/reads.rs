//! Passes on every request that has no route of its own here.
//!
//! Equal requests that come together share one request to the validator, and one copy of its reply. Each
//! is answered by a request that was sent after it came, so it is as fresh as the validator's own answer.
//! Only the genesis is kept, since a rescue can replace anything else.
//!
//! A reply is read whole before any of it is sent. So a slow reader holds only memory that is charged to it,
//! and none of the connection that all readers share.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE, DATE};
use axum::http::uri::PathAndQuery;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, Uri};
use axum::{Extension, Router};
use futures_util::future::BoxFuture;
use tidemark_client::{Carrier, Gatherer};
use tidemark_http::{Account, Error, Result};
use tidemark_types::api::{BINARY, PREFER_MINIMAL, Problem, RequestCode};
use tokio::sync::OnceCell;

use crate::metrics::{Metrics, Traffic};
use crate::upstream::{ReadQueue, Validator, successful, unreachable};

/// The headers that can change a reply. Compression is done here, which spares the validator.
static PASSED_ON: [HeaderName; 3] = [
    ACCEPT,
    CONTENT_TYPE,
    HeaderName::from_static(PREFER_MINIMAL.0),
];

/// All of a request that the validator is told.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Question {
    method: Method,
    target: PathAndQuery,
    headers: [Option<HeaderValue>; PASSED_ON.len()],
    body: Bytes,
}

impl Question {
    fn queue_at<'a>(&self, validator: &'a Validator) -> &'a ReadQueue {
        let (path, query) = (self.target.path(), self.target.query().unwrap_or_default());
        let is_read = self.method != Method::POST || path == "/v1/numbers";
        if query.contains("wait_ms=") {
            &validator.waits
        } else if is_read && path.starts_with("/v1/") {
            &validator.reads
        } else {
            &validator.errands
        }
    }
}

type Reply = Arc<Response<Bytes>>;

pub struct Reads {
    validator: Arc<Validator>,
    queues: Gatherer<Question, Asking>,
    /// In JSON, and in binary.
    genesis: [OnceCell<Reply>; 2],
    traffic: Traffic,
}

impl Reads {
    pub fn new(validator: Arc<Validator>, metrics: Arc<Metrics>) -> Self {
        Self {
            validator,
            queues: Gatherer::default(),
            genesis: Default::default(),
            traffic: metrics.traffic("reads"),
        }
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new().fallback(pass_on).with_state(self)
    }

    /// The body of a successful reply to a `GET`.
    pub async fn get(&self, account: &Account, target: &str) -> Result<Bytes> {
        let question = Question {
            method: Method::GET,
            target: target.parse().map_err(tidemark_http::malformed)?,
            headers: Default::default(),
            body: Bytes::new(),
        };
        let reply = self.ask(account, question).await?;
        successful(&reply).cloned()
    }

    async fn ask(&self, account: &Account, question: Question) -> Result<Reply> {
        self.traffic.from_clients.inc();
        let asking = || Asking {
            validator: self.validator.clone(),
            question: question.clone(),
            traffic: self.traffic.clone(),
        };
        let reply = self.queues.send(question.clone(), account.clone(), asking);
        Ok(reply.await.ok_or_else(unreachable)??)
    }

    async fn genesis(&self, account: &Account, question: Question) -> Result<Reply> {
        let is_binary = question.headers[0].as_ref().is_some_and(|it| it == BINARY);
        let fetch = async || {
            let reply = self.ask(account, question).await?;
            successful(&reply)?;
            Ok(reply)
        };
        let kept = self.genesis[usize::from(is_binary)].get_or_try_init(fetch);
        kept.await.cloned()
    }
}

/// Whether anyone may ask for this path. The validator serves its metrics to its operator alone, and a
/// proxy in front of it might read an odd path as theirs.
fn is_public(path: &str) -> bool {
    let plain = path.to_ascii_lowercase().replace("%2e", ".");
    let plain = plain.replace("%2f", "/");
    match plain.strip_prefix("/v1/") {
        Some(rest) => rest.split('/').all(|it| it != ".."),
        None => {
            let name = path.strip_prefix('/').unwrap_or("/");
            name.chars().all(|it| it.is_ascii_lowercase() || it == '.') && name != "metrics"
        }
    }
}

async fn pass_on(
    State(reads): State<Arc<Reads>>,
    Extension(account): Extension<Account>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Result<Response<Body>> {
    let Some(target) = uri.path_and_query().filter(|it| is_public(it.path())) else {
        let advice = "A gateway has no such route; see /openapi.json.";
        return Err(Error(Problem::new(RequestCode::NotFound, advice)));
    };
    let is_genesis =
        method == Method::GET && target.as_str().trim_end_matches(['?', '&']) == "/v1/genesis";
    let question = Question {
        method,
        target: target.clone(),
        headers: PASSED_ON.each_ref().map(|it| headers.get(it).cloned()),
        body,
    };
    let reply = match is_genesis {
        true => reads.genesis(&account, question).await?,
        false => reads.ask(&account, question).await?,
    };
    let mut response = Arc::unwrap_or_clone(reply).map(Body::from);
    // These, and the version, are for our own server to give.
    response.headers_mut().remove(CONTENT_LENGTH);
    response.headers_mut().remove(DATE);
    *response.version_mut() = Default::default();
    Ok(response)
}

/// Asks one question for all who have it.
struct Asking {
    validator: Arc<Validator>,
    question: Question,
    traffic: Traffic,
}

impl Carrier for Asking {
    type Part = Account;
    type Answer = std::result::Result<Reply, Problem>;

    const ROOM: usize = 1024;

    fn size(_: &Account) -> usize {
        1
    }

    fn send(&self, accounts: Vec<Account>) -> BoxFuture<'static, Option<Vec<Self::Answer>>> {
        self.traffic.to_validator.inc();
        let (validator, question) = (self.validator.clone(), self.question.clone());
        Box::pin(async move {
            let queue = question.queue_at(&validator);
            let mut request = Request::new(question.body);
            *request.method_mut() = question.method;
            *request.uri_mut() = question.target.into();
            for (name, value) in PASSED_ON.iter().zip(question.headers) {
                request
                    .headers_mut()
                    .extend(value.map(|it| (name.clone(), it)));
            }
            let reply = queue.ask(&accounts, request).await;
            Some(vec![reply.map(Arc::new).map_err(|it| it.0); accounts.len()])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_of_the_validators_metrics_is_public() {
        for path in ["/", "/page.js", "/readyz", "/v1/projects/a..b/agreed"] {
            assert!(is_public(path), "{path}");
        }
        for path in [
            "/metrics",
            "//metrics",
            "/%6detrics",
            "/./metrics",
            "/v1/../metrics",
            "/v1/%2E%2e%2Fmetrics",
            "*",
        ] {
            assert!(!is_public(path), "{path}");
        }
    }
}
