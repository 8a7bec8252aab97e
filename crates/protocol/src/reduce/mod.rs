//! The reduction: a batch is a pure function of the agreed digests, their parcels and the batches before it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{
    Bar, Batch, BatchHeader, Claim, Entry, Epoch, Evidence, Genesis, Hash, Listing, Paged,
    ProjectResult, Schedule, Terms, Totals, ValidatorId, ValidatorSet,
};

use crate::SignedDigest;
use crate::evidence::bar_until;
use crate::lane::inbox::Verified;
use crate::ledger::Ledger;

/// Everything that the next batch depends on.
pub(crate) struct Reduction {
    pub ledger: Ledger,
    pub digests: Vec<Arc<SignedDigest>>,
    /// The union of what the digests list. One honest digest may be all that lists a receipted parcel.
    pub parcels: Vec<Verified>,
    pub order: Vec<ValidatorId>,
}

impl Reduction {
    /// The batch, and whether the parcels include both sides of a fork.
    pub fn run(self, genesis: &Genesis) -> (Batch, bool) {
        let submissions = self.parcels.iter().flat_map(|parcel| &parcel.submissions);
        let entries = list(&self.ledger, submissions.map(|submission| submission.claim).collect());
        let results =
            entries.chunk_by(|a, b| a.claim.project == b.claim.project).filter_map(tally).collect();
        let forks = self.forks();
        let owners = self.digests.iter().map(|signed| signed.digest.owner).collect();
        let schedule = self.schedule(genesis, &forks);
        (
            assemble(
                self.ledger.next_epoch(),
                self.ledger.previous(),
                entries,
                results,
                owners,
                schedule,
            ),
            !forks.is_empty(),
        )
    }

    fn forks(&self) -> Vec<Evidence> {
        let mut places = BTreeMap::new();
        let clash = |parcel: &Verified| {
            let first =
                places.insert((parcel.header().lane, parcel.header().height), parcel.signed)?;
            Some(Evidence { first, second: parcel.signed })
        };
        self.parcels.iter().filter_map(clash).collect()
    }

    /// Closes this epoch and opens one more.
    fn schedule(&self, genesis: &Genesis, forks: &[Evidence]) -> Schedule {
        let before = self.ledger.schedule();
        let digests = || self.digests.iter().map(|signed| &signed.digest);

        // The (f+1)-th highest clock lies between two honest ones. Epochs jumped over are gaps.
        let mut clocks: Vec<_> = digests().map(|digest| digest.clock).collect();
        clocks.sort_unstable_by(|a, b| b.cmp(a));
        let after_last = before.open.last().expect("some epoch is always open").epoch.next();
        let epoch = after_last.max(clocks[genesis.committee().faults()]);

        let mut bars: BTreeMap<_, _> =
            before.bars.iter().map(|bar| (bar.lane, bar.until)).collect();
        for evidence in forks.iter().chain(digests().flat_map(|digest| &digest.evidence)) {
            let until = bar_until(evidence, genesis.limits());
            if bars.get(&evidence.lane()).is_none_or(|&served| until > served)
                && evidence.verify(genesis).is_ok()
            {
                bars.insert(evidence.lane(), until);
            }
        }
        bars.retain(|_, until| *until > self.ledger.next_epoch());
        let barred =
            bars.iter().filter(|(_, until)| **until > epoch).map(|(lane, _)| *lane).collect();

        Schedule {
            agreements: before.agreements + 1,
            open: before.open[1..].iter().copied().chain([Terms { epoch, barred }]).collect(),
            order: self.order.clone(),
            bars: bars.into_iter().map(|(lane, until)| Bar { lane, until }).collect(),
        }
    }
}

/// Lists each claim that no earlier batch has, once.
fn list(ledger: &Ledger, mut claims: Vec<Claim>) -> Vec<Entry> {
    let epoch = ledger.next_epoch();
    claims.sort_unstable();
    claims.dedup();
    let mut entries = Vec::with_capacity(claims.len());
    for hashes in claims
        .chunk_by(|a, b| (a.project, a.epoch, a.submitter) == (b.project, b.epoch, b.submitter))
    {
        let listing = match hashes {
            [first, ..] if first.epoch < epoch => Listing::Late,
            [_] => Listing::Counted,
            _ => Listing::Conflict,
        };
        let fresh =
            hashes.iter().filter(|claim| listing != Listing::Late || !ledger.has_listed(claim));
        entries.extend(fresh.map(|&claim| Entry { claim, listing }));
    }
    entries
}

/// One project's result, if anyone was on time.
fn tally(entries: &[Entry]) -> Option<ProjectResult> {
    // Late entries name earlier epochs, so they sort first.
    let on_time = &entries[entries.partition_point(|entry| entry.listing == Listing::Late)..];
    let project = on_time.first()?.claim.project;
    let submitters = on_time.chunk_by(|a, b| a.claim.submitter == b.claim.submitter).count() as u32;
    let mut backing = BTreeMap::<Hash, u32>::new();
    for entry in on_time.iter().filter(|entry| entry.listing == Listing::Counted) {
        *backing.entry(entry.claim.hash).or_default() += 1;
    }
    let best = backing.into_iter().max_by_key(|(_, backers)| *backers);
    let backers = best.map_or(0, |(_, backers)| backers);
    let hash = best.filter(|_| backers > submitters / 2).map(|(hash, _)| hash);
    Some(ProjectResult { project, hash, backers, submitters })
}

/// The empty batch for an epoch that was jumped over. No honest validator acked anything in it,
/// so no receipt names it, and there is nothing to agree on.
pub(crate) fn gap(epoch: Epoch, previous: Hash, schedule: Schedule) -> Batch {
    assemble(epoch, previous, Vec::new(), Vec::new(), ValidatorSet::EMPTY, schedule)
}

fn assemble(
    epoch: Epoch,
    previous: Hash,
    entries: Vec<Entry>,
    results: Vec<ProjectResult>,
    digests: ValidatorSet,
    schedule: Schedule,
) -> Batch {
    let listed = |listing| entries.iter().filter(|entry| entry.listing == listing).count() as u32;
    let totals = Totals {
        late: listed(Listing::Late),
        conflict: listed(Listing::Conflict),
        no_consensus: results.iter().filter(|result| result.hash.is_none()).count() as u32,
    };
    let (results, entries) = (Paged::new(results), Paged::new(entries));
    let header = BatchHeader {
        epoch,
        previous,
        results: results.commitment(),
        entries: entries.commitment(),
        totals,
        digests,
        schedule,
    };
    Batch { header, results, entries }
}
