//! Passes on every request that has no route of its own here.
//!
//! Equal reads that come together share one request to the validator, and one copy of its reply. Each
//! is answered by a request that was sent after it came, so it is as fresh as the validator's own answer.
//!
//! A reply is read whole before any of it is sent, so a slow reader holds up no connection to the
//! validator. If memory runs short, a long reply is dropped and fetched again, just as a validator writes
//! it again.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, DATE, VARY};
use axum::http::uri::PathAndQuery;
use axum::http::{HeaderMap, Method, Request, Response, Uri};
use axum::{Extension, Router};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_client::{Carrier, Gatherer};
use tidemark_http::{Account, Error, Format, Pool, Recipe, Result, malformed};
use tidemark_types::Epoch;
use tidemark_types::api::{BINARY, PREFER_MINIMAL, Problem, RequestCode};

use crate::contact::{successful, unreachable};
use crate::following::Following;
use crate::metrics::{Metrics, Traffic};
use crate::upstream::{QUEUED_BYTES, ReadQueue, Validator};

/// A longer target is not kept while its reply is sent. No read of a batch needs more.
const LONGEST_KEPT_TARGET: usize = 256;
/// A shorter reply is not worth sharing with readers who come later.
const WORTH_SHARING: usize = 8 << 10;

/// All of a `GET` that the validator is told. Compression is done here, which spares the validator.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Question {
    target: PathAndQuery,
    is_minimal: bool,
    subject: Subject,
}

/// What a read is about, which decides whom it queues with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    /// The newest batch, or a part of it, as a stream's next line.
    NewestLine,
    NewestBatch,
    /// What the validator may have to read from its disk.
    Archive,
    /// Anything else under `/v1`.
    Other,
    Page,
}

impl Subject {
    /// Like the validator's routes, this goes by the path as it is spelt.
    fn of(path: &str, newest: Option<Epoch>) -> Self {
        let is_newest = |epoch: &str| {
            let numbered = epoch.parse::<Epoch>().ok().zip(newest);
            epoch == "latest" || numbered.is_some_and(|(epoch, newest)| epoch >= newest)
        };
        match Vec::from_iter(path.splitn(6, '/'))[..] {
            [_, "v1", "batches", epoch] | [_, "v1", "batches", epoch, "results", _]
                if is_newest(epoch) =>
            {
                Self::NewestBatch
            }
            [_, "v1", "batches", _, "settlement"] => Self::Other,
            [_, "v1", "batches" | "outlines" | "submissions", ..] => Self::Archive,
            [_, "v1", ..] => Self::Other,
            _ => Self::Page,
        }
    }

    fn queue_at(self, validator: &Validator) -> &ReadQueue {
        match self {
            Self::NewestLine => &validator.newest,
            Self::Archive => &validator.archive,
            Self::NewestBatch | Self::Other => &validator.reads,
            Self::Page => &validator.pages,
        }
    }

    fn is_newest(self) -> bool {
        matches!(self, Self::NewestLine | Self::NewestBatch)
    }
}

impl Question {
    /// The same, asked for a stream.
    pub fn for_a_stream(mut self) -> Self {
        if self.subject == Subject::NewestBatch {
            self.subject = Subject::NewestLine;
        }
        self
    }
}

type Reply = Arc<Response<Bytes>>;

pub struct Reads {
    validator: Arc<Validator>,
    following: Following,
    queues: Gatherer<Question, Asking>,
    /// The last copy of the newest batch. It answers nobody, but takes the place of each equal reply, so
    /// that all who read that batch share its memory.
    newest: Mutex<Bytes>,
    /// It checks the replies that were fetched again.
    pool: Arc<Pool>,
    traffic: Traffic,
}

impl Reads {
    pub fn new(validator: Arc<Validator>, following: Following, metrics: &Metrics) -> Arc<Self> {
        Arc::new(Self {
            validator,
            following,
            queues: Gatherer::default(),
            newest: Mutex::default(),
            pool: Arc::new(Pool::new(1)),
            traffic: metrics.traffic("reads"),
        })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new().fallback(pass_on).with_state(self)
    }

    /// The question that a `GET` of this path and query asks.
    pub fn question(&self, target: &str) -> Result<Question> {
        let target: PathAndQuery = target.parse().map_err(malformed)?;
        let newest = self.following.view().tip.map(|it| it.next.minus(1));
        Ok(Question {
            subject: Subject::of(target.path(), newest),
            target,
            is_minimal: false,
        })
    }

    pub async fn ask(self: &Arc<Self>, account: &Account, question: Question) -> Result<Reply> {
        let _charge = account.charge(QUEUED_BYTES + question.target.as_str().len());
        self.traffic.from_clients.inc();
        let asking = || Asking {
            reads: self.clone(),
            question: question.clone(),
        };
        let reply = self.queues.send(question.clone(), account.clone(), asking);
        Ok(reply.await.ok_or_else(unreachable)??)
    }

    /// The body of a successful reply.
    pub async fn get(self: &Arc<Self>, account: &Account, question: Question) -> Result<Bytes> {
        successful(&*self.ask(account, question).await?).cloned()
    }

    /// Fails as the validator's own read of this epoch's batch does.
    pub async fn require(self: &Arc<Self>, account: &Account, epoch: Epoch) -> Result<()> {
        let header = self.question(&format!("/v1/batches/{epoch}?results=false"))?;
        self.get(account, header).await.map(drop)
    }

