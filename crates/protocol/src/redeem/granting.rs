//! Checks a petition's receipts and bundles.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use tidemark_types::api::RedeemRequest;
use tidemark_types::{AmendmentLog, Claim, Editions, Epoch, Genesis, Registry, bundles};

use super::Listings;
use crate::Petition;

/// A genuine claim, and how many of its submitter's claims for that epoch may be redeemed before it is
/// turned down. Without that limit, a liar with a submitter's key could make the listings grow for ever.
pub(super) type Granted = (Claim, usize);

/// The registries of the reopened epochs, by the number of their edition. A key that has been replaced
/// since was still good for the votes that it had signed by then. An epoch that a lost batch opened has the
/// last registry that the rescue kept.
#[derive(Default)]
pub(super) struct OldRegistries(BTreeMap<u64, Arc<Registry>>);

impl OldRegistries {
    fn of(&mut self, genesis: &Genesis, log: &AmendmentLog, epoch: Epoch) -> Option<&Registry> {
        let reopened = (genesis.redeemable_restarts()).flat_map(|it| &it.schedule.open);
        let terms = (reopened.filter(|it| it.epoch <= epoch)).max_by_key(|it| it.epoch)?;
        let (founding, registry) = (&genesis.eras()[0].membership, terms.editions.registry);
        Some(match self.0.entry(registry.number) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let from = founding.editions();
                let path = log.path(from, Editions { registry, ..from }).ok()?;
                place.insert(founding.after(&path).registry().clone())
            }
        })
    }
}

/// A petition's genuine claims, in order. Forged bundles are left out, since an honest disk stores parcels
/// unchecked. Returns `None` if no honest validator made it, or if we cannot judge it yet.
pub(super) fn grant(
    petition: &Petition,
    genesis: &Genesis,
    (log, listings): (&AmendmentLog, &Listings),
    registries: &mut OldRegistries,
) -> Option<Vec<Granted>> {
    if petition.receipts.len() > RedeemRequest::MOST
        || petition.submissions() > Petition::most_submissions(genesis)
    {
        return None;
    }
    RedeemRequest::of(&petition.receipts).verify(genesis).ok()?;
    let mut granted = Vec::new();
    for receipt in &petition.receipts {
        // A number that a lost amendment gave out may since have gone to another.
        let (claim, epoch) = (*receipt.claim(), receipt.deadline());
        let has_its_numbers = |it: &Registry| {
            it.submitter(claim.submitter).is_some() && it.project(claim.project).is_some()
        };
        if genesis.redeems_receipts_of(epoch)
            || has_its_numbers(registries.of(genesis, log, epoch)?)
        {
            granted.push((claim, usize::MAX));
        }
    }
    for (epoch, submissions) in &petition.bundles {
        // Any other epoch may have had a later registry, which has revoked the key.
        if !listings.is_given_up(genesis, *epoch)? {
            continue;
        }
        let (registry, era) = (
            registries.of(genesis, log, *epoch)?,
            genesis.lanes_of(*epoch),
        );
        for bundle in bundles(submissions) {
            // A lost amendment may have allowed some of its claims. The others are still good.
            let allowed =
                (bundle.iter().map(|it| it.claim)).filter(|it| registry.signer(it).is_ok());
            if bundle[0].claim.window(era).contains(epoch)
                && (registry.key(bundle.submitter())).is_some_and(|key| bundle.verify(era, key))
            {
                let in_a_lane = registry.allowance(bundle.submitter(), era.limits());
                let most = in_a_lane as usize * era.committee().size();
                granted.extend(allowed.map(|it| (it, most)));
            }
        }
    }
    Some(granted)
}
