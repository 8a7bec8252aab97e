//! Computes a final batch's entries again, from a write-ahead log.
//!
//! A batch can reach the anchor log while only a few validators have it as final. If a rescue follows
//! the loss of their disks, nobody finishes that epoch again, and the log keeps no entries. But those
//! who had signed the batch still hold the digests and parcels that it was computed from.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_types::{Claim, Epoch, FinalBatch, Genesis, Hash, Paged, SignedHeader, ValidatorId};

use super::count::count;
use super::sorted::SortedClaims;
use crate::check::Authentic;
use crate::subset::Note;
use crate::{Record, SignedDigest};

/// Liars can sign several digests each, so only this many combinations of them are tried.
const MOST_COMBINATIONS: usize = 256;
/// How many more guesses are made by dropping parcels. Each costs as much as computing a batch.
const MOST_TRIMMED: usize = 128;

/// What a write-ahead log holds of one epoch.
#[derive(Default)]
pub struct Remains {
    parcels: BTreeMap<Hash, Authentic>,
    digests: BTreeMap<Hash, Arc<SignedDigest>>,
    /// The digests of each pick that the validator echoed. The agreed one is nearly always among them.
    picks: Vec<BTreeMap<ValidatorId, Hash>>,
    /// The lanes' agreed tips, if a key folder has kept them. A replaced batch may have left others.
    pub tips: Vec<Vec<Hash>>,
}

impl Remains {
    /// Sorts a write-ahead log's records by epoch.
    pub fn by_epoch(records: &[Record]) -> BTreeMap<Epoch, Self> {
        let mut all = BTreeMap::<_, Self>::new();
        for record in records {
            let Some(remains) = record.epoch().map(|it| all.entry(it).or_default()) else {
                continue;
            };
            for parcel in record.parcels().iter().cloned().map(Authentic::own) {
                remains.parcels.insert(parcel.hash(), parcel);
            }
            match record.clone().split_era().1 {
                Record::Digest(signed) => _ = remains.digests.insert(signed.digest.hash(), signed),
                Record::Note(_, Note::Echoed(_, pick)) => remains.picks.push(pick.0),
                _ => {}
            }
        }
        all
    }

    /// The whole batch that has this header, if these remains are enough to compute it. `archive` gives
    /// the batches before it. The header commits to the contents, so a wrong guess is never returned.
    pub fn salvage(
        &self,
        genesis: &Genesis,
        signed: &SignedHeader,
        archive: impl Fn(Epoch) -> Option<Arc<FinalBatch>>,
    ) -> Option<FinalBatch> {
        let header = &signed.header;
        let redeemed = self.redeemed(genesis, signed);
        let earlier = header.epoch.minus(genesis.limits().late_window).0..header.epoch.0;
        let earlier = Vec::from_iter(earlier.map(Epoch).filter_map(archive));
        // Just after an earlier rescue, the batches below the floor may have been ignored.
        let ignored = earlier.partition_point(|it| it.epoch() < header.schedule.floor);
        let firsts = BTreeSet::from([0, ignored]);

        let is_agreed = |pick: &&BTreeMap<_, _>| pick.keys().copied().eq(header.digests.iter());
        let picks = self.picks.iter().filter(is_agreed);
        let picks = picks.map(|pick| pick.values().copied().collect());
        let digests = picks.chain(self.combinations(header.digests.iter()));
        let mut guesses =
            VecDeque::from_iter(self.tips.iter().map(|it| self.under(it.iter().copied())));
        guesses.extend(digests.map(|it| self.listed_by(&it)));
        // Without the digests, we know only that they listed the start of each lane. So we begin with all
        // the parcels, and drop last ones from any guess that gives too many entries.
        guesses.push_back(self.parcels.keys().copied().collect());
        let (most, mut tried) = (guesses.len() + MOST_TRIMMED, BTreeSet::new());
        while let Some(guess) = guesses.pop_front().filter(|_| tried.len() < most) {
            if !tried.insert(guess.clone()) {
                continue;
            }
            let parcels = Vec::from_iter(guess.iter().map(|it| self.parcels[it].clone()));
            let (claims, mut has_too_many) =
                (SortedClaims::default().with(&parcels).and(&redeemed), false);
            for &first in &firsts {
                let is_listed = |claim: &Claim| earlier[first..].iter().any(|it| it.lists(claim));
                let contents = count(&claims, header.epoch, is_listed);
                let (results, entries) = (Paged::new(contents.results), contents.entries);
                if (results.commitment(), entries.commitment()) == (header.results, header.entries)
                {
                    return Some(FinalBatch {
                        signed: Arc::new(signed.clone()),
                        results,
                        entries,
                    });
                }
                has_too_many |= entries.commitment().count > header.entries.count;
            }
            if has_too_many && guesses.len() < most {
                let followed = BTreeSet::from_iter(parcels.iter().map(|it| it.header().previous));
                let lasts = guess.difference(&followed);
                guesses.extend(lasts.map(|last| &guess - &BTreeSet::from([*last])));
            }
        }
        None
    }

    /// The claims that this header's digests had redeemed. If an owner signed several, a pick says which counted.
    fn redeemed(
        &self,
        genesis: &Genesis,
        SignedHeader { header, .. }: &SignedHeader,
    ) -> Vec<Claim> {
        let mut chosen =
            BTreeMap::from_iter(self.digests.iter().map(|it| (it.1.digest.owner, *it.0)));
        let is_agreed = |pick: &&BTreeMap<_, _>| pick.keys().copied().eq(header.digests.iter());
        chosen.extend(self.picks.iter().find(is_agreed).into_iter().flatten());
        let digests = (header.digests.iter()).filter_map(|it| self.digests.get(chosen.get(&it)?));
        let committee = genesis.at(header.epoch).membership.committee();
        crate::owed::agreed(&Vec::from_iter(digests.cloned()), committee)
    }

    /// The ways to take one digest of each of these owners, of those that have any here.
    fn combinations(&self, owners: impl Iterator<Item = ValidatorId>) -> Vec<Vec<Hash>> {
        owners.fold(vec![Vec::new()], |so_far, owner| {
            let own = self.digests.iter().filter(|it| it.1.digest.owner == owner);
            let longer =
                own.flat_map(|(hash, _)| so_far.iter().map(|it| [it, &[*hash][..]].concat()));
            let longer = Vec::from_iter(longer.take(MOST_COMBINATIONS));
            if longer.is_empty() { so_far } else { longer }
        })
    }

    /// The parcels here that these digests list.
    fn listed_by(&self, digests: &[Hash]) -> BTreeSet<Hash> {
        let digests = digests.iter().filter_map(|it| self.digests.get(it));
        let tips = digests.flat_map(|it| it.digest.tips.iter().flatten());
        self.under(tips.map(|it| it.hash))
    }

    /// The parcels here that have these hashes, and all before them in their lanes.
    fn under(&self, tips: impl Iterator<Item = Hash>) -> BTreeSet<Hash> {
        let mut listed = BTreeSet::new();
        for mut next in tips {
            while let Some(parcel) = self.parcels.get(&next)
                && listed.insert(next)
            {
                next = parcel.header().previous;
            }
        }
        listed
    }
}

/// The hashes of those of a batch's parcels that no other follows. They name all the rest.
pub(crate) fn tips_of(parcels: &[Authentic]) -> Vec<Hash> {
    let followed = foldhash::HashSet::from_iter(parcels.iter().map(|it| it.header().previous));
    let hashes = parcels.iter().map(Authentic::hash);
    hashes.filter(|it| !followed.contains(it)).collect()
}
