//! Fetches old batches for the archive: those that the validator skipped so that it could vote
//! sooner, and those that are damaged on disk. The protocol never reads old batches, so nothing
//! waits for them.
//!
//! The shell names a few epochs at a time, and each is requested from a different peer. An answer
//! is a run of batches that starts at that epoch. The shell stores the run, and then names the
//! epoch after it.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Invalid, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::event::{Fault, Mark};
use crate::fetch::{Fetcher, Urgency};
use crate::message::Message;
use crate::old_batch::OldBatch;
use crate::peers::Peers;

/// The least time between two requests to one peer. A peer gives us at most two answers a second,
/// and some of those must be left for catching up.
const REST_MS: u64 = 750;

#[derive(Default)]
pub(crate) struct Backfill {
    fetcher: Fetcher<Epoch>,
    wanted: BTreeMap<Epoch, HollowCounts>,
    /// When each peer was last asked.
    asked_at: BTreeMap<ValidatorId, u64>,
    /// The last epoch that each peer said it lacks, and when it said so. A peer that keeps only
    /// recent batches lacks all the earlier ones too, so for a while it is not asked for any of
    /// them.
    lacks: BTreeMap<ValidatorId, (Epoch, u64)>,
}

/// For each peer whose answer began with hollow batches (those with no entries), how many there
/// were.
type HollowCounts = BTreeMap<ValidatorId, usize>;

impl Backfill {
    /// Replaces the epochs that are wanted.
    pub fn want(&mut self, epochs: &[Epoch]) {
        self.wanted.retain(|epoch, _| epochs.contains(epoch));
        self.fetcher.retain(|epoch| epochs.contains(epoch));
        epochs
            .iter()
            .for_each(|epoch| _ = self.wanted.entry(*epoch).or_default());
    }

    pub fn advance(&mut self, cx: &mut Context, peers: &mut Peers) {
        self.asked_at.retain(|_, at| cx.now < *at + REST_MS);
        self.lacks.retain(|_, (_, at)| cx.now < *at + cx.epoch_ms());
        for &epoch in self.wanted.keys() {
            let may_ask = |peer: &ValidatorId| {
                !self.asked_at.contains_key(peer)
                    && self
                        .lacks
                        .get(peer)
                        .is_none_or(|(lacked, _)| *lacked < epoch)
            };
            let holders: ValidatorSet = peers.past(cx, epoch).iter().filter(may_ask).collect();
            let ask = self.fetcher.want(cx, peers, epoch, holders, Urgency::Idle);
            self.asked_at.extend(ask.iter().map(|peer| (peer, cx.now)));
            cx.multicast(ask, Message::AskBatches(epoch));
        }
    }

    /// Whether an answer that begins with this epoch was asked for.
    pub fn admit(&mut self, first: Epoch, from: ValidatorId) -> bool {
        self.fetcher.admit(&first, from)
    }

    pub fn on_lacking(&mut self, cx: &Context, from: ValidatorId, epoch: Epoch) {
        if self.fetcher.admit(&epoch, from) {
            self.fetcher.pass_over(&epoch, from);
            self.lacks.insert(from, (epoch, cx.now));
        }
    }

    /// Hands the shell as much of a checked answer as may go into the archive.
    pub fn on_checked(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        answer: Result<Vec<OldBatch>, Invalid>,
    ) {
        let is_chain = |run: &Vec<OldBatch>| run.windows(2).all(|pair| pair[1].follows(&pair[0]));
        let Some(mut run) = answer.ok().filter(is_chain) else {
            return cx.blame(from, Fault::BadHistory);
        };
        let Some(first) = run.first().map(OldBatch::epoch) else {
            return;
        };
        let Some(hollow) = self.wanted.get_mut(&first) else {
            return;
        };

        // Anyone can strip a batch of its entries. So we accept a batch without them only once
        // f + 1 peers, and so at least one honest peer, have sent it that way.
        let mut length = run.iter().take_while(|batch| !batch.is_hollow).count();
        if length == 0 {
            hollow.insert(from, run.iter().take_while(|batch| batch.is_hollow).count());
            let mut lengths: Vec<_> = hollow.values().copied().collect();
            lengths.sort_unstable_by(|a, b| b.cmp(a));
            length = lengths
                .get(cx.committee().faults())
                .map_or(0, |most| hollow[&from].min(*most));
        }
        if length == 0 {
            return self.fetcher.pass_over(&first, from);
        }
        run.truncate(length);
        self.wanted.remove(&first);
        self.fetcher.retain(|epoch| *epoch != first);
        cx.mark(Mark::Backfilled);
        cx.out.old_batches.push(run);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::FinalBatch;

    use super::*;
    use crate::fixtures::{Network, exchange_heartbeats};

    struct Scene {
        cx: Context,
        peers: Peers,
        backfill: Backfill,
        batches: Vec<FinalBatch>,
    }

    impl Scene {
        /// A validator that wants epoch 0, and has three peers.
        fn new() -> Self {
            let network = Network::new();
            let (mut cx, mut backfill) = (network.context(), Backfill::default());
            let mut peers = Peers::new(&cx, 0);
            exchange_heartbeats(&mut cx, &mut peers, &[10; 3], 8);
            backfill.want(&[Epoch(0)]);
            Self {
                cx,
                peers,
                backfill,
                batches: network.batches(3),
            }
        }

        /// The peers that the validator asks now.
        fn asks(&mut self) -> Vec<u8> {
            self.backfill.advance(&mut self.cx, &mut self.peers);
            self.cx
                .out
                .messages
                .drain(..)
                .flat_map(|(to, _)| to.iter())
                .map(|to| to.0)
                .collect()
        }

        /// Has a peer answer with these epochs, of which those below `hollow` have no entries.
        /// Returns how many batches are handed to the shell.
        fn answer(&mut self, peer: u8, epochs: &[usize], hollow: usize) -> usize {
            let copy = |&epoch: &usize| OldBatch {
                is_hollow: epoch < hollow,
                ..OldBatch::from(&self.batches[epoch])
            };
            let run = epochs.iter().map(copy).collect();
            self.backfill
                .on_checked(&mut self.cx, ValidatorId(peer), Ok(run));
            self.cx.out.old_batches.drain(..).flatten().count()
        }
    }

    #[test]
    fn a_peer_that_lacks_a_batch_is_replaced_at_once_and_is_no_suspect() {
        let mut scene = Scene::new();
        assert_eq!([scene.asks(), scene.asks()], [vec![0], vec![]]);
        scene
            .backfill
            .on_lacking(&scene.cx, ValidatorId(0), Epoch(0));
        assert_eq!(scene.asks(), [1]);
        assert!(scene.peers.suspects().is_empty());
    }

    #[test]
    fn entries_are_given_up_only_as_far_as_an_honest_peer_lacks_them() {
        let mut scene = Scene::new();
        assert_eq!(scene.answer(0, &[0, 1, 2], 3), 0);
        assert_eq!(scene.answer(0, &[0, 1, 2], 3), 0);
        assert_eq!(scene.answer(1, &[0, 1, 2], 2), 2);
    }

    #[test]
    fn an_answer_that_is_not_one_chain_is_its_senders_fault() {
        let mut scene = Scene::new();
        assert_eq!(scene.answer(0, &[0, 2], 0), 0);
        assert_eq!(scene.cx.out.blamed, ValidatorSet::of(ValidatorId(0)));
        assert_eq!(scene.answer(1, &[0, 1], 0), 2);
    }
}
