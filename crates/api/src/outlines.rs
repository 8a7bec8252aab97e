//! The route by which a validator gives others the outlines of batches that it no longer keeps whole.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use tidemark_http::{Account, Json, Path, Query, Result};
use tidemark_types::Epoch;
use tidemark_types::api::{BatchReply, Offer, Problem};
use utoipa::IntoParams;

use super::state::Api;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Parts {
    /// With `false`, only the header is given.
    results: Option<bool>,
}

/// A batch's header and results, even if this validator has deleted its entries.
#[utoipa::path(get, path = "/v1/outlines/{epoch}", params(("epoch" = Epoch, Path), Parts), responses(
    (status = 200, description = "The batch.", body = BatchReply),
    (status = "default", description = "As for the batch.", body = Problem),
))]
pub(super) async fn outline(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Account>,
    Path(epoch): Path<Epoch>,
    Query(parts): Query<Parts>,
) -> Result<Json> {
    let validator = api.validator.clone();
    if !validator.history().has_outline(epoch) || epoch >= validator.history().next() {
        api.reader.require(epoch).await?;
    }
    api.reader.wait_until_it_stands(epoch).await?;
    let read = move || {
        let Offer { batch, results } = validator.outline(epoch)?;
        let results = (parts.results != Some(false)).then_some(results);
        Ok(Json::of(&BatchReply::new(batch, results)))
    };
    api.reader.pool.run(&account, read).await
}
