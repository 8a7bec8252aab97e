//! What a validator has on record of its programs, and whose turn it is.
//!
//! The first epoch after the switch is the next program's. Then the two take *turns*, which are the
//! same for all validators. Turns come in lengths of 1, 3, 9… epochs, and each long one begins and
//! ends with a short one of the same program:
//!
//! ```text
//!  3 epochs │       current       │        next        │
//!  1 epoch  │ curr. │ next │ curr.│ next │ curr.│ next │
//! ```

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_types::api::{UpgradeStage, UpgradeStatus};
use tidemark_types::{Epoch, Hash};

use crate::release::speak_alike;

/// The epochs in a turn that leaves time to start, to meet and to make a batch.
pub const LONG_TURN: u64 = 3;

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
    /// The releases that take over only by a plan: those whose last plan was replaced, and those
    /// whose formats the validator has left behind.
    #[serde(default, skip_serializing_if = "is_default")]
    pub passed_over: Vec<Release>,
}

/// An upgrade that the operator has asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub program: Program,
    pub stage: Stage,
    pub epoch: Epoch,
    pub switch_ms: u64,
    pub epoch_ms: u32,
    /// Whether the operator has cancelled it. A release that does not know this reads only the stage.
    #[serde(default, skip_serializing_if = "is_default")]
    is_withdrawn: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub findings: Findings,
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

/// One of a plan's two programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Current,
    Next,
}

/// What the runs since the switch have found. All of it can be taken back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The program with which the validator has a quorum and gets batches. A restart runs that one.
    pub in_use: Option<Side>,
    /// This is set once another member may have adopted the next program. It is the plan's age from
    /// which the current program gives way to that again, and is 0 until it has done so.
    pub retry_at: Option<u64>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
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
            findings: Findings::default(),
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
        if self.age_at(now_ms).is_some() {
            self.stage = Stage::WentBack;
        } else if self.stage == Stage::Ready {
            self.stage = Stage::Refused(why);
        }
    }

    /// The whole epochs since the switch, if that has come.
    pub fn age_at(&self, now_ms: u64) -> Option<u64> {
        let ms = now_ms.checked_sub(self.switch_ms)?;
        ms.checked_div(self.epoch_ms.into())
            .filter(|_| self.stage == Stage::Ready)
    }

    /// Whether the validator votes with the next program, although it could still go back.
    pub fn has_worked(&self) -> bool {
        self.stage == Stage::Ready && self.findings.in_use == Some(Side::Next)
    }
}

impl Programs {
    pub fn is_current(&self, me: &Release) -> bool {
        self.current.as_ref().is_some_and(|it| it.release == *me)
    }

    /// Whether the plan's two programs can be each other's peers.
    pub fn are_alike(&self) -> bool {
        let both = self.current.as_ref().zip(self.next.as_ref());
        both.is_some_and(|(it, next)| {
            speak_alike(&it.release.formats, &next.program.release.formats)
        })
    }

    /// Records the running program as the current one, and returns whether that completes a plan.
    ///
    /// One that mends the next program only takes that one's place, since the mesh may yet go back.
    pub fn adopt(&mut self, me: Program) -> bool {
        let is_current = self.is_current(&me.release);
        let is_mended = |it: &&mut Plan| it.has_worked() && it.program.release != me.release;
        if let Some(plan) = self.next.as_mut().filter(is_mended)
            && !is_current
        {
            plan.program = me;
            return false;
        }
        let plan = self.next.take_if(|it| it.program.release == me.release);
        self.passed_over.retain(|it| *it != me.release);
        let last = self.current.take().map(|it| it.release);
        self.passed_over
            .extend(last.filter(|it| it.formats != me.release.formats));
        self.current = Some(me);
        plan.is_some()
    }

    /// Records a plan, in place of any other.
    pub fn schedule(&mut self, plan: Plan) {
        let last = self.next.replace(plan).map(|it| it.program.release);
        self.passed_over
            .extend(last.filter(|it| !self.passed_over.contains(it)));
    }

    /// Whether a release takes over by being installed and restarted. It needs no agreement if it
    /// speaks as the program in use does. But one that has had a plan, even a failed one, needs a plan.
    pub fn may_take_over(&self, me: &Release) -> bool {
        let in_use = match &self.next {
            Some(plan) if plan.program.release == *me => None,
            Some(plan) if plan.stage == Stage::Ready => plan.has_worked().then_some(&plan.program),
            _ => self.current.as_ref(),
        };
        let is_alike = in_use.is_some_and(|it| speak_alike(&it.release.formats, &me.formats));
        is_alike && !self.is_current(me) && !self.passed_over.contains(me)
    }

    /// Records that the running program hands over. Each time that the current one goes out of use,
    /// the wait for the next try doubles.
    pub fn leave(&mut self, now_ms: u64) {
        if let Some(plan) = &mut self.next
            && plan.findings.in_use.take() == Some(Side::Current)
        {
            let later = plan.age_at(now_ms).map(|age| (age + 1).next_power_of_two());
            plan.findings.retry_at = plan.findings.retry_at.and(later);
        }
    }

    /// Whose turn of this length it is, if the switch has come.
    pub fn turn_at(&self, now_ms: u64, length: u64) -> Option<Side> {
        let plan = self.next.as_ref()?;
        let turn = match plan.age_at(now_ms)? {
            age if age <= length => age.min(1),
            // These go by the epoch's number, so that those who named different epochs meet too.
            age => (plan.epoch.0 + age) / length,
        };
        Some([Side::Next, Side::Current][(turn % 2) as usize])
    }

    /// Whether a release that is merely installed may follow peers who all run it. It may not
    /// overrule the operator's plans.
    pub fn may_follow(&self, me: &Release, now_ms: u64) -> bool {
        self.next.as_ref().is_none_or(|it| {
            let went_back = it.stage == Stage::WentBack && !it.is_withdrawn;
            it.program.release == *me && (went_back || it.age_at(now_ms).is_some())
        })
    }

    /// Whether an upgrade is under way at this time.
    pub fn is_due_at(&self, unix_ms: u64) -> bool {
        self.next.iter().any(|it| it.age_at(unix_ms).is_some())
    }

    /// What the status shows of the plan. The reason for a refusal is left out, as it names files.
    pub fn status(&self, me: &Release) -> Option<UpgradeStatus> {
        let plan = self.next.as_ref().filter(|it| !it.is_withdrawn)?;
        let is_yet_to_try = self.are_alike() && plan.findings.retry_at == Some(0);
        let stage = match plan.stage {
            Stage::Asked => return None,
            Stage::Refused(_) => UpgradeStage::Refused,
            Stage::Ready if plan.has_worked() => return None,
            Stage::Ready if plan.findings.in_use.is_some() && !is_yet_to_try => {
                UpgradeStage::WentBack
            }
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

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.version, self.formats)
    }
}
