//! The state that the API's handlers share.

use std::sync::Arc;

use tidemark_http::{BatchReader, Line, Pool};
use tidemark_types::api::Addresses;

use super::backend::Backend;
use super::shelf::BatchLender;

/// What the handlers are given, except those that take submissions.
pub struct Api {
    pub validator: Arc<dyn Backend>,
    pub addresses: Option<Addresses>,
    pub reader: Arc<BatchReader>,
    pub shelf: BatchLender,
    /// The queue of requests for the status and the metrics.
    pub reports: Line,
    /// The thread that judges amendments. It is separate from the readers' pool, so that no amount
    /// of reading can keep an amendment out.
    pub amendments: Pool,
    /// The thread that verifies the receipts and parcels that are posted after a rescue.
    pub redemptions: Pool,
}
