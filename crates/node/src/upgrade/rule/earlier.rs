//! The rule of `30db6329`, which runs the current program's side of an upgrade from that release.
//! It is frozen: do not mend it.

use tidemark_types::Epoch;

use super::Step;
use crate::upgrade::contact::{Look, Reach};
use crate::upgrade::plan::{Programs, Stage};

#[derive(Clone, Copy, Default)]
pub struct Contact {
    first: Option<(u64, Epoch)>,
    since: Option<Epoch>,
    next: Epoch,
    has_taken_part: bool,
}

impl Contact {
    /// `own` is the last epoch whose batch has this validator's digest.
    pub fn note(&mut self, look: Look, own: Epoch) {
        let has_quorum = look.reach >= Reach::Quorum;
        self.first = self.first.or(has_quorum.then_some((look.ms, look.epoch)));
        self.since = has_quorum.then(|| self.since.unwrap_or(look.epoch));
        self.next = look.next;
        self.has_taken_part |= self.first.is_some_and(|(_, first)| own >= first);
    }
}

pub fn decide(programs: &Programs, now_ms: u64, contact: Contact) -> Step {
    let plan = programs.next.as_ref();
    let Some(plan) = plan.filter(|it| it.stage == Stage::Ready && now_ms >= it.switch_ms) else {
        return Step::Stay;
    };
    let epoch_ms = u64::from(plan.epoch_ms);
    let turn = ((now_ms - plan.switch_ms) / epoch_ms).div_ceil(3);
    let has_made_batch =
        contact.has_taken_part || contact.since.is_some_and(|it| contact.next > it);
    if let Some((first_ms, _)) = contact.first.filter(|_| turn > 0) {
        if has_made_batch && contact.next > plan.epoch {
            return Step::GiveUp;
        }
        if now_ms < first_ms + 2 * epoch_ms {
            return Step::Stay;
        }
    }
    match turn % 2 {
        0 => Step::Run(plan.program.clone()),
        _ => Step::Stay,
    }
}
