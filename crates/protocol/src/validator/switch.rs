//! Decides whether our digests may name a [cause of trouble](tidemark_types::Cause), or a [width](crate::Digest::width).
//!
//! The last release cannot read such a digest, so no set of digests gives one batch there and another
//! here. But a validator that has stored one cannot go back to that release. So one that is [on
//! trial](crate::Tuning::is_on_trial) ignores them, and its own say only that it
//! [missed](crate::Digest::is_missed) a troubled epoch.
//!
//! The others do the same while more than f peers are on trial, since their digests would be of no use.
//! Once at most f of a quorum are on trial, more than f are not, and that ends every honest validator's trial.
//! So liars cannot keep the old rule, in a new network or an upgraded one. See journal/troubled-epochs.md.

use tidemark_types::{ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::message::Heartbeat;

#[derive(Default)]
pub(super) struct Switch {
    /// The peers that last said so, however long ago. One that has gone silent may come back on trial.
    on_trial: ValidatorSet,
    /// The peers that last said that they reach every member.
    pub reaching_all: ValidatorSet,
    /// Whether more than f peers were on trial when we last heard a quorum.
    is_held_back: bool,
}

impl Switch {
    /// Notes what a heartbeat says. `heard` are the peers whose word is recent.
    pub fn hear(
        &mut self,
        cx: &Context,
        from: ValidatorId,
        heartbeat: &Heartbeat,
        heard: ValidatorSet,
    ) {
        for (set, is_in) in [
            (&mut self.on_trial, heartbeat.is_on_trial),
            (&mut self.reaching_all, heartbeat.reaches_all),
        ] {
            set.remove(from);
            if is_in {
                set.insert(from);
            }
        }
        if heard.len() + 1 >= cx.committee().quorum() {
            self.is_held_back = self.on_trial.len() > cx.committee().faults();
        }
    }

    pub fn is_made(&self, cx: &Context) -> bool {
        !cx.tuning.is_on_trial && !self.is_held_back
    }

    /// Whether we are on trial, though too few could go back with us to make a quorum.
    pub fn is_left_behind(&self, cx: &Context, heard: ValidatorSet) -> bool {
        cx.tuning.is_on_trial && (heard - self.on_trial).len() > cx.committee().faults()
    }
}
