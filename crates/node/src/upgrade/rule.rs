//! Decides which program a validator should run. Nothing here reads a clock or a disk.
//!
//! From the switch on, time is cut into *turns*, which are the same for all who named that epoch.
//! The first is the next program's, and lasts one epoch. Then the two programs have [`LATER_TURN`]
//! epochs each, until the validator has seen a batch made with one of them:
//!
//! ```text
//!  current │ next │      current      │       next        │      current      │ …
//!       the switch
//! ```
//!
//! Going back once would not do. If a cut lets only 12 of 25 see the first batch in the new format,
//! those stay there, and the other 13 would wait in the old one for ever.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_types::api::{UpgradeStage, UpgradeStatus};
use tidemark_types::{Epoch, Hash};

use crate::release::speak_alike;

/// The epochs in each turn but the first. Validators that are slow to start still meet in one.
const LATER_TURN: u64 = 3;
/// For how many epochs a validator that has found a quorum waits for a batch, whoever's turn it is.
/// That takes a little over one.
const PATIENCE: u64 = 2;

/// What tells one program from another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    pub formats: String,
}

/// A release, and the hash of its file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub release: Release,
    pub hash: Hash,
}

/// What is on record. The releases on both sides of an upgrade read and write it, so its JSON may
/// gain only what the earlier one can ignore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Programs {
    /// The one to go back to.
    pub current: Option<Program>,
    pub next: Option<Plan>,
}

/// An upgrade that the operator has asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub program: Program,
    pub stage: Stage,
    pub epoch: Epoch,
    pub switch_ms: u64,
    epoch_ms: u32,
    /// Whether the operator has cancelled it. A release that does not know this reads only the stage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_withdrawn: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Asked,
    /// The program failed its check, for this reason.
    Refused(String),
    Ready,
    WentBack,
}

/// What this run has seen of a quorum, which therefore speaks its format.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contact {
    /// Whether the run is of a copy, which no operator has installed.
    is_copy: bool,
    /// When it first had one, and in which epoch.
    first: Option<(u64, Epoch)>,
    /// The epoch since which it has had one without a break. A batch from before that may have been
    /// made in the other format, and merely fetched.
    since: Option<Epoch>,
    /// The epoch after the last final batch.
    next: Epoch,
    /// Whether a batch has a digest that this run sent after that first contact.
    has_taken_part: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Stay,
    /// Hand the process to this program.
    Run(Program),
    /// Have the next program check the data.
    Check,
    /// Record the running program as the current one. There is then no way back.
    Adopt,
    /// Call the upgrade off.
    GiveUp,
}

/// What the running release, `me`, should do now.
pub fn decide(programs: &Programs, me: &Release, now_ms: u64, contact: Contact) -> Step {
    let plan = programs.next.as_ref();
    let turn = plan.and_then(|it| it.turn_at(now_ms));
    let has_made_batch =
        contact.has_taken_part || contact.since.is_some_and(|it| contact.next > it);
    let other = programs.current.as_ref().filter(|it| it.release != *me);
    let is_planned = plan.is_some_and(|it| it.program.release == *me);
    let Some((plan, turn)) = plan.zip(turn) else {
        let stage = plan.map(|it| &it.stage);
        // A release that speaks as ours does needs no agreement, so installing it and restarting is
        // enough. But one that has a plan, even a failed one, takes over only by a plan.
        let is_unscheduled = !contact.is_copy && !is_planned && stage != Some(&Stage::Ready);
        return match other {
            Some(it) if speak_alike(&it.release.formats, &me.formats) && is_unscheduled => {
                Step::Adopt
            }
            Some(current) => Step::Run(current.clone()),
            None if is_planned => Step::Adopt,
            None if stage == Some(&Stage::Asked) => Step::Check,
            None => Step::Stay,
        };
    };
    if other.is_some() && is_planned && has_made_batch {
        return Step::Adopt;
    }
    if let Some((first_ms, _)) = contact.first.filter(|_| turn > 0) {
        if has_made_batch && contact.next > plan.epoch {
            return Step::GiveUp;
        }
        if now_ms < first_ms + PATIENCE * u64::from(plan.epoch_ms) {
            return Step::Stay;
        }
    }
    let due = if turn % 2 == 0 {
        Some(&plan.program)
    } else {
        other
    };
    due.filter(|it| it.release != *me)
        .cloned()
        .map_or(Step::Stay, Step::Run)
}

