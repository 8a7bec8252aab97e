use std::ops::Range;

use tidemark_types::{Claim, Epoch, ProjectId, Registration, ValidatorId};

use super::*;
use crate::check::{self, Purpose, Task, Unchecked};
use crate::fixtures::{LIMITS, Network, claim};

fn claims(submitters: Range<u32>) -> Vec<Claim> {
    submitters.map(|submitter| claim(submitter, 0, 1)).collect()
}

/// A lane that holds one parcel for each range of submitters, and those parcels.
fn lane_of<const N: usize>(net: &Network, parcels: [Range<u32>; N]) -> (Lane, [Authentic; N]) {
    let (mut lane, mut last) = (Lane::new(LIMITS, false, Default::default()), None);
    let parcels = parcels.map(|submitters| {
        let parcel = net.parcel(last.as_ref(), &claims(submitters));
        lane.add(parcel.clone(), true).unwrap();
        last.insert(parcel).clone()
    });
    (lane, parcels)
}

#[test]
fn a_lane_stops_at_its_lead_in_parcels_until_it_shows_acks() {
    let net = Network::new();
    let (mut lane, [first, _, third]) = lane_of(&net, [0..1, 1..2, 2..3]);
    let fourth = net.parcel(Some(&third), &claims(3..4));
    assert_eq!(lane.add(fourth.clone(), true), Err(Breach::Room));
    assert_eq!(lane.add(net.showing(&fourth, &first), true), Ok(()));
}

#[test]
fn a_lane_stops_at_its_lead_in_submissions() {
    let net = Network::new();
    let (mut lane, [first]) = lane_of(&net, [0..4; 1]);
    assert_eq!(
        lane.add(net.parcel(Some(&first), &claims(4..7)), true),
        Err(Breach::Room)
    );
    assert_eq!(
        lane.add(net.parcel(Some(&first), &claims(4..6)), true),
        Ok(())
    );
}

#[test]
fn acks_for_the_other_side_of_a_fork_buy_no_lead() {
    let net = Network::new();
    let (mut lane, [acked]) = lane_of(&net, [0..1; 1]);
    let fork = net.parcel(None, &claims(1..2));
    lane.add(fork.clone(), true).unwrap();
    assert_eq!(
        lane.add(
            net.showing(&net.parcel(Some(&fork), &claims(2..3)), &acked),
            true
        ),
        Err(Breach::Shown)
    );
}

#[test]
fn a_fork_is_held_and_is_evidence_but_never_replaces_the_chain() {
    let net = Network::new();
    let (mut lane, [first, second]) = lane_of(&net, [0..1, 1..2]);
    let fork = net.parcel(Some(&first), &claims(2..3));
    assert_eq!(lane.fit(&fork), Fit::Forks);
    assert_eq!(
        lane.contradiction(&fork).unwrap().verify(&net.genesis),
        Ok(())
    );
    lane.add(fork.clone(), true).unwrap();
    lane.add(net.parcel(Some(&fork), &claims(3..4)), true)
        .unwrap();
    assert_eq!(lane.previous(), second.hash());
}

#[test]
fn a_submitters_quota_is_counted_along_each_chain_apart() {
    let net = Network::new();
    let (mut lane, [first, second]) = lane_of(&net, [0..1, 0..1]);
    assert_eq!(
        lane.add(net.parcel(Some(&second), &[claim(0, 0, 2)]), true),
        Err(Breach::Quota)
    );
    let fork = net.parcel(Some(&first), &[claim(0, 0, 2)]);
    assert_eq!(lane.add(fork.clone(), true), Ok(()));
    assert_eq!(
        lane.add(net.parcel(Some(&fork), &[claim(0, 0, 3)]), true),
        Err(Breach::Quota)
    );
}

#[test]
fn a_barred_lane_can_only_close_and_nothing_follows_a_close() {
    let net = Network::new();
    let mut lane = Lane::new(LIMITS, true, Default::default());
    assert_eq!(
        lane.add(net.parcel(None, &claims(0..1)), true),
        Err(Breach::Room)
    );
    let close = |after| {
        net.edit(&net.parcel(after, &[]), |parcel| {
            parcel.signed.header.closes = true
        })
    };
    let closed = close(None);
    assert_eq!(lane.add(closed.clone(), true), Ok(()));
    assert_eq!(
        lane.add(close(Some(&closed)), true),
        Err(Breach::AfterClose)
    );
}

