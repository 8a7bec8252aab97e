//! Attacks on the common subset.

use std::collections::BTreeMap;
use std::mem;

use tidemark_protocol::Message;
use tidemark_protocol::subset::{Ballot, CoinShare, Endorsement, Round, View, Vote};
use tidemark_types::{Epoch, Hash, ValidatorId, ValidatorSet};

use super::digests;
use super::kit::{Kit, Mail, PeerMessage};

/// Sends the dupes a different digest, a pick that lists it, and a signed echo to match. In some
/// epochs every honest validator gets that pick, cut down to f + 1 digests or listing one that does
/// not exist.
pub(super) fn fork_pick(kit: &mut Kit, mail: &mut Mail) {
    let kind = |kit: &Kit, epoch| kit.shared_dice("pick", epoch).roll(0..=3);
    let victims = |kit: &Kit, epoch| {
        if kind(kit, epoch) < 2 {
            kit.honest()
        } else {
            kit.dupes(epoch)
        }
    };
    digests::rewrite(kit, mail, victims, |kit, digest| {
        *digest = digests::blank(kit, digest.epoch)
    });

    for (peer, epoch, ballot) in ballots(mail, kit.honest()) {
        let pick = ballot
            .picks
            .get_mut(&kit.me)
            .filter(|_| victims(kit, epoch).contains(peer));
        let Some(pick) = pick else { continue };
        pick.0.insert(kit.me, digests::blank(kit, epoch).hash());
        match kind(kit, epoch) {
            0 => {
                let others = pick.0.keys().copied().filter(|owner| *owner != kit.me);
                let kept: ValidatorSet = others.take(kit.genesis.committee().faults()).collect();
                pick.0
                    .retain(|owner, _| *owner == kit.me || kept.contains(*owner));
            }
            1 => _ = pick.0.insert(kit.me, Hash::ZERO),
            _ => {}
        }
        let hash = pick.hash();
        ballot.echoes.insert(kit.me, hash);
        ballot.endorsement = Some(Endorsement::sign(
            &kit.genesis,
            &kit.key,
            epoch,
            kit.me,
            hash,
        ));
    }
}

/// Half of the honest validators hear only 1s and echoes, and the other half only 0s and NEVERs.
pub(super) fn split(kit: &mut Kit, mail: &mut Mail) {
    let honest = kit.honest();
    for (peer, epoch, ballot) in ballots(mail, honest) {
        let value = kit
            .shared_dice("ones", epoch)
            .some_of(honest, honest.len() / 2)
            .contains(peer);
        recast(ballot, |vote| match vote {
            Vote::Bval(round, _) => Vote::Bval(round, value),
            Vote::Aux(round, _) => Vote::Aux(round, value),
            Vote::Conf(round, _) => Vote::Conf(round, View::Only(value)),
            Vote::Done(_) => Vote::Done(value),
            Vote::Coin(..) => vote,
        });
        if !value {
            ballot.nevers = ballot.nevers | mem::take(&mut ballot.echoes).into_keys().collect();
            (ballot.endorsement, ballot.endorsed) = (None, None);
            ballot.readies.clear();
        }
    }
}

/// Sends each validator's own votes back to it, for some picks and some rounds, and then stops. One
/// validator gets nothing, so that it falls behind.
pub(super) fn parrot(kit: &mut Kit, mail: &mut Mail) {
    let (honest, everyone) = (kit.honest(), kit.genesis.committee().everyone());
    for (peer, epoch, heard) in ballots(mail, honest) {
        let mut dice = kit.shared_dice("flattery", epoch);
        if dice.one_of(honest) == peer {
            continue;
        }
        let last_round = dice.pick(&[0, 0, 1, Round::MAX, Round::MAX]);
        let some = kit
            .shared_dice(&format!("flattery of {peer}"), epoch)
            .up_to(everyone, everyone.len());
        let subjects = dice.pick(&[everyone, some]);

        let Ballot {
            echoes,
            nevers,
            readies,
            mut votes,
            ..
        } = heard.clone();
        votes.retain(|vote, _| vote.round().is_some_and(|round| round <= last_round));
        votes.values_mut().for_each(|all| *all = *all & subjects);
        let ballot = Ballot {
            echoes,
            nevers,
            readies,
            votes,
            ..Ballot::default()
        };
        kit.replies.push(PeerMessage::new(
            peer,
            Message::Ballot(epoch, Box::new(ballot)),
        ));
    }
}

/// Removes the core's real votes. Only a validator's first vote counts, so they would spoil the
/// parroted ones.
pub(super) fn keep_own_counsel(kit: &mut Kit, mail: &mut Mail) {
    for (_, _, ballot) in ballots(mail, kit.honest()) {
        let Ballot {
            picks, endorsement, ..
        } = mem::take(ballot);
        *ballot = Ballot {
            picks,
            endorsement,
            ..Ballot::default()
        };
    }
}

