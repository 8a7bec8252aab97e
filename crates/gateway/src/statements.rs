//! The route `/v1/statement`. Clients [wait](crate::waits) here until the validator has the statement. It
//! then proves hundreds of their outcomes at once, and each client's own proof is cut out of that one.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures_util::future::{BoxFuture, join};
use tidemark_api::timers::OUTCOME_WAIT;
use tidemark_client::{Carrier, Gatherer};
use tidemark_http::{Account, Format, Result};
use tidemark_types::api::{BINARY, Problem, StatementRequest};
use tidemark_types::outcome::{Excerpt, OutcomeProof};
use tidemark_types::{Epoch, RefusalCode, SubmitterId, decode, encode};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::contact::{successful, unreachable};
use crate::metrics::{Metrics, Traffic};
use crate::reads::Reads;
use crate::timers::STATEMENTS_GATHER;
use crate::upstream::{QUEUED_BYTES, Validator};
use crate::waits::{Awaited, Waits};

pub struct Statements {
    validator: Arc<Validator>,
    waits: Arc<Waits>,
    reads: Arc<Reads>,
    queues: Gatherer<Epoch, Proving>,
    traffic: Traffic,
}

impl Statements {
    pub fn new(
        validator: Arc<Validator>,
        waits: Arc<Waits>,
        reads: Arc<Reads>,
        metrics: &Metrics,
    ) -> Self {
        Self {
            validator,
            waits,
            reads,
            queues: Gatherer::default(),
            traffic: metrics.traffic("statements"),
        }
    }

    pub fn routes(self) -> OpenApiRouter {
        let routes = OpenApiRouter::new().routes(routes!(statement));
        routes.with_state(Arc::new(self))
    }

    /// Waits until the validator can prove outcomes of this epoch, or fails as the validator would.
    async fn until_stated(&self, account: &Account, epoch: Epoch) -> Result<()> {
        let awaited = Awaited::Statement(epoch);
        match self.waits.until(account, awaited, OUTCOME_WAIT).await? {
            Some(reply) => match successful(&reply) {
                // The submitter that the wait happens to name may have very many votes.
                Err(error) if !error.0.is(RefusalCode::TooLarge) => Err(error),
                _ => Ok(()),
            },
            // Only the validator may say that a batch is not final.
            None => Box::pin(self.reads.require(account, epoch)).await,
        }
    }
}

#[utoipa::path(post, path = "/v1/statement", request_body = StatementRequest)]
async fn statement(
    State(gateway): State<Arc<Statements>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Response> {
    let StatementRequest { epoch, submitters } =
        tidemark_api::read_statement_request(format, body)?;
    gateway.traffic.from_clients.inc();
    let _list = account.charge(size_of::<SubmitterId>() * submitters.capacity());
    gateway.until_stated(&account, epoch).await?;
    let _queued = account.charge(QUEUED_BYTES);
    let proof = gateway
        .queues
        .send(epoch, (submitters, account), || Proving {
            gateway: gateway.clone(),
            epoch,
        });
    Ok(format.reply(&proof.await.ok_or_else(unreachable)??))
}

#[derive(Clone)]
struct Proving {
    gateway: Arc<Statements>,
    epoch: Epoch,
}

type Part = (Vec<SubmitterId>, Account);
type Answer = std::result::Result<OutcomeProof, Problem>;

impl Carrier for Proving {
    type Part = Part;
    type Answer = Answer;

    /// That leaves room for 16 votes of each submitter.
    const ROOM: usize = StatementRequest::MOST_ROWS / 16;

    fn size((submitters, _): &Part) -> usize {
        submitters.len()
    }

    fn send(&self, parts: Vec<Part>) -> BoxFuture<'static, Option<Vec<Answer>>> {
        let proving = self.clone();
        Box::pin(async move { Some(proving.answer(&parts).await) })
    }

    fn delay(&self) -> Option<Duration> {
        Some(STATEMENTS_GATHER)
    }
}

impl Proving {
    fn answer<'a>(&'a self, parts: &'a [Part]) -> BoxFuture<'a, Vec<Answer>> {
        Box::pin(async move {
            match self.ask(parts).await {
                Ok(all) => {
                    let cut =
                        |(submitters, _): &Part| all.prove(submitters).ok_or_else(unreachable);
                    parts.iter().map(cut).collect()
                }
                // A few submitters with very many votes must not cost the others their proofs.
                Err(error) if error.0.is(RefusalCode::TooLarge) && parts.len() > 1 => {
                    let (left, right) = parts.split_at(parts.len() / 2);
                    let (left, right) = join(self.answer(left), self.answer(right)).await;
                    left.into_iter().chain(right).collect()
                }
                Err(error) => vec![Err(error.0); parts.len()],
            }
        })
    }

    async fn ask(&self, parts: &[Part]) -> Result<Excerpt> {
        let Self { gateway, epoch } = self;
        let request = || {
            gateway.traffic.to_validator.inc();
            let asked = StatementRequest {
                epoch: *epoch,
                submitters: parts.iter().flat_map(|it| &it.0).copied().collect(),
            };
            let request = Request::post("/v1/statement").header(CONTENT_TYPE, BINARY);
            (request.body(encode(&asked).into())).expect("its parts are constants")
        };
        let accounts = Vec::from_iter(parts.iter().map(|it| it.1.clone()));
        let reply = gateway.validator.statements.ask(&accounts, request).await?;
        let proof = decode(successful(&reply)?).and_then(OutcomeProof::unfold);
        proof.map_err(|_| unreachable().into())
    }
}
