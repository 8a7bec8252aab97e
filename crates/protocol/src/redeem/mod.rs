//! *Redeeming*: listing a vote that a rescued mesh went on without, after its late window has passed.
//!
//! 1. A validator that holds such votes, because its disk kept them or someone posted them, sends some to
//!    its peers in a [`Petition`]. It repeats that each epoch until nothing in it is left to list.
//! 2. Each validator checks the petitions, and names in its digests the claims that no batch lists. It
//!    knows those from its [`Listings`], and names none if it has not read every batch since the rescue.
//! 3. A batch lists, as late, each claim that f + 1 of its digests name, unless a recent batch has.
//!
//! One of those digests is honest, so the claim is genuine, and was in no batch before the recent ones.
//! Step 3 reads only the digests, so validators compute the same batch whatever they have deleted.

mod books;
mod granting;
mod listings;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;

use tidemark_types::api::RedeemRequest;
use tidemark_types::{AmendmentLog, Epoch, Genesis, Hash, Parcel, ValidatorId, ValidatorSet};

use self::books::Books;
pub(crate) use self::books::{Review, Reviewed};
pub use self::listings::Listings;
use crate::ledger::Ledger;
use crate::{Message, Owed, Petition, Record};

/// The most posted requests that wait for the next review.
const MOST_POSTED: usize = 16;
/// After a review we rest this many times as long as it took, so that liars cannot keep a worker busy.
const REST: u64 = 3;
/// While our disk's parcels are needed, pruning must write them again, so it happens only once in so many epochs.
const PRUNE_EVERY: u32 = 32;

/// A process's part in redeeming. On the machine's thread it only passes things to and from a [`Review`].
#[derive(Default)]
pub(crate) struct Redeemer {
    /// A worker has the books while this is `None`.
    books: Option<Books>,
    /// Copies of what the books last held.
    kept: VecDeque<(u64, Arc<Parcel>)>,
    ours: Option<(Hash, Arc<Petition>)>,
    listings: Arc<Listings>,
    has_new_listings: bool,
    posted: Vec<RedeemRequest>,
    petitions: BTreeMap<ValidatorId, Arc<Petition>>,
    /// The era whose validators we deal with, and those of them who have called our petition settled.
    era: u64,
    settled_by: ValidatorSet,
    answers: Vec<(ValidatorId, Hash)>,
    /// The first epoch that was not final at the last review, and at the last pruning.
    reviewed_in: Epoch,
    pruned_in: Epoch,
    /// When the review that is running began, or else when the next may begin.
    review_at: u64,
    send_at: u64,
}

impl Redeemer {
    /// Finds the parcels in a write-ahead log whose epochs a rescue has taken from their era.
    pub fn new(genesis: &Genesis, wal: &[Record]) -> Self {
        let mut kept = BTreeMap::new();
        for (era, record) in wal.iter().cloned().map(Record::split_era) {
            for parcel in record.parcels() {
                let (epoch, mut restarts) = (parcel.header().epoch, genesis.redeemable_restarts());
                if restarts.any(|it| era < it.era && it.epoch <= epoch) {
                    kept.insert((epoch, parcel.header().hash()), (era, parcel.clone()));
                }
            }
        }
        let kept = VecDeque::from_iter(kept.into_values());
        Self {
            books: Some(Books::with_kept(kept.clone())),
            kept,
            ..Self::default()
        }
    }

    /// The parcels of our disk that may still have an unlisted claim.
    pub fn kept(&self) -> impl Iterator<Item = &Arc<Parcel>> {
        self.kept.iter().map(|it| &it.1)
    }

    pub fn on_listings(&mut self, listings: Arc<Listings>) {
        (self.listings, self.has_new_listings) = (listings, true);
    }

    pub fn on_posted(&mut self, request: RedeemRequest) {
        if self.posted.len() < MOST_POSTED {
            self.posted.push(request);
        }
    }

