//! Fetches the final batches that this validator has missed from its peers. A quorum's signatures
//! prove each batch, so a returning validator needs nothing else from the epochs that it missed.
//!
//! Voting needs only the last `late_window` batches. So a validator that is far behind may **skip**
//! to those, and leave the older ones to the [backfill](crate::backfill).

use std::collections::{BTreeMap, BTreeSet};

use tidemark_types::{Epoch, FinalBatch, Hash, Invalid, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::event::{Fault, Mark};
use crate::fetch::{Fetcher, Urgency};
use crate::ledger::Ledger;
use crate::message::Message;
use crate::peers::Peers;

#[derive(Default)]
pub(crate) struct CatchUp {
    /// Each fetch is keyed by the first epoch that it asks for.
    fetcher: Fetcher<Epoch>,
    /// The first epoch that peers have and we lack, and when we first saw that.
    behind: Option<(Epoch, u64)>,
    /// The later epoch that we are asking for instead, if we are skipping.
    skip_to: Option<Epoch>,
    /// The peers that sent the batch that we are asking for without its entries.
    hollow: ValidatorSet,
    /// The peers that answered that they do not have that batch.
    lacking: ValidatorSet,
    /// Just after a rescue, the hashes of the batches in each peer's last answer.
    given: BTreeMap<ValidatorId, BTreeSet<Hash>>,
}

/// How soon a validator should ask for the batches that its peers have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CatchUpUrgency {
    /// The validator is voting, and is usually about to finish the batch itself, so it waits a
    /// little before asking.
    Voting,
    /// The validator asks at once, for every batch in order.
    Behind,
    /// The validator asks at once, and skips the batches that it does not need for voting.
    FarBehind,
}

