//! Submits again what this disk kept through a rescue, and the rescued mesh went on without.
//!
//! An operator may neither sign a rescue nor start with the rest. The epochs of its parcels are then
//! finished without them, and we call their submissions *orphans*. Some have receipts, whose deadlines
//! nobody can meet any more, but they can still be listed as late. So the process hands them to its own
//! desk, as a client would. The desk checks them, and packs no bundle that batches list in full.
//!
//! That works only within their late window, after which they are [redeemed](crate::redeem). But this takes
//! a whole epoch's votes at once, and also covers an epoch that was both cut short and opened afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_types::{
    Bundle, Claim, Epoch, Genesis, Parcel, Submission, ValidatorSet, bundles, spacer,
};

use crate::ledger::Ledger;
use crate::timers::ORPHAN_RETRY_MS;
use crate::{Now, Reply, Request, Ticket};

/// A request is filled until it has this many submissions, or a parcel more.
const PER_REQUEST: usize = 1024;
/// After most rescues every submission is listed. Only about this many are looked up in one step.
const PER_STEP: usize = 8 * PER_REQUEST;

#[derive(Default)]
pub(super) struct Orphans {
    /// The parcels that have yet to be looked through, by epoch.
    parcels: BTreeMap<Epoch, Vec<Arc<Parcel>>>,
    /// The bundles of the request that is out, or else of the next.
    pending: Vec<Bundle>,
    /// The claims of the request that is out, if one is.
    out: Vec<Claim>,
    not_before: u64,
}

impl Orphans {
    /// Starts from the parcels whose epochs a rescue took from their era.
    pub fn new<'a>(kept: impl Iterator<Item = &'a Arc<Parcel>>) -> Self {
        let mut orphans = Self::default();
        for parcel in kept {
            let of_its_epoch = orphans.parcels.entry(parcel.header().epoch).or_default();
            of_its_epoch.push(parcel.clone());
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
        if !self.out.is_empty() || now.steady_ms < self.not_before {
            return None;
        }
        let next = ledger.next_epoch();
        let is_orphan =
            |it: &Submission| next <= *it.claim.window(genesis).end() && !ledger.lists(&it.claim);
        self.pending.retain(|it| it.iter().any(is_orphan));
        let mut size: usize = self.pending.iter().map(|it| it.len()).sum();
        let mut looked_up = 0;
        while looked_up < PER_STEP
            && size < PER_REQUEST
            && let Some(mut oldest) = self.parcels.first_entry().filter(|it| *it.key() < next)
        {
            match oldest.get_mut().pop() {
                Some(parcel) => {
                    looked_up += parcel.submissions.len();
                    for bundle in
                        bundles(&parcel.submissions.to_vec()).filter(|it| it.iter().any(is_orphan))
                    {
                        size += bundle.len();
                        self.pending.push(bundle.shared());
                    }
                }
                None => drop(oldest.remove()),
            }
        }
        self.pending.dedup();
        let submissions = end_to_end(&self.pending);
        self.out = submissions.iter().map(|it| it.claim).collect();
        (size > 0).then_some(Request {
            ticket: Ticket::ORPHANS,
            submissions,
            sole: false,
            crowd: ValidatorSet::EMPTY,
            wait_ms: None,
            keeps_first: false,
        })
    }

    /// Takes the reply to our request out of those for clients, if it is among them.
    pub fn take_reply(&mut self, now: Now, replies: &mut Vec<Reply>) {
        for reply in replies.extract_if(.., |it| it.ticket == Ticket::ORPHANS) {
            let answers = self.out.drain(..).zip(reply.answers);
            let may_pass =
                answers.filter_map(|(claim, it)| it.err()?.retry_after_ms.and(Some(claim)));
            let may_pass = BTreeSet::from_iter(may_pass);
            self.pending
                .retain(|bundle| bundle.iter().any(|it| may_pass.contains(&it.claim)));
            if !self.pending.is_empty() {
                self.not_before = now.steady_ms + ORPHAN_RETRY_MS;
            }
        }
    }
}

/// The submissions of a request that the desk will split into these same bundles.
///
/// A liar's parcel may have been stored unchecked, with a forgery that copies a genuine bundle's
/// signature. So a [`spacer`] goes between them.
fn end_to_end(bundles: &[Bundle]) -> Vec<Submission> {
    let mut submissions = Vec::<Submission>::new();
    for bundle in bundles {
        submissions.extend(submissions.last().and_then(|it| spacer(it, &bundle[0])));
        submissions.extend_from_slice(bundle);
    }
    submissions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Network, claim};

    #[test]
    fn an_orphan_is_sent_with_its_whole_bundle_and_apart_from_a_forgery_with_its_signature() {
        let network = Network::new();
        let mut ledger = Ledger::new(&network.genesis);
        ledger.push(Arc::new(network.batches(1).remove(0)));
        let bundle = network.bundle(&[claim(0, 0, 0), claim(0, 0, 1)]);
        assert!(ledger.lists(&bundle[0].claim));
        let forged = vec![Submission {
            claim: claim(0, 0, 2),
            ..bundle[0]
        }];
        let parcels =
            [&forged, &bundle, &forged].map(|it| network.parcel_of(None, it.clone()).shared());
        let mut orphans = Orphans {
            parcels: BTreeMap::from([(Epoch(0), parcels.into())]),
            ..Orphans::default()
        };
        let now = Now {
            unix_ms: 0,
            steady_ms: 0,
        };
        let request = orphans
            .next_request(now, &network.genesis, &ledger)
            .unwrap();
        assert!(bundles(&request.submissions).any(|it| *it == bundle));
    }
}
