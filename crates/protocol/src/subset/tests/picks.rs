//! What one of four validators does with picks and endorsements, the favourite being a liar.

use tidemark_types::{Epoch, Hash, ValidatorId, ValidatorSet};

use super::Founders;
use crate::Fault;
use crate::subset::{Ballot, Note, Pick, Subset, SubsetStep, Vote};

const LIAR: ValidatorId = ValidatorId(3);
const ORDER: [ValidatorId; 4] = [LIAR, ValidatorId(0), ValidatorId(1), ValidatorId(2)];

fn pick(digests: u8) -> Pick {
    Pick(
        (0..digests)
            .map(|owner| (ValidatorId(owner), Hash([owner; 32])))
            .collect(),
    )
}

fn showing(pick: Pick) -> Ballot {
    Ballot {
        picks: [(LIAR, pick)].into(),
        ..Ballot::default()
    }
}

/// A validator that holds the first three digests, after replaying `notes`.
fn start(founders: &Founders, id: u8, epoch: u64, notes: Vec<Note>) -> Subset {
    let mut subset = founders.subset(ValidatorId(id), Epoch(epoch));
    notes.into_iter().for_each(|note| subset.restore(note));
    subset.rank(&ORDER);
    pick(3)
        .0
        .into_iter()
        .for_each(|(owner, digest)| subset.offer(owner, digest));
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
    assert_eq!(
        subset.wanted(),
        [(Hash([3; 32]), ValidatorSet::of(LIAR))].into()
    );

    subset.offer(LIAR, Hash([3; 32]));
    assert_eq!(subset.step().ballot.unwrap().echoes[&LIAR], pick(4).hash());
}

#[test]
fn one_who_sees_a_quorum_endorse_may_sign_and_passes_on_the_proof_and_the_pick() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    subset.receive(LIAR, showing(pick(3))).unwrap();
    subset
        .receive(ValidatorId(1), endorsing(&founders, 1, 0))
        .unwrap();
    let SubsetStep {
        mut notes,
        ballot: echo,
        ..
    } = subset.step();
    assert_eq!(subset.outcome(), None);

    subset.receive(LIAR, endorsing(&founders, 3, 0)).unwrap();
    let step = subset.step();
    let outcome = subset.outcome().unwrap();
    assert_eq!(outcome.digests, pick(3).digests());

    let mut left_out = start(&founders, 2, 0, Vec::new());
    // The pick comes before the proof that makes it worth having.
    for ballot in [echo, step.ballot] {
        left_out.receive(ValidatorId(0), ballot.unwrap()).unwrap();
        let _ = left_out.step();
    }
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
        subset
            .receive(ValidatorId(id), endorsing(&founders, id, 0))
            .unwrap();
    }
    let _ = subset.step();
    assert_eq!(subset.outcome().unwrap().digests, pick(3).digests());
    assert_eq!(subset.repeat().unwrap().picks[&LIAR], pick(3));
}

#[test]
fn a_pick_that_was_kept_from_us_is_echoed_once_someone_honest_has_echoed_it() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    let mut echoes_after = |id| {
        subset
            .receive(ValidatorId(id), endorsing(&founders, id, 0))
            .unwrap();
        subset
            .step()
            .ballot
            .is_some_and(|ballot| ballot.echoes.contains_key(&LIAR))
    };
    assert_eq!([echoes_after(1), echoes_after(2)], [false, true]);
}

#[test]
fn the_likely_outcome_is_the_favourites_pick_once_it_is_held() {
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    subset.receive(LIAR, showing(pick(4))).unwrap();
    let _ = subset.step();
    assert_eq!(subset.likely_outcome(), None);

    subset.offer(LIAR, Hash([3; 32]));
    let _ = subset.step();
    assert_eq!(subset.likely_outcome().unwrap().digests, pick(4).digests());
    assert_eq!(subset.outcome(), None);
}

#[test]
fn the_likely_outcome_passes_over_a_favourite_only_once_it_is_not_awaited() {
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    subset.wait_for(ValidatorSet::of(LIAR));
    let _ = subset.step();
    assert_eq!(subset.likely_outcome(), None);

    subset.wait_for(ValidatorSet::EMPTY);
    let likely = subset.likely_outcome().unwrap();
    assert_eq!(likely.digests, pick(3).digests());
    assert_eq!(likely.skipped, ValidatorSet::of(LIAR));
}

#[test]
fn no_vote_is_cast_against_a_pick_while_it_is_awaited() {
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    subset.wait_for(ValidatorSet::of(LIAR));
    let rivals = [1, 2].map(ValidatorId);
    let readies = rivals.map(|owner| (owner, pick(3).hash())).into();
    let mut ballot = Ballot {
        readies,
        ..Ballot::default()
    };
    ballot.cast(rivals[0], Vote::Done(true));
    rivals
        .iter()
        .for_each(|from| subset.receive(*from, ballot.clone()).unwrap());
    let opposes = |subset: &mut Subset| {
        let Ballot { nevers, votes, .. } = subset.step().ballot.unwrap();
        [
            nevers,
            votes.get(&Vote::Aux(0, false)).copied().unwrap_or_default(),
        ]
        .map(|against| against.contains(LIAR))
    };
    assert_eq!(opposes(&mut subset), [false; 2]);

    subset.wait_for(ValidatorSet::EMPTY);
    assert_eq!(opposes(&mut subset), [true; 2]);
}

