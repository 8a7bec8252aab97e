//! A validator's HTTP API. `docs/api.md` describes it, and `/openapi.json` is generated from here.
//!
//! Submitting runs on the runtime's threads and touches no disk. Everything that reads a batch runs
//! on the reader's small pool, so no amount of reading delays a receipt.

mod operate;
mod page;
mod read;
mod submit;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::Router;
use tidemark_http::{Cache, Limits, Reader};
use tidemark_types::{Epoch, FinalBatch};
use tokio::net::TcpListener;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Handle;

/// What every handler is given.
struct Api {
    validator: Handle,
    reader: Arc<Reader>,
    /// Old batches, expanded from the archive. Few are kept: each is an epoch's whole traffic.
    expanded: Cache<Epoch, Arc<FinalBatch>>,
}

/// Serves the API until `stop` resolves.
pub async fn serve(listener: TcpListener, validator: Handle, stop: impl Future<Output = ()>) {
    let router = router(Reader::new(validator.clone()), validator);
    tidemark_http::serve(listener, router, Limits::default(), stop).await;
}

fn router(reader: Arc<Reader>, validator: Handle) -> Router {
    let api = Api { validator, reader: reader.clone(), expanded: Cache::new(2) };
    let routes = OpenApiRouter::new()
        .routes(routes!(submit::submit_many))
        .routes(routes!(submit::submit_one))
        .routes(routes!(read::fate))
        .routes(routes!(read::entries))
        .routes(routes!(read::binary))
        .routes(routes!(operate::status))
        .routes(routes!(operate::evidence))
        .routes(routes!(operate::readyz))
        .routes(routes!(operate::metrics))
        .with_state(Arc::new(api))
        .merge(tidemark_http::batch_routes(reader));
    tidemark_http::finish("Tidemark validator", routes.merge(page::routes().into()))
}
