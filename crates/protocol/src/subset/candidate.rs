//! One validator's pick on its way to a verdict: shown, echoed, delivered, voted on.

use std::collections::BTreeSet;

use tidemark_types::{Hash, ValidatorId, ValidatorSet};

use super::agreement::Agreement;
use super::ballot::{Note, Pick};
use super::ballot_writer::BallotWriter;
use super::broadcast::Broadcast;
use super::coin::Coin;
use super::picks::Picks;
use crate::Mark;

/// The digests that we hold in full, with their owners.
pub(super) type Offered = BTreeSet<(ValidatorId, Hash)>;

/// All that we know of one owner's pick.
pub(super) struct Candidate {
    pub owner: ValidatorId,
    pub broadcast: Broadcast,
    pub agreement: Agreement,
    shown: Option<Shown>,
}

/// The pick that the owner showed us or, failing that, the one that the others back.
struct Shown {
    pick: Pick,
    hash: Hash,
    /// Its digests that had not been offered at the last step.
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

    /// Turns to the pick that was delivered or, until we have echoed one, to a pick that f+1 others
    /// have echoed. So an owner gains little by showing its pick to only a few.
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

    /// The pick, if every digest in it has been offered.
    pub fn held(&self) -> Option<&Pick> {
        self.shown
            .as_ref()
            .filter(|shown| shown.missing.is_empty())
            .map(|shown| &shown.pick)
    }

    /// The delivered pick, if we have seen more of it than its hash.
    pub fn delivered(&self) -> Option<&Pick> {
        let shown = self.shown.as_ref()?;
        (self.broadcast.delivered() == Some(shown.hash)).then_some(&shown.pick)
    }

    /// The pick, if `voter` has echoed it.
    pub fn echoed_by(&self, voter: ValidatorId) -> Option<&Pick> {
        let shown = self.shown.as_ref()?;
        (self.broadcast.echoed_by(voter) == Some(shown.hash)).then_some(&shown.pick)
    }

    /// The digests that we lack of a pick that may yet win, each with those who claim to hold it.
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

    /// An echo promises that the pick and all it lists can be had from us, even after a restart.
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

    /// A pick whose digests we are still fetching is spared: a split vote is slower than the wait.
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
            // Nobody will ever admit 1, so the agreement can only come to 0.
            self.agreement.decide(false, writer);
            writer.marks.push(Mark::PickAbandoned);
        }
        self.agreement.advance(writer);
    }
}
