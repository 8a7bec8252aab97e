//! Taking final batches from peers. Signed batches are all that a returning validator needs.

use tidemark_types::{Epoch, FinalBatch, Invalid, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::job::Work;
use crate::ledger::Ledger;
use crate::{Fault, Mark, Message, Serve};

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The epoch that peers have and we lack, and since when.
    behind: Option<(Epoch, u64)>,
    /// Peers that were asked and have not given a full answer. They are asked last.
    unhelpful: ValidatorSet,
    /// How many askings in a row have brought nothing. Each doubles the number asked.
    misses: u32,
    awaited: ValidatorSet,
    next_at: u64,
    checking: bool,
    /// Whether the answer being checked is as large as answers get.
    full: bool,
    /// Peers that have the next batch only as a hollow one.
    hollow: ValidatorSet,
}

impl CatchUp {
    /// Asks one of the peers that are `ahead`. A validator that is `voting` is usually just about
    /// to finish the batch itself, so it waits a little first.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        ahead: ValidatorSet,
        voting: bool,
    ) {
        let epoch = ledger.next_epoch();
        if self.behind.take_if(|(lacked, _)| *lacked != epoch).is_some() {
            (self.hollow, self.misses) = (ValidatorSet::EMPTY, 0);
        }
        if ahead.is_empty() || self.checking {
            return;
        }
        let (_, since) = *self.behind.get_or_insert((epoch, cx.now));
        let hold = if voting { cx.patience_ms() } else { 0 };
        if !cx.due(self.next_at.max(since + hold)) {
            return;
        }
        if ahead.is_subset(self.unhelpful) {
            self.unhelpful = self.unhelpful - ahead;
        }
        let mut peers = Vec::from(ahead - self.unhelpful);
        peers.sort_by_key(|peer| (*peer < cx.me, *peer));
        let width = 2usize.saturating_pow(self.misses).min(cx.committee().faults() + 1);
        let asked = peers.into_iter().take(width).collect();
        (self.unhelpful, self.awaited) = (self.unhelpful | asked, self.awaited | asked);
        self.misses = self.misses.saturating_add(1);
        self.next_at = cx.now + 2 * cx.patience_ms();
        cx.due(self.next_at);
        cx.multicast(asked, Message::AskBatches(epoch));
    }

    pub fn on_batches(&mut self, cx: &mut Context, from: ValidatorId, batches: Vec<Vec<u8>>) {
        // Entries grow about twentyfold as they are read, and a liar can repeat a real batch at will.
        if !Serve::fits(&batches) {
            cx.blame(from, Fault::BadHistory);
        } else if self.awaited.contains(from) && !self.checking {
            self.awaited.remove(from);
            self.checking = true;
            self.full = Serve::is_full(&batches);
            cx.start(Work::CheckBatches(from, batches));
        }
    }

    /// The checked batches that follow the ledger.
    pub fn on_checked(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        from: ValidatorId,
        batches: Result<Vec<FinalBatch>, Invalid>,
    ) -> Vec<FinalBatch> {
        self.checking = false;
        let Ok(batches) = batches else {
            cx.blame(from, Fault::BadHistory);
            return Vec::new();
        };
        let mut previous = ledger.previous();
        let mut run = Vec::new();
        for batch in batches.into_iter().skip_while(|batch| batch.epoch() < ledger.next_epoch()) {
            if batch.header().previous != previous {
                break;
            }
            // Anyone can strip a batch of its entries. Only an honest peer's word says that they are lost.
            if batch.is_hollow() {
                if run.is_empty() && self.hollow.insert(from) {
                    self.next_at = 0;
                }
                if !run.is_empty() || self.hollow.len() <= cx.committee().faults() {
                    break;
                }
            }
            previous = batch.header().hash();
            run.push(batch);
        }
        if !run.is_empty() {
            cx.mark(Mark::CaughtUp);
            self.next_at = 0;
            // Only a full answer keeps a peer its turn, or a liar could trickle a batch at a time.
            if self.full {
                self.unhelpful.remove(from);
            }
        }
        run
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Network;

    #[test]
    fn an_honest_peer_is_asked_by_the_fourth_try_though_eight_liars_come_first() {
        let (mut cx, mut catch_up) = (Network::of(25).context(), CatchUp::default());
        let (ahead, ledger) = (cx.peers(), Ledger::new(&cx.genesis));
        for _ in 0..4 {
            catch_up.advance(&mut cx, &ledger, ahead, false);
            cx.now += 2 * cx.patience_ms();
        }
        assert!(catch_up.awaited.len() > 8);
    }

    #[test]
    fn no_more_batches_are_checked_than_an_honest_answer_holds() {
        let (mut cx, mut catch_up) = (Network::new().context(), CatchUp::default());
        let (peer, ledger) = (ValidatorId(0), Ledger::new(&cx.genesis));
        catch_up.advance(&mut cx, &ledger, ValidatorSet::of(peer), false);
        for (batches, jobs) in [(3, 0), (2, 1)] {
            catch_up.on_batches(&mut cx, peer, vec![vec![0; 1 << 20]; batches]);
            assert_eq!(cx.out.jobs.len(), jobs);
        }
    }
}
