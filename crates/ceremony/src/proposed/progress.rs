//! How far a ceremony has come, who is missing and who has cheated.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidemark_types::{Member, PublicKey, SignedAmendment};

use super::{Board, Body, Kind, Letter};

/// What a board's letters show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// What the ceremony is waiting for.
    pub stage: Stage,
    /// Whose letter for that stage has not come. Once a network is founded, whose endorsement has not.
    pub missing: Vec<String>,
    /// While endorsements are awaited, those of the missing who have endorsed another choice.
    pub dissenters: Vec<String>,
    /// Those who have signed what no honest operator would, and what that was.
    pub cheats: BTreeMap<String, String>,
}

/// What a ceremony is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Every member's card, or after the proposal's time a quorum's.
    Cards,
    /// A quorum's good dealings.
    Dealings,
    /// The mailbox's choice among them.
    Choice,
    /// A quorum's endorsements of that choice.
    Endorsements,
    /// Nothing can help: so many have endorsed different transcripts that none can have a quorum.
    Split,
    /// Signatures on the amendment.
    Approvals,
    /// Nothing: the network is founded.
    Founded,
}

impl Board {
    /// How far the ceremony has come.
    pub fn progress(&self, now_ms: u64) -> Progress {
        let amendment = self.amendment();
        let (stage, done) = self.stage(now_ms, amendment.as_ref());
        let is_missing = |it: &&Member| {
            !done.contains(&it.key)
                && (stage == Stage::Approvals || self.seat_of(&it.key).is_some())
        };
        let cheat =
            |it: &Member| Some((it.name.clone(), self.offence(it.key, amendment.as_ref())?));
        let senders = || self.proposal().senders();
        let mut missing = Vec::from_iter(senders().filter(is_missing).map(|it| it.name.clone()));
        missing.sort();
        let has_endorsed = |it: &&Member| {
            stage == Stage::Endorsements && self.sent_by(it.key, Kind::Endorsement).next().is_some()
        };
        let dissenters = senders().filter(is_missing).filter(has_endorsed);
        Progress {
            dissenters: dissenters.map(|it| it.name.clone()).collect(),
            stage,
            missing,
            cheats: senders().filter_map(cheat).collect(),
        }
    }

    /// The stage, and those who have done their part in it.
    fn stage(
        &self,
        now_ms: u64,
        amendment: Option<&SignedAmendment>,
    ) -> (Stage, BTreeSet<PublicKey>) {
        if let Some(signed) = amendment {
            return (
                Stage::Approvals,
                signed.signatures.iter().map(|it| it.key).collect(),
            );
        }
        let endorsers = BTreeSet::from_iter(self.endorsements().flat_map(|(_, by)| by));
        if self.outcome().is_some() {
            return (Stage::Founded, endorsers);
        }
        let most = self.endorsements().map(|(_, by)| by.len()).max();
        if endorsers.len() - most.unwrap_or(0) > self.committee.faults() {
            return (Stage::Split, endorsers);
        }
        if let Some(choice) = self.sound_choice() {
            let ours = self.endorsements().filter(|(it, _)| *it == choice);
            return (Stage::Endorsements, ours.flat_map(|(_, by)| by).collect());
        }
        let dealings = self
            .letters()
            .filter(|(hash, _)| self.good_dealing(hash).is_some());
        let dealers = BTreeSet::from_iter(dealings.map(|(_, it)| it.sender));
        if dealers.len() >= self.committee.quorum() {
            return (Stage::Choice, dealers);
        }
        let cards = self.proposal().members().iter().zip(self.cards().0);
        let carded = BTreeSet::from_iter(cards.filter_map(|(it, card)| card.and(Some(it.key))));
        let needed = match now_ms < self.proposal().wait_until_ms {
            true => self.committee.size(),
            false => self.committee.quorum(),
        };
        match carded.len() < needed {
            true => (Stage::Cards, carded),
            false => (Stage::Dealings, dealers),
        }
    }

    fn offence(&self, key: PublicKey, amendment: Option<&SignedAmendment>) -> Option<String> {
        let is_wrong = |(hash, letter): (_, &Letter)| match &letter.body {
            Body::Card(key) => !key.is_sound(),
            Body::Dealing(_) => self.good_dealing(&hash).is_none(),
            Body::Endorsement(transcript) => {
                let is_bad = |it| self.letter(it).is_some() && self.good_dealing(it).is_none();
                transcript.0.len() != self.committee.quorum() || transcript.0.iter().any(is_bad)
            }
            Body::Approval(_) => amendment.is_some_and(|it| !it.is_signed_by(&key)),
        };
        let kinds = [Kind::Card, Kind::Dealing, Kind::Endorsement, Kind::Approval];
        kinds.into_iter().find_map(|kind| {
            if self.sent_by(key, kind).any(is_wrong) {
                return Some(format!("signed a wrong {kind}"));
            }
            // An honest operator deals again if a shared folder loses its dealing.
            let twice = kind != Kind::Dealing && self.sent_by(key, kind).count() > 1;
            twice.then(|| format!("signed two different {kind}s"))
        })
    }
}
