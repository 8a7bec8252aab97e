//! Handles packets from peers. Each message is charged to its sender's allowance, and then passed
//! to the part of the validator that deals with it.

use tidemark_types::{Epoch, News, ValidatorId, ValidatorSet};

use super::Validator;
use crate::machine::Serve;
use crate::message::{Cost, Heartbeat, Message, Packet, Recalled};

/// What a peer is charged when we send it our digests, votes and batch signatures again.
const REPEAT: Cost = Cost::Micros(5000);

impl Validator {
    pub(super) fn on_packet(&mut self, from: ValidatorId, packet: Packet) {
        if let Some(position) = packet.position {
            self.witness.see(from, position);
        }
        for message in packet.messages {
            if self.shared.peers.charge(&self.cx, from, message.cost()) {
                self.on_message(from, message);
                self.mute_blamed();
            }
        }
    }

    /// Sends a peer our digests, votes and batch signatures again, since it may have missed them.
    pub(super) fn repeat_to(&mut self, peer: ValidatorId) {
        if self.cx.peers().contains(peer) && self.shared.peers.charge(&self.cx, peer, REPEAT) {
            self.repeat(ValidatorSet::of(peer));
        }
    }

    /// Messages that belong to an open epoch are handled only while we are serving. All others are
    /// handled in every phase, since otherwise a mesh whose validators all restart could never
    /// start.
    fn on_message(&mut self, from: ValidatorId, message: Message) {
        let serving = self.is_serving();
        let cx = &mut self.cx;
        if let Message::Pulled(pull, _) | Message::Covered(pull, ..) = &message {
            self.shared.peers.on_pulled(cx, from, pull);
        }
        match message {
            Message::Probe(stamp) => cx.send(from, Message::Probed(stamp)),
            Message::Probed(stamp) => self.shared.peers.on_probed(from, stamp),
            Message::Heartbeat(heartbeat) => self.on_heartbeat(from, *heartbeat),
            Message::Digest(it) if cx.tuning.is_on_trial && it.digest.needs_switch() => {}
            Message::Recall(nonce) => {
                // The answer may tell the peer that we have stored its new incarnation, so that
                // must be written first.
                self.witness.write_moved(cx);
                // Until our lanes are restored, we cannot tell which we have closed.
                let reach = match self.unrestored.is_empty() {
                    true => self.reach(),
                    false => self.ledger.schedule().opened(),
                };
                let (positions, latest) = (self.witness.of(from), self.ledger.latest());
                let forgotten = self.recovery.has_forgotten(&self.ledger);
                let answer = Recalled {
                    nonce,
                    positions,
                    latest,
                    forgotten,
                    reach,
                };
                self.cx.send(from, Message::Recalled(Box::new(answer)));
            }
            Message::Recalled(answer) => self.recovery.on_recalled(cx, &self.ledger, from, &answer),
            Message::AskBatches(epoch) => self.on_ask_batches(from, epoch),
            Message::BatchSignatures(signatures) => {
                self.finality.on_signatures(cx, from, signatures)
            }
            Message::Proposals(proposals) => {
                self.shared.amendments.on_announced(cx, from, proposals)
            }
            Message::AskAmendments(ask) => {
                self.shared
                    .amendments
                    .on_ask(cx, &mut self.shared.peers, from, ask)
            }
            Message::Amendments(hash, answer) => {
                self.shared.amendments.on_answer(cx, from, hash, answer)
            }
            Message::Asked(at, notices) => self.desk.crowds.on_notices(cx, from, at, notices),
            Message::AskShare(epoch) => self.statements.on_ask(&self.ledger, from, epoch),
            Message::Share(epoch, share) => self.statements.on_share(from, epoch, share),
            Message::Refusing(at_ms, signature) => self.refusing.hear(cx, from, at_ms, signature),
            // A message for an epoch that is not open here is dropped. We will either get it again
            // later, or fetch that epoch's final batch.
            message => {
                if let Some(epoch) = message.epoch().filter(|_| serving)
                    && let Some(open) = self.epochs.get_mut(&epoch)
                    && let Err(fault) = open.on_message(cx, &mut self.shared, from, message)
                {
                    cx.blame(from, fault);
                }
            }
        }
    }

    /// Has the shell answer a request for batches from the archive. A peer that is below our floor is
    /// also told where it can skip to.
    fn on_ask_batches(&mut self, from: ValidatorId, epoch: Epoch) {
        let (era, cx) = (self.cx.era(), &mut self.cx);
        if epoch >= self.ledger.next_epoch() || !self.shared.peers.charge(cx, from, Cost::Batches) {
            return;
        }
        if epoch < self.ledger.schedule().floor {
            let handovers = cx.genesis.handovers_after(era).take(1).cloned().collect();
            let latest = self.ledger.latest();
            cx.send(from, Message::News(Box::new(News { handovers, latest })));
        }
        cx.out.serves.push(Serve {
            era,
            to: from,
            from: epoch,
        });
    }

    fn on_heartbeat(&mut self, from: ValidatorId, heartbeat: Heartbeat) {
        // A peer drops most of what we send until it is serving, so we then send it again.
        if self.shared.peers.on_heartbeat(&self.cx, from, &heartbeat) {
            self.repeat_to(from);
        }
        self.reaches.insert(from, heartbeat.reach);
        let heard = self.shared.peers.heard(&self.cx);
        (self.switch).hear(&self.cx, from, &heartbeat, heard);
        for attended in heartbeat.attendance {
            if let Some(open) = self.epochs.get_mut(&attended.epoch) {
                open.on_attended(from, attended);
            }
        }
        self.shared.queue.set_spare(from, heartbeat.spare_ms.into());
        let heeded = if self.is_serving() {
            self.epochs.len()
        } else {
            0
        };
        for holding in heartbeat.holdings.into_iter().take(heeded) {
            if let Some(open) = self.epochs.get_mut(&holding.epoch) {
                open.on_holding(&mut self.cx, &self.shared, from, holding);
            }
        }
    }
}
