//! Computes an epoch's batch from the digests that the validators agreed on. We call this
//! *reducing*.
//!
//! The batch is a pure function of those digests, the parcels that they list and the batches before
//! it. So every honest validator computes the same bytes, and their signatures on it add up to a
//! quorum.
//!
//! `grouped.rs` gathers the parcels' claims by project, and `count.rs` turns them into entries and
//! results, by the rule that `trouble.rs` chooses. This file builds the header, whose *schedule* says which epochs are open next and which lanes are barred in them.

mod count;
mod grouped;
mod salvage;
#[cfg(test)]
mod tests;
mod trouble;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{
    Bar, Batch, BatchHeader, Change, Committee, Council, Epoch, Evidence, Genesis, Hash, Paged,
    Registry, Schedule, Terms, Trouble, ValidatorSet,
};

use self::count::{Contents, count};
use self::grouped::GroupedClaims;
pub use self::salvage::{Recipe, Remains};
use self::trouble::Rule;
use crate::check::Authentic;
use crate::ledger::Ledger;
use crate::proposal::adopted;
use crate::subset::Order;
use crate::{Digest, SignedDigest};

/// Everything that the next batch depends on.
pub(crate) struct Reduction {
    pub ledger: Ledger,
    pub digests: Vec<Arc<SignedDigest>>,
    /// Every parcel that any of the digests lists. We take the union because a parcel that has a
    /// receipt may be listed by only one of them.
    pub parcels: Vec<Authentic>,
    /// The epoch's registry.
    pub registry: Arc<Registry>,
    /// The order of the validators for the next epoch.
    pub order: Order,
}

impl Reduction {
    /// Computes the batch. It also says whether the parcels show a fork: two different parcels for
    /// the same height of one lane.
    pub fn run(self, genesis: &Genesis) -> (Batch, bool) {
        let (epoch, previous) = (self.ledger.next_epoch(), self.ledger.previous());
        let redeemed = crate::owed::agreed(&self.digests, genesis.committee());
        let claims = GroupedClaims::new(&self.parcels, &redeemed);
        let is_listed = if reads_old_batches(&self.digests, genesis.committee()) {
            Ledger::lists
        } else {
            Ledger::lists_since_rescue
        };
        let rule = Rule::agreed(&self.digests, genesis.committee(), |cause| Trouble {
            is_given_up: genesis.is_reopened(epoch),
            ..trouble::measure(cause, epoch, &self.registry, (&self.parcels, &redeemed))
        });
        let contents = count(claims, epoch, rule, |claim| is_listed(&self.ledger, claim));
        let forks = self.forks();
        let owners = self
            .digests
            .iter()
            .map(|signed| signed.digest.owner)
            .collect();
        let schedule = self
            .schedule(genesis, &forks, rule)
            .with_trouble(rule.trouble());
        let handover = self.handover(&schedule);
        let mut batch = assemble(epoch, previous, contents, owners, schedule);
        batch.header.handover = handover;
        (batch, !forks.is_empty())
    }

    /// The new council, if this batch applies an amendment that changes the committee.
    fn handover(&self, after: &Schedule) -> Option<Arc<Council>> {
        let edition = after.newest().editions.committee;
        if edition == self.ledger.schedule().newest().editions.committee {
            return None;
        }
        // One of the digests that proposed the amendment is honest, and so carries it.
        let mut carried = self
            .digests
            .iter()
            .filter_map(|it| it.digest.handover.as_deref());
        match &carried
            .find(|amendment| amendment.hash() == edition.hash)?
            .change
        {
            Change::Committee(council) => Some(Arc::new(council.clone())),
            Change::Registry(_) => None,
        }
    }

    /// Evidence for each pair of parcels that have the same lane and height.
    fn forks(&self) -> Vec<Evidence> {
        let mut places = BTreeMap::new();
        let clashes = self.parcels.iter().filter_map(|parcel| {
            let first = places.insert((parcel.header().lane, parcel.header().height), parcel)?;
            Some(Evidence {
                first: first.signed,
                second: parcel.signed,
            })
        });
        clashes.collect()
    }

