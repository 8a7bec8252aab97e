//! Which signs of strain make an epoch troubled.

use tidemark_protocol::Sign;
use tidemark_types::Cause::Strained;
use tidemark_types::{Cause, Hash, Listing};

use crate::mesh::{BAD, GOOD, Mesh};
use crate::outages::EPOCH_MS;

const WITHHELD: (Option<Cause>, Option<Hash>) = (Some(Strained), None);
const PUBLISHED: (Option<Cause>, Option<Hash>) = (None, Some(BAD));

/// Two keys of eight vote in epoch 1. Each of these validators shows the sign so many hundredths into it.
fn outcome(mut mesh: Mesh, sign: Sign, when: &[(usize, u64)]) -> (Option<Cause>, Option<Hash>) {
    mesh.run_to(1, 0);
    let votes = [0, 1].map(|key| mesh.vote_for(BAD, 0, key, 1));
    for &(host, percent) in when {
        mesh.run_to(1, percent);
        mesh.show_strain(host, sign);
    }
    mesh.run_to(3, 50);
    assert_eq!(mesh.outcome(2).0, None, "the next epoch is calm");
    assert_eq!(
        votes.map(|it| mesh.listing(it)),
        [Some((1, Listing::Counted)); 2]
    );
    mesh.outcome(1)
}

fn four() -> Mesh {
    Mesh::new(4, EPOCH_MS)
}

#[test]
fn strain_at_more_than_f_validators_withholds_a_close_result() {
    for sign in [Sign::Full, Sign::Handshake] {
        assert_eq!(outcome(four(), sign, &[(1, 80)]), PUBLISHED);
        assert_eq!(outcome(four(), sign, &[(1, 80), (2, 90)]), WITHHELD);
        let mut three = four();
        three.stop([3]);
        assert_eq!(outcome(three, sign, &[(1, 80)]), WITHHELD);
    }
}

#[test]
fn before_the_last_call_only_refusals_count_and_only_if_they_come_together() {
    assert_eq!(outcome(four(), Sign::Full, &[(1, 20), (2, 25)]), WITHHELD);
    assert_eq!(outcome(four(), Sign::Full, &[(1, 20), (2, 50)]), PUBLISHED);
    assert_eq!(outcome(four(), Sign::Queue, &[(1, 20), (2, 25)]), PUBLISHED);
}

#[test]
fn the_rush_around_a_cutoff_troubles_neither_epoch() {
    let rush = [(1, 97), (2, 97), (1, 102), (2, 102)];
    assert_eq!(outcome(four(), Sign::Full, &rush), PUBLISHED);
}

/// Six keys of eight agree. In epoch 2 their proxies drop those six votes, so no validator sees a sign.
// Open bug: journal/signs-of-strain.md#open
#[test]
#[should_panic(expected = "a minority's hash was published")]
fn an_overload_that_is_only_at_proxies_gives_no_wrong_result() {
    let mut mesh = four();
    for (epoch, let_through) in [(1, 8), (2, 2)] {
        mesh.run_to(epoch, 10);
        for key in 0..let_through {
            let hash = if key < 2 { BAD } else { GOOD };
            mesh.vote_for(hash, key as usize % 4, key, epoch);
        }
    }
    mesh.run_to(3, 50);
    assert_eq!(mesh.outcome(1), (None, Some(GOOD)));
    let is_wrong = mesh.outcome(2).1 == Some(BAD);
    assert!(!is_wrong, "a minority's hash was published");
}
