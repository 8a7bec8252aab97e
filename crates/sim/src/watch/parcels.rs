//! A second implementation of a lane's rules, so that a bug in the protocol's own shows up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_types::{
    Checks, Epoch, Genesis, Hash, Height, Parcel, Registry, SubmitterId, ValidatorId, ValidatorSet,
    bundles,
};

/// Every parcel that an honest validator has stored.
#[derive(Default)]
pub(super) struct Parcels {
    by_hash: BTreeMap<Hash, Arc<Parcel>>,
    /// The hashes of those in each place: more than one, if the lane forked.
    by_place: BTreeMap<(Epoch, ValidatorId, Height), BTreeSet<Hash>>,
}

impl Parcels {
    /// A parcel and those before it, last first.
    pub fn chain(&self, end: Hash) -> impl Iterator<Item = &Parcel> {
        let parent = |child: &&Arc<Parcel>| self.by_hash.get(&child.header().previous);
        std::iter::successors(self.by_hash.get(&end), parent).map(AsRef::as_ref)
    }

    /// The parcels of these lanes that hold a forged submission, or follow one that does.
    pub fn forged(
        &self,
        genesis: &Genesis,
        registries: &BTreeMap<Epoch, Arc<Registry>>,
        lanes: ValidatorSet,
    ) -> BTreeSet<Hash> {
        let mut forged = BTreeSet::new();
        let places = self
            .by_place
            .iter()
            .filter(|((_, lane, _), _)| lanes.contains(*lane));
        for hash in places.flat_map(|(_, hashes)| hashes) {
            let (parcel, mut checks) = (&self.by_hash[hash], Checks::new(genesis));
            let registry = registries
                .get(&parcel.header().epoch)
                .unwrap_or(genesis.registry());
            let are_known = bundles(&parcel.submissions.to_vec())
                .all(|it| it.check(registry, &mut checks).is_ok());
            if forged.contains(&parcel.header().previous) || !are_known || !checks.all_pass() {
                forged.insert(*hash);
            }
        }
        forged
    }

    pub fn is_forked(&self, epoch: Epoch, lane: ValidatorId, height: Height) -> bool {
        self.by_place
            .get(&(epoch, lane, height))
            .is_some_and(|hashes| hashes.len() > 1)
    }

    /// Takes a parcel in without judging it, and says whether it is new.
    pub fn keep(&mut self, parcel: &Arc<Parcel>) -> bool {
        let (header, hash) = (parcel.header(), parcel.header().hash());
        self.by_place
            .entry((header.epoch, header.lane, header.height))
            .or_default()
            .insert(hash);
        self.by_hash
            .insert(hash, parcel.clone())
            .is_none_or(|known| known != *parcel)
    }

    /// Adds a parcel, and names a rule that it breaks. Signatures are left to the audit.
    pub fn add(
        &mut self,
        genesis: &Genesis,
        parcel: &Arc<Parcel>,
        barred: bool,
    ) -> Option<&'static str> {
        let (header, limits) = (parcel.header(), genesis.limits());
        if !self.keep(parcel) {
            return None;
        }
        let chain: Vec<_> = self.chain(header.hash()).collect();
        let shown = chain
            .iter()
            .filter_map(|later| Some(later.shown.as_ref()?.parcel));
        let shown: BTreeSet<_> = shown.collect();
        let is_shown = |earlier: &Parcel| shown.contains(&earlier.header().hash());
        let lead = &chain[..chain
            .iter()
            .take_while(|earlier| !is_shown(earlier))
            .count()];
        let size = |parcels: &[&Parcel]| parcels.iter().map(|p| p.header().count).sum::<u32>();
        let claims = || {
            chain
                .iter()
                .flat_map(|parcel| parcel.submissions.iter())
                .map(|s| s.claim)
        };
        let mut used = BTreeMap::<SubmitterId, u32>::new();
        claims().for_each(|claim| *used.entry(claim.submitter).or_default() += 1);
        let (quorum, faults) = (genesis.committee().quorum(), genesis.committee().faults());

        let always = [
            (parcel.matches_header(), "it must match its header"),
            (
                chain.len() == header.height.index() + 1,
                "its ancestors must be stored first",
            ),
            (
                chain[1..].iter().all(|p| !p.header().closes),
                "nothing may follow a close",
            ),
            (
                parcel.shown.iter().all(|s| s.acks.signers.len() >= quorum),
                "it must show a quorum",
            ),
            (
                parcel.shown.iter().all(|s| s.acks.checkers.len() > faults),
                "f + 1 must have checked what it shows",
            ),
        ];
        let unless_an_empty_close = [
            (!barred, "a barred lane carries nothing"),
            (
                header.count <= limits.parcel_submissions,
                "parcel_submissions",
            ),
            (chain.len() as u32 <= limits.lane_parcels, "lane_parcels"),
            (size(&chain) <= limits.lane_submissions, "lane_submissions"),
            (lead.len() as u32 <= limits.lead_parcels, "lead_parcels"),
            (size(lead) <= limits.lead_submissions, "lead_submissions"),
            (
                used.values().all(|used| *used <= limits.submitter_quota),
                "the quota",
            ),
            (
                claims().all(|claim| claim.window(genesis).contains(&header.epoch)),
                "late_window",
            ),
        ];
        let exempt = header.closes && header.count == 0;
        let mut rules = always
            .into_iter()
            .chain(unless_an_empty_close.into_iter().filter(|_| !exempt));
        rules.find(|(holds, _)| !holds).map(|(_, rule)| rule)
    }
}
