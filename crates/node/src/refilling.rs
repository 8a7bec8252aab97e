//! Finds out when a new disk lacks no scarce [remains](tidemark_history::Refill).

use tidemark_history::attesting::Servers;
use tidemark_types::PublicKey;
use tidemark_types::api::State;
use tokio::time::sleep;

use crate::Handle;
use crate::timers::{OUTLINE_POLL, REFILL_POLL};

/// Returns once the disk has been lost, and has the remains again or can do without.
pub async fn await_remains(handle: Handle, us: PublicKey, founders: Vec<String>) {
    let mut servers = Servers::new(&founders);
    loop {
        sleep(REFILL_POLL).await;
        // Until it votes, it does not know how long the history is.
        if !handle.awaits_remains() || handle.report.state() != State::Ready {
            continue;
        }
        let eras = handle.history.genesis();
        let faults = eras.newest().membership.committee().faults();
        if has_what_can_be_had(&handle, servers.members(&eras, us).len() > faults)
            || servers
                .enough_say(&eras, us, faults + 1, |it| it.history.complete)
                .await
        {
            handle.report.refill.lock().has_remains = true;
            return;
        }
        sleep(OUTLINE_POLL).await;
    }
}

/// A validator that knows too few URLs copies no attestations, and nobody relies on it for them.
fn has_what_can_be_had(handle: &Handle, knows_urls: bool) -> bool {
    let (history, refill) = (&handle.history, handle.report.refill.lock().clone());
    let scarce = 0..refill.plentiful_from.unwrap_or_default().0;
    let has_outlines = !history.lacks_outlines(scarce, refill.lost_outlines);
    handle.report.refill.lock().has_outlines = has_outlines;
    has_outlines
        && (!knows_urls || history.attestations.sought_before() >= history.retired_before())
}
