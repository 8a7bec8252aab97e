//! The part of redeeming that runs on a worker: it makes our petition, checks the peers', and works out
//! which claims our digests should name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_types::api::RedeemRequest;
use tidemark_types::{AmendmentLog, Epoch, Genesis, Hash, Parcel, Receipt, ValidatorId};

use super::granting::{Granted, OldRegistries, grant};
use super::listings::Listings;
use crate::digest::MOST_REDEEMED;
use crate::{Owed, Petition};

/// A petition that is not settled after this many batches gives way to the next. Too few validators may be
/// able to search for one of its claims, and that must not keep other claims waiting.
const PATIENCE: u32 = 4;
/// The most posted receipts that wait for a petition. The oldest make room, and will be posted again.
const WAITING_RECEIPTS: usize = 4096;
/// The same for the submissions of each lane's posted parcels. A liar can sign any number of parcels, but
/// only for its own lane.
const WAITING_IN_A_LANE: usize = 2048;

/// All that redeeming remembers, apart from the listings. It goes to a worker with each job, and comes back.
#[derive(Default)]
pub(crate) struct Books {
    /// The parcels that our disk kept and that may have an unlisted claim, each with the era of its record.
    pub kept: VecDeque<(u64, Arc<Parcel>)>,
    /// How many of the first of those our petition stands for.
    petitioned: usize,
    receipts: VecDeque<Receipt>,
    parcels: VecDeque<Arc<Parcel>>,
    /// Our petition and its hash.
    pub ours: Option<(Hash, Arc<Petition>)>,
    /// For how many batches it has stood, and the first open epoch when that was last counted.
    stood: (u32, Epoch),
    /// The hash and the unlisted claims of each peer's last petition. Ours is under `None`.
    granted: BTreeMap<Option<ValidatorId>, (Hash, Vec<Granted>)>,
    registries: OldRegistries,
}

/// One job: the books, and what has happened since the last.
pub(crate) struct Review {
    pub books: Books,
    pub listings: Arc<Listings>,
    pub amendments: AmendmentLog,
    /// The first of the batches that the next reduction reads, and the epoch that it is for.
    pub first_read: Epoch,
    pub first_open: Epoch,
    pub posted: Vec<RedeemRequest>,
    pub petitions: BTreeMap<ValidatorId, Arc<Petition>>,
    /// Whether an honest peer has said that our petition is settled.
    pub is_ours_settled: bool,
}

/// The result of a [`Review`].
pub(crate) struct Reviewed {
    pub books: Books,
    pub owed: Owed,
    /// The peers' petitions that have nothing left to list.
    pub settled: Vec<(ValidatorId, Hash)>,
}

impl Books {
    pub fn with_kept(kept: VecDeque<(u64, Arc<Parcel>)>) -> Self {
        Self {
            kept,
            ..Self::default()
        }
    }

    /// Whether a new batch could change anything.
    pub fn is_open(&self) -> bool {
        self.ours.is_some() || !self.kept.is_empty() || !self.granted.is_empty()
    }

    fn queue(&mut self, receipts: Vec<Receipt>, listings: &Listings) {
        let mut waiting = BTreeSet::from_iter(self.receipts.iter().map(|it| *it.claim()));
        let is_new = |it: &Receipt| !listings.lists(it.claim()) && waiting.insert(*it.claim());
        self.receipts.extend(receipts.into_iter().filter(is_new));
        (self.receipts).drain(..self.receipts.len().saturating_sub(WAITING_RECEIPTS));
    }

    /// Puts what our petition stands for behind all that waits, if it has stood for long enough.
    fn give_way(&mut self, first_open: Epoch, listings: &Listings) {
        let (batches, counted_at) = self.stood;
        self.stood = (batches + u32::from(counted_at != first_open), first_open);
        if let Some((_, ours)) = self.ours.take_if(|_| self.stood.0 >= PATIENCE) {
            self.kept.rotate_left(std::mem::take(&mut self.petitioned));
            self.queue(ours.receipts.clone(), listings);
        }
    }

    fn take(&mut self, request: RedeemRequest, listings: &Listings) {
        self.queue(request.receipts, listings);
        for parcel in request.parcels {
            let waiting = self.parcels.iter().map(|it| it.header());
            let mut lane = waiting.filter(|it| it.lane == parcel.header().lane);
            if lane.clone().map(|it| it.count as usize).sum::<usize>() < WAITING_IN_A_LANE
                && !lane.any(|it| it == parcel.header())
                && !parcel
                    .submissions
                    .iter()
                    .all(|it| listings.lists(&it.claim))
            {
                // The certificate that it shows is of no use here, and its size has not been checked.
                let mut parcel = Arc::unwrap_or_clone(parcel);
                parcel.shown = None;
                self.parcels.push_back(Arc::new(parcel));
            }
        }
    }
}