    /// The same, for a client that would wait for the batch if we could. One that is yet to come is then
    /// `recovering`.
    pub async fn require_final(self: &Arc<Self>, account: &Account, epoch: Epoch) -> Result<()> {
        match self.require(account, epoch).await {
            Err(error) if error.0.is(RequestCode::NotFinal) => Err(unreachable().into()),
            outcome => outcome,
        }
    }

    /// How to fetch this reply again, unless it is one that its readers share anyway.
    pub fn recipe(
        self: &Arc<Self>,
        account: &Account,
        question: Question,
        reply: &[u8],
    ) -> Option<Recipe> {
        if question.subject.is_newest() || question.target.as_str().len() > LONGEST_KEPT_TARGET {
            return None;
        }
        let reads = self.clone();
        let fetch = move |account: Account| {
            let (reads, question) = (reads.clone(), question.clone());
            async move { reads.get(&account, question).await }.boxed()
        };
        Some(Recipe::by_fetching(
            reply,
            account,
            self.pool.clone(),
            fetch,
        ))
    }

    async fn read(
        self: &Arc<Self>,
        account: &Account,
        question: Question,
    ) -> Result<Response<Body>> {
        let reply = self.ask(account, question.clone()).await?;
        let recipe = (reply.status().is_success())
            .then(|| self.recipe(account, question, reply.body()))
            .flatten();
        let mut response = pass_back(reply);
        recipe.map(|it| response.extensions_mut().insert(it));
        Ok(response)
    }

    /// Passes on a request that is no `GET`. It shares nothing, since its body is charged to its own client.
    async fn post(&self, account: Account, request: Request<Bytes>) -> Result<Response<Body>> {
        let _charge = account.charge(QUEUED_BYTES);
        self.traffic.from_clients.inc();
        self.traffic.to_validator.inc();
        let queue = match request.uri().path() {
            "/v1/amendments" => &self.validator.amendments,
            "/v1/redemptions" => &self.validator.redemptions,
            _ => &self.validator.reads,
        };
        Ok(pass_back(queue.ask(&[account], || request).await?.into()))
    }

    fn share_if_newest(&self, subject: Subject, reply: &mut Bytes) {
        if subject.is_newest() && reply.len() >= WORTH_SHARING {
            match &mut *self.newest.lock() {
                last if last == reply => reply.clone_from(last),
                last => last.clone_from(reply),
            }
        }
    }
}

/// The validator's reply as our own.
pub fn pass_back(reply: Reply) -> Response<Body> {
    let mut response = Arc::unwrap_or_clone(reply).map(Body::from);
    // These, and the version, are for our own server to give.
    for name in [CONTENT_LENGTH, DATE, VARY] {
        response.headers_mut().remove(name);
    }
    *response.version_mut() = Default::default();
    response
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
    (method, uri, format): (Method, Uri, Format),
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response<Body>> {
    let Some(target) = uri.path_and_query().filter(|it| is_public(it.path())) else {
        let advice = "A gateway has no such route; see /openapi.json.";
        return Err(Error(Problem::new(RequestCode::NotFound, advice)));
    };
    // Our router leaves the body out of a reply to `HEAD`, once it has stated that body's length.
    if matches!(method, Method::GET | Method::HEAD) {
        let question = Question {
            is_minimal: (headers.get(PREFER_MINIMAL.0)).is_some_and(|it| it == PREFER_MINIMAL.1),
            ..reads.question(target.as_str())?
        };
        return reads.read(&account, question).await;
    }
    let mut request = Request::builder().method(method).uri(target.clone());
    if format == Format::Binary {
        request = request.header(CONTENT_TYPE, BINARY);
    }
    Box::pin(reads.post(account, request.body(body).map_err(malformed)?)).await
}

/// Asks one question for all who have it.
struct Asking {
    reads: Arc<Reads>,
    question: Question,
}

impl Carrier for Asking {
    type Part = Account;
    type Answer = std::result::Result<Reply, Problem>;

    const ROOM: usize = 1024;

    fn size(_: &Account) -> usize {
        1
    }

    fn send(&self, accounts: Vec<Account>) -> BoxFuture<'static, Option<Vec<Self::Answer>>> {
        let (reads, question) = (self.reads.clone(), self.question.clone());
        Box::pin(async move {
            let request = || {
                reads.traffic.to_validator.inc();
                let mut request = Request::get(question.target);
                if question.is_minimal {
                    request = request.header(PREFER_MINIMAL.0, PREFER_MINIMAL.1);
                }
                request.body(Bytes::new()).expect("its target was parsed")
            };
            let queue = question.subject.queue_at(&reads.validator);
            let reply = queue.ask(&accounts, request).await.map(|mut reply| {
                reads.share_if_newest(question.subject, reply.body_mut());
                Arc::new(reply)
            });
            Some(vec![reply.map_err(|it| it.0); accounts.len()])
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

    #[test]
    fn whatever_may_be_read_from_the_archive_queues_apart_however_it_is_spelt() {
        for (path, subject) in [
            ("/v1/batches/latest", Subject::NewestBatch),
            ("/v1/batches/7/results/1", Subject::NewestBatch),
            ("/v1/batches/6", Subject::Archive),
            ("/v1/batches/%36", Subject::Archive),
            ("/v1/batches/latest/entries", Subject::Archive),
            ("/v1/submissions/7/1/0/00", Subject::Archive),
            ("/v1/batches/6/settlement", Subject::Other),
            ("/v1/registry", Subject::Other),
            ("/readyz", Subject::Page),
        ] {
            assert_eq!(Subject::of(path, Some(Epoch(7))), subject, "{path}");
        }
    }
}
