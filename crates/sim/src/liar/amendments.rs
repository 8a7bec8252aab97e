//! Attacks on the registry and on amendments.

use std::sync::Arc;

use tidemark_protocol::{Message, Proposal};
use tidemark_types::{AmendmentKind, Change, Edition, Epoch, RegistryChange, SignedAmendment};

use super::kit::{Kit, Mail, PeerMessage};
use super::{digests, lanes};
use crate::guests;

/// Replaces each parcel with one that holds a guest's submission. Its signature is real, but the
/// key may have been replaced or revoked, or the guest may not submit for that project.
pub(super) fn trespass(kit: &mut Kit, mail: &mut Mail) {
    lanes::replace_parcels(kit, mail, digests::everyone, |kit, real| {
        let header = *real.header();
        // A liar is muted for each attempt that fails, so it waits until some guest is registered.
        if kit.schedule.open[0].editions.registry.number == 0 {
            return vec![real.clone()];
        }
        let guest = guests::submission(&kit.genesis, &mut kit.dice, header.epoch);
        vec![lanes::pack(kit, header, real.shown.clone(), vec![guest])]
    });
}

/// The amendment that all the liars claim to hold. Nobody has signed it.
fn invention(kit: &Kit) -> (Proposal, SignedAmendment) {
    let from = kit.schedule.newest().editions;
    let draft = kit
        .genesis
        .draft(Change::Registry(RegistryChange::default()), Epoch(u64::MAX));
    let Edition {
        number,
        hash: previous,
    } = from.registry;
    let amendment = tidemark_types::Amendment {
        number: number + 1,
        previous,
        ..draft
    };
    let edition = Edition {
        number: amendment.number,
        hash: amendment.hash(),
    };
    let proposal = Proposal {
        from,
        to: from.with(AmendmentKind::Registry, edition),
    };
    (
        proposal,
        SignedAmendment {
            amendment,
            signatures: Vec::new(),
        },
    )
}

/// Proposes the unsigned amendment in every digest, and announces it to the dupes. A peer that asks
/// for a real amendment is sent the unsigned one, or nothing.
pub(super) fn invent(kit: &mut Kit, mail: &mut Mail) {
    let (proposal, invention) = invention(kit);
    digests::rewrite(kit, mail, digests::everyone, |_, digest| {
        digest.proposal = Some(proposal)
    });
    let (dupes, invention) = (kit.dupes(kit.schedule.open[0].epoch), Arc::new(invention));
    for letter in std::mem::take(mail) {
        match letter.message {
            Message::Heartbeat(_) if dupes.contains(letter.peer) => {
                mail.push(PeerMessage::new(
                    letter.peer,
                    Message::Proposals(vec![proposal]),
                ));
                mail.push(letter);
            }
            Message::Amendments(hash, _) if dupes.contains(letter.peer) => {
                mail.push(PeerMessage::new(
                    letter.peer,
                    Message::Amendments(hash, vec![invention.clone()]),
                ));
            }
            Message::Amendments(..) => {}
            _ => mail.push(letter),
        }
    }
}

/// Serves the unsigned amendment to peers that ask for it.
pub(super) fn serve_invention(kit: &mut Kit, mail: &mut Mail) {
    let (proposal, invention) = invention(kit);
    let hash = proposal.to.registry.hash;
    for letter in mail {
        if matches!(letter.message, Message::AskAmendments(ask) if ask.last == hash) {
            let answer = Message::Amendments(hash, vec![Arc::new(invention.clone())]);
            kit.replies.push(PeerMessage::new(letter.peer, answer));
        }
    }
}
