//! Follows one validator's pick from its arrival to the decision on it.
//!
//! The owner sends us its pick. We fetch any of its digests that we lack, and echo it. The reliable
//! broadcast then delivers it, and the binary agreement decides whether to accept it. This module
//! connects those stages.

use std::collections::BTreeSet;

use tidemark_types::{Hash, ValidatorId, ValidatorSet};

use super::agreement::Agreement;
use super::ballot::{Note, Pick};
use super::ballot_writer::BallotWriter;
use super::broadcast::Broadcast;
use super::coin::Coin;
use super::picks::Picks;
use crate::Mark;

/// The digests that we hold together with all their parcels, each with the validator that signed
/// it.
pub(super) type Offered = BTreeSet<(ValidatorId, Hash)>;

/// All that we know of one owner's pick.
pub(super) struct Candidate {
    pub owner: ValidatorId,
    pub broadcast: Broadcast,
    pub agreement: Agreement,
    shown: Option<Shown>,
}

/// The pick that we are working with: the one that its owner sent us, unless other validators'
/// messages have made us switch to another.
struct Shown {
    pick: Pick,
    hash: Hash,
    /// The pick's digests that we did not hold at the last step.
    missing: Vec<(ValidatorId, Hash)>,
}

impl Candidate {
    pub fn new(coin: Coin) -> Self {
        Self {
            owner: coin.subject,
            broadcast: Broadcast::default(),
            agreement: Agreement::new(coin),
            shown: None,
        }
    }

    /// Takes the first pick that the owner shows us.
    pub fn show(&mut self, pick: &Pick) {
        if self.shown.is_none() {
            self.keep(pick.clone());
        }
    }

    /// Switches to the pick that was delivered. Until we have echoed a pick, it also switches to
    /// one that f + 1 others have echoed. So an owner gains little by sending its pick to only a
    /// few.
    pub fn follow_others(&mut self, picks: &Picks, writer: &BallotWriter) {
        let is_free = self.broadcast.echoed_by(writer.me).is_none();
        let vouched = || self.broadcast.vouched(writer.committee).filter(|_| is_free);
        if let Some(hash) = self.broadcast.delivered().or_else(vouched)
            && self.shown.as_ref().is_none_or(|shown| shown.hash != hash)
            && let Some(pick) = picks.get(hash)
        {
            self.keep(pick.clone());
        }
    }

    pub fn keep(&mut self, pick: Pick) {
        self.shown = Some(Shown {
            hash: pick.hash(),
            missing: pick.digests(),
            pick,
        });
    }

    /// Whether any pick of this owner's has arrived.
    pub fn has_come(&self) -> bool {
        self.shown.is_some()
    }

    /// The pick, if we hold every digest in it.
    pub fn held(&self) -> Option<&Pick> {
        self.shown
            .as_ref()
            .filter(|shown| shown.missing.is_empty())
            .map(|shown| &shown.pick)
    }

    /// The delivered pick, if we have the pick itself and not just its hash.
    pub fn delivered(&self) -> Option<&Pick> {
        let shown = self.shown.as_ref()?;
        (self.broadcast.delivered() == Some(shown.hash)).then_some(&shown.pick)
    }

    /// The pick, if `voter` has echoed it.
    pub fn echoed_by(&self, voter: ValidatorId) -> Option<&Pick> {
        let shown = self.shown.as_ref()?;
        (self.broadcast.echoed_by(voter) == Some(shown.hash)).then_some(&shown.pick)
    }

    /// The pick's digests that we lack, each with the validators that claim to hold it. There are
    /// none once the pick has been voted down.
    pub fn wanted(&self) -> impl Iterator<Item = (Hash, ValidatorSet)> {
        let running = self
            .shown
            .iter()
            .filter(|_| self.agreement.decision() != Some(false));
        running.flat_map(move |shown| {
            let holders =
                self.broadcast.echoes.backers(Some(shown.hash)) | ValidatorSet::of(self.owner);
            shown
                .missing
                .iter()
                .map(move |(_, digest)| (*digest, holders))
        })
    }

    /// Echoes the pick if we hold all its digests. An echo promises that we can supply the pick and
    /// all that it lists, even after a restart, so the pick is written to disk too.
    pub fn echo_if_held(&mut self, offered: &Offered, writer: &mut BallotWriter) {
        let Some(shown) = &mut self.shown else { return };
        shown.missing.retain(|digest| !offered.contains(digest));
        if shown.missing.is_empty() && self.broadcast.echo(Some(shown.hash), writer.me) {
            writer
                .notes
                .push(Note::Echoed(self.owner, shown.pick.clone()));
            writer.ballot.echoes.insert(self.owner, shown.hash);
        }
    }

    /// Sends NEVER if the pick has not arrived. If it has, and we are still fetching its digests,
    /// we wait instead, because a split vote would take longer than the fetch.
    pub fn give_up_if_absent(&mut self, writer: &mut BallotWriter) {
        if self.shown.is_none() && self.broadcast.echo(None, writer.me) {
            writer.ballot.nevers.insert(self.owner);
        }
    }

    /// Lets the agreement know how the broadcast has ended, if it has, and advances it.
    pub fn vote(&mut self, writer: &mut BallotWriter) {
        if self.broadcast.delivered().is_some() {
            self.agreement.admit(true);
        } else if self.broadcast.is_dead(writer.committee) && self.agreement.decision().is_none() {
            // No honest validator will ever vote for 1, so the agreement can only decide 0.
            self.agreement.decide(false, writer);
            writer.marks.push(Mark::PickAbandoned);
        }
        self.agreement.advance(writer);
    }
}