impl CatchUp {
    /// Asks peers that are ahead of us for the next batches that we need, if it is time to.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        ledger: &Ledger,
        haste: CatchUpUrgency,
    ) {
        let next = ledger.next_epoch();
        if self.behind.take_if(|(lacked, _)| *lacked != next).is_some() {
            self.aim_at(None);
            self.fetcher.retain(|wanted| *wanted >= next);
        }
        if peers.past(cx, next).is_empty() {
            return;
        }
        let (_, since) = *self.behind.get_or_insert((next, cx.now));
        if haste == CatchUpUrgency::Voting && !cx.due(since + peers.patience_ms(cx)) {
            return;
        }

        // Just after a start, too few heartbeats have come to say where to skip to.
        let faults = cx.committee().faults();
        if haste == CatchUpUrgency::FarBehind && peers.heard(cx).len() <= faults {
            return;
        }

        // We keep the same target for as long as f + 1 peers have it. If the target moved with
        // every new batch, a validator on a slow link would never finish fetching one.
        let is_out_of_reach = self
            .skip_to
            .is_some_and(|to| peers.past(cx, to).len() <= faults);
        let is_not_kept = self.lacking.len() > faults;
        if is_out_of_reach
            || is_not_kept
            || haste == CatchUpUrgency::FarBehind && self.skip_to.is_none()
        {
            let late_window = cx.limits().late_window;
            let first_needed = peers.next_epoch_of_some_honest(cx).minus(late_window);
            // Skipping only a few batches is not worth leaving a hole in the archive.
            let least = if is_not_kept {
                next
            } else {
                next.plus(late_window)
            };
            let skip_to = (first_needed > least).then_some(first_needed);
            if skip_to != self.skip_to {
                self.fetcher.retain(|wanted| *wanted == next);
                self.aim_at(skip_to);
            }
        }

        let epoch = self.skip_to.unwrap_or(next);
        let holders = peers.past(cx, epoch);
        let ask = self
            .fetcher
            .want(cx, peers, epoch, holders, Urgency::Background);
        cx.multicast(ask, Message::AskBatches(epoch));
    }

    fn aim_at(&mut self, skip_to: Option<Epoch>) {
        self.skip_to = skip_to;
        (self.hollow, self.lacking) = (ValidatorSet::EMPTY, ValidatorSet::EMPTY);
    }

    /// The epoch that we are asking for.
    fn aim(&self) -> Option<Epoch> {
        self.skip_to.or(self.behind.map(|(next, _)| next))
    }

    /// Whether an answer that begins with this epoch was asked for.
    pub fn admit(&mut self, first: Epoch, from: ValidatorId) -> bool {
        self.fetcher.admit(&first, from)
    }

    pub fn on_lacking(&mut self, from: ValidatorId, epoch: Epoch) {
        if self.fetcher.admit(&epoch, from) && Some(epoch) == self.aim() {
            self.lacking.insert(from);
            self.fetcher.pass_over(&epoch, from);
        }
    }

    /// Just after a rescue, cuts a peer's answer off at the first batch that the rescue may have
    /// replaced.
    ///
    /// A liar may have kept a replaced batch, which still has a quorum's signatures. No honest
    /// validator has one, so a batch is real if f + 1 peers have sent it. A real batch that fewer
    /// peers hold has been signed by f + 1 honest validators since the rescue. Those validators
    /// accept it from any peer, and the others can then get it from them.
    pub fn drop_unconfirmed(
        &mut self,
        cx: &Context,
        ledger: &Ledger,
        from: ValidatorId,
        batches: &mut Vec<FinalBatch>,
        is_signed_here: impl Fn(&Hash) -> bool,
    ) {
        let Some(asked) = batches.first().map(FinalBatch::epoch) else {
            return;
        };
        batches.retain(|batch| batch.epoch() >= ledger.next_epoch());
        let hashes = Vec::from_iter(batches.iter().map(|batch| batch.header().hash()));
        self.given.insert(from, hashes.iter().copied().collect());
        let is_confirmed = |hash: &&Hash| {
            let givers = self.given.values().filter(|given| given.contains(hash));
            is_signed_here(hash) || givers.count() > cx.committee().faults()
        };
        batches.truncate(hashes.iter().take_while(is_confirmed).count());
        if batches.is_empty() {
            self.fetcher.pass_over(&asked, from);
        }
    }

    /// Returns the batches of a checked answer that can be used: those that follow the ledger, or
    /// that begin at the epoch that we are skipping to.
    pub fn on_checked(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        from: ValidatorId,
        batches: Result<Vec<FinalBatch>, Invalid>,
    ) -> Vec<FinalBatch> {
        // A skip may pass over a handover that we do not know of, which is not the peer's fault.
        // The shell will learn of the handover, and we will then ask again.
        if self.skip_to.is_some() && matches!(batches, Err(Invalid::Era)) {
            return Vec::new();
        }
        let Ok(batches) = batches else {
            cx.blame(from, Fault::BadHistory);
            return Vec::new();
        };
        let skips = |first: &&FinalBatch| {
            Some(first.epoch()) == self.skip_to && ledger.may_skip_to(&cx.genesis, first)
        };
        let landing = batches.first().filter(skips);
        let mut previous = landing.map_or(ledger.previous(), |first| first.header().previous);
        let mut run = Vec::new();
        for batch in batches
            .into_iter()
            .skip_while(|batch| batch.epoch() < ledger.next_epoch())
        {
            if batch.header().previous != previous {
                break;
            }
            // Anyone can strip a batch of its entries. So we accept a batch without them only once
            // f + 1 peers, and so at least one honest peer, have sent it that way.
            if batch.is_hollow() {
                if !run.is_empty() || Some(batch.epoch()) != self.aim() {
                    break;
                }
                self.hollow.insert(from);
                self.fetcher.pass_over(&batch.epoch(), from);
                if self.hollow.len() <= cx.committee().faults() {
                    break;
                }
            }
            previous = batch.header().hash();
            run.push(batch);
        }
        if !run.is_empty() {
            cx.mark(Mark::CaughtUp);
        }
        run
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::fixtures::{Network, exchange_heartbeats, hear_next_epochs};

    struct Scene {
        cx: Context,
        peers: Peers,
        ledger: Ledger,
        catch_up: CatchUp,
    }

    impl Scene {
        /// A validator with no batches, whose three peers report these as their next epochs.
        fn among(next_epochs: [u64; 3]) -> Self {
            let mut cx = Network::new().context();
            let (mut peers, ledger) = (Peers::new(&cx, 0), Ledger::new(&cx.genesis));
            exchange_heartbeats(&mut cx, &mut peers, &[10; 3], 8);
            hear_next_epochs(&cx, &mut peers, &next_epochs);
            Self {
                cx,
                peers,
                ledger,
                catch_up: CatchUp::default(),
            }
        }

        /// The peer that the validator asks now, and the epoch that it asks for.
        fn asks(&mut self, haste: CatchUpUrgency) -> (ValidatorId, Epoch) {
            self.catch_up
                .advance(&mut self.cx, &mut self.peers, &self.ledger, haste);
            match self.cx.out.messages.pop() {
                Some((to, Message::AskBatches(epoch))) => (to.iter().next().unwrap(), epoch),
                other => panic!("it sent {other:?}"),
            }
        }
    }

    #[test]
    fn it_skips_to_the_late_window_before_an_honest_peers_end_whatever_a_liar_says() {
        for (liar, epoch) in [(u64::MAX, 98), (0, 97)] {
            assert_eq!(
                Scene::among([liar, 100, 99])
                    .asks(CatchUpUrgency::FarBehind)
                    .1,
                Epoch(epoch)
            );
        }
        assert_eq!(
            Scene::among([u64::MAX, 4, 4])
                .asks(CatchUpUrgency::FarBehind)
                .1,
            Epoch(0)
        );
    }

    #[test]
    fn the_first_heartbeat_after_a_start_does_not_send_it_to_the_beginning_of_the_history() {
        let Scene {
            mut cx,
            ledger,
            mut catch_up,
            ..
        } = Scene::among([100; 3]);
        let mut peers = Peers::new(&cx, 0);
        hear_next_epochs(&cx, &mut peers, &[100]);
        catch_up.advance(&mut cx, &mut peers, &ledger, CatchUpUrgency::FarBehind);
        assert!(cx.out.messages.is_empty());
    }

    #[test]
    fn one_that_is_only_behind_skips_once_an_honest_peer_no_longer_keeps_its_next_batch() {
        let mut scene = Scene::among([100; 3]);
        for _ in 0..2 {
            let (peer, epoch) = scene.asks(CatchUpUrgency::Behind);
            assert_eq!(epoch, Epoch(0));
            scene.catch_up.on_lacking(peer, epoch);
        }
        assert_eq!(scene.asks(CatchUpUrgency::Behind).1, Epoch(98));
    }

    #[test]
    fn only_the_epoch_that_was_chosen_is_skipped_to_and_the_ledger_is_whole_a_late_window_later() {
        let (mut scene, batches) = (Scene::among([10; 3]), Network::new().batches(10));
        let (peer, _) = scene.asks(CatchUpUrgency::FarBehind);
        let Scene {
            cx,
            ledger,
            catch_up,
            ..
        } = &mut scene;
        assert_eq!(
            catch_up.on_checked(cx, ledger, peer, Ok(batches[7..].to_vec())),
            []
        );
        let run = catch_up.on_checked(cx, ledger, peer, Ok(batches[8..].to_vec()));
        let is_whole_after = |batch| {
            ledger.push(Arc::new(batch));
            ledger.is_whole()
        };
        assert_eq!(
            Vec::from_iter(run.into_iter().map(is_whole_after)),
            [false, true]
        );
    }
}
