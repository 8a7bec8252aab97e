//! Tests that faulty validators cannot make a subset's messages, records or work grow without
//! limit.

use std::collections::{BTreeMap, VecDeque};

use tidemark_types::{Committee, Domain, Epoch, Hash, Quorum, ValidatorId, ValidatorSet, encode};

use super::Founders;
use crate::subset::ballot::{MOST_PICKS, ROUNDS};
use crate::subset::{Ballot, Endorsed, Endorsement, Note, Pick, Round, Subset, View, Vote};
use crate::{Fault, Mark};

/// With one honest validator down, the liars return every vote but DONE to the others. So each
/// agreement is decided, and none gathers the quorum of DONEs that would stop it.
struct Spin<'a> {
    founders: &'a Founders,
    epoch: Epoch,
    liars: ValidatorSet,
    honest: BTreeMap<ValidatorId, Subset>,
    marks: Vec<Mark>,
}

impl<'a> Spin<'a> {
    fn new(founders: &'a Founders, epoch: Epoch) -> Self {
        let committee = founders.genesis.committee();
        let liars = committee.members().skip(committee.quorum()).collect();
        let (honest, marks) = Default::default();
        let mut spin = Self {
            founders,
            epoch,
            liars,
            honest,
            marks,
        };
        committee
            .members()
            .take(committee.quorum() - 1)
            .for_each(|id| spin.start(id));
        spin
    }

    fn start(&mut self, id: ValidatorId) {
        let members = Vec::from_iter(self.founders.genesis.committee().members());
        let mut subset = self.founders.subset(id, self.epoch);
        subset.rank(&members);
        members
            .iter()
            .for_each(|owner| subset.offer(*owner, Hash([owner.0; 32])));
        self.honest.insert(id, subset);
    }

    fn reply(&self, liar: ValidatorId, heard: &Ballot) -> Ballot {
        let Ballot {
            echoes,
            nevers,
            readies,
            votes,
            ..
        } = heard.clone();
        let mut reply = Ballot {
            echoes,
            nevers,
            readies,
            ..Ballot::default()
        };
        for (vote, subjects) in votes {
            for subject in subjects.iter() {
                if let Vote::Conf(round, _) = vote {
                    let key = &self.founders.coins[liar.index()];
                    let share = key.share(self.epoch, subject, round);
                    reply.cast(subject, Vote::Coin(round, share));
                }
                if !matches!(vote, Vote::Done(_) | Vote::Coin(..)) {
                    reply.cast(subject, vote);
                }
            }
        }
        reply
    }

    /// Everyone repeats itself, and then ballots are delivered until nobody has more to say.
    fn settle(&mut self) {
        let repeats = self
            .honest
            .iter()
            .map(|(id, it)| (*id, it.repeat().unwrap_or_default()));
        let mut mail = VecDeque::from_iter(repeats);
        while let Some((from, ballot)) = mail.pop_front() {
            let replies = self
                .liars
                .iter()
                .map(|liar| (liar, self.reply(liar, &ballot)));
            let replies = Vec::from_iter(replies);
            for (id, subset) in &mut self.honest {
                if *id == from {
                    replies
                        .iter()
                        .for_each(|(liar, it)| subset.receive(*liar, it.clone()).unwrap());
                } else {
                    subset.receive(from, ballot.clone()).unwrap();
                }
                let step = subset.step();
                self.marks.extend(step.marks);
                mail.extend(step.ballot.map(|ballot| (*id, ballot)));
            }
        }
    }

    fn last_round(&self) -> Round {
        let votes = self
            .honest
            .values()
            .flat_map(|it| it.repeat().unwrap().votes.into_keys());
        votes.filter_map(Vote::round).max().unwrap()
    }
}

#[test]
fn liars_cannot_keep_a_decided_agreement_playing_rounds() {
    for (size, epochs) in [(4, 0..20), (7, 0..5), (25, 0..1)] {
        let founders = Founders::new(size);
        for epoch in epochs.map(Epoch) {
            let mut spin = Spin::new(&founders, epoch);
            spin.settle();
            // Nothing splits the votes here, so each value's second round is its last.
            assert!(
                spin.last_round() <= 4,
                "round {} of {epoch}",
                spin.last_round()
            );
            assert!(!spin.marks.contains(&Mark::RealCoin));

            // The liars leave and the missing validator returns. It needs the others' old votes.
            spin.liars = ValidatorSet::EMPTY;
            spin.start(ValidatorId(founders.genesis.committee().quorum() as u8 - 1));
            (0..6).for_each(|_| spin.settle());
            let outcomes = Vec::from_iter(spin.honest.values().map(Subset::outcome));
            assert!(outcomes.iter().all(|it| it.is_some() && *it == outcomes[0]));
        }
    }
}

