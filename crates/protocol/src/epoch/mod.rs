//! One open epoch: its [`parcels`], the [`acks`] gathered for receipts, the [`cutoff`], and the
//! [`digests`] that go into its common subset. All of it is dropped once its batch is final.

pub mod acks;
mod cutoff;
mod digests;
pub mod parcels;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_types::{Epoch, Hash, Height, Terms, ValidatorId, ValidatorSet};

use self::acks::Watch;
use self::cutoff::Cutoff;
pub(crate) use self::cutoff::Sealing;
use self::digests::Listed;
use self::parcels::Index;
use crate::context::Context;
use crate::lane::Lane;
use crate::lane::inbox::Verified;
use crate::lane::progress::Progress;
use crate::lane::repair::{Repair, Rota};
use crate::subset::{Ballot, CoinKey, Subset};
use crate::{Message, Record, SignedDigest};

pub(crate) struct OpenEpoch {
    pub epoch: Epoch,
    lanes: Vec<Lane>,
    /// The lanes whose chain is held up to its closing parcel.
    closed: ValidatorSet,
    index: Index,
    /// Pushed parcels whose predecessors have yet to come, by lane.
    early: Vec<BTreeMap<Height, Verified>>,
    /// Peers that sent an invalid parcel or ack. Their pushes and acks go unread for the rest of the epoch.
    muted: ValidatorSet,
    /// How much each lane has pushed for checking, valid or not.
    pushed: Vec<usize>,
    repair: Repair,
    pub progress: Progress,

    /// The parcels whose acks are being gathered, or have been.
    watches: BTreeMap<(ValidatorId, Height), Watch>,
    /// Those of them on which submissions wait.
    awaited: BTreeSet<(ValidatorId, Height)>,

    cutoff: Cutoff,
    /// This validator's digest. Once it is sealed, nothing new is acked.
    sealed: Option<Arc<SignedDigest>>,
    digests: BTreeMap<Hash, Listed>,
    /// The first digest that each peer sent as its own.
    heard: BTreeMap<ValidatorId, Arc<SignedDigest>>,
    /// Digests that the subset needs, and that have not come.
    fetching: BTreeMap<Hash, Rota>,
    /// When each tip that a digest lists was first missed.
    missing_since: BTreeMap<Hash, u64>,

    pub subset: Subset,
    /// When to say everything again, from the first digest or ballot on.
    repeat_at: Option<u64>,
}

impl OpenEpoch {
    pub fn new(cx: &Context, terms: Terms, coin: Arc<CoinKey>) -> Self {
        let members = cx.committee().members();
        Self {
            epoch: terms.epoch,
            lanes: members
                .clone()
                .map(|lane| Lane::new(cx.limits(), terms.barred.contains(lane)))
                .collect(),
            closed: ValidatorSet::EMPTY,
            index: Index::default(),
            early: members.map(|_| BTreeMap::new()).collect(),
            muted: ValidatorSet::EMPTY,
            pushed: vec![0; cx.committee().size()],
            repair: Repair::default(),
            progress: Progress::default(),
            watches: BTreeMap::new(),
            awaited: BTreeSet::new(),
            cutoff: Cutoff::default(),
            sealed: None,
            digests: BTreeMap::new(),
            heard: BTreeMap::new(),
            fetching: BTreeMap::new(),
            missing_since: BTreeMap::new(),
            subset: Subset::new(cx.genesis.clone(), terms.epoch, cx.key.clone(), coin),
            repeat_at: None,
        }
    }

    /// Replays one of this epoch's records. Replaying them in order rebuilds the same chains.
    pub fn restore(&mut self, cx: &Context, record: Record) {
        match record {
            Record::Parcel(parcel) => self.restore_parcel(cx, Verified::own(parcel)),
            Record::Digest(signed) => self.restore_digest(cx, signed),
            Record::Note(_, note) => {
                self.subset.restore(note);
                self.stir(cx);
            }
            Record::Evidence(_) | Record::Witnessed(..) | Record::Standing(_) | Record::Rescued => {
            }
        }
    }

    pub fn lane(&self, lane: ValidatorId) -> &Lane {
        &self.lanes[lane.index()]
    }

    pub fn on_ballot(&mut self, cx: &mut Context, from: ValidatorId, ballot: Ballot) {
        self.stir(cx);
        if let Err(fault) = self.subset.receive(from, ballot) {
            cx.blame(from, fault);
        }
    }

    /// Takes the agreement as far as it can go. `checking` are the peers with parcels in the inbox.
    pub fn agree(&mut self, cx: &mut Context, checking: ValidatorSet) {
        let Some(repeat_at) = self.repeat_at else { return };
        self.offer_digests(cx);
        let step = self.subset.step();
        step.notes.into_iter().for_each(|note| cx.write(Record::Note(self.epoch, note)));
        step.marks.into_iter().for_each(|mark| cx.mark(mark));
        step.faults.into_iter().for_each(|(peer, fault)| cx.blame(peer, fault));
        if let Some(ballot) = step.ballot {
            cx.broadcast(Message::Ballot(self.epoch, Box::new(ballot)));
        }
        // Liars must not use the time before the cutoff to load us with forks for our pick to list.
        if self.heard.len() > cx.committee().faults() || self.has_ended(cx) {
            self.fetch(cx, checking);
        }

        // A liar can start an agreement early, so only one that we have sealed for counts as stuck.
        if self.sealed.is_some() && cx.due(repeat_at) {
            self.repeat_at = Some(cx.now + cx.tuning.repeat_ms);
            self.repeat(cx, cx.peers());
        }
    }

    /// Says everything again. This is how the agreement survives lost messages and restarts.
    pub fn repeat(&self, cx: &mut Context, to: ValidatorSet) {
        if let Some(digest) = &self.sealed {
            cx.multicast(to, Message::Digest(digest.clone()));
        }
        if let Some(ballot) = self.subset.repeat() {
            cx.multicast(to, Message::Ballot(self.epoch, Box::new(ballot)));
        }
    }

    fn stir(&mut self, cx: &Context) {
        self.repeat_at.get_or_insert(cx.now + cx.tuning.repeat_ms);
    }
}
