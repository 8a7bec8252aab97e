//! Makes the [attestations](tidemark_types::attestation) that a contract takes. `docs/contract.md`
//! describes them.
//!
//! Two chores share one file of [`Slots`](crate::Slots). `signing` stores our share for each anchored batch, and
//! `gathering` asks the validators' APIs for theirs, and stores the whole signature in its place.
//! Readers wait for the newest batch's, so `prompt` makes that one at once, over the peers' links.
//! If it does not come, `standing_in` gives them the batch's statement of outcomes.
//! When a key retires, `retiring` keeps our share of it until enough others hold its attestations,
//! and `inheriting` copies them to a new disk. No request makes them do any work.

mod gathering;
mod headers;
mod inheriting;
mod leisure;
mod prompt;
mod rests;
mod retiring;
mod rules;
mod servers;
mod signing;
mod standing_in;
mod successor;
mod sweep;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;

use futures_util::FutureExt;
use tidemark_client::Server;
use tidemark_store::Error;
use tidemark_types::Epoch;

pub use self::headers::{attesters, header};
pub use self::servers::Servers;
use crate::history::slots::{PAGE, Slot};
use crate::host::{Host, Shares};

/// Does the chores until the disk fails, and returns that error. `founders` has the URLs of the
/// genesis's validators, and is empty if the operator has named no directory.
pub async fn attest(
    handle: &dyn Host,
    key_folder: Option<Arc<dyn Shares>>,
    founders: Vec<String>,
    log: Server,
    without_entries: bool,
) -> Error {
    let history = handle.history();
    let as_a_validator = async {
        let Some((us, key_folder)) = handle.status().key.zip(key_folder.as_ref()) else {
            // Nobody relies on an observer's copies.
            history.attestations.note_sought(Epoch(u64::MAX));
            return Ok(());
        };
        let Err(error) = tokio::try_join!(
            inheriting::inherit(handle, us, &founders, without_entries),
            retiring::keep_retiring(handle, (us, key_folder), &founders),
            prompt::keep_telling_the_log(history, &log).map(Ok::<Infallible, _>),
            standing_in::keep_standing_in(handle).map(Ok::<Infallible, _>),
            retiring::keep_reminding(history, key_folder).map(Ok::<Infallible, _>),
        );
        Err(error)
    };
    let Err(error) = tokio::try_join!(
        signing::keep_signing(history, key_folder.clone()),
        prompt::keep_attesting_the_newest(history, key_folder.clone(), &founders),
        gathering::keep_gathering(history, &founders),
        as_a_validator,
    );
    error
}
