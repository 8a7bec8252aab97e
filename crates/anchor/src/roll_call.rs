//! The *roll call*, by which a log that has just started learns what its disk lacks.
//!
//! The log cannot tell by itself that its disk is old, so validators tell it how far they are. Each
//! signs a number that is new at every start, so no old answer can be played back. Every rescue and
//! every batch was signed by a quorum, and two quorums share an honest validator. So:
//!
//! - Once a quorum knows of no later era than the log, it has missed no rescue, and may take batches.
//! - Once a quorum is also no further than the log, it has missed no batch, and is ready.
//!
//! A liar that claims too much is merely not counted. Nor is a committee that any answer shows to
//! have handed over, since its keys may have leaked.

use std::collections::BTreeMap;

use tidemark_types::api::{Progress, RollCallAnswer};
use tidemark_types::{Epoch, Era, Genesis, Handover, Hash, PublicKey, Rescue, Teller};

/// Only a quorum of retired keys could make up committees enough to give this many answers.
const MOST_ANSWERS: usize = 1000;

#[derive(Default)]
pub struct RollCall {
    answers: BTreeMap<PublicKey, Answer>,
    /// The eras that a quorum of their newest committee has agreed to. Later answers can only add to them.
    agreed: Option<Genesis>,
}

/// The hashes of some eras' handovers. A retired committee could sign two that name the same council.
pub type Lineage = Vec<Hash>;

pub fn lineage(eras: &Genesis) -> Lineage {
    eras.handovers_after(0).map(hash_of).collect()
}

/// The hash that names a handover, whichever quorum has signed it.
pub fn hash_of(handover: &Handover) -> Hash {
    match handover {
        Handover::Batch(signed) => signed.header.hash(),
        Handover::Rescue(signed) => signed.rescue.hash(),
    }
}

/// A verified answer.
pub struct Answer {
    key: PublicKey,
    progress: Progress,
    /// The next epoch that it gave last, where `progress` has the lowest.
    latest: Epoch,
    /// When it gave that, by its own clock.
    at_us: u64,
    /// The log's eras, and those that the answer added.
    eras: Genesis,
    lineage: Lineage,
}

