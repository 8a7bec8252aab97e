//! Decides when this validator may begin to say that it missed an epoch.
//!
//! Releases before `tidemark/9` ignore that word, and would compute another batch from the same
//! digests. So we say it only once a quorum can no longer go back to such a release. Each quorum of
//! signers then has an honest one that knows void epochs, and a void epoch always has an honest digest
//! that says so. See journal/void-epochs.md.

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::context::Context;

#[derive(Default)]
pub(super) struct Switch {
    /// The peers that have said that they are not [on trial](crate::Tuning::is_on_trial).
    upgraded: ValidatorSet,
    /// Whether the write-ahead log shows that the switch was made before this start.
    pub was_made: bool,
}

impl Switch {
    pub fn note_upgraded(&mut self, peer: ValidatorId) {
        self.upgraded.insert(peer);
    }

    pub fn is_made(&self, cx: &Context) -> bool {
        self.was_made
            || !cx.tuning.is_on_trial && self.upgraded.len() + 1 >= cx.committee().quorum()
    }
}
