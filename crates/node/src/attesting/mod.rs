//! Makes the [attestations](tidemark_types::attestation) that a contract takes. `docs/contract.md`
//! describes them.
//!
//! Two chores share one file of [`Slots`]. [`signing`] stores our share for each anchored batch, and
//! [`gathering`] asks the validators' APIs for theirs, and stores the whole signature in its place.
//! The protocol knows of neither, and no request makes either of them do any work.

mod gathering;
mod headers;
mod leisure;
mod signing;
mod sweep;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tidemark_store::Error;

pub use self::headers::{attesters, header};
use crate::history::History;
pub use crate::history::slots::{PAGE, Slot, Slots};
use crate::keys::KeyFolder;

/// Does both chores until the disk fails, and returns that error. `founders` has the URLs of the
/// genesis's validators, and is empty if the operator has named no directory.
pub async fn attest(
    history: Arc<History>,
    key_folder: Option<Arc<KeyFolder>>,
    founders: Vec<String>,
) -> Error {
    let gathers = !founders.is_empty();
    let Err(error) = tokio::try_join!(
        signing::keep_signing(&history, key_folder, gathers),
        gathering::keep_gathering(&history, &founders),
    );
    error
}
