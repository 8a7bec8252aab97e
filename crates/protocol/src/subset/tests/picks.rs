//! What one of four validators does with picks and endorsements, the favourite being a liar.

use tidemark_types::{Epoch, Hash, ValidatorId, ValidatorSet};

use super::Founders;
use crate::Fault;
use crate::subset::{Ballot, Note, Pick, Subset, Vote};

const LIAR: ValidatorId = ValidatorId(3);
const ORDER: [ValidatorId; 4] = [LIAR, ValidatorId(0), ValidatorId(1), ValidatorId(2)];

fn pick(digests: u8) -> Pick {
    Pick((0..digests).map(|owner| (ValidatorId(owner), Hash([owner; 32]))).collect())
}

fn showing(pick: Pick) -> Ballot {
    Ballot { picks: [(LIAR, pick)].into(), ..Ballot::default() }
}

/// A validator that holds the first three digests, after replaying `notes`.
fn start(founders: &Founders, id: u8, epoch: u64, notes: Vec<Note>) -> Subset {
    let mut subset = founders.subset(ValidatorId(id), Epoch(epoch));
    notes.into_iter().for_each(|note| subset.restore(note));
    subset.rank(&ORDER);
    pick(3).0.into_iter().for_each(|(owner, digest)| subset.offer(owner, digest));
    subset
}

/// What validator `id` says when shown the favourite's pick.
fn endorsing(founders: &Founders, id: u8, epoch: u64) -> Ballot {
    let mut subset = start(founders, id, epoch, Vec::new());
    if ValidatorId(id) != LIAR {
        subset.receive(LIAR, showing(pick(3))).unwrap();
    }
    subset.step().ballot.unwrap()
}

#[test]
fn a_pick_is_echoed_only_once_all_its_digests_are_held() {
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    subset.receive(LIAR, showing(pick(4))).unwrap();
    assert!(!subset.step().ballot.unwrap().echoes.contains_key(&LIAR));
    assert_eq!(subset.wanted(), [(Hash([3; 32]), ValidatorSet::of(LIAR))].into());

    subset.offer(LIAR, Hash([3; 32]));
    assert_eq!(subset.step().ballot.unwrap().echoes[&LIAR], pick(4).hash());
}

#[test]
fn one_who_sees_a_quorum_endorse_may_sign_and_passes_on_the_proof_and_the_pick() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    subset.receive(LIAR, showing(pick(3))).unwrap();
    subset.receive(ValidatorId(1), endorsing(&founders, 1, 0)).unwrap();
    let mut notes = subset.step().notes;
    assert_eq!(subset.outcome(), None);

    subset.receive(LIAR, endorsing(&founders, 3, 0)).unwrap();
    let step = subset.step();
    let outcome = subset.outcome().unwrap();
    assert_eq!(outcome.digests, pick(3).digests());

    let mut left_out = start(&founders, 2, 0, Vec::new());
    left_out.receive(ValidatorId(0), step.ballot.unwrap()).unwrap();
    notes.extend(step.notes);
    for mut other in [left_out, start(&founders, 0, 0, notes)] {
        let _ = other.step();
        assert_eq!(other.outcome().as_ref(), Some(&outcome));
    }
}

#[test]
fn a_pick_echoed_before_a_restart_is_still_the_only_one_and_can_still_be_shown() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    subset.receive(LIAR, showing(pick(3))).unwrap();
    let mut subset = start(&founders, 0, 0, subset.step().notes);
    subset.offer(LIAR, Hash([3; 32]));
    subset.receive(LIAR, showing(pick(4))).unwrap();
    assert_eq!(subset.step().ballot, None);

    for id in [1, 2] {
        subset.receive(ValidatorId(id), endorsing(&founders, id, 0)).unwrap();
    }
    assert_eq!(subset.step().ballot.unwrap().picks[&LIAR], pick(3));
}

/// Otherwise liars can lead two validators to decide for different picks, and each to cast 0 against
/// the other's. A third, who has decided nothing and so counts no 0, then ends neither agreement.
#[test]
fn deciding_for_one_pick_is_no_reason_to_vote_against_another_until_a_quorum_has() {
    let (winner, peers) = (ValidatorId(1), [ValidatorId(1), LIAR]);
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    let mut votes_after = |vote| {
        let mut ballot = Ballot { readies: [(winner, pick(3).hash())].into(), ..Ballot::default() };
        ballot.cast(winner, vote);
        peers.iter().for_each(|peer| subset.receive(*peer, ballot.clone()).unwrap());
        subset.step().ballot.unwrap().votes
    };
    let votes = votes_after(Vote::Aux(0, true));
    assert!(votes.contains_key(&Vote::Done(true)) && !votes.contains_key(&Vote::Aux(0, false)));
    assert!(votes_after(Vote::Done(true))[&Vote::Aux(0, false)].contains(LIAR));
}

#[test]
fn an_endorsement_by_another_or_for_another_epoch_is_a_fault() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    assert_eq!(subset.receive(LIAR, endorsing(&founders, 1, 0)), Err(Fault::BadEndorsement));
    assert_eq!(subset.receive(LIAR, endorsing(&founders, 3, 1)), Err(Fault::BadEndorsement));

    let mut later = start(&founders, 0, 1, Vec::new());
    for id in 1..4 {
        later.receive(ValidatorId(id), endorsing(&founders, id, 1)).unwrap();
    }
    let replay = Ballot { endorsed: later.step().ballot.unwrap().endorsed, ..Ballot::default() };
    assert_eq!(subset.receive(LIAR, replay), Err(Fault::BadEndorsement));
}

#[test]
fn a_ballot_that_is_malformed_or_goes_against_an_earlier_one_is_a_fault() {
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    let echo = |owner, hash| Ballot { echoes: [(owner, hash)].into(), ..Ballot::default() };
    let never = |nevers| Ballot { nevers, ..Ballot::default() };
    assert_eq!(subset.receive(LIAR, echo(LIAR, Hash::ZERO)), Ok(()));
    assert_eq!(subset.receive(LIAR, echo(LIAR, Hash::ZERO)), Ok(()));
    for ballot in [echo(LIAR, Hash([1; 32])), never(ValidatorSet::of(LIAR))] {
        assert_eq!(subset.receive(LIAR, ballot), Err(Fault::ContradictoryBallot));
    }

    let strangers = ValidatorSet(u128::MAX);
    let votes = Ballot { votes: [(Vote::Done(true), strangers)].into(), ..Ballot::default() };
    let stranger = echo(ValidatorId(4), Hash::ZERO);
    for ballot in [votes, never(strangers), stranger, showing(pick(2)), showing(pick(5))] {
        assert_eq!(subset.receive(LIAR, ballot), Err(Fault::MalformedBallot));
    }
    assert_eq!(subset.receive(ValidatorId(4), Ballot::default()), Err(Fault::MalformedBallot));
}
