//! What a link hands to the rest of the validator.

use std::sync::Arc;

use tidemark_protocol::SignedPosition;
use tidemark_types::ValidatorId;
use tokio::sync::OwnedSemaphorePermit;

/// What the links tell the validator.
pub enum Arrival<'a> {
    /// A connection to the peer is new, so packets in either direction may have been lost.
    Connected(ValidatorId),
    /// A message has come, in its usual encoding and not yet decoded. Drop `credit` once the
    /// message has been handled, because the link stops reading while too much credit is held.
    Packet {
        from: ValidatorId,
        position: Option<SignedPosition>,
        bytes: &'a [u8],
        credit: OwnedSemaphorePermit,
    },
}

/// The callback that takes arrivals. It must not block.
pub type Deliver = Arc<dyn Fn(Arrival) + Send + Sync>;
