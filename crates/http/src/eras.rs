//! Tells readers that the committee has changed, through the `Tidemark-Era` header and the
//! `/v1/handovers` route.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::map_response_with_state;
use axum::response::Response;
use axum::{Extension, Router};
use serde::Deserialize;
use tidemark_types::api::{ERA_HEADER, MAX_HANDOVERS_BYTES, Problem};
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

/// Adds a header with the newest known era to every reply, unless that is era 0.
pub fn name_the_era(router: Router, reader: Arc<BatchReader>) -> Router {
    let name = async |State(reader): State<Arc<BatchReader>>, mut response: Response| {
        let era = reader.eras().newest().number();
        if era > 0 {
            response.headers_mut().insert(ERA_HEADER, era.into());
        }
        response
    };
    router.layer(map_response_with_state(reader, name))
}
