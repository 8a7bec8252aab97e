//! Handles packets from peers. Each message is charged to its sender's allowance, and then passed
//! to the part of the validator that deals with it.

use tidemark_types::{FinalBatch, ValidatorId, ValidatorSet};

use super::Validator;
use crate::event::Fault;
use crate::job::Work;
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
        match message {
            Message::Heartbeat(heartbeat) => self.on_heartbeat(from, *heartbeat),
            Message::Jammed(second, signature) => {
                self.desk.jams.on_jammed(cx, from, second, signature)
            }
            Message::Recall(nonce) => {
                // The answer may tell the peer that we have stored its new incarnation, so that
                // must be written first.
                self.witness.write_moved(cx);
                let (positions, latest) = (self.witness.of(from), self.ledger.latest());
                let forgotten = self.recovery.has_forgotten(&self.ledger);
                let answer = Recalled {
                    nonce,
                    positions,
                    latest,
                    forgotten,
                };
                cx.send(from, Message::Recalled(Box::new(answer)));
            }
            Message::Recalled(answer) => self.recovery.on_recalled(cx, &self.ledger, from, &answer),
            Message::AskBatches(epoch) => {
                let peers = &mut self.shared.peers;
                if epoch < self.ledger.next_epoch() && peers.charge(cx, from, Cost::Batches) {
                    cx.out.serves.push(Serve {
                        era: cx.era(),
                        to: from,
                        from: epoch,
                    });
                }
            }
            Message::Batches(batches) => self.on_batches(from, batches),
            Message::NoBatches(epoch) => {
                self.catch_up.on_lacking(from, epoch);
                self.backfill.on_lacking(cx, from, epoch);
            }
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

    /// Starts a job to check a peer's batches. Each answer gets its own job, so that one peer's
    /// answer never waits for another's.
    fn on_batches(&mut self, from: ValidatorId, batches: Vec<Vec<u8>>) {
        // Decoding makes a batch's entries about twenty times larger, and a liar could fill an
        // answer with copies of a real batch. So the size is checked first.
        if !Serve::fits(&batches) {
            return self.cx.blame(from, Fault::BadHistory);
        }
        let Some(first) = batches.first().and_then(|it| FinalBatch::epoch_of(it)) else {
            return;
        };
        if self.catch_up.admit(first, from) {
            self.cx.start(Work::CheckBatches(from, batches));
        } else if self.backfill.admit(first, from) {
            self.cx.start(Work::CheckOldBatches(from, batches));
        }
    }

    fn on_heartbeat(&mut self, from: ValidatorId, heartbeat: Heartbeat) {
        // A peer drops most of what we send until it is serving, so we then send it again.
        if self.shared.peers.on_heartbeat(&self.cx, from, &heartbeat) {
            self.repeat_to(from);
        }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::catch_up::CatchUpUrgency;
    use crate::fixtures::{Network, exchange_heartbeats};
    use crate::job::JobResult;
    use crate::subset::CoinKey;
    use crate::validator::Setup;
    use crate::{Phase, Record};
    use tidemark_types::Epoch;

    fn restored(network: &Network, records: Vec<Record>) -> Validator {
        let cx = network.context();
        let coin = CoinKey::new(&cx.genesis, cx.me, &network.coin_shares[cx.me.index()]).unwrap();
        let (genesis, key, tuning) = (cx.genesis, cx.key, cx.tuning);
        let setup = Setup {
            genesis,
            key,
            coin,
            version: 1,
            nonce: 0,
            workers: 1,
            tuning,
        };
        Validator::new(setup, Vec::new(), records)
    }

    /// A validator that has asked all three of its peers for epoch 0, and had no answer.
    fn asking_everyone() -> Validator {
        let mut validator = restored(&Network::new(), Vec::new());
        let Validator {
            cx,
            shared,
            ledger,
            catch_up,
            ..
        } = &mut validator;
        for _ in 0..2 {
            exchange_heartbeats(cx, &mut shared.peers, &[10; 3], 8);
            catch_up.advance(cx, &mut shared.peers, ledger, CatchUpUrgency::Behind);
        }
        validator
    }

    #[test]
    fn an_answer_is_checked_although_another_is_being_checked() {
        let mut validator = asking_everyone();
        for peer in validator.cx.peers().iter() {
            validator.on_batches(peer, vec![vec![0; 100]]);
        }
        assert_eq!(validator.cx.out.jobs.len(), 3);
    }

    #[test]
    fn no_more_batches_are_checked_than_an_honest_answer_holds() {
        let mut validator = asking_everyone();
        for (batches, jobs) in [(3, 0), (2, 1)] {
            validator.on_batches(ValidatorId(0), vec![vec![0; 1 << 20]; batches]);
            assert_eq!(validator.cx.out.jobs.len(), jobs);
        }
    }

    const LIAR: ValidatorId = ValidatorId(0);

    /// A validator that was rescued at epoch 0 and has started. The liar showed it this batch as
    /// its latest.
    fn rescued(network: &Network, shown: Option<&FinalBatch>) -> Validator {
        let mut validator = restored(network, vec![Record::Rescued]);
        while !validator.recovery.has_started() {
            let positions = [validator.recovery.position(), None];
            for (peer, latest) in [(LIAR, shown), (ValidatorId(1), None)] {
                let answer = Recalled {
                    nonce: 0,
                    positions,
                    latest: latest.map(|batch| batch.signed.clone()),
                    forgotten: false,
                };
                validator.on_message(peer, Message::Recalled(Box::new(answer)));
            }
        }
        validator
    }

    #[test]
    fn just_after_a_rescue_a_batch_is_taken_only_from_f_plus_one_peers() {
        let network = Network::new();
        let (mut validator, batches) = (rescued(&network, None), network.batches(8));
        let mut next_after = |peer, epochs: std::ops::Range<usize>| {
            validator.on_done(JobResult::Batches(peer, Ok(batches[epochs].to_vec())));
            validator.ledger.next_epoch()
        };
        // The rescue may have replaced these, however often the liar gives them.
        assert_eq!(next_after(LIAR, 0..8), Epoch(0));
        assert_eq!(next_after(LIAR, 0..8), Epoch(0));
        assert_eq!(next_after(ValidatorId(1), 0..2), Epoch(2));
        assert_eq!(next_after(ValidatorId(2), 2..4), Epoch(4));

        // No replaced batch can follow `window` + 1 new ones, so one peer is enough again.
        let later = network.batches(10)[4..].to_vec();
        validator.on_done(JobResult::Batches(LIAR, Ok(later)));
        assert_eq!(validator.ledger.next_epoch(), Epoch(10));
    }

    #[test]
    fn just_after_a_rescue_one_peer_is_enough_for_a_batch_that_we_have_signed() {
        let network = Network::new();
        let (mut validator, batches) = (rescued(&network, None), network.batches(2));
        let mut ours = crate::reduce::gap(
            Epoch(0),
            network.genesis.hash(),
            validator.ledger.schedule().clone(),
        );
        ours.header = batches[0].header().clone();
        validator.finality.sign(&mut validator.cx, vec![ours]);
        validator.on_done(JobResult::Batches(ValidatorId(1), Ok(batches)));
        assert_eq!(validator.ledger.next_epoch(), Epoch(1));
    }

    #[test]
    fn a_liar_cannot_make_a_rescued_validator_wait_for_batches_that_were_replaced() {
        let network = Network::new();
        let mut validator = rescued(&network, network.batches(8).last());
        assert_eq!(validator.recovery.phase(&validator.ledger), Phase::Serving);

        // After the gap that the outage left, the real chain has fewer agreements than the replaced
        // one.
        let mut present = network.batches(21).split_off(19);
        for (batch, agreements) in present.iter_mut().zip(4..) {
            Arc::make_mut(&mut batch.signed).header.schedule.agreements = agreements;
        }
        present
            .into_iter()
            .for_each(|batch| validator.ledger.push(Arc::new(batch)));
        assert_eq!(validator.recovery.phase(&validator.ledger), Phase::Serving);
    }
}