impl Review {
    pub fn run(mut self, genesis: &Genesis) -> Reviewed {
        for request in std::mem::take(&mut self.posted) {
            self.books.take(request, &self.listings);
        }
        for (peer, petition) in std::mem::take(&mut self.petitions) {
            self.check(genesis, Some(peer), &petition);
        }
        for (_, claims) in self.books.granted.values_mut() {
            keep_unlisted(claims, genesis, &self.listings);
        }
        if !self.is_ours_settled {
            self.books.give_way(self.first_open, &self.listings);
        }
        self.renew_ours(genesis);
        let settled = (self.books.granted).extract_if(.., |_, it| it.1.is_empty());
        let settled = Vec::from_iter(settled.filter_map(|(peer, it)| Some((peer?, it.0))));
        Reviewed {
            owed: self.owed(genesis),
            books: self.books,
            settled,
        }
    }

    fn check(&mut self, genesis: &Genesis, from: Option<ValidatorId>, petition: &Petition) {
        let (books, hash) = (&mut self.books, petition.hash());
        if books.granted.get(&from).is_none_or(|it| it.0 != hash)
            && let Some(mut claims) = grant(
                petition,
                genesis,
                (&self.amendments, &self.listings),
                &mut books.registries,
            )
        {
            keep_unlisted(&mut claims, genesis, &self.listings);
            books.granted.insert(from, (hash, claims));
        }
    }

    /// Replaces our petition for as long as it is settled, and there is more to ask for.
    fn renew_ours(&mut self, genesis: &Genesis) {
        loop {
            if let Some((hash, ours)) = self.books.ours.clone() {
                self.check(genesis, None, &ours);
                let is_spent = self.books.granted.get(&None) == Some(&(hash, Vec::new()));
                if !std::mem::take(&mut self.is_ours_settled) && !is_spent {
                    return;
                }
            }
            let books = &mut self.books;
            books.granted.remove(&None);
            books.kept.drain(..std::mem::take(&mut books.petitioned));
            books.stood = (0, self.first_open);
            let next = self.next_petition();
            self.books.ours = next.map(|it| (it.hash(), Arc::new(it)));
            if self.books.ours.is_none() {
                return;
            }
        }
    }

    /// Our disk's parcels wait until their epoch is final, since that batch usually lists them.
    fn next_petition(&mut self) -> Option<Petition> {
        let (books, listings) = (&mut self.books, &self.listings);
        let receipts = std::iter::from_fn(|| books.receipts.pop_front());
        let receipts = receipts.filter(|it| !listings.lists(it.claim()));
        let mut petition = Petition {
            receipts: receipts.take(RedeemRequest::MOST).collect(),
            bundles: Vec::new(),
        };
        // Our disk's parcels and the posted ones take turns.
        let mut prefers_posted = false;
        while petition.submissions() < MOST_REDEEMED {
            let kept = books.kept.get(books.petitioned).map(|it| it.1.clone());
            let kept = kept.filter(|it| it.header().epoch < self.first_open);
            let kept = kept.filter(|_| !prefers_posted || books.parcels.is_empty());
            prefers_posted = kept.is_some();
            books.petitioned += usize::from(kept.is_some());
            let Some(parcel) = kept.or_else(|| books.parcels.pop_front()) else {
                break;
            };
            let unlisted = (parcel.submissions.bundles())
                .filter(|bundle| !bundle.iter().all(|it| listings.lists(&it.claim)));
            (petition.bundles)
                .extend(unlisted.map(|it| (parcel.header().epoch, it.iter().collect())));
        }
        (books.petitioned > 0 || petition != Petition::default()).then_some(petition)
    }

    /// Takes a claim from each petition in turn. Liars can send each validator other petitions, but the
    /// first claims of an honest one are then still in every honest digest.
    fn owed(&self, genesis: &Genesis) -> Owed {
        let if_due = |(claim, _): &Granted| {
            let searched_before = self.listings.searched_before(genesis, claim)?;
            let is_past_window = *claim.window(genesis).end() < self.first_open;
            (is_past_window && searched_before >= self.first_read)
                .then_some((*claim, searched_before))
        };
        let petitions = self.books.granted.values();
        let mut turns = VecDeque::from_iter(petitions.map(|it| it.1.iter().filter_map(if_due)));
        let (mut claims, mut searched_before) = (BTreeSet::new(), self.first_open);
        while claims.len() < MOST_REDEEMED
            && let Some(mut petition) = turns.pop_front()
        {
            if let Some((claim, searched)) = petition.next() {
                claims.insert(claim);
                searched_before = searched_before.min(searched);
                turns.push_back(petition);
            }
        }
        Owed {
            claims: Vec::from_iter(claims),
            searched_before,
        }
    }
}

/// Drops the claims that are listed or never will be, and those that would take their submitter past its limit.
fn keep_unlisted(claims: &mut Vec<Granted>, genesis: &Genesis, listings: &Listings) {
    let (mut counts, mut seen) = (BTreeMap::new(), BTreeSet::new());
    claims.retain(|(claim, most)| {
        if !listings.may_redeem(genesis, claim) || !seen.insert(*claim) {
            return false;
        }
        let so_far = || listings.count_redeemed(claim.submitter, claim.epoch);
        let count = (counts.entry((claim.submitter, claim.epoch))).or_insert_with(so_far);
        *count += 1;
        *count <= *most
    });
}
