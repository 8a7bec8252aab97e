//! Hands each message to the part that it is for, and charges its sender for the work.

use tidemark_types::{ValidatorId, ValidatorSet};

use super::Validator;
use crate::peers::Account;
use crate::{Heartbeat, Message, Now, Packet, Recalled, Serve};

impl Validator {
    pub(super) fn on_packet(&mut self, now: Now, from: ValidatorId, packet: Packet) {
        if let Some(position) = packet.position {
            self.witness.see(from, position);
        }
        for message in packet.messages {
            let fetches = matches!(message, Message::Pull(_) | Message::AskBatches(_));
            let account = if fetches { Account::Fetches } else { Account::Votes };
            if self.peers.afford(from, account, cost(&message))
                || matches!(message, Message::Heartbeat(_))
            {
                self.on_message(now, from, message);
            }
        }
    }

    /// The messages that are heeded in every phase. Were they not, a whole mesh could never restart.
    fn on_message(&mut self, now: Now, from: ValidatorId, message: Message) {
        let cx = &mut self.cx;
        match message {
            Message::Heartbeat(heartbeat) => self.on_heartbeat(now, from, *heartbeat),
            Message::Recall(nonce) => {
                // The answer may tell the peer that its new incarnation is stored.
                self.witness.write_moved(cx);
                let (positions, latest) = (self.witness.of(from), self.ledger.latest());
                let forgotten = self.recovery.has_forgotten(&self.ledger);
                cx.send(
                    from,
                    Message::Recalled(Box::new(Recalled { nonce, positions, latest, forgotten })),
                );
            }
            Message::Recalled(answer) => self.recovery.on_recalled(cx, &self.ledger, from, &answer),
            Message::AskBatches(epoch) if epoch < self.ledger.next_epoch() => {
                cx.out.serves.push(Serve { to: from, from: epoch })
            }
            Message::Batches(batches) => self.catch_up.on_batches(cx, from, batches),
            Message::BatchSignatures(signatures) => {
                self.finality.on_signatures(cx, from, signatures)
            }
            message => self.on_epoch_message(from, message),
        }
    }

    fn on_heartbeat(&mut self, now: Now, from: ValidatorId, heartbeat: Heartbeat) {
        // Until a peer serves, it drops most of what we send it.
        if self.peers.on_heartbeat(now, from, &heartbeat)
            && self.peers.afford(from, Account::Votes, REPEAT)
        {
            self.repeat(ValidatorSet::of(from));
        }
        for (epoch, tips) in &heartbeat.clean {
            self.epochs.get_mut(epoch).into_iter().for_each(|open| open.on_verdicts(from, tips));
        }
        for (epoch, mut lanes) in heartbeat.lanes {
            if let Some(open) = self.epochs.get_mut(&epoch) {
                lanes.truncate(self.cx.committee().size());
                open.progress.report(from, lanes);
            }
        }
    }

    /// Anything for an epoch that is not open here is dropped. Its sender will repeat it, or has the final batch.
    fn on_epoch_message(&mut self, from: ValidatorId, message: Message) {
        let serving = self.is_serving();
        let Some(open) =
            message.epoch().filter(|_| serving).and_then(|epoch| self.epochs.get_mut(&epoch))
        else {
            return;
        };
        let cx = &mut self.cx;
        match message {
            Message::Parcel(parcel) => self
                .inbox
                .push(cx, open.on_push(cx, &self.dossier, from, parcel, self.peers.reachable(cx))),
            Message::Pulled(pull, parcels) => {
                self.inbox.push(cx, open.on_pulled(cx, from, *pull, parcels))
            }
            Message::Pull(pull) if cx.committee().contains(pull.lane) => {
                let parcels = open.lane(pull.lane).answer(&pull);
                let size: usize = parcels.iter().map(|parcel| 16 + parcel.submissions.len()).sum();
                if !parcels.is_empty() && self.peers.afford(from, Account::Fetches, size / 64) {
                    cx.send(from, Message::Pulled(pull, parcels));
                }
            }
            Message::Ack(_, height, signature) => open.on_ack(cx, from, height, signature),
            Message::AskAck(_, height) => open.ack(cx, &self.dossier, from, height),
            Message::AskQuorum(_, height) => open.on_ask_quorum(cx, from, height),
            Message::Quorum(_, height, acks) => open.on_quorum(cx, from, height, acks),
            Message::Digest(signed) => open.on_digest(cx, from, signed),
            Message::AskDigest(_, hash) => {
                open.digest(&hash)
                    .into_iter()
                    .for_each(|signed| cx.send(from, Message::Digest(signed.clone())));
            }
            Message::Ballot(_, ballot) => open.on_ballot(cx, from, *ballot),
            _ => {}
        }
    }
}

const REPEAT: usize = 200;

/// What a message can cost us, in units of about one signature. An honest peer stays far below
/// its allowance. Parcels are shared out by the inbox instead.
fn cost(message: &Message) -> usize {
    match message {
        Message::AskBatches(_) => 400,
        Message::Recall(_) | Message::Recalled(_) => 100,
        Message::Digest(_) | Message::Ballot(..) | Message::BatchSignatures(_) => 8,
        Message::AskAck(..)
        | Message::AskQuorum(..)
        | Message::AskDigest(..)
        | Message::Pull(_) => 4,
        Message::Ack(..) | Message::Quorum(..) => 1,
        Message::Heartbeat(_) | Message::Parcel(_) | Message::Pulled(..) | Message::Batches(_) => 0,
    }
}
