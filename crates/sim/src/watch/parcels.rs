//! The rules of a lane, stated afresh, so that a slip in the protocol's own shows up.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Genesis, Hash, Parcel};

/// Every parcel that an honest validator has stored.
#[derive(Default)]
pub(super) struct Parcels(BTreeMap<Hash, Arc<Parcel>>);

impl Parcels {
    /// A parcel and those before it, last first.
    pub fn chain(&self, end: Hash) -> impl Iterator<Item = &Parcel> {
        let parent = |child: &&Arc<Parcel>| self.0.get(&child.header().previous);
        std::iter::successors(self.0.get(&end), parent).map(AsRef::as_ref)
    }

    /// Adds a parcel, and names a rule that it breaks. Signatures are left to the audit.
    pub fn add(
        &mut self,
        genesis: &Genesis,
        parcel: &Arc<Parcel>,
        barred: bool,
    ) -> Option<&'static str> {
        let (header, limits) = (parcel.header(), genesis.limits());
        if self.0.insert(header.hash(), parcel.clone()).is_some_and(|known| known == *parcel) {
            return None;
        }
        let chain: Vec<_> = self.chain(header.hash()).collect();
        let is_shown = |earlier: &Parcel| {
            let mut shown = chain.iter().filter_map(|later| later.shown.as_ref());
            shown.any(|shown| shown.parcel == earlier.header().hash())
        };
        let lead = &chain[..chain.iter().take_while(|earlier| !is_shown(earlier)).count()];
        let size = |parcels: &[&Parcel]| parcels.iter().map(|p| p.header().count).sum::<u32>();
        let claims = || chain.iter().flat_map(|parcel| &parcel.submissions).map(|s| s.claim);
        let used = |submitter| claims().filter(|claim| claim.submitter == submitter).count() as u32;
        let quorum = genesis.committee().quorum();

        let always = [
            (parcel.matches_header(), "it must match its header"),
            (chain.len() == header.height.index() + 1, "its ancestors must be stored first"),
            (chain[1..].iter().all(|p| !p.header().closes), "nothing may follow a close"),
            (parcel.shown.iter().all(|s| s.acks.signers.len() >= quorum), "it must show a quorum"),
        ];
        let unless_an_empty_close = [
            (!barred, "a barred lane carries nothing"),
            (header.count <= limits.parcel_submissions, "parcel_submissions"),
            (chain.len() as u32 <= limits.lane_parcels, "lane_parcels"),
            (size(&chain) <= limits.lane_submissions, "lane_submissions"),
            (lead.len() as u32 <= limits.lead_parcels, "lead_parcels"),
            (size(lead) <= limits.lead_submissions, "lead_submissions"),
            (claims().all(|claim| used(claim.submitter) <= limits.submitter_quota), "the quota"),
            (claims().all(|claim| claim.window(genesis).contains(&header.epoch)), "late_window"),
        ];
        let exempt = header.closes && header.count == 0;
        let mut rules =
            always.into_iter().chain(unless_an_empty_close.into_iter().filter(|_| !exempt));
        rules.find(|(holds, _)| !holds).map(|(_, rule)| rule)
    }
}
