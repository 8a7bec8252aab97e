//! Finds out when a new disk lacks no scarce [remains](crate::refill).

use std::future::ready;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_client::Server;
use tidemark_types::PublicKey;
use tidemark_types::api::State;
use tokio::time::{sleep, timeout};

use crate::Handle;
use crate::attesting::Servers;
use crate::timers::{OUT_OF_REACH, OUTLINE_POLL, REFILL_POLL};

/// Returns once the disk has been lost, and has the remains again or can do without.
pub async fn await_remains(handle: Handle, us: PublicKey, founders: Vec<String>) {
    let mut servers = Servers::new(&founders);
    loop {
        sleep(REFILL_POLL).await;
        // Until it votes, it does not know how long the history is.
        if !handle.awaits_remains() || handle.report.state() != State::Ready {
            continue;
        }
        let others = servers.members(&handle.history.genesis(), us);
        if has_what_can_be_had(&handle, others.len()) || are_plentiful(&handle, others).await {
            handle.report.refill.lock().has_remains = true;
            return;
        }
        sleep(OUTLINE_POLL).await;
    }
}

/// A validator that knows too few `urls` copies no attestations, and nobody relies on it for them.
fn has_what_can_be_had(
    Handle {
        history, report, ..
    }: &Handle,
    urls: usize,
) -> bool {
    let refill = report.refill.lock().clone();
    let faults = history.genesis().newest().membership.committee().faults();
    let scarce = 0..refill.plentiful_from.unwrap_or_default().0;
    !history.lacks_outlines(scarce, refill.lost_outlines)
        && (urls <= faults || history.attestations.sought_before() >= history.retired_before())
}

/// Whether over f of these validators say that their histories are complete.
async fn are_plentiful(handle: &Handle, others: Vec<(PublicKey, Server)>) -> bool {
    let eras = handle.history.genesis();
    let (network, faults) = (eras.hash(), eras.newest().membership.committee().faults());
    let answers = FuturesUnordered::new();
    for (key, server) in others {
        answers.push(async move {
            let status = timeout(OUT_OF_REACH, server.brief_status()).await;
            matches!(status, Ok(Ok(it)) if (it.key, it.genesis) == (Some(key), network) && it.history.complete)
        });
    }
    answers
        .filter(|it| ready(*it))
        .take(faults + 1)
        .count()
        .await
        > faults
}