#[test]
fn a_bad_coin_share_is_blamed_on_its_sender_once() {
    let (founders, round, both) = (Founders::new(4), 2, ValidatorSet(0b11));
    let mut subset = founders.subset(ValidatorId(0), Epoch(0));
    subset.restore(Note::Said(Box::new(casting(Vote::Bval(round, true), both))));
    let mut faults = Vec::new();
    for (peer, epoch) in [(3, Epoch(1)), (2, Epoch(0)), (1, Epoch(0))] {
        let votes = [
            Vote::Bval(round, true),
            Vote::Aux(round, true),
            Vote::Conf(round, View::Only(true)),
        ];
        let mut ballot = Ballot {
            votes: votes.map(|vote| (vote, both)).into(),
            ..Ballot::default()
        };
        for subject in both.iter() {
            ballot.cast(
                subject,
                Vote::Coin(round, founders.coins[peer].share(epoch, subject, round)),
            );
        }
        subset.receive(ValidatorId(peer as u8), ballot).unwrap();
        faults.extend(subset.step().faults);
    }
    assert_eq!(faults, [(ValidatorId(3), Fault::BadCoinShare)]);
    assert!(
        subset
            .repeat()
            .unwrap()
            .votes
            .keys()
            .any(|vote| vote.round() == Some(round + 1))
    );
}

/// A ballot with everything in it that is allowed, which is more than any one validator can say.
fn fullest_ballot(founders: &Founders) -> Ballot {
    let Founders { genesis, keys, .. } = founders;
    let (committee, owner, pick) = (genesis.committee(), ValidatorId(0), Hash::ZERO);
    let hashes = BTreeMap::from_iter(committee.members().map(|id| (id, pick)));
    let signatures = keys
        .iter()
        .map(|key| key.sign(genesis, Domain::Echo, &pick))
        .collect();
    let quorum = Quorum {
        signers: committee.everyone(),
        signatures,
    };
    let mut ballot = Ballot {
        picks: committee
            .members()
            .take(MOST_PICKS)
            .map(|id| (id, Pick(hashes.clone())))
            .collect(),
        echoes: hashes.clone(),
        nevers: committee.everyone(),
        readies: hashes,
        endorsement: Some(Endorsement::sign(genesis, &keys[0], Epoch(0), owner, pick)),
        endorsed: Some(Endorsed {
            owner,
            pick,
            quorum,
        }),
        votes: BTreeMap::new(),
    };
    for subject in committee.members() {
        for (round, value) in (0..=ROUNDS).flat_map(|round| [(round, false), (round, true)]) {
            for vote in [
                Vote::Bval(round, value),
                Vote::Aux(round, value),
                Vote::Conf(round, View::Only(value)),
                Vote::Conf(round, View::Both),
                Vote::Coin(round, [subject.0; 48]),
                Vote::Done(value),
            ] {
                if casting(vote, ValidatorSet::of(subject)).is_well_formed(committee) {
                    ballot.cast(subject, vote);
                }
            }
        }
    }
    ballot
}

fn casting(vote: Vote, subjects: ValidatorSet) -> Ballot {
    Ballot {
        votes: [(vote, subjects)].into(),
        ..Ballot::default()
    }
}

#[test]
fn the_fullest_ballot_and_its_note_fit_the_bound_which_is_half_a_mebibyte_at_most() {
    for size in [4, 25, 100] {
        let founders = Founders::new(size);
        let note = Note::Said(Box::new(fullest_ballot(&founders)));
        let (bytes, most) = (
            encode(&note).len(),
            Ballot::most_bytes(founders.genesis.committee()),
        );
        assert!(
            most * 9 / 10 < bytes && bytes <= most,
            "{bytes} bytes against {most}"
        );
    }
    assert!(Ballot::most_bytes(Committee::new(100).unwrap()) < 512 << 10);
}

#[test]
fn a_vote_that_no_honest_validator_casts_is_a_fault() {
    let mut subset = Founders::new(4).subset(ValidatorId(0), Epoch(0));
    let (one, two) = (ValidatorSet(0b1), ValidatorSet(0b11));
    for ballot in [
        casting(Vote::Aux(ROUNDS, true), one),
        casting(Vote::Bval(0, true), one),
        casting(Vote::Conf(3, View::Both), one),
        casting(Vote::Coin(3, [0; 48]), one),
        casting(Vote::Coin(2, [0; 48]), two),
    ] {
        assert_eq!(
            subset.receive(ValidatorId(1), ballot),
            Err(Fault::MalformedBallot)
        );
    }
}

#[test]
fn a_ballot_is_charged_for_its_signatures_and_coin_shares() {
    let Ballot { endorsed, .. } = fullest_ballot(&Founders::new(25));
    assert!(Ballot::default().cost_us() < 50);
    assert!(
        Ballot {
            endorsed,
            ..Ballot::default()
        }
        .cost_us()
            > 25 * 10
    );
    assert!(casting(Vote::Coin(2, [0; 48]), ValidatorSet(1)).cost_us() > 1000);
}