/// The coin shares that a liar has made for the latest rounds.
pub(super) type LiarShares = BTreeMap<(Epoch, Round, ValidatorId), CoinShare>;

/// Repeats every vote to its sender, but never sends DONE. With one honest validator down, the rest
/// need the liars to finish each round, and need their DONEs to stop. So they keep playing rounds
/// of an agreement that is already decided.
pub(super) fn mirror(kit: &mut Kit, mail: &mut Mail) {
    // Hide the batch signatures from the core, which would otherwise complete a quorum with its own
    // and serve the batch.
    mail.retain(|letter| !matches!(letter.message, Message::BatchSignatures(_)));
    for (peer, epoch, heard) in ballots(mail, kit.honest()) {
        let Ballot {
            echoes,
            nevers,
            readies,
            mut votes,
            ..
        } = heard.clone();
        // Rounds long past are only being repeated, and need no answer.
        let latest = votes
            .keys()
            .filter_map(|vote| vote.round())
            .max()
            .unwrap_or(0);
        let is_recent = |round: Round| round >= latest.saturating_sub(3);
        votes.retain(|vote, _| {
            !matches!(vote, Vote::Coin(..)) && vote.round().is_some_and(is_recent)
        });
        let mut ballot = Ballot {
            echoes,
            nevers,
            readies,
            votes: votes.clone(),
            ..Ballot::default()
        };
        for (vote, subjects) in votes {
            let Vote::Conf(round, _) = vote else { continue };
            for subject in subjects.iter() {
                let make = || kit.coin.share(epoch, subject, round);
                let share = *kit
                    .shares
                    .entry((epoch, round, subject))
                    .or_insert_with(make);
                ballot.cast(subject, Vote::Coin(round, share));
            }
        }
        kit.replies.push(PeerMessage::new(
            peer,
            Message::Ballot(epoch, Box::new(ballot)),
        ));
    }
    while kit.shares.len() > 1_000 {
        kit.shares.pop_first();
    }
}

/// A bad share that parses makes the combination fail, so that each share has to be checked.
pub(super) fn spoil_shares(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail.iter_mut() {
        if let Message::Share(_, share) = &mut letter.message {
            share.0[0] ^= 0x20;
            // Each forgery that comes by itself costs a search of its own.
            letter.delay_ms += kit.dice.magnitude(50);
        }
    }
    for (_, _, ballot) in ballots(mail, kit.honest()) {
        recast(ballot, |vote| match vote {
            // The other point with this x coordinate.
            Vote::Coin(round, mut share) => {
                share[0] ^= 0x20;
                Vote::Coin(
                    round,
                    if kit.dice.percent(80) {
                        share
                    } else {
                        kit.dice.bytes()
                    },
                )
            }
            _ => vote,
        });
    }
}

/// Changes the pick that each signed echo names, so that its signature no longer matches.
pub(super) fn spoil_endorsements(ballot: &mut Ballot) {
    ballot
        .endorsement
        .iter_mut()
        .for_each(|endorsement| endorsement.pick = Hash::ZERO);
    ballot
        .endorsed
        .iter_mut()
        .for_each(|endorsed| endorsed.pick = Hash::ZERO);
}

/// Votes in every agreement, for rounds that nobody has reached.
pub(super) fn far_rounds(kit: &mut Kit, epoch: Epoch) -> Message {
    let first = kit.dice.magnitude(Round::MAX.into()) as Round;
    let everyone = kit.genesis.committee().everyone();
    let rounds = first.max(1)..=first.saturating_add(8);
    let votes = rounds.flat_map(|round| [false, true].map(|value| Vote::Bval(round, value)));
    let votes = votes.map(|vote| (vote, everyone)).collect();
    Message::Ballot(
        epoch,
        Box::new(Ballot {
            votes,
            ..Ballot::default()
        }),
    )
}

/// The ballots that are on their way to some of `peers`.
fn ballots(
    mail: &mut Mail,
    peers: ValidatorSet,
) -> impl Iterator<Item = (ValidatorId, Epoch, &mut Ballot)> {
    mail.iter_mut()
        .filter_map(move |letter| match &mut letter.message {
            Message::Ballot(epoch, ballot) if peers.contains(letter.peer) => {
                Some((letter.peer, *epoch, &mut **ballot))
            }
            _ => None,
        })
}

fn recast(ballot: &mut Ballot, mut change: impl FnMut(Vote) -> Vote) {
    for (vote, subjects) in mem::take(&mut ballot.votes) {
        let vote = change(vote);
        subjects
            .iter()
            .for_each(|subject| ballot.cast(subject, vote));
    }
}
