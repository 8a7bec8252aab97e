//! Sharing the signature checks. An ack means only "stored". Each lane's submissions are checked by
//! f + 2 validators, the rest take f + 1 matching verdicts, and the reduction skips what is forged.

use tidemark_types::{ValidatorId, ValidatorSet};

use super::OpenEpoch;
use crate::Tip;
use crate::context::Context;
use crate::job::Work;

/// How many heartbeats a parcel waits for verdicts before it is checked here.
const BEATS: usize = 4;

/// What is known of one lane's signatures.
#[derive(Default)]
pub(super) struct Verdicts {
    /// This many parcels of the chain have no forgery.
    clean: u32,
    /// How much of the chain each peer has called clean.
    vouched: std::collections::BTreeMap<ValidatorId, u32>,
    /// The chain's length at each of the last few heartbeats.
    lengths: std::collections::VecDeque<u32>,
    audited: u32,
}

impl OpenEpoch {
    /// Whether we check a lane's parcels as they come. Near the cutoff no verdict would be in time.
    pub fn checks(&self, cx: &Context, lane: ValidatorId, reachable: ValidatorSet) -> bool {
        let place = |v: ValidatorId| (v < lane, v);
        let before = reachable.iter().filter(|peer| place(*peer) < place(cx.me)).count();
        before < cx.committee().faults() + 2
            || cx.unix_ms + 2 * cx.tuning.heartbeat_ms >= cx.genesis.cutoff_ms(self.epoch)
    }

    pub fn on_verdicts(&mut self, from: ValidatorId, tips: &[Option<Tip>]) {
        for ((lane, verdicts), tip) in self.lanes.iter().zip(&mut self.verdicts).zip(tips) {
            if let Some(tip) =
                tip.filter(|tip| lane.at(tip.height).is_some_and(|ours| ours.hash() == tip.hash))
            {
                verdicts.vouched.insert(from, tip.height.0 + 1);
            }
        }
    }

    /// Once a heartbeat: takes what is vouched for, checks what is overdue, and gives our own verdicts.
    pub fn audit(&mut self, cx: &mut Context) -> Vec<Option<Tip>> {
        let (mut overdue, mut tips) = (Vec::new(), Vec::new());
        for (index, (lane, verdicts)) in (0..).zip(self.lanes.iter().zip(&mut self.verdicts)) {
            let at = |height| lane.at(tidemark_types::Height(height));
            let mut vouched: Vec<_> = verdicts.vouched.values().copied().collect();
            vouched.sort_unstable_by(|a, b| b.cmp(a));
            let trusted = vouched.get(cx.committee().faults()).copied().unwrap_or(0);
            (verdicts.clean..trusted).filter_map(at).for_each(|parcel| parcel.trust());
            while let Some(forged) = at(verdicts.clean).and_then(|parcel| parcel.forged()) {
                if !forged.is_empty() {
                    self.muted.insert(ValidatorId(index));
                    break;
                }
                verdicts.clean += 1;
            }
            verdicts.lengths.push_back(lane.next_height().0);
            if verdicts.lengths.len() > BEATS
                && let Some(old) = verdicts.lengths.pop_front()
            {
                overdue.extend((verdicts.audited.max(verdicts.clean)..old).filter_map(at).cloned());
                verdicts.audited = old;
            }
            let last = verdicts.clean.checked_sub(1).and_then(at);
            tips.push(
                last.map(|parcel| Tip { height: parcel.header().height, hash: parcel.hash() }),
            );
        }
        if !overdue.is_empty() {
            cx.start(Work::Audit(overdue));
        }
        tips
    }
}
