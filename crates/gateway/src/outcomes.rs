//! The route `/v1/outcomes`, for older clients and older batches. Clients wait here for their batch, and
//! then share requests for the proofs.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Request};
use axum::response::Response;
use futures_util::future::BoxFuture;
use tidemark_api::timers::OUTCOME_WAIT;
use tidemark_client::{Carrier, Gatherer};
use tidemark_http::{Account, Format, Result};
use tidemark_types::api::{
    BINARY, MAX_CLAIMS, OutcomesReply, OutcomesRequest, PREFER_SETTLED, Problem, Settlement,
};
use tidemark_types::{Claim, Epoch, decode, encode};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::contact::{successful, unreachable};
use crate::following::Following;
use crate::metrics::{Metrics, Traffic};
use crate::reads::Reads;
use crate::upstream::{QUEUED_BYTES, Validator};

pub struct Outcomes {
    validator: Arc<Validator>,
    following: Following,
    reads: Arc<Reads>,
    queues: Gatherer<Kind, Proving>,
    traffic: Traffic,
}

/// What the clients that share a request have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Kind {
    epoch: Epoch,
    wait_for: Option<Epoch>,
    wants_settlement: bool,
}

impl Outcomes {
    pub fn new(
        validator: Arc<Validator>,
        following: Following,
        reads: Arc<Reads>,
        metrics: &Metrics,
    ) -> Self {
        Self {
            validator,
            following,
            reads,
            queues: Gatherer::default(),
            traffic: metrics.traffic("outcomes"),
        }
    }

    pub fn routes(self) -> OpenApiRouter {
        let routes = OpenApiRouter::new().routes(routes!(outcomes));
        routes.with_state(Arc::new(self))
    }
}

#[utoipa::path(post, path = "/v1/outcomes", request_body = OutcomesRequest)]
async fn outcomes(
    State(gateway): State<Arc<Outcomes>>,
    Extension(account): Extension<Account>,
    format: Format,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response> {
    let (request, wants_settlement) = tidemark_api::read_outcomes_request(format, headers, body)?;
    let OutcomesRequest {
        claims,
        mut wait_for,
    } = request;
    let Some(epoch) = claims.first().map(|it| it.epoch) else {
        return Ok(format.reply(&OutcomesReply::default()));
    };
    let _list = account.charge(size_of::<Claim>() * claims.capacity());
    // No request may wait at the validator, where it would hold one of the readers' turns.
    if let Some(awaited) = wait_for {
        match timeout(OUTCOME_WAIT, gateway.following.until_final(awaited)).await {
            Ok(true) => {}
            Ok(false) => Box::pin(gateway.reads.require_final(&account, awaited)).await?,
            Err(_) => wait_for = None,
        }
    }
    let _queued = account.charge(QUEUED_BYTES);
    let kind = Kind {
        epoch,
        wait_for,
        wants_settlement,
    };
    gateway.traffic.from_clients.inc();
    let proved = gateway.queues.send(kind, (claims, account), || Proving {
        gateway: gateway.clone(),
        kind,
    });
    Ok(match proved.await.ok_or_else(unreachable)?? {
        (reply, Some(settlement)) => Format::binary(&(reply, settlement)),
        (reply, None) => format.reply(&reply),
    })
}

struct Proving {
    gateway: Arc<Outcomes>,
    kind: Kind,
}

type Proofs = (OutcomesReply, Option<Settlement>);

impl Carrier for Proving {
    type Part = (Vec<Claim>, Account);
    type Answer = std::result::Result<Proofs, Problem>;

    const ROOM: usize = MAX_CLAIMS;

    fn size((claims, _): &Self::Part) -> usize {
        claims.len()
    }

    fn send(&self, parts: Vec<Self::Part>) -> BoxFuture<'static, Option<Vec<Self::Answer>>> {
        let (gateway, kind) = (self.gateway.clone(), self.kind);
        let (claims, accounts): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        Box::pin(async move {
            let (all, settlement) = match ask(&gateway, kind, &claims, &accounts).await {
                Ok(proofs) => proofs,
                Err(error) => return Some(vec![Err(error.0); claims.len()]),
            };
            // A settlement is for the last header, so each client gets all the headers.
            let mut proofs = all.proofs.into_iter();
            let cut = |claims: &Vec<Claim>| {
                let reply = OutcomesReply {
                    batches: all.batches.clone(),
                    proofs: proofs.by_ref().take(claims.len()).collect(),
                };
                Ok((reply, settlement.clone()))
            };
            Some(claims.iter().map(cut).collect())
        })
    }
}

async fn ask(
    gateway: &Outcomes,
    kind: Kind,
    claims: &[Vec<Claim>],
    accounts: &[Account],
) -> Result<Proofs> {
    let request = || {
        gateway.traffic.to_validator.inc();
        let mut request = Request::post("/v1/outcomes").header(CONTENT_TYPE, BINARY);
        if kind.wants_settlement {
            request = request.header(PREFER_SETTLED.0, PREFER_SETTLED.1);
        }
        let (claims, wait_for) = (claims.concat(), kind.wait_for);
        let request = request.body(encode(&OutcomesRequest { claims, wait_for }).into());
        request.expect("its parts are constants")
    };
    let reply = gateway.validator.outcomes.ask(accounts, request).await?;
    let body = successful(&reply)?;
    let settled = decode(body).map(|(reply, settlement)| (reply, Some(settlement)));
    let proofs = settled.or_else(|_| decode(body).map(|reply| (reply, None)));
    proofs.map_err(|_| unreachable().into())
}