/// What the answers say of a log.
pub struct Count {
    /// The eras up to the present one, less any whose handover has been given up.
    pub eras: Genesis,
    /// Whether their newest committee has made batches. It is `None` if none of its validators says so,
    /// and no quorum denies it.
    pub has_begun: Option<bool>,
    /// Whether a quorum knows of no rescue that it lacks.
    pub knows_rescues: bool,
    /// Whether any answer shows a rescue that it lacks, though that may have been called off.
    pub hears_of_rescue: bool,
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
            latest: answer.progress.next,
            at_us: answer.at_us,
            lineage: lineage(&eras),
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
    pub fn add(&mut self, own: &Genesis, mut answer: Answer) {
        if let Some(earlier) = self.answers.remove(&answer.key) {
            // An earlier answer may be delayed or played back, and does not show that batches were lost.
            if answer.at_us <= earlier.at_us {
                answer.at_us = earlier.at_us;
                answer.latest = answer.latest.max(earlier.latest);
            }
            answer.progress.next = answer.progress.next.min(earlier.progress.next);
            // One that has since signed the next rescue knows of no more eras than it did.
            if answer.progress.era % Rescue::STRIDE == Rescue::STRIDE - 1
                && answer.progress.era / Rescue::STRIDE == earlier.progress.era / Rescue::STRIDE
            {
                answer.progress.era = earlier.progress.era;
            }
        }
        let present = &self.base(own).newest().membership;
        if self.answers.len() < MOST_ANSWERS || present.validator_with(&answer.key).is_some() {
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

    /// Counts the answers for a log that knows these eras, and needs this epoch next. It gives nothing
    /// if they show rival handovers, since only the operator can say which is real.
    pub fn count(&mut self, own: &Genesis, next: Epoch) -> Option<Count> {
        let rescue = |eras: &Genesis| eras.last_restart().map(|it| (it.era, it.epoch));
        let views = self.views(own);
        let eras = *views.iter().max_by_key(|it| it.newest().number())?;
        let (whole, newest) = (lineage(eras), eras.newest());
        let is_part = |it: &&Genesis| whole.starts_with(&lineage(it));
        if rescue(eras) != rescue(own) || !views.iter().all(is_part) {
            return None;
        }
        // The batches of a validator that has not heard of the last rescue end where that began.
        let is_level = |it: &Answer| {
            let replaced = rescue(own).filter(|(era, _)| it.progress.era < *era);
            it.progress.next <= next || replaced.is_some_and(|(_, first)| first <= next)
        };
        let has_quorum = |era: &Era, says: &dyn Fn(&Answer) -> bool| {
            let members = self.members(era);
            let agreed = members.filter(|it| it.progress.era <= newest.number() && says(it));
            agreed.count() >= era.membership.committee().quorum()
        };
        let is_ahead = |era: &Era| {
            let ahead = self.members(era).filter(|it| !is_level(it));
            ahead.count() > era.membership.committee().faults()
        };
        // Just after a handover the next batch is still the old committee's, whom newcomers may lag.
        let signers = eras.at(next);
        // If every copy of the batches up to a handover is lost, a rescue must undo it. Only the newest
        // committee can allow that, by a quorum that says that it has none of them. Only its last word
        // counts, since a newcomer says the same before it has caught up.
        let mut ends = Vec::from_iter(self.members(newest).map(|it| it.latest));
        ends.sort();
        let end = ends
            .into_iter()
            .find(|end| has_quorum(newest, &|it| it.latest <= *end));
        let standing = end.map_or_else(|| eras.clone(), |it| eras.announced_before(it.max(next)));
        // The one disk that is left may lack a batch that the others had only just made.
        let has_begun = |it: &Answer| it.latest > standing.newest().first_epoch.next();
        let has_begun = if has_quorum(newest, &|it| !has_begun(it)) {
            Some(false)
        } else {
            self.members(newest).any(has_begun).then_some(true)
        };
        let count = Count {
            eras: standing,
            has_begun,
            knows_rescues: has_quorum(newest, &|_| true),
            hears_of_rescue: (self.answers.values())
                .any(|it| rescue(&it.eras) > rescue(own) && it.lineage.starts_with(&whole)),
            is_level: has_quorum(newest, &is_level) && has_quorum(signers, &is_level),
            is_behind: is_ahead(newest) || is_ahead(signers),
        };
        if count.knows_rescues {
            self.agreed = Some(eras.clone());
        }
        Some(count)
    }

    /// The eras that are settled.
    fn base<'a>(&'a self, own: &'a Genesis) -> &'a Genesis {
        let agreed = self.agreed.as_ref();
        let later = agreed.filter(|it| it.newest().number() > own.newest().number());
        later.unwrap_or(own)
    }

    /// The settled eras, and the later ones that the answers show, since a log on an empty folder
    /// knows only the founders. A batch proves its handover, but more than f must hold a rescue. If
    /// that drops a settled era, so must more than f of the committee that it puts out of office.
    fn views<'a>(&'a self, own: &'a Genesis) -> Vec<&'a Genesis> {
        let base = self.base(own);
        let (settled, rescue) = (lineage(base), |it: &Genesis| {
            it.last_restart().map(|it| it.era)
        });
        let is_view = |told: &&Answer| {
            let is_backed_in = |eras: &Genesis| {
                let backers = self
                    .members(eras.newest())
                    .filter(|it| it.lineage == told.lineage);
                backers.count() > eras.newest().membership.committee().faults()
            };
            told.eras.newest().number() > base.newest().number()
                && (rescue(&told.eras) == rescue(base) || is_backed_in(&told.eras))
                && (told.lineage.starts_with(&settled) || is_backed_in(base))
        };
        let told = BTreeMap::from_iter(self.answers.values().map(|it| (&it.lineage, it)));
        let later = told.into_values().filter(is_view).map(|it| &it.eras);
        later.chain([base]).collect()
    }

    fn members<'a>(&'a self, era: &'a Era) -> impl Iterator<Item = &'a Answer> {
        let members = era.membership.council().validators.iter();
        members.filter_map(|it| self.answers.get(&it.key))
    }
}
