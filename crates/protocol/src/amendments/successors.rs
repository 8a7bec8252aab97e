//! Holds back a change of committee while no quorum of the next committee could take its seats.
//!
//! Signatures say that their signers were ready once, and anyone who has them can hand the amendment
//! in later. A committee that is down by then would stop the mesh for good, since a rescue needs it
//! too. So each validator announces such an amendment only while it finds a quorum of that committee
//! ready. A proposal takes a quorum's announcements, so liars cannot stand in for those who withhold.
//!
//! The shell *surveys* the next committee's APIs, and reports who is absent. A validator that stays
//! must also be heard as a peer, since its URL may be unknown.

use std::collections::BTreeMap;

use tidemark_types::{Hash, Member, Membership, PublicKey, ValidatorSet};

use crate::context::Context;

/// For how long a survey counts. It outlasts the next one, even if that waits for a silent server.
const SURVEY_COUNTS_MS: u64 = 6000;

/// For each amendment that was surveyed lately, when that was, and who was absent.
#[derive(Default)]
pub(super) struct Surveys(BTreeMap<Hash, (u64, Vec<PublicKey>)>);

impl Surveys {
    pub fn note(&mut self, now: u64, amendment: Hash, absent: Vec<PublicKey>) {
        self.0.retain(|_, (at, _)| now < *at + SURVEY_COUNTS_MS);
        self.0.insert(amendment, (now, absent));
    }

    /// Whether an amendment that leads to `next` may be announced, while these peers are heard.
    pub fn allow(&self, cx: &Context, next: &Membership, heard: ValidatorSet) -> bool {
        let (old, new) = (cx.genesis.council(), next.council());
        // New validators need a new coin. Without one, or a new version, all go on as they were.
        if !cx.tuning.awaits_surveys || (&old.coin, old.version) == (&new.coin, new.version) {
            return true;
        }
        let Some((at, absent)) = self.0.get(&next.editions().committee.hash) else {
            return false;
        };
        let is_ready = |member: &&Member| {
            let seat = cx.genesis.validator_with(&member.key);
            !absent.contains(&member.key) && seat.is_none_or(|it| it == cx.me || heard.contains(it))
        };
        cx.now < at + SURVEY_COUNTS_MS
            && new.validators.iter().filter(is_ready).count() >= next.committee().quorum()
    }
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
        for absent in sets.clone() {
            for heard in sets.clone() {
                let mut surveys = Surveys::default();
                assert!(!surveys.allow(cx, &next, heard));
                assert!(surveys.allow(cx, &cx.genesis, heard));
                let keys = absent.iter().map(|it| *next.validator_key(it).unwrap());
                surveys.note(cx.now, amendment.hash(), keys.collect());
                let is_down =
                    |it: &ValidatorId| absent.contains(*it) || *it != cx.me && !heard.contains(*it);
                let down = committee.members().filter(is_down).count();
                assert_eq!(surveys.allow(cx, &next, heard), down <= committee.faults());
                cx.now += SURVEY_COUNTS_MS;
                assert!(!surveys.allow(cx, &next, heard));
            }
        }
    }
}
