//! Decides which program a validator should run. Nothing here reads a clock or a disk.
//!
//! After the switch, a validator stays with a program for as long as that has a quorum and the chain
//! grows. Otherwise it goes by the [turns](super::plan), in which all who have lost their quorum meet
//! again. So a wrong guess at what the others run is taken back by itself.
//!
//! Only one step cannot be: to *settle* on a program, which ends the plan. That takes links with every
//! member. Two honest validators cannot settle differently, since the later would need a link with
//! the earlier. And if any has settled, all the honest can run that program, and meet it in its turn.
//! Each member must say that it has those links too, so all the honest know to go on trying that program,
//! even if liars give them a quorum in the other.
//!
//! But the next program keeps the current one's rules of counting until it settles, and a liar need only stay
//! away. So it also settles once it has worked for [long](LONGEST_TRIAL), or more than f peers have. Nobody can
//! have given up then, but a member that cannot run it counts among the faulty until it can.

use tidemark_types::Epoch;

use super::contact::{Contact, MEETING_MS};
use super::plan::{Findings, LONG_TURN, Plan, Program, Programs, Release, Side, Stage};

/// For how many epochs a validator waits for the next batch, whoever's turn it is.
const PATIENCE: u64 = 2;
/// Through how many batches every member must be linked for a validator to settle. After the first
/// they all know that it may.
const SETTLING: u64 = 3;
/// For how many epochs with a quorum the next program waits for the other members.
const LONGEST_TRIAL: u64 = 50;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Stay,
    /// Hand the process to this program.
    Run(Program),
    /// Have the next program check the data.
    Check,
    /// Record these findings.
    Note(Findings),
    /// [Adopt](Programs::adopt) the running program. There is then no way back to the one that it replaces.
    Adopt,
    /// Call the upgrade off.
    GiveUp,
}

/// What the running release, `me`, should do now.
pub fn decide(programs: &Programs, me: &Release, now_ms: u64, contact: Contact) -> Step {
    let plan = programs.next.as_ref();
    let other = programs.current.as_ref().filter(|it| it.release != *me);
    let side = match (plan.is_some_and(|it| it.program.release == *me), other) {
        (true, None) => return Step::Adopt,
        (true, Some(_)) => Some(Side::Next),
        (false, None) => Some(Side::Current),
        (false, Some(_)) if !contact.is_copy && programs.may_take_over(me) => return Step::Adopt,
        (false, Some(_)) => None,
    };
    let Some((plan, turn)) = plan.zip(programs.turn_at(now_ms, 1)) else {
        return match other {
            Some(current) => Step::Run(current.clone()),
            None if plan.is_some_and(|it| it.stage == Stage::Asked) => Step::Check,
            None => Step::Stay,
        };
    };
    let run = |side| {
        let program = match side {
            Side::Current => other,
            Side::Next => Some(&plan.program).filter(|it| it.release != *me),
        };
        program.cloned().map_or(Step::Stay, Step::Run)
    };
    // A start goes by the record and the clock alone, so a next program that keeps crashing is replaced.
    let Some(side) = contact.up_ms.and(side) else {
        return run(plan.findings.in_use.unwrap_or(turn));
    };
    let trial = Trial {
        programs,
        plan,
        side,
        now_ms,
        contact,
    };
    if trial.may_settle() {
        match side {
            Side::Current => Step::GiveUp,
            Side::Next => Step::Adopt,
        }
    } else if trial.findings() != plan.findings {
        Step::Note(trial.findings())
    } else if trial.stays() {
        Step::Stay
    } else {
        run(turn)
    }
}

/// A run of one of the plan's programs, at a moment after the switch.
struct Trial<'a> {
    programs: &'a Programs,
    plan: &'a Plan,
    side: Side,
    now_ms: u64,
    contact: Contact,
}

