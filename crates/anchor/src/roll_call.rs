//! The *roll call*, by which a log that has just started learns what its disk lacks.
//!
//! The log cannot tell by itself that its disk is old, so validators tell it how far they are. Each
//! signs a number that is new at every start, so no old answer can be played back. Every rescue and
//! every batch was signed by a quorum, and two quorums share an honest validator. So:
//!
//! - Once a quorum knows of no later era than the log, it has missed no rescue, and may take batches.
//! - Once a quorum is also no further than the log, it has missed no batch, and is ready.
//!
//! A liar that claims too much is merely not counted.

use std::collections::BTreeMap;

use tidemark_types::api::{Progress, RollCallAnswer};
use tidemark_types::{Epoch, Genesis, Handover, Hash, PublicKey, Rescue, Teller};

/// Only a quorum of retired keys could make up committees enough to give this many answers.
const MOST_ANSWERS: usize = 1000;

#[derive(Default)]
pub struct RollCall {
    answers: BTreeMap<PublicKey, Answer>,
}

/// A verified answer.
pub struct Answer {
    key: PublicKey,
    progress: Progress,
    /// The log's eras, and those that the answer added.
    eras: Genesis,
}

/// What the answers say of a log.
#[derive(Default)]
pub struct Count {
    /// Whether a quorum knows of no rescue that it lacks.
    pub knows_rescues: bool,
    /// Whether a quorum knows of no batch that it lacks.
    pub is_level: bool,
    /// Whether more than f, and so an honest validator, know of a batch that it lacks.
    pub is_behind: bool,
}

impl Answer {
    /// Checks that an answer is signed by the key that it names. Its handovers are verified, but a rescue among them
    /// may have been called off, so they count only once [others agree](RollCall::views).
    pub fn verify(own: &Genesis, number: Hash, answer: &RollCallAnswer) -> Option<Self> {
        answer.is_signed_for(own, number).then_some(())?;
        let (key, mut eras) = (answer.approval.key, own.clone());
        eras.believe(&answer.handovers, Teller::Log);
        Some(Self {
            key,
            progress: answer.progress,
            eras,
        })
    }
}

impl RollCall {
    /// Whether an answer is a validator's. One that has lost its disk cannot show that by itself.
    pub fn admits(&self, answer: &Answer) -> bool {
        let told = self.answers.values().chain([answer]);
        let mut committees = told.flat_map(|it| it.eras.eras());
        committees.any(|it| it.membership.validator_with(&answer.key).is_some())
    }

    /// Keeps a validator's newest eras, and its lowest epoch. What became final after the log's start
    /// cannot have been anchored before it.
    pub fn add(&mut self, mut answer: Answer) {
        if let Some(earlier) = self.answers.remove(&answer.key) {
            answer.progress.next = answer.progress.next.min(earlier.progress.next);
            // One that has since signed the next rescue knows of no more eras than it did.
            if answer.progress.era % Rescue::STRIDE == Rescue::STRIDE - 1
                && answer.progress.era / Rescue::STRIDE == earlier.progress.era / Rescue::STRIDE
            {
                answer.progress.era = earlier.progress.era;
            }
        }
        if self.answers.len() < MOST_ANSWERS {
            self.answers.insert(answer.key, answer);
        }
    }

    /// The handovers up to the last rescue that the log lacks and an honest validator holds. Later
    /// handovers may not be anchored, so the log learns those only from its batches.
    pub fn missed_rescues(&self, own: &Genesis) -> Vec<Handover> {
        let views = self.views(own).into_iter();
        let newest = views.max_by_key(|it| it.newest().number()).unwrap_or(own);
        let later = newest.handovers_after(own.newest().number());
        let mut later: Vec<_> = later.cloned().collect();
        let last = later
            .iter()
            .rposition(|it| matches!(it, Handover::Rescue(_)));
        later.truncate(last.map_or(0, |it| it + 1));
        later
    }

    /// Counts the answers for a log that knows these eras, and needs this epoch next.
    pub fn count(&self, own: &Genesis, next: Epoch) -> Count {
        let rescue = |eras: &Genesis| eras.last_restart().map(|it| (it.era, it.epoch));
        // The batches of a validator that has not heard of the last rescue end where that began.
        let is_level = |it: &&Answer| {
            let replaced = rescue(own).filter(|(era, _)| it.progress.era < *era);
            it.progress.next <= next || replaced.is_some_and(|(_, first)| first <= next)
        };
        let mut count = Count::default();
        for view in self.views(own) {
            let committee = view.newest().membership.committee();
            let ahead = self.members(view).filter(|it| !is_level(it));
            count.is_behind |= ahead.count() > committee.faults();
            if rescue(view) == rescue(own) {
                let members = self.members(view);
                let agreed = members.filter(|it| it.progress.era <= view.newest().number());
                let agreed: Vec<_> = agreed.collect();
                count.knows_rescues |= agreed.len() >= committee.quorum();
                count.is_level |= agreed.into_iter().filter(is_level).count() >= committee.quorum();
            }
        }
        count
    }

    /// The log's own eras, and the later ones that the answers show, since a log on an empty folder
    /// knows only the founders. A batch proves its handover, but more than f must hold a rescue.
    fn views<'a>(&'a self, own: &'a Genesis) -> Vec<&'a Genesis> {
        let name = |eras: &Genesis| eras.newest().membership.editions().committee.hash;
        let told = self.answers.values().map(|it| (name(&it.eras), &it.eras));
        let is_backed = |view: &&Genesis| {
            let backers = self.members(view).filter(|it| name(&it.eras) == name(view));
            let rescue = |eras: &Genesis| eras.last_restart().map(|it| it.era);
            view.newest().number() > own.newest().number()
                && (rescue(view) == rescue(own)
                    || backers.count() > view.newest().membership.committee().faults())
        };
        let later = BTreeMap::from_iter(told).into_values().filter(is_backed);
        later.chain([own]).collect()
    }

    fn members<'a>(&'a self, view: &'a Genesis) -> impl Iterator<Item = &'a Answer> {
        let members = view.newest().membership.council().validators.iter();
        members.filter_map(|it| self.answers.get(&it.key))
    }
}
