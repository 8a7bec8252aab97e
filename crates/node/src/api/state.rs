//! The state that the API's handlers share.

use std::sync::Arc;

use tidemark_http::{BatchReader, Line, Pool, Ration};
use tidemark_types::api::Addresses;

use super::offers::Offers;
use super::shelf::BatchLender;
use super::worth::RecentReceipts;
use crate::Handle;

/// What every handler is given.
pub struct Api {
    pub validator: Handle,
    pub addresses: Option<Addresses>,
    pub reader: Arc<BatchReader>,
    pub shelf: BatchLender,
    /// The queue of requests for the status and the metrics.
    pub reports: Line,
    pub offers: Offers,
    /// The thread that judges amendments. It is separate from the readers' pool, so that no amount
    /// of reading can keep an amendment out.
    pub amendments: Pool,
    /// The thread that verifies the receipts and parcels that are posted after a rescue.
    pub redemptions: Pool,
    pub ration: Ration,
    pub receipted: RecentReceipts,
}
