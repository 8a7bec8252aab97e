//! Has a batch's [statement](tidemark_types::outcome) settle it for readers, when its attestation is overdue.
//! That is so while the anchor log is down. At other times, no reader causes a statement to be made.

use std::convert::Infallible;

use tidemark_types::Epoch;
use tokio::time::timeout;

use crate::host::Host;
use crate::timers::ATTESTATION_WAIT;

pub async fn keep_standing_in(host: &dyn Host) -> Infallible {
    let mut next = host.history().watch();
    // Whether the last batch went without its attestation. The next is then likely to.
    let mut is_failing = false;
    loop {
        let last = next.borrow_and_update().0.checked_sub(1).map(Epoch);
        let stand_in = async {
            if let Some(last) = last {
                stand_in_for(host, last, &mut is_failing).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            _ = next.changed() => {}
            never = stand_in => return never,
        }
    }
}

/// Returns once this batch is attested.
async fn stand_in_for(host: &dyn Host, epoch: Epoch, is_failing: &mut bool) {
    let (history, mut whole) = (
        host.history(),
        host.history().attestations.newest.whole.subscribe(),
    );
    let mut attested = std::pin::pin!(async {
        _ = whole
            .wait_for(|it| it.is_some_and(|it| it.0 >= epoch))
            .await;
    });
    if *is_failing || timeout(ATTESTATION_WAIT, &mut attested).await.is_err() {
        *is_failing = true;
        host.want_statement(epoch);
        tokio::select! {
            () = &mut attested => {}
            () = history.outcomes.offer_as_settlement(epoch) => attested.await,
        }
    }
    *is_failing = false;
}
