//! Submits again what this disk kept through a rescue, and the rescued mesh went on without.
//!
//! An operator may neither sign a rescue nor start with the rest. The epochs of its parcels are then
//! finished without them, and we call their submissions *orphans*. Some have receipts, whose deadlines
//! nobody can meet any more, but they can still be listed as late. So the process hands them to its own
//! desk, as a client would. The desk checks them, and packs none that a batch lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Epoch, Genesis, Parcel, Submission, ValidatorSet};

use crate::ledger::Ledger;
use crate::{Now, Record, Reply, Request, Ticket};

/// A request is filled until it has this many submissions.
const PER_REQUEST: usize = 1024;
/// After most rescues every submission is listed. Only about this many are looked up in one step.
const PER_STEP: usize = 8 * PER_REQUEST;
/// How long to wait after a refusal that may pass.
const RETRY_MS: u64 = 250;

#[derive(Default)]
pub(super) struct Orphans {
    /// The parcels that have yet to be looked through, by epoch.
    parcels: BTreeMap<Epoch, Vec<Arc<Parcel>>>,
    /// The submissions of the request that is out, or else of the next.
    pending: Vec<Submission>,
    is_out: bool,
    not_before: u64,
}

impl Orphans {
    /// Finds the parcels whose epochs a rescue took from their era. There may have been more rescues since.
    pub fn new(genesis: &Genesis, wal: &[Record]) -> Self {
        let mut orphans = Self::default();
        let restarts = Vec::from_iter(genesis.eras().iter().filter_map(|it| it.restart.as_ref()));
        for (era, record) in wal.iter().cloned().map(Record::split_era) {
            for parcel in record.parcels() {
                let epoch = parcel.header().epoch;
                if restarts.iter().any(|it| era < it.era && epoch >= it.epoch) {
                    orphans
                        .parcels
                        .entry(epoch)
                        .or_default()
                        .push(parcel.clone());
                }
            }
        }
        orphans
    }

    /// Whether every orphan has a new receipt, or can have none. Until then the write-ahead log must
    /// keep them.
    pub fn are_settled(&self) -> bool {
        self.parcels.is_empty() && self.pending.is_empty()
    }

    /// The next request, if one is due. A parcel waits until its epoch is final, since that batch
    /// usually lists it.
    pub fn next_request(
        &mut self,
        now: Now,
        genesis: &Genesis,
        ledger: &Ledger,
    ) -> Option<Request> {
        if self.is_out || now.steady_ms < self.not_before {
            return None;
        }
        let next = ledger.next_epoch();
        let is_orphan =
            |it: &Submission| next <= *it.claim.window(genesis).end() && !ledger.lists(&it.claim);
        self.pending.retain(is_orphan);
        let mut looked_up = 0;
        while looked_up < PER_STEP
            && self.pending.len() < PER_REQUEST
            && let Some(mut oldest) = self.parcels.first_entry().filter(|it| *it.key() < next)
        {
            match oldest.get_mut().pop() {
                Some(parcel) => {
                    looked_up += parcel.submissions.len();
                    let submissions = parcel.submissions.iter().copied();
                    self.pending.extend(submissions.filter(is_orphan));
                }
                None => drop(oldest.remove()),
            }
        }
        self.is_out = !self.pending.is_empty();
        self.is_out.then(|| Request {
            ticket: Ticket::ORPHANS,
            submissions: self.pending.clone(),
            sole: false,
            crowd: ValidatorSet::EMPTY,
        })
    }

    /// Takes the reply to our request out of those for clients, if it is among them.
    pub fn take_reply(&mut self, now: Now, replies: &mut Vec<Reply>) {
        for reply in replies.extract_if(.., |it| it.ticket == Ticket::ORPHANS) {
            let mut refusals = reply.answers.into_iter().map(Result::err);
            let may_pass = |_: &_| {
                refusals
                    .next()
                    .flatten()
                    .is_some_and(|it| it.retry_after_ms.is_some())
            };
            self.pending.retain(may_pass);
            self.is_out = false;
            if !self.pending.is_empty() {
                self.not_before = now.steady_ms + RETRY_MS;
            }
        }
    }
}