#[test]
fn agreements_behind_the_winner_are_left_only_once_a_quorum_is_done_with_it() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    let mut answers = |subject: ValidatorId, vote| {
        let ballot = Ballot {
            votes: [(vote, ValidatorSet::of(subject))].into(),
            ..Ballot::default()
        };
        for id in [1, 2, 3] {
            subset
                .receive(ValidatorId(id), endorsing(&founders, id, 0))
                .unwrap();
            subset.receive(ValidatorId(id), ballot.clone()).unwrap();
        }
        let votes = subset.step().ballot.unwrap_or_default().votes;
        votes
            .get(&Vote::Done(true))
            .is_some_and(|subjects| subjects.contains(subject))
    };
    assert!(answers(LIAR, Vote::Aux(0, true)));
    assert!(answers(ORDER[2], Vote::Done(true)));
    assert!(!answers(ORDER[3], Vote::Done(true)));
}

/// Each of the two then votes 0 on the other's pick. The third has decided nothing, and the liar
/// falls silent, so nothing ends unless the third counts those votes.
#[test]
fn two_who_are_led_to_decide_for_different_picks_do_not_strand_the_third() {
    let founders = Founders::new(4);
    let mut subsets = [0, 1, 2].map(|id| start(&founders, id, 0, Vec::new()));
    let mut exchange = |hears_of: [u128; 3], with_liar: bool| {
        for to in (0..3).cycle().take(60) {
            let subjects = ValidatorSet(hears_of[to]);
            for from in (0..3).filter(|from| *from != to) {
                let ballot = about(subjects, subsets[from].repeat().unwrap_or_default());
                subsets[to]
                    .receive(ValidatorId(from as u8), ballot)
                    .unwrap();
            }
            if with_liar {
                let echoes = subjects
                    .iter()
                    .map(|owner| (owner, pick(3).hash()))
                    .collect();
                let mut ballot = Ballot {
                    readies: Clone::clone(&echoes),
                    echoes,
                    ..Ballot::default()
                };
                ballot
                    .votes
                    .extend((to < 2).then_some((Vote::Aux(0, true), subjects)));
                subsets[to].receive(LIAR, ballot).unwrap();
            }
            let _ = subsets[to].step();
        }
        subsets.each_ref().map(|subset| {
            (
                subset.those(|it| it.agreement.decision() == Some(true)).0,
                subset.outcome(),
            )
        })
    };
    assert_eq!(
        exchange([0b01, 0b10, 0b11], true),
        [(0b01, None), (0b10, None), (0, None)]
    );
    let [a, b, c] = exchange([0b1111; 3], false).map(|(_, outcome)| outcome.unwrap());
    assert!(a == b && b == c);
}

/// The part of a ballot that concerns these validators' picks.
fn about(subjects: ValidatorSet, mut ballot: Ballot) -> Ballot {
    ballot.picks.retain(|owner, _| subjects.contains(*owner));
    ballot.echoes.retain(|owner, _| subjects.contains(*owner));
    ballot.readies.retain(|owner, _| subjects.contains(*owner));
    ballot
        .votes
        .values_mut()
        .for_each(|all| *all = *all & subjects);
    ballot
}

#[test]
fn an_endorsement_by_another_or_for_another_epoch_is_a_fault() {
    let founders = Founders::new(4);
    let mut subset = start(&founders, 0, 0, Vec::new());
    assert_eq!(
        subset.receive(LIAR, endorsing(&founders, 1, 0)),
        Err(Fault::BadEndorsement)
    );
    assert_eq!(
        subset.receive(LIAR, endorsing(&founders, 3, 1)),
        Err(Fault::BadEndorsement)
    );

    let mut later = start(&founders, 0, 1, Vec::new());
    for id in 1..4 {
        later
            .receive(ValidatorId(id), endorsing(&founders, id, 1))
            .unwrap();
    }
    let replay = Ballot {
        endorsed: later.step().ballot.unwrap().endorsed,
        ..Ballot::default()
    };
    assert_eq!(subset.receive(LIAR, replay), Err(Fault::BadEndorsement));
}

#[test]
fn a_ballot_that_is_malformed_or_goes_against_an_earlier_one_is_a_fault() {
    let mut subset = start(&Founders::new(4), 0, 0, Vec::new());
    let echo = |owner, hash| Ballot {
        echoes: [(owner, hash)].into(),
        ..Ballot::default()
    };
    let never = |nevers| Ballot {
        nevers,
        ..Ballot::default()
    };
    assert_eq!(subset.receive(LIAR, echo(LIAR, Hash::ZERO)), Ok(()));
    assert_eq!(subset.receive(LIAR, echo(LIAR, Hash::ZERO)), Ok(()));
    for ballot in [echo(LIAR, Hash([1; 32])), never(ValidatorSet::of(LIAR))] {
        assert_eq!(
            subset.receive(LIAR, ballot),
            Err(Fault::ContradictoryBallot)
        );
    }

    let strangers = ValidatorSet(u128::MAX);
    let votes = Ballot {
        votes: [(Vote::Done(true), strangers)].into(),
        ..Ballot::default()
    };
    let stranger = echo(ValidatorId(4), Hash::ZERO);
    for ballot in [
        votes,
        never(strangers),
        stranger,
        showing(pick(2)),
        showing(pick(5)),
    ] {
        assert_eq!(subset.receive(LIAR, ballot), Err(Fault::MalformedBallot));
    }
    assert_eq!(
        subset.receive(ValidatorId(4), Ballot::default()),
        Err(Fault::MalformedBallot)
    );
}
