use tidemark_types::{Edition, Hash};

use super::*;

const START: Editions = Editions {
    committee: Edition {
        number: 0,
        hash: Hash::ZERO,
    },
    registry: Edition {
        number: 0,
        hash: Hash::ZERO,
    },
};

fn proposal(from: Editions, kind: AmendmentKind, hash: u8) -> Proposal {
    let next = Edition {
        number: from.of(kind).number + 1,
        hash: Hash([hash; 32]),
    };
    Proposal {
        from,
        to: from.with(kind, next),
    }
}

/// What a batch of a mesh of 25 adopts, given how many digests make each proposal.
fn adopt(votes: &[(usize, Proposal)]) -> Editions {
    let proposals = votes
        .iter()
        .flat_map(|&(count, proposal)| vec![proposal; count]);
    adopted(Committee::new(25).unwrap(), START, proposals)
}

#[test]
fn a_proposal_needs_one_more_digest_than_the_liars_have() {
    let (first, rival) = (
        proposal(START, AmendmentKind::Registry, 1),
        proposal(START, AmendmentKind::Registry, 2),
    );
    assert_eq!(adopt(&[(8, first), (8, rival)]), START);
    assert_eq!(adopt(&[(9, first), (8, rival)]), first.to);
}

#[test]
fn a_proposal_that_was_judged_against_another_membership_is_ignored() {
    let elsewhere = proposal(START, AmendmentKind::Committee, 1).to;
    assert_eq!(
        adopt(&[(17, proposal(elsewhere, AmendmentKind::Registry, 2))]),
        START
    );
}

#[test]
fn the_committees_amendment_goes_before_the_registrars() {
    let committee = proposal(START, AmendmentKind::Committee, 1);
    assert_eq!(
        adopt(&[
            (16, proposal(START, AmendmentKind::Registry, 9)),
            (9, committee)
        ]),
        committee.to
    );
}