impl Trial<'_> {
    fn may_settle(&self) -> bool {
        let Self { plan, contact, .. } = self;
        if !self.programs.are_alike() {
            let has_waited = contact.batches_with_quorum(plan.epoch) >= LONGEST_TRIAL;
            return self.side == Side::Next && (has_waited || contact.is_left_on_trial)
                || contact.batches_seen_by_all(plan.epoch) >= SETTLING;
        }
        // Programs that can talk to each other cannot split the mesh. But then a batch does not show what
        // the others run, and a crash may have spoilt the first try, so the next program gets another.
        self.has_made_batch() && (self.side == Side::Next || plan.findings.retry_at > Some(0))
    }

    fn has_made_batch(&self) -> bool {
        self.contact.batches_with_quorum(self.plan.epoch) > 0
    }

    fn findings(&self) -> Findings {
        let Findings { in_use, retry_at } = self.plan.findings;
        let may_be_adopted = match self.side {
            // Each member times its long trial from its own start, so another may end before ours.
            Side::Next => {
                let soonest = self.plan.epoch.0 + LONGEST_TRIAL - SETTLING;
                self.contact.batches_with_all(self.plan.epoch) > 0
                    || self.contact.batches_with_quorum(Epoch(soonest)) > 0
            }
            Side::Current => self.programs.are_alike() && self.has_made_batch(),
        };
        Findings {
            in_use: (in_use == Some(self.side) || self.has_made_batch()).then_some(self.side),
            retry_at: retry_at.or(may_be_adopted.then_some(0)),
        }
    }

    /// Whether the run goes on even if the short turn is the other program's.
    fn stays(&self) -> bool {
        let Self {
            plan,
            side,
            now_ms,
            contact,
            ..
        } = *self;
        if side == Side::Current && plan.age_at(now_ms) == Some(0) {
            return false;
        }
        let epoch_ms = u64::from(plan.epoch_ms);
        let is_recent = |ms: u64| now_ms.abs_diff(ms) < PATIENCE * epoch_ms;
        let has_turn = |length| self.programs.turn_at(now_ms, length) == Some(side);

        // A member that is missing may have settled on the next program, and could never join us.
        // If the programs speak alike, so may one that is linked.
        let is_due = plan
            .findings
            .retry_at
            .is_some_and(|it| plan.age_at(now_ms) >= Some(it));
        let is_run_by_all = contact.has_all() && !self.programs.are_alike();
        let owes_try = side == Side::Current && is_due && !is_run_by_all;
        let growth = contact.last_growth.filter(|it| it.next > plan.epoch);
        let works = growth.is_some_and(|it| is_recent(it.ms)) && !owes_try;
        // Liars can make up a quorum and never vote, so after the first turn one that brings no batch
        // keeps nobody from the other program's long turn.
        let first = contact
            .first_quorum
            .filter(|it| plan.age_at(it.ms) == Some(0));
        let may_work = first.is_some_and(|it| is_recent(it.ms))
            || contact.has_quorum(now_ms) && has_turn(LONG_TURN);
        // A program that was in use before a restart or a pause gets time for its peers to start too,
        // and then for a batch.
        let wait_ms = if contact.has_quorum(now_ms) {
            PATIENCE * epoch_ms
        } else {
            epoch_ms / 2
        };
        let grace_ms = plan.findings.in_use.map_or(0, |_| wait_ms);
        let is_young = contact.watched_ms(now_ms) < MEETING_MS + grace_ms;
        // One that is slow to start goes by turns that are long enough for it.
        let mut length = 1;
        while length * epoch_ms <= contact.start_ms() + MEETING_MS {
            length *= LONG_TURN;
        }
        // Nor does it leave too late to meet anyone, or it would be as late for every turn.
        let arrival = self
            .programs
            .turn_at(now_ms + contact.start_ms() + MEETING_MS / 2, length);
        let is_late = arrival == Some(side);
        works || may_work || is_young || has_turn(length) || is_late
    }
}

#[cfg(test)]
mod schedules;
#[cfg(test)]
mod tests;
