//! Taking final batches from peers. Signed batches are all that a returning validator needs. An old
//! one that has rotted in the archive is fetched in the same way.

use std::sync::Arc;

use tidemark_types::{Epoch, FinalBatch, Invalid, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::event::{Fault, Mark};
use crate::fetch::{Fetcher, Urgency};
use crate::job::Work;
use crate::ledger::Ledger;
use crate::machine::Serve;
use crate::message::Message;
use crate::peers::Peers;

#[derive(Default)]
pub(crate) struct CatchUp {
    /// By the first epoch that was asked for.
    fetcher: Fetcher<Epoch>,
    /// The epoch that peers have and we lack, and since when.
    behind: Option<(Epoch, u64)>,
    /// Peers that have that epoch's batch only as a hollow one.
    hollow: ValidatorSet,
    /// An earlier epoch whose batch the archive cannot give back.
    old: Option<Epoch>,
}

impl CatchUp {
    pub fn want_old(&mut self, epoch: Option<Epoch>) {
        let before = std::mem::replace(&mut self.old, epoch);
        self.fetcher.retain(|wanted| Some(*wanted) != before);
    }

    /// Asks the peers that are ahead. A validator that is `voting` is usually just about to finish
    /// the batch itself, so it waits a little first.
    pub fn advance(&mut self, cx: &mut Context, peers: &mut Peers, ledger: &Ledger, voting: bool) {
        let epoch = ledger.next_epoch();
        if self.behind.take_if(|(lacked, _)| *lacked != epoch).is_some() {
            self.hollow = ValidatorSet::EMPTY;
            self.fetcher.retain(|wanted| *wanted >= epoch || Some(*wanted) == self.old);
        }
        if let Some(old) = self.old {
            self.ask(cx, peers, old);
        }
        if peers.past(cx, epoch).is_empty() {
            return;
        }
        let (_, since) = *self.behind.get_or_insert((epoch, cx.now));
        if !voting || cx.due(since + peers.patience_ms(cx)) {
            self.ask(cx, peers, epoch);
        }
    }

    fn ask(&mut self, cx: &mut Context, peers: &mut Peers, epoch: Epoch) {
        let holders = peers.past(cx, epoch);
        let ask = self.fetcher.want(cx, peers, epoch, holders, Urgency::Background);
        cx.multicast(ask, Message::AskBatches(epoch));
    }

    /// Has an answer checked in a job of its own, so that no answer waits for another's.
    pub fn on_batches(&mut self, cx: &mut Context, from: ValidatorId, batches: Vec<Vec<u8>>) {
        let first = batches.first().and_then(|bytes| FinalBatch::epoch_of(bytes));
        // Entries grow about twentyfold as they are read, and a liar can repeat a real batch at will.
        if !Serve::fits(&batches) {
            cx.blame(from, Fault::BadHistory);
        } else if first.is_some_and(|epoch| self.fetcher.admit(&epoch, from)) {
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
        let Ok(batches) = batches else {
            cx.blame(from, Fault::BadHistory);
            return Vec::new();
        };
        if batches
            .first()
            .is_some_and(|first| Some(first.epoch()) == self.old && !first.is_hollow())
        {
            self.want_old(None);
            let whole = batches.into_iter().take_while(|batch| !batch.is_hollow());
            cx.out.old_batches.extend(whole.map(Arc::new));
            return Vec::new();
        }
        let mut previous = ledger.previous();
        let mut run = Vec::new();
        for batch in batches.into_iter().skip_while(|batch| batch.epoch() < ledger.next_epoch()) {
            if batch.header().previous != previous {
                break;
            }
            // Anyone can strip a batch of its entries. Only an honest peer's word says that they are lost.
            if batch.is_hollow() {
                if run.is_empty() {
                    self.hollow.insert(from);
                    self.fetcher.pass_over(&batch.epoch(), from);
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
        }
        run
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Network, exchange_heartbeats};

    /// A validator that has asked all three of its peers for epoch 0, and had no answer.
    fn asking_everyone() -> (Context, CatchUp) {
        let (mut cx, mut catch_up) = (Network::new().context(), CatchUp::default());
        let (mut peers, ledger) = (Peers::new(&cx, 0), Ledger::new(&cx.genesis));
        for _ in 0..2 {
            exchange_heartbeats(&mut cx, &mut peers, &[10; 3], 8);
            catch_up.advance(&mut cx, &mut peers, &ledger, false);
        }
        (cx, catch_up)
    }

    #[test]
    fn an_answer_is_checked_although_another_is_being_checked() {
        let (mut cx, mut catch_up) = asking_everyone();
        for peer in cx.peers().iter() {
            catch_up.on_batches(&mut cx, peer, vec![vec![0; 100]]);
        }
        assert_eq!(cx.out.jobs.len(), 3);
    }

    #[test]
    fn no_more_batches_are_checked_than_an_honest_answer_holds() {
        let (mut cx, mut catch_up) = asking_everyone();
        for (batches, jobs) in [(3, 0), (2, 1)] {
            catch_up.on_batches(&mut cx, ValidatorId(0), vec![vec![0; 1 << 20]; batches]);
            assert_eq!(cx.out.jobs.len(), jobs);
        }
    }
}
