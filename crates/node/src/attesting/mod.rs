//! Makes the [attestations](tidemark_types::attestation) that a contract takes. `docs/contract.md`
//! describes them.
//!
//! Two chores share one file of [`slots`]. [`signing`] stores our share for each anchored batch, and
//! [`gathering`] asks the validators' APIs for theirs, and stores the whole signature in its place.
//! The protocol knows of neither, and no request makes either of them do any work.

mod gathering;
mod signing;
mod slots;
mod sweep;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tidemark_store::Error;
use tidemark_types::attestation::Attesters;
use tidemark_types::{Epoch, Genesis, Handover, SignedHeader};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

pub use self::slots::{PAGE, Slot, Slots};
use crate::history::History;
use crate::keys::KeyFolder;
use crate::timers::SWEEP_PAUSE;

/// A chore rests this many times as long as it has worked, so that a backlog leaves the machine mostly free.
const REST: u32 = 4;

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

/// The public keys of an epoch's committee.
pub fn attesters(eras: &Genesis, epoch: Epoch) -> Option<Attesters> {
    Attesters::of(&eras.at(epoch).membership).ok()
}

/// An epoch's header. A handover's is here even if its batch is not kept. It blocks.
pub fn header(history: &History, epoch: Epoch) -> Option<SignedHeader> {
    let known = handover(&history.genesis(), epoch).cloned();
    known.or_else(|| Some(history.outline(epoch)?.batch))
}

/// The same, unless a rescue among these eras has replaced it. The archive keeps a replaced batch
/// until the process has started afresh.
fn standing_header(history: &History, eras: &Genesis, epoch: Epoch) -> Option<SignedHeader> {
    header(history, epoch).filter(|signed| signed.verify(eras).is_ok())
}

fn handover(eras: &Genesis, epoch: Epoch) -> Option<&SignedHeader> {
    eras.handovers_after(0).find_map(|handover| match handover {
        Handover::Batch(signed) if signed.header.epoch == epoch => Some(&**signed),
        _ => None,
    })
}

/// Does some blocking work, and then rests.
async fn at_leisure<T: Send + 'static>(
    history: &Arc<History>,
    work: impl FnOnce(&History) -> T + Send + 'static,
) -> T {
    let (history, start) = (history.clone(), Instant::now());
    match spawn_blocking(move || work(&history)).await {
        Ok(outcome) => {
            sleep((start.elapsed() * REST).min(SWEEP_PAUSE)).await;
            outcome
        }
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The process is stopping.
        Err(_) => std::future::pending().await,
    }
}
