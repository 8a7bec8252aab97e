//! The route that shows a batch to be settled. Every reader needs that, so it is answered from memory.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use tidemark_http::{Json, Path, Query, RETRY_MS, Result, SettlementWait, wait_for_settlement};
use tidemark_types::Epoch;
use tidemark_types::api::{Problem, RequestCode, Settlement};

use super::backend::Backend;
use super::state::Api;

/// Proof that no rescue will replace a batch: this server's last header if that is a later one, and
/// otherwise the signature of the batch's attestation or, if that is overdue, its statement of outcomes.
#[utoipa::path(get, path = "/v1/batches/{epoch}/settlement", params(("epoch" = Epoch, Path), SettlementWait), responses(
    (status = 200, description = "The proof.", body = Settlement),
    (status = "default", description = "`not_attested`, `malformed` or `busy`.", body = Problem),
))]
pub(super) async fn settlement(
    State(api): State<Arc<Api>>,
    Path(epoch): Path<Epoch>,
    Query(wait): Query<SettlementWait>,
) -> Result<Json> {
    let advice =
        "This server has neither that batch's attestation nor a later batch; wait, or ask another.";
    match settled_within(&*api.validator, epoch, wait.duration()).await {
        Some(settlement) => Ok(Json::of(&settlement)),
        None => Err(Problem::new(RequestCode::NotAttested, advice)
            .retry_after(RETRY_MS)
            .into()),
    }
}

pub(super) async fn settled_within(
    validator: &dyn Backend,
    epoch: Epoch,
    wait: Duration,
) -> Option<Settlement> {
    let attested = validator.history().attestations.newest.whole.subscribe();
    let mut stated = validator.history().outcomes.settling.subscribe();
    tokio::select! {
        () = wait_for_settlement(epoch, validator.next(), attested, wait) => {}
        _ = stated.wait_for(|it| it.is_some_and(|it| it.statement.epoch == epoch)) => {}
    }
    settlement_of(validator, epoch)
}

pub(super) fn settlement_of(validator: &dyn Backend, epoch: Epoch) -> Option<Settlement> {
    let history = validator.history();
    let last = history.recent(history.next().minus(1));
    // A server that may have missed a rescue shows only anchored batches.
    let last = last.filter(|it| validator.may_show(it.epoch()));
    let last = last
        .map(|it| it.signed.clone())
        .or_else(|| history.last_standing());
    let later = last.filter(|it| it.header.epoch > epoch);
    let attested = history
        .attestations
        .newest
        .whole
        .borrow()
        .filter(|it| it.0 == epoch);
    let stated = (*history.outcomes.settling.borrow()).filter(|it| it.statement.epoch == epoch);
    later
        .map(Settlement::Followed)
        .or(attested.map(|it| Settlement::Attested(it.1)))
        .or(stated.map(Settlement::Stated))
}
