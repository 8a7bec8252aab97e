//! The route that shows a batch to be settled. Every reader needs that, so it is answered from memory.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use tidemark_http::{Json, Path, Query, RETRY_MS, Result};
use tidemark_types::Epoch;
use tidemark_types::api::{Problem, RequestCode, Settlement};
use tokio::time::timeout;
use utoipa::IntoParams;

use super::state::Api;
use crate::Handle;
use crate::timers::OUTCOME_WAIT;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wait {
    /// How long to wait for it, in milliseconds. By default 0, and at most 30,000.
    wait_ms: Option<u64>,
}

/// Proof that no rescue will replace a batch: this server's last header if that is a later one, and
/// otherwise the signature of the batch's attestation.
#[utoipa::path(get, path = "/v1/batches/{epoch}/settlement", params(("epoch" = Epoch, Path), Wait), responses(
    (status = 200, description = "The proof.", body = Settlement),
    (status = "default", description = "`not_attested`, `malformed` or `busy`.", body = Problem),
))]
pub(super) async fn settlement(
    State(api): State<Arc<Api>>,
    Path(epoch): Path<Epoch>,
    Query(Wait { wait_ms }): Query<Wait>,
) -> Result<Json> {
    let wait = OUTCOME_WAIT.min(Duration::from_millis(wait_ms.unwrap_or(0)));
    let advice =
        "This server has neither that batch's attestation nor a later batch; wait, or ask another.";
    match settled_within(&api.validator, epoch, wait).await {
        Some(settlement) => Ok(Json::of(&settlement)),
        None => Err(Problem::new(RequestCode::NotAttested, advice)
            .retry_after(RETRY_MS)
            .into()),
    }
}

pub(super) async fn settled_within(
    validator: &Handle,
    epoch: Epoch,
    wait: Duration,
) -> Option<Settlement> {
    let mut attested = validator.history.attestations.newest.whole.subscribe();
    let mut next = validator.next();
    let either = async {
        tokio::select! {
            _ = next.wait_for(|it| it.minus(1) > epoch) => {}
            _ = attested.wait_for(|it| it.is_some_and(|it| it.0 == epoch)) => {}
        }
    };
    _ = timeout(wait, either).await;
    settlement_of(validator, epoch)
}

pub(super) fn settlement_of(validator: &Handle, epoch: Epoch) -> Option<Settlement> {
    let history = &validator.history;
    let last = history.recent(history.next().minus(1));
    let later = last.filter(|it| it.epoch() > epoch && validator.may_show(it.epoch()));
    let attested = history
        .attestations
        .newest
        .whole
        .borrow()
        .filter(|it| it.0 == epoch);
    later
        .map(|it| Settlement::Followed(it.signed.clone()))
        .or(attested.map(|it| Settlement::Attested(it.1)))
}
