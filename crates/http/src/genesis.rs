//! The routes for the genesis and its summary, with which every client starts.

use std::sync::{Arc, OnceLock};

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use tidemark_types::api::{BINARY, Problem};
use tidemark_types::{Charter, Genesis, Summary, encode};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{Account, Json, Pool, Result};

/// The genesis in each form that has been asked for. All who download it share these bytes.
struct GenesisForms {
    genesis: Arc<Genesis>,
    /// The thread that writes the long forms.
    pool: Pool,
    json: OnceLock<Json>,
    binary: OnceLock<Bytes>,
    summary: OnceLock<Json>,
}

/// The routes for this genesis and its summary.
pub fn genesis_routes(served: Arc<Genesis>) -> OpenApiRouter {
    let forms = GenesisForms {
        genesis: served,
        pool: Pool::new(1),
        json: OnceLock::new(),
        binary: OnceLock::new(),
        summary: OnceLock::new(),
    };
    let routes = OpenApiRouter::new()
        .routes(routes!(genesis))
        .routes(routes!(summary));
    routes.with_state(Arc::new(forms))
}

/// The genesis without its registry, which is all that a client needs. Check its hash against one that you trust.
#[utoipa::path(get, path = "/v1/summary", responses(
    (status = 200, description = "The summary.", body = Summary),
))]
async fn summary(State(forms): State<Arc<GenesisForms>>) -> Json {
    let write = || Json::of(&*forms.genesis.summary());
    forms.summary.get_or_init(write).clone()
}

/// The genesis file. Check its hash against one that you trust.
///
/// With `Accept: application/x-borsh` it comes in the binary encoding, which takes half the bytes.
#[utoipa::path(get, path = "/v1/genesis", responses(
    (status = 200, description = "The genesis file.", body = Charter),
    (status = "default", description = "`busy`.", body = Problem),
))]
async fn genesis(
    State(forms): State<Arc<GenesisForms>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
) -> Result<Response> {
    let (shared, is_binary) = (
        forms.clone(),
        headers.get(ACCEPT).is_some_and(|it| it == BINARY),
    );
    let write = move || {
        let charter = forms.genesis.charter();
        Ok(if is_binary {
            let bytes = forms
                .binary
                .get_or_init(|| encode(charter).into_boxed_slice().into());
            ([(CONTENT_TYPE, BINARY)], bytes.clone()).into_response()
        } else {
            let json = forms.json.get_or_init(|| Json::of(charter));
            json.clone().into_response()
        })
    };
    shared.pool.run(&account, write).await
}
