//! When a refusal by the registry may not be final.

use std::collections::BTreeMap;

use tidemark_types::{Claim, Epoch, Refusal, RefusalCode};

use crate::context::Context;
use crate::epoch::OpenEpoch;

/// A final refusal makes a client give up. If it is in doubt, the client is told to ask again.
pub(super) fn final_unless(is_doubtful: bool, cx: &Context, refusal: Refusal) -> Refusal {
    if is_doubtful {
        return RefusalCode::Recovering.retry_after(2 * cx.tuning.heartbeat_ms);
    }
    refusal
}

/// Whether an open epoch before `carrier` has a registry that lets another key, or any at all, sign this
/// claim. Its batch may then list a copy that we lack, so no refusal by the carrier's registry is final.
pub(super) fn may_count_earlier(
    epochs: &BTreeMap<Epoch, OpenEpoch>,
    claim: &Claim,
    carrier: Epoch,
) -> bool {
    claim.epoch < carrier && {
        let epochs = epochs.range(claim.epoch..=carrier);
        let mut signers = epochs.map(|(_, it)| it.lanes.registry.signer(claim).ok());
        (signers.next_back()).is_some_and(|last| signers.any(|it| it.is_some() && it != last))
    }
}
