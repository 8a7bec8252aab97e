//! Tells readers that the committee has changed, through the `/v1/handovers` route.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use tidemark_types::api::{MAX_HANDOVERS_BYTES, Problem};
use tidemark_types::{Handover, encode};
use utoipa::IntoParams;

use crate::{Account, BatchReader, Json, Query, Result};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct KnownEraQuery {
    /// The last era that the reader knows. By default, 0.
    after: Option<u64>,
}

/// The headers that changed the committee, and the rescues: oldest first, and about twenty at most.
///
/// Each is signed by the committee that the one before it names, and the first by that of the
/// genesis.
#[utoipa::path(get, path = "/v1/handovers", params(KnownEraQuery), responses(
    (status = 200, description = "The handovers.", body = Vec<Handover>),
    (status = "default", description = "`recovering` or `busy`.", body = Problem),
))]
pub(crate) async fn handovers(
    State(reader): State<Arc<BatchReader>>,
    Extension(account): Extension<Account>,
    Query(known): Query<KnownEraQuery>,
) -> Result<Json> {
    let (may_deny, genesis) = (reader.source.vouch_for_absence(), reader.eras());
    if genesis.newest().number() <= known.after.unwrap_or(0) {
        may_deny?;
    }
    let write = move || {
        let mut bytes = 0;
        let handovers = genesis
            .handovers_after(known.after.unwrap_or(0))
            .take_while(|handover| {
                bytes += encode(handover).len();
                bytes <= MAX_HANDOVERS_BYTES
            });
        Ok(Json::of(&handovers.collect::<Vec<_>>()))
    };
    reader.pool.run(&account, write).await
}
