use tidemark_types::{Claim, decode, encode};

use super::*;
use crate::fixtures::{Network, claim};
use crate::owed::agreed;
use crate::{Digest, SignedDigest};

fn naming(network: &Network, redeemed: &[Claim]) -> Arc<SignedDigest> {
    let digest = Digest {
        epoch: Epoch(9),
        owner: ValidatorId(0),
        tips: vec![None; 4],
        clock: Epoch(9),
        hint: Default::default(),
        evidence: Vec::new(),
        proposal: None,
        handover: None,
        redeemed: redeemed.into(),
        cause: None,
        width: None,
    };
    assert_eq!(decode(&encode(&digest)), Ok(digest.clone()));
    Arc::new(digest.sign(&network.genesis, &network.validators[0]))
}

#[test]
fn liars_alone_cannot_have_a_claim_redeemed_even_by_naming_it_twice() {
    let (network, first, second) = (Network::new(), claim(0, 0, 1), claim(0, 0, 2));
    let rescued = network.rescued_after(network.batches(1)[0].header());
    let digests = [&[first, second][..], &[second], &[]].map(|it| naming(&network, it));
    assert!(digests.iter().all(|it| it.is_genuine(&rescued)));
    assert!(!digests[0].is_genuine(&network.genesis));
    assert_eq!(agreed(&digests, network.genesis.committee()), [second]);
    assert!(!naming(&network, &[first, first]).is_genuine(&rescued));
}

#[test]
fn a_digest_names_nothing_if_a_batch_is_neither_searched_nor_read_by_its_reduction() {
    let genesis = Network::new().genesis;
    let owed = Owed {
        claims: vec![claim(0, 0, 1)],
        searched_before: Epoch(9),
    };
    let last = Epoch(9).plus(genesis.limits().late_window);
    assert_eq!(owed.for_digest(&genesis, last), owed.claims);
    assert_eq!(owed.for_digest(&genesis, last.next()), []);
}

#[test]
fn a_kept_parcel_outlasts_pruning_which_goes_on_although_nobody_redeems_it() {
    let network = Network::new();
    let genesis = network.rescued_after(network.batches(1)[0].header());
    let parcel = network.parcel(None, &[claim(0, 1, 1)]);
    let parcel = network.edit(&parcel, |it| it.signed.header.epoch = Epoch(1));
    let wal = vec![Record::Parcel(parcel.shared())];
    let mut redeemer = Redeemer::new(&genesis, &wal);
    let prunings = (1..100).filter_map(|it| redeemer.before_pruning(Epoch(it)));
    assert_eq!(Vec::from_iter(prunings), vec![wal; 3]);
}