    pub fn on_message(&mut self, (era, peer): (u64, ValidatorId), message: &Message) {
        match message {
            _ if era != self.era => {}
            Message::Petition(petition) => _ = self.petitions.insert(peer, petition.clone()),
            Message::Settled(hash) if self.ours.as_ref().is_some_and(|it| it.0 == *hash) => {
                self.settled_by.insert(peer);
            }
            _ => {}
        }
    }

    /// The next review, if one is due. There is never one in a network that has had no rescue.
    pub fn review(
        &mut self,
        now_ms: u64,
        (genesis, ledger): (&Genesis, &Ledger),
        amendments: &AmendmentLog,
    ) -> Option<Review> {
        let is_open = self.books.as_ref()?.is_open();
        let has_moved = self.has_new_listings || self.reviewed_in != ledger.next_epoch();
        let is_ours_settled = is_open
            && (genesis.numbered(self.era))
                .is_some_and(|it| self.settled_by.len() > it.membership.committee().faults());
        let has_mail = !self.posted.is_empty() || !self.petitions.is_empty();
        if !(has_mail || is_ours_settled || is_open && has_moved) || now_ms < self.review_at {
            return None;
        }
        genesis.redeemable_restarts().next()?;
        (self.has_new_listings, self.reviewed_in) = (false, ledger.next_epoch());
        self.review_at = now_ms;
        Some(Review {
            books: self.books.take()?,
            listings: self.listings.clone(),
            amendments: amendments.clone(),
            first_read: ledger.first_read(),
            first_open: ledger.first_open(),
            posted: mem::take(&mut self.posted),
            petitions: mem::take(&mut self.petitions),
            is_ours_settled,
        })
    }

    pub fn on_reviewed(&mut self, now_ms: u64, reviewed: Reviewed) -> Arc<Owed> {
        let hash = |ours: &Option<(Hash, _)>| ours.as_ref().map(|it| it.0);
        if hash(&self.ours) != hash(&reviewed.books.ours) {
            (self.settled_by, self.send_at) = (ValidatorSet::EMPTY, 0);
        }
        self.review_at = now_ms + REST * now_ms.saturating_sub(self.review_at);
        self.answers = reviewed.settled;
        let books = self.books.insert(reviewed.books);
        (self.kept, self.ours) = (books.kept.clone(), books.ours.clone());
        Arc::new(reviewed.owed)
    }

    /// What to send now to our peers in this era.
    pub fn messages(
        &mut self,
        now_ms: u64,
        genesis: &Genesis,
        (era, peers): (u64, impl FnOnce() -> ValidatorSet),
    ) -> Vec<(ValidatorId, Message)> {
        if mem::replace(&mut self.era, era) != era {
            (self.settled_by, self.send_at) = (ValidatorSet::EMPTY, 0);
        }
        let due = self.ours.as_ref().filter(|_| now_ms >= self.send_at);
        if due.is_none() && self.answers.is_empty() {
            return Vec::new();
        }
        let peers = peers();
        let answers = self.answers.drain(..).filter(|it| peers.contains(it.0));
        let mut messages = Vec::from_iter(answers.map(|it| (it.0, Message::Settled(it.1))));
        if let Some((_, ours)) = due {
            self.send_at = now_ms + u64::from(genesis.charter().epoch_ms);
            let unsettled = (peers - self.settled_by).iter();
            messages.extend(unsettled.map(|peer| (peer, Message::Petition(ours.clone()))));
        }
        messages
    }

    /// The records to write before the write-ahead log is pruned below this epoch, unless that must wait.
    pub fn before_pruning(&mut self, epoch: Epoch) -> Option<Vec<Record>> {
        if !self.kept.is_empty() && epoch < self.pruned_in.plus(PRUNE_EVERY) {
            return None;
        }
        self.pruned_in = epoch;
        let record =
            |(era, parcel): &(u64, Arc<Parcel>)| Record::Parcel(parcel.clone()).in_era(*era);
        Some(self.kept.iter().map(record).collect())
    }
}

#[cfg(test)]
mod tests;
