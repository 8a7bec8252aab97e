//! The route `/v1/batches/{epoch}/settlement`, whose clients share [one wait](crate::waits).

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use tidemark_http::{Account, Path, Query, Result, SettlementWait};
use tidemark_types::Epoch;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::reads::{Reads, pass_back};
use crate::waits::{Awaited, Waits};

pub fn routes(reads: Arc<Reads>, waits: Arc<Waits>) -> OpenApiRouter {
    let routes = OpenApiRouter::new().routes(routes!(settlement));
    routes.with_state((reads, waits))
}

#[utoipa::path(get, path = "/v1/batches/{epoch}/settlement", params(("epoch" = Epoch, Path), SettlementWait))]
async fn settlement(
    State((reads, waits)): State<(Arc<Reads>, Arc<Waits>)>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<Epoch>,
    Query(wait): Query<SettlementWait>,
) -> Result<Response> {
    let (awaited, patience) = (Awaited::Settlement(epoch), wait.duration());
    if !patience.is_zero()
        && let Some(reply) = waits.until(&account, awaited, patience).await?
    {
        return Ok(pass_back(reply));
    }
    let question = reads.question(&format!("/v1/batches/{epoch}/settlement"))?;
    Ok(pass_back(reads.ask(&account, question).await?))
}