#[test]
fn a_certificate_makes_unchecked_parcels_valid_and_a_fork_is_only_as_valid_as_its_root() {
    let (net, mut lane) = (Network::new(), Lane::new(LIMITS, false, Default::default()));
    let first = net.parcel(None, &claims(0..1));
    let second = net.parcel(Some(&first), &claims(1..2));
    let fork = net.parcel(Some(&first), &claims(2..3));
    let tip = |parcel: &Authentic| Tip {
        height: parcel.header().height,
        hash: parcel.hash(),
    };
    lane.add(first.clone(), false).unwrap();
    lane.add(second.clone(), false).unwrap();
    lane.add(fork.clone(), true).unwrap();
    lane.accept(Height(0), u64::MAX);
    assert!(!lane.holds(tip(&first)) && !lane.holds(tip(&fork)));

    lane.add(
        net.showing(&net.parcel(Some(&second), &claims(3..4)), &first),
        true,
    )
    .unwrap();
    assert!(lane.holds(tip(&first)) && lane.holds(tip(&fork)) && !lane.holds(tip(&second)));
}

#[test]
fn a_fork_is_held_back_by_the_same_allowance_as_the_chain() {
    let net = Network::new();
    let (mut lane, _) = lane_of(&net, [0..1; 1]);
    let fork = net.parcel(None, &claims(1..5));
    let tip = Tip {
        height: Height(0),
        hash: fork.hash(),
    };
    lane.add(fork, true).unwrap();
    lane.accept(Height(0), 3 * bundle_bytes(1));
    assert!(!lane.holds(tip));
    lane.accept(Height(0), 4 * bundle_bytes(1));
    assert!(lane.holds(tip));
}

#[test]
fn a_tail_that_is_held_back_is_accepted_once_a_certificate_shortens_it() {
    let net = Network::new();
    let (mut lane, [first, second]) = lane_of(&net, [0..2, 2..4]);
    lane.accept(Height(0), 3 * bundle_bytes(1));
    assert_eq!(lane.valid_height(), Height(1));
    lane.add(
        net.showing(&net.parcel(Some(&second), &claims(4..5)), &first),
        true,
    )
    .unwrap();
    lane.accept(Height(0), 3 * bundle_bytes(1));
    assert_eq!(lane.valid_height(), Height(3));
}

#[test]
fn one_bad_parcel_spoils_no_other_in_its_batch() {
    let net = Network::new();
    let good = net.parcel(None, &claims(0..3));
    let forged = net.edit(&good, |parcel| {
        parcel.submissions.edit(|it| it[1].claim.hash.0[0] ^= 1);
        parcel.signed.header.root = parcel.tree().root();
    });
    let bad = [
        forged,
        net.edit(&good, |parcel| parcel.submissions.edit(|it| it.swap(0, 1))),
        net.edit(&good, |parcel| parcel.signed.header.epoch = Epoch(3)),
        net.parcel(None, &[claim(0, 1, 1)]),
        net.parcel(
            None,
            &[Claim {
                project: ProjectId(2),
                ..claim(0, 0, 1)
            }],
        ),
        net.showing(&net.parcel(Some(&good), &claims(3..4)), &good),
    ];
    for bad in bad {
        let deliver = |parcel: &Authentic| Task {
            from: ValidatorId(0),
            epoch: Epoch(0),
            purpose: Purpose::Push { in_full: true },
            parcels: vec![Unchecked {
                registry: net.genesis.registry().clone(),
                parcel: parcel.shared(),
                signatures: (0..parcel.submissions.len() as u32).collect(),
            }],
        };
        let checked = check::run(&net.genesis, vec![deliver(&bad), deliver(&good)]);
        assert!(
            checked[0].passed.is_none() && checked[1].passed.is_some(),
            "{:?}",
            *bad
        );
    }
}

#[test]
fn a_lane_carries_four_submissions_of_a_submitter_with_one_assignment_and_more_of_one_with_none() {
    let net = Network::new();
    let (submitter, mut registry) = (SubmitterId(0), Registry::clone(net.genesis.registry()));
    let key = registry.key(submitter).copied();
    registry
        .put_submitter(Registration {
            submitter,
            key,
            projects: [ProjectId(0)].into(),
        })
        .unwrap();
    let registry = Arc::new(registry);
    let add = |submitter, count| {
        let claims: Vec<_> = (0..count).map(|hash| claim(submitter, 0, hash)).collect();
        Lane::new(Limits::for_submitters(0), false, registry.clone())
            .add(net.parcel(None, &claims), true)
    };
    assert_eq!(
        [add(0, 4), add(0, 5), add(1, 5)],
        [Ok(()), Err(Breach::Quota), Ok(())]
    );
}
