//! Notices when our parcels have gone too long without a certificate, and whose acks they lack.

use tidemark_types::{Epoch, Height, ValidatorSet};

use crate::context::Context;

/// A parcel of our own lane. Later ones are greater.
pub(super) type OwnParcel = (Epoch, Height);

/// What our lane has lately shown of who acks.
#[derive(Default)]
pub(super) struct AckWatch {
    wait: Option<Wait>,
    /// The peers that had not acked when that wait was last seen to be too long.
    pub withholders: ValidatorSet,
}

/// A wait for a certificate. It goes on from one epoch to the next, since epochs may be short.
#[derive(Clone, Copy)]
struct Wait {
    parcel: OwnParcel,
    since: u64,
    /// When some parcel was last seen to lack a certificate.
    seen_at: u64,
}

impl AckWatch {
    pub fn update(
        &mut self,
        cx: &Context,
        (now, silence_ms, allowed_ms): (u64, u64, u64),
        in_touch: ValidatorSet,
        certified: Option<OwnParcel>,
        awaited: Option<(OwnParcel, ValidatorSet)>,
    ) {
        // Clients stay away from a validator that is not ready, so no parcel may ever come to show that
        // all is well again. So the blame lapses.
        let memory_ms = match self.withholders.is_empty() {
            true => silence_ms,
            false => silence_ms.max(cx.epoch_ms()),
        };
        let is_over = |it: Wait| certified >= Some(it.parcel) || now >= it.seen_at + memory_ms;
        if self.wait.is_some_and(is_over) {
            *self = Self::default();
        }
        // A peer that comes back after a restart or a cut gets a fresh start.
        self.withholders = self.withholders & in_touch;
        if let Some((parcel, ackers)) = awaited {
            let wait = self.wait.get_or_insert(Wait {
                parcel,
                since: now,
                seen_at: now,
            });
            wait.seen_at = now;
            if in_touch.len() + 1 < cx.committee().quorum() {
                wait.since = now;
            } else if now >= wait.since + allowed_ms {
                self.withholders = in_touch - ackers;
            }
        }
    }
}
