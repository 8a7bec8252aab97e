//! Attacks on the common subset.

use std::mem;

use tidemark_protocol::Message;
use tidemark_protocol::subset::{Ballot, Round, View, Vote};
use tidemark_types::Epoch;

use super::kit::{Kit, Mail};

/// Half of the honest validators hear only 0s, and the other half only 1s. Echoes go to just
/// enough of them that a broadcast ends at some and not at others.
pub(super) fn split(kit: &mut Kit, mail: &mut Mail) {
    let honest = kit.honest();
    for letter in mail.iter_mut().filter(|letter| honest.contains(letter.peer)) {
        let Message::Ballot(epoch, ballot) = &mut letter.message else { continue };
        let ones = kit.shared_dice("ones", *epoch).some_of(honest, honest.len() / 2);
        let value = ones.contains(letter.peer);
        recast(ballot, |vote| match vote {
            Vote::Bval(round, _) => Vote::Bval(round, value),
            Vote::Aux(round, _) => Vote::Aux(round, value),
            Vote::Conf(round, _) => Vote::Conf(round, View::Only(value)),
            Vote::Done(_) => Vote::Done(value),
            Vote::Coin(..) => vote,
        });
        if !value {
            ballot.readies.clear();
        }
    }
}

/// A bad share that parses makes the combination fail, so that each share has to be checked.
pub(super) fn spoil_shares(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail {
        let Message::Ballot(_, ballot) = &mut letter.message else { continue };
        recast(ballot, |vote| match vote {
            // The other point with this x coordinate: well formed, and wrong.
            Vote::Coin(round, mut share) => {
                share[0] ^= 0x20;
                Vote::Coin(round, if kit.dice.percent(80) { share } else { kit.dice.bytes() })
            }
            _ => vote,
        });
    }
}

/// Votes in every agreement, for rounds that nobody has reached.
pub(super) fn far_rounds(kit: &mut Kit, epoch: Epoch) -> Message {
    let first = kit.dice.magnitude(Round::MAX.into()) as Round;
    let everyone = kit.genesis.committee().everyone();
    let rounds = first.max(1)..=first.saturating_add(8);
    let votes = rounds.flat_map(|round| [false, true].map(|value| Vote::Bval(round, value)));
    let votes = votes.map(|vote| (vote, everyone)).collect();
    Message::Ballot(epoch, Box::new(Ballot { votes, ..Ballot::default() }))
}

/// Where a peer was given a substitute for the core's digest, has the core's ballots name that.
pub(super) fn back_substitutes(kit: &Kit, mail: &mut Mail) {
    for letter in mail {
        if let Message::Ballot(epoch, ballot) = &mut letter.message
            && let Some([real, shown]) = kit.substitutes.get(&(*epoch, letter.peer))
        {
            let named = ballot.echoes.values_mut().chain(ballot.readies.values_mut());
            named.filter(|hash| *hash == real).for_each(|hash| *hash = *shown);
        }
    }
}

fn recast(ballot: &mut Ballot, mut change: impl FnMut(Vote) -> Vote) {
    for (vote, subjects) in mem::take(&mut ballot.votes) {
        let vote = change(vote);
        subjects.iter().for_each(|subject| ballot.cast(subject, vote));
    }
}