    /// The schedule for the header. It drops this epoch from the open ones, usually opens one more, and
    /// bars the lanes that have forked.
    fn schedule(&self, genesis: &Genesis, forks: &[Evidence], rule: Rule) -> Schedule {
        let before = self.ledger.schedule();
        let digests = || self.digests.iter().map(|signed| &signed.digest);

        // Each digest names the earliest epoch that is worth opening. If that is ahead, as after an
        // outage, the epochs in between are skipped as gaps.
        let clock = among_honest(genesis, digests().map(|it| it.clock));
        let after_last = before.newest().epoch.next();
        let width = |it: &Digest| it.width.map_or(before.open.len(), usize::from);
        let width = among_honest(genesis, digests().map(width));

        let mut bars: BTreeMap<_, _> = before
            .bars
            .iter()
            .map(|bar| (bar.lane, bar.until))
            .collect();
        for evidence in forks
            .iter()
            .chain(digests().flat_map(|digest| &digest.evidence))
        {
            let until = evidence.bar_until(genesis.limits());
            // Evidence about an epoch that has not been opened is ignored. A faulty validator can
            // sign two parcels for any future epoch, and its bar would then stay in every header
            // until that epoch.
            if evidence.epoch() < after_last
                && bars
                    .get(&evidence.lane())
                    .is_none_or(|&served| until > served)
                && evidence.verify(genesis).is_ok()
            {
                bars.insert(evidence.lane(), until);
            }
        }
        bars.retain(|_, until| *until > self.ledger.next_epoch());

        // The contract learns of a handover from its batch's attestation, so that batch must have one.
        let is_attested = !rule.trouble().is_some_and(|it| it.is_given_up);
        let proposals = digests().filter_map(|digest| digest.proposal);
        let proposals = proposals.filter(|it| is_attested || it.from.committee == it.to.committee);
        let editions = adopted(genesis.committee(), before.newest().editions, proposals);
        // A new committee numbers its validators afresh, so the old bars would name the wrong
        // lanes.
        if editions.committee != genesis.editions().committee {
            bars.clear();
        }
        // The schedule narrows by opening nothing, but no amendment waits for that, nor does the present
        // epoch. Only the last new epoch has the amendment, since readers find a new era's first there.
        let is_needed = editions != before.newest().editions || clock >= after_last;
        let count = (width + 1).saturating_sub(before.open.len());
        let opened = (0..count.max(is_needed.into()))
            .rev()
            .zip(after_last.max(clock).0..);
        let opened = opened.map(|(left, epoch)| Terms {
            epoch: Epoch(epoch),
            barred: (bars.iter().filter(|(_, until)| until.0 > epoch))
                .map(|(lane, _)| *lane)
                .collect(),
            editions: if left == 0 {
                editions
            } else {
                before.newest().editions
            },
        });
        Schedule {
            agreements: before.agreements + 1,
            floor: self.ledger.first_read(),
            open: before.open[1..].iter().copied().chain(opened).collect(),
            order: self.order.validators.clone(),
            handicaps_ms: self.order.handicaps_ms.clone(),
            bars: bars
                .into_iter()
                .map(|(lane, until)| Bar { lane, until })
                .collect(),
        }
    }
}

/// The (f + 1)-th highest of a quorum's values, which lies between two honest ones.
fn among_honest<T: Ord>(genesis: &Genesis, values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(|a, b| b.cmp(a));
    values.swap_remove(genesis.committee().faults())
}

/// Whether the batch of these digests leaves out what the batches from before the last rescue list.
/// Their entries may be lost, and all validators must compute the same batch. So it does only if an
/// honest validator has said that it keeps them, from which the others can then fetch them.
pub(crate) fn reads_old_batches(digests: &[Arc<SignedDigest>], committee: Committee) -> bool {
    let keepers = digests
        .iter()
        .filter(|it| it.digest.keeps_old_batches(committee));
    keepers.count() > committee.faults()
}

/// The empty batch for a *gap*: an epoch that was skipped, and never opened. No honest validator
/// acked anything in it, so no receipt names it, and there is nothing to agree on.
///
/// But if it follows an epoch that a rescue gave up, lost batches may have opened it, so it is given up too.
pub(crate) fn gap(epoch: Epoch, previous: Hash, schedule: Schedule) -> Batch {
    let is_given_up = schedule.trouble().is_some_and(|it| it.is_given_up);
    assemble(
        epoch,
        previous,
        Contents::default(),
        ValidatorSet::EMPTY,
        schedule.with_trouble(is_given_up.then_some(Trouble::GIVEN_UP_GAP)),
    )
}

fn assemble(
    epoch: Epoch,
    previous: Hash,
    Contents {
        entries,
        results,
        totals,
    }: Contents,
    digests: ValidatorSet,
    schedule: Schedule,
) -> Batch {
    let results = Paged::new(results);
    let header = BatchHeader {
        epoch,
        previous,
        results: results.commitment(),
        entries: entries.commitment(),
        totals,
        digests,
        schedule,
        handover: None,
    };
    Batch {
        header,
        results,
        entries,
    }
}
