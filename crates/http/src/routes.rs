//! The routes that validators, observers and the anchor log all serve.

use std::sync::Arc;

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::batches::BatchReader;
use crate::{batches, eras, stream};

/// The routes for the genesis, the registry, batches, results and the stream.
pub fn batch_routes(reader: Arc<BatchReader>) -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(eras::handovers))
        .routes(routes!(batches::batch))
        .routes(routes!(batches::result))
        .routes(routes!(stream::stream))
        .merge(crate::registry::routes())
        .with_state(reader.clone())
        .merge(crate::genesis_routes(reader.eras()))
}
