//! The routes through which anyone can give this server old batches that it cannot find. Nobody
//! knows every observer, and an observer may have the last copy.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use tidemark_http::{Account, Format, Json, Result};
use tidemark_protocol::ShellInput;
use tidemark_types::api::{Problem, Wanted};
use tokio::time::sleep;

use super::Api;

/// The least time between two offers. Each costs signature checks.
const PACE: Duration = Duration::from_millis(100);

impl Api {
    fn wanted(&self) -> Vec<Wanted> {
        let holes = self.validator.report.wanted.lock();
        let runs = holes.iter().map(|hole| Wanted {
            from: hole.start,
            to: hole.end.minus(1),
        });
        runs.collect()
    }
}

/// Some of the old batches that this server lacks and has not been able to fetch, newest first.
#[utoipa::path(get, path = "/v1/wanted", responses(
    (status = 200, description = "Up to 64 runs of epochs.", body = Vec<Wanted>),
    (status = "default", description = "`busy`.", body = Problem),
))]
pub(super) async fn wanted(State(api): State<Arc<Api>>) -> Result<Json> {
    Ok(Json::of(&api.wanted()))
}

/// Offers consecutive batches that are wanted, each in its compact binary form.
///
/// They are verified afterwards, and may be dropped, so offer them until they are no longer wanted.
/// With the content type `application/x-borsh` the request is binary.
#[utoipa::path(post, path = "/v1/wanted", request_body = Vec<Vec<u8>>, responses(
    (status = 200, description = "What was wanted before this offer.", body = Vec<Wanted>),
    (status = "default", description = "`malformed`, `too_large` or `busy`.", body = Problem),
))]
pub(super) async fn offer(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    format: Format,
    body: Bytes,
) -> Result<Json> {
    let turn = api.offers.wait(&account, 1).await?;
    // The turn lasts as long even if the caller hangs up.
    tokio::spawn(async move {
        sleep(PACE).await;
        drop(turn);
    });
    let (run, wanted) = (format.parse(&body)?, api.wanted());
    // A driver that is stuck would let offers pile up.
    if !wanted.is_empty() && api.validator.report.is_awake() {
        api.validator.inbox.news(ShellInput::Offer(run));
    }
    Ok(Json::of(&wanted))
}