impl Plan {
    /// The switch comes an eighth into the epoch. The batch before is final by then, and clients
    /// that are cut off have time to try again before the cutoff.
    pub fn new(program: Program, epoch: Epoch, start_ms: u64, epoch_ms: u32) -> Self {
        Self {
            program,
            stage: Stage::Asked,
            epoch,
            switch_ms: start_ms + u64::from(epoch_ms / 8),
            epoch_ms,
            is_withdrawn: false,
        }
    }

    /// Cancels the plan, and returns its epoch unless it was cancelled already. It stays on record,
    /// so that a restart does not bring the release in after all.
    pub fn withdraw(&mut self) -> Option<Epoch> {
        self.stage = Stage::WentBack;
        (!std::mem::replace(&mut self.is_withdrawn, true)).then_some(self.epoch)
    }

    /// Ends a plan that was ready, and turns out not to work.
    pub fn call_off(&mut self, now_ms: u64, why: String) {
        if self.turn_at(now_ms).is_some() {
            self.stage = Stage::WentBack;
        } else if self.stage == Stage::Ready {
            self.stage = Stage::Refused(why);
        }
    }

    /// The turn at this time, counted from 0, if the switch has come.
    fn turn_at(&self, now_ms: u64) -> Option<u64> {
        let epochs = now_ms
            .checked_sub(self.switch_ms)?
            .checked_div(self.epoch_ms.into())?;
        (self.stage == Stage::Ready).then(|| epochs.div_ceil(LATER_TURN))
    }
}

impl Programs {
    pub fn is_current(&self, me: &Release) -> bool {
        self.current.as_ref().is_some_and(|it| it.release == *me)
    }

    /// Whether an upgrade is under way at this time.
    pub fn is_due_at(&self, unix_ms: u64) -> bool {
        self.next.iter().any(|it| it.turn_at(unix_ms).is_some())
    }

    /// What the status shows of the plan. The reason for a refusal is left out, as it names files.
    pub fn status(&self, me: &Release) -> Option<UpgradeStatus> {
        let plan = self.next.as_ref().filter(|it| !it.is_withdrawn)?;
        let stage = match plan.stage {
            Stage::Asked => return None,
            Stage::Refused(_) => UpgradeStage::Refused,
            Stage::Ready if plan.program.release == *me => UpgradeStage::Trying,
            Stage::Ready => UpgradeStage::Ready,
            Stage::WentBack => UpgradeStage::WentBack,
        };
        let Release { version, formats } = plan.program.release.clone();
        Some(UpgradeStatus {
            version,
            formats,
            epoch: plan.epoch,
            stage,
        })
    }
}

impl Contact {
    /// A run that has seen nothing yet.
    pub fn new(is_copy: bool) -> Self {
        Self {
            is_copy,
            ..Self::default()
        }
    }

    /// Notes how things stand now, in `epoch`, with the batches before `next` final.
    pub fn note(&mut self, now_ms: u64, has_quorum: bool, epoch: Epoch, next: Epoch) {
        self.first = self.first.or(has_quorum.then_some((now_ms, epoch)));
        self.since = has_quorum.then(|| self.since.unwrap_or(epoch));
        self.next = next;
    }

    /// Notes that this epoch's batch was made from the validator's own digest, among others.
    pub fn note_own_digest(&mut self, epoch: Epoch) {
        self.has_taken_part |= self.first.is_some_and(|(_, first)| epoch >= first);
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.version, self.formats)
    }
}

#[cfg(test)]
mod tests;
