//! Attacks that waste time and work.

use std::sync::Arc;

use tidemark_protocol::subset::{Ballot, Endorsed};
use tidemark_protocol::{Message, Pull, Push};
use tidemark_types::{
    Ack, Acks, Domain, Epoch, Hash, Height, ParcelHeader, Quorum, Signature, ValidatorSet,
};

use super::kit::{Kit, Mail, PeerMessage};
use super::{ballots, digests, lanes};

/// Corrupts the signatures in outgoing messages. One bad signature makes a whole batch verification
/// fail.
pub(super) fn spoil_signatures(_: &mut Kit, mail: &mut Mail) {
    let spoil = |signature: &mut Signature| signature.0[40] ^= 1;
    for letter in mail {
        match &mut letter.message {
            Message::Ack(_, _, ack) => spoil(&mut ack.signature),
            Message::Quorum(_, _, acks) => acks.signatures.iter_mut().take(1).for_each(spoil),
            Message::Ballot(_, ballot) => ballots::spoil_endorsements(ballot),
            Message::BatchSignatures(signatures) => {
                Arc::make_mut(signatures)
                    .iter_mut()
                    .for_each(|(_, signature)| spoil(signature));
            }
            _ => {}
        }
    }
}

pub(super) fn be_just_in_time(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail
        .iter_mut()
        .filter(|letter| is_agreement(&letter.message))
    {
        letter.delay_ms += kit.aim(kit.nearest_cutoff()).late_ms;
    }
}

/// As the favourite, sends its agreement messages late, and to only some validators.
pub(super) fn abdicate(kit: &mut Kit, mail: &mut Mail) {
    if kit.favourite() != kit.me {
        return;
    }
    let epoch = kit.schedule.open[0].epoch;
    mail.retain_mut(|letter| {
        if !is_agreement(&letter.message) {
            return true;
        }
        let mut dice = kit.shared_dice("abdication", epoch);
        letter.delay_ms += dice.roll(0..=500);
        dice.up_to(kit.honest(), kit.honest().len())
            .contains(letter.peer)
    });
}

pub(super) fn abstain(_: &mut Kit, mail: &mut Mail) {
    mail.retain(|letter| {
        !matches!(
            letter.message,
            Message::Ballot(..) | Message::BatchSignatures(_) | Message::Share(..)
        )
    });
}

/// Sends forged quorums for the last open epoch. Nobody has a real quorum for it yet, so the victim
/// cannot skip verifying them.
pub(super) fn forge_endorsements(kit: &mut Kit) {
    if let Some(epoch) = kit.endgame()
        && kit.every("forge endorsements", kit.aim(epoch).gap_ms)
    {
        let endorsed = Endorsed {
            owner: kit.favourite(),
            pick: Hash::ZERO,
            quorum: forged_quorum(kit),
        };
        let ballot = Ballot {
            endorsed: Some(endorsed),
            ..Ballot::default()
        };
        let last = kit.schedule.open.last().expect("some epoch is open").epoch;
        kit.tell(
            ValidatorSet::of(kit.victim(epoch)),
            &Message::Ballot(last, Box::new(ballot)),
        );
    }
}

pub(super) fn no_acks() -> Acks {
    Acks {
        signers: ValidatorSet::EMPTY,
        signatures: Vec::new(),
        checkers: ValidatorSet::EMPTY,
    }
}

pub(super) fn forged_acks(kit: &Kit) -> Acks {
    let Quorum {
        signers,
        signatures,
    } = forged_quorum(kit);
    Acks {
        signers,
        signatures,
        checkers: signers,
    }
}

/// Well-formed signatures from every validator, which only verification shows to be false.
pub(super) fn forged_quorum(kit: &Kit) -> Quorum {
    let signers = kit.genesis.committee().everyone();
    let signature = kit.key.sign(&kit.genesis, Domain::Echo, &kit.now.steady_ms);
    Quorum {
        signers,
        signatures: vec![signature; signers.len()],
    }
}

pub(super) fn is_agreement(message: &Message) -> bool {
    matches!(
        message,
        Message::Digest(_) | Message::Ballot(..) | Message::BatchSignatures(_)
    )
}

pub(super) fn read_slowly(kit: &mut Kit, mail: &mut Mail) {
    let period_ms = kit.epoch_ms() / 4;
    mail.iter_mut()
        .for_each(|letter| letter.delay_ms += period_ms - kit.now.steady_ms % period_ms);
}

/// Adds a burst of requests and junk to some of the heartbeats.
pub(super) fn flood(kit: &mut Kit, mail: &mut Mail) {
    let is_heartbeat = |letter: &PeerMessage| matches!(letter.message, Message::Heartbeat(_));
    if mail.iter().any(is_heartbeat) && kit.dice.percent(20) {
        let volley = volley(kit);
        for peer in kit.honest().iter() {
            mail.extend(
                volley
                    .iter()
                    .map(|message| PeerMessage::new(peer, message.clone())),
            );
        }
    }
}

fn volley(kit: &mut Kit) -> Vec<Message> {
    let committee = kit.genesis.committee();
    let (open, last) = (
        kit.schedule.open[0].epoch,
        kit.dice.pick(&kit.schedule.open).epoch,
    );
    let future = last.plus(kit.dice.magnitude(u32::MAX.into()) as u32);
    let (hash, height) = (
        Hash(kit.dice.bytes()),
        Height(kit.dice.magnitude(u32::MAX.into()) as u32),
    );
    let (lane, owner) = (kit.dice.one_of(committee.everyone()), kit.me);

    let (previous, root) = (hash, Hash::ZERO);
    let place = ParcelHeader {
        epoch: future,
        lane: owner,
        height,
        previous,
        count: 0,
        root,
        shown: None,
        closes: true,
    };
    let pull = Pull {
        epoch: open,
        lane,
        tip: None,
        from: Height(0),
    };
    let signature = Signature(kit.dice.bytes());
    vec![
        Message::Parcel(
            Arc::new(lanes::pack(kit, place, None, Vec::new())),
            Push::default(),
        ),
        Message::Digest(Arc::new(
            digests::blank(kit, future).sign(&kit.genesis, &kit.key),
        )),
        ballots::far_rounds(kit, last),
        ballots::far_rounds(kit, future),
        Message::BatchSignatures(vec![(hash, signature); 64].into()),
        Message::Pull(Box::new(pull)),
        Message::Pulled(Box::new(pull), Vec::new()),
        Message::Ack(
            open,
            height,
            Ack {
                valid: true,
                signature,
            },
        ),
        Message::AskAck(open, Height(0)),
        Message::AskQuorum(open, Height(0)),
        Message::AskDigest(open, hash),
        Message::AskBatches(Epoch(open.0.saturating_sub(kit.dice.magnitude(8)))),
        Message::Recall(kit.dice.roll(0..=u64::MAX)),
    ]
}
