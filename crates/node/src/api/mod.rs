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
mod worth;

use std::sync::Arc;

use axum::Router;
use tidemark_http::{Cache, Limits, Ration, Reader};
use tidemark_types::{Epoch, FinalBatch};
use tokio::net::TcpListener;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::worth::Receipted;
use crate::Handle;

/// The submissions a second that clients may waste for each thread that checks signatures. If all
/// are forgeries, finding them takes about a tenth of those threads' time.
const WASTE_PER_THREAD: u32 = 1250;

/// What every handler is given.
struct Api {
    validator: Handle,
    reader: Arc<Reader>,
    /// Old batches, expanded from the archive. Few are kept: each is an epoch's whole traffic.
    expanded: Cache<Epoch, Arc<FinalBatch>>,
    ration: Ration,
    receipted: Receipted,
}

/// Serves the API until `stop` resolves.
pub async fn serve(
    listener: TcpListener,
    validator: Handle,
    threads: usize,
    stop: impl Future<Output = ()>,
) {
    let router = router(Reader::new(validator.clone()), validator, threads);
    tidemark_http::serve(listener, router, Limits::default(), stop).await;
}

fn router(reader: Arc<Reader>, validator: Handle, threads: usize) -> Router {
    let api = Api {
        validator,
        reader: reader.clone(),
        expanded: Cache::new(2),
        ration: Ration::new(WASTE_PER_THREAD.saturating_mul(threads as u32)),
        receipted: Receipted::new(),
    };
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
