//! Waits, as a snapshotter does, for the verified outcome of what was receipted.

use std::time::Duration;

use tidemark_client::{Client, unix_ms};
use tidemark_types::{Claim, Epoch, Fate, Genesis};
use tokio::time::{sleep, timeout};

use crate::record::{OutcomeWait, SendOutcome, Sent};

/// A submitter gives up this many epochs after the last batch that could list its submissions was
/// due.
const PATIENCE_EPOCHS: u32 = 3;
/// How long it rests after every validator has failed it.
const PAUSE: Duration = Duration::from_secs(1);

/// Waits for the outcomes of one request's submissions, unless none of them has a receipt.
pub(super) async fn wait(client: &Client, sends: &[Sent]) -> Option<OutcomeWait> {
    let receipted = |sent: &Sent| match sent.outcome {
        SendOutcome::Receipt { deadline, .. } => Some((sent.claim, deadline)),
        SendOutcome::Refused(_) | SendOutcome::Unanswered => None,
    };
    let (claims, deadlines): (Vec<_>, Vec<_>) = sends.iter().filter_map(receipted).unzip();
    let (genesis, last) = (client.genesis(), deadlines.iter().max()?);
    let Sent { first, at_ms, .. } = sends[0];

    let insist = async {
        loop {
            match client.outcomes_near(&claims, first).await {
                Ok(fates) => return fates,
                Err(_) => sleep(PAUSE).await,
            }
        }
    };
    let give_up_ms = genesis.cutoff_ms(last.max(&genesis.epoch_at(at_ms)).plus(PATIENCE_EPOCHS));
    let patience = Duration::from_millis(give_up_ms.saturating_sub(unix_ms()));
    let Ok(fates) = timeout(patience, insist).await else {
        return Some(OutcomeWait::GaveUp);
    };

    let cutoff_ms = |i: usize| {
        genesis.cutoff_ms(earliest_listing(genesis, &claims[i], &fates[i], at_ms).min(deadlines[i]))
    };
    // A retry may be sent after the batch that lists it, and can't have been waiting before that.
    let from_ms = (0..claims.len()).map(cutoff_ms).fold(at_ms, u64::max);
    Some(OutcomeWait::Held {
        after_ms: unix_ms() as i64 - from_ms as i64,
        sent_in: genesis.epoch_at(at_ms),
    })
}

/// The first batch that can have given this fate to a claim that was sent at `at_ms`.
fn earliest_listing(genesis: &Genesis, claim: &Claim, fate: &Fate, at_ms: u64) -> Epoch {
    match fate {
        Fate::Late => claim.epoch.next().max(genesis.epoch_at(at_ms)),
        _ => claim.epoch,
    }
}
