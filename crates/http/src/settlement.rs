//! The wait for proof that a batch is settled, which validators, observers and the anchor log all offer.

use std::time::Duration;

use serde::Deserialize;
use tidemark_types::Epoch;
use tidemark_types::attestation::ShortSignature;
use tokio::sync::watch;
use tokio::time::timeout;
use utoipa::IntoParams;

/// Like a request for outcomes, this ends before most proxies would give up on it.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// The query of a request for a settlement.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SettlementWait {
    /// How long to wait for it, in milliseconds. By default 0, and at most 30,000.
    wait_ms: Option<u64>,
}

impl SettlementWait {
    /// How long the server may wait.
    pub fn duration(&self) -> Duration {
        LONGEST_WAIT.min(Duration::from_millis(self.wait_ms.unwrap_or(0)))
    }
}

/// Waits until a server has an epoch's attestation or a later batch, or until the time is up. `next`
/// has the epoch after its last batch, and `attested` its newest attestation.
///
/// It does not wait for an epoch beyond its next. Whoever has that batch should ask a server that has too.
pub async fn wait_for_settlement(
    epoch: Epoch,
    mut next: watch::Receiver<Epoch>,
    mut attested: watch::Receiver<Option<(Epoch, ShortSignature)>>,
    wait: Duration,
) {
    if epoch > *next.borrow() {
        return;
    }
    let either = async {
        tokio::select! {
            _ = next.wait_for(|it| it.minus(1) > epoch) => {}
            _ = attested.wait_for(|it| it.is_some_and(|it| it.0 == epoch)) => {}
        }
    };
    _ = timeout(wait, either).await;
}
