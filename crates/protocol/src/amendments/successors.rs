//! Holds back a change of committee while no quorum of the next committee could take its seats.
//!
//! Signatures say that their signers were ready once, and anyone who has them can hand the amendment
//! in later. A committee that is down by then would stop the mesh for good, since a rescue needs it
//! too. So each validator announces such an amendment only while it finds a quorum of that committee
//! ready. A proposal takes a quorum's announcements, so liars cannot stand in for those who withhold.
//!
//! The shell *surveys* the next committee's APIs. A founder's URL may be unknown, so one that does not
//! answer counts too, if it has signed to say that it has its share, and is serving as our peer.

use std::collections::BTreeMap;

use tidemark_types::{Hash, Member, Membership, ValidatorSet};

use crate::Survey;
use crate::context::Context;

/// For how long a survey counts. It outlasts the next one, even if that waits for a silent server.
const SURVEY_COUNTS_MS: u64 = 6000;

/// The last survey for each amendment, and when it came.
#[derive(Default)]
pub(super) struct Surveys(BTreeMap<Hash, (u64, Survey)>);

impl Surveys {
    pub fn note(&mut self, now: u64, amendment: Hash, survey: Survey) {
        self.0.retain(|_, (at, _)| now < *at + SURVEY_COUNTS_MS);
        self.0.insert(amendment, (now, survey));
    }

    /// Whether an amendment that leads to `next` may be announced, while these peers are serving.
    pub fn allow(&self, cx: &Context, next: &Membership, serving: ValidatorSet) -> bool {
        if !cx.tuning.awaits_surveys || !needs_survey(&cx.genesis, next) {
            return true;
        }
        let Some((at, survey)) = self.0.get(&next.editions().committee.hash) else {
            return false;
        };
        let is_ready = |member: &&Member| {
            let seat = cx.genesis.validator_with(&member.key);
            survey.ready.contains(&member.key)
                || survey.silent_signers.contains(&member.key)
                    && seat.is_some_and(|it| serving.contains(it))
        };
        let ready = next.council().validators.iter().filter(is_ready);
        cx.now < at + SURVEY_COUNTS_MS && ready.count() >= next.committee().quorum()
    }
}

/// New validators need a new coin. Without one, or a new version, all go on as they were.
pub(super) fn needs_survey(present: &Membership, next: &Membership) -> bool {
    let (old, new) = (present.council(), next.council());
    (&old.coin, old.version) != (&new.coin, new.version)
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Change, Epoch, ValidatorId};

    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn a_committee_is_announced_only_on_a_fresh_survey_that_leaves_a_quorum() {
        let cx = &mut Network::new().context();
        cx.tuning.awaits_surveys = true;
        let (mut council, committee) = (cx.genesis.council().clone(), cx.committee());
        council.version += 1;
        let amendment = cx.genesis.draft(Change::Committee(council), Epoch(9));
        let next = cx.genesis.apply(&amendment).unwrap();
        let sets = (0..1u32 << committee.size()).map(|bits| {
            ValidatorSet::from_iter(committee.members().filter(|it| bits >> it.0 & 1 == 1))
        });
        let keys = |set: ValidatorSet| {
            set.iter()
                .map(|it| *next.validator_key(it).unwrap())
                .collect()
        };
        for ready in sets.clone() {
            for silent in sets.clone() {
                for serving in sets.clone() {
                    let mut surveys = Surveys::default();
                    assert!(!surveys.allow(cx, &next, serving));
                    assert!(surveys.allow(cx, &cx.genesis, serving));
                    let survey = Survey {
                        ready: keys(ready),
                        silent_signers: keys(silent),
                    };
                    surveys.note(cx.now, amendment.hash(), survey);
                    let is_up = |it: &ValidatorId| {
                        ready.contains(*it) || silent.contains(*it) && serving.contains(*it)
                    };
                    let up = committee.members().filter(is_up).count();
                    assert_eq!(surveys.allow(cx, &next, serving), up >= committee.quorum());
                    cx.now += SURVEY_COUNTS_MS;
                    assert!(!surveys.allow(cx, &next, serving));
                }
            }
        }
    }
}
