//! Attacks on the common subset.

use std::mem;

use tidemark_protocol::Message;
use tidemark_protocol::subset::{Ballot, Endorsement, Pick, Round, View, Vote};
use tidemark_types::{Epoch, Hash, ValidatorId, ValidatorSet};

use super::kit::{Kit, Letter, Mail};

/// The dupes get another pick, and a signed echo to match.
pub(super) fn fork_pick(kit: &mut Kit, mail: &mut Mail) {
    for (peer, epoch, ballot) in ballots(mail, kit.honest()) {
        let Some(Pick(digests)) = ballot.picks.get_mut(&kit.me) else { continue };
        let mut dice = kit.shared_dice("pick", epoch);
        let (kind, victims) = (dice.roll(0..=5), dice.pick(&[kit.dupes(epoch), kit.honest()]));
        if !victims.contains(peer) {
            continue;
        }
        let heard = kit.digests.range((epoch, ValidatorId(0))..(epoch.next(), ValidatorId(0)));
        match kind {
            0 => digests.retain(|owner, _| !kit.confidants(epoch).contains(*owner)),
            1 => _ = digests.insert(kit.me, Hash(dice.bytes())),
            // The confidants are the ones who acked what the liars showed.
            _ => {
                digests.extend(heard.map(|((_, owner), hash)| (*owner, *hash)));
                let spare = digests.len() - kit.genesis.committee().quorum();
                let left_out = dice.some_of(kit.confidants(epoch), spare);
                digests.retain(|owner, _| !left_out.contains(*owner));
            }
        }
        let hash = ballot.picks[&kit.me].hash();
        ballot.echoes.insert(kit.me, hash);
        ballot.endorsement = Some(Endorsement::sign(&kit.genesis, &kit.key, epoch, kit.me, hash));
    }
}

/// Half of the honest validators hear only 1s and echoes, and the other half only 0s and NEVERs.
pub(super) fn split(kit: &mut Kit, mail: &mut Mail) {
    let honest = kit.honest();
    for (peer, epoch, ballot) in ballots(mail, honest) {
        let value = kit.shared_dice("ones", epoch).some_of(honest, honest.len() / 2).contains(peer);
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

/// Some of the honest are left out, to fall behind those who are flattered.
pub(super) fn parrot(kit: &mut Kit, mail: &mut Mail) {
    for (peer, epoch, heard) in ballots(mail, kit.honest()) {
        let honest = kit.honest();
        let flattered = kit.shared_dice("flattered", epoch).some_of(honest, honest.len() - 1);
        let Ballot { echoes, nevers, readies, votes, .. } = heard.clone();
        let mut ballot = Ballot { echoes, nevers, readies, votes, ..Ballot::default() };
        ballot.votes.retain(|vote, _| !matches!(vote, Vote::Done(_)));

        if flattered.contains(peer) {
            kit.replies.push(Letter::new(peer, Message::Ballot(epoch, Box::new(ballot))));
        }
    }
}

/// A validator's first word is the one that counts, so a parrot keeps the core's to itself.
pub(super) fn keep_own_counsel(kit: &mut Kit, mail: &mut Mail) {
    for (_, _, ballot) in ballots(mail, kit.honest()) {
        let Ballot { picks, endorsement, .. } = mem::take(ballot);
        *ballot = Ballot { picks, endorsement, ..Ballot::default() };
    }
}

/// A bad share that parses makes the combination fail, so that each share has to be checked.
pub(super) fn spoil_shares(kit: &mut Kit, mail: &mut Mail) {
    for (_, _, ballot) in ballots(mail, kit.honest()) {
        recast(ballot, |vote| match vote {
            // The other point with this x coordinate.
            Vote::Coin(round, mut share) => {
                share[0] ^= 0x20;
                Vote::Coin(round, if kit.dice.percent(80) { share } else { kit.dice.bytes() })
            }
            _ => vote,
        });
    }
}

/// Signed echoes, for another pick than the one that was signed.
pub(super) fn spoil_endorsements(ballot: &mut Ballot) {
    ballot.endorsement.iter_mut().for_each(|endorsement| endorsement.pick = Hash::ZERO);
    ballot.endorsed.iter_mut().for_each(|endorsed| endorsed.pick = Hash::ZERO);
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

/// The ballots that are on their way to some of `peers`.
fn ballots(
    mail: &mut Mail,
    peers: ValidatorSet,
) -> impl Iterator<Item = (ValidatorId, Epoch, &mut Ballot)> {
    mail.iter_mut().filter_map(move |letter| match &mut letter.message {
        Message::Ballot(epoch, ballot) if peers.contains(letter.peer) => {
            Some((letter.peer, *epoch, &mut **ballot))
        }
        _ => None,
    })
}

fn recast(ballot: &mut Ballot, mut change: impl FnMut(Vote) -> Vote) {
    for (vote, subjects) in mem::take(&mut ballot.votes) {
        let vote = change(vote);
        subjects.iter().for_each(|subject| ballot.cast(subject, vote));
    }
}
