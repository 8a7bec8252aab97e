//! The *mender* restores the old batches that the archive lacks: those that the validator skipped
//! so that it could vote sooner, and those that are damaged on disk. It tells the protocol which
//! epochs to fetch from peers, and stores what comes back.
//!
//! The validator goes on voting meanwhile, since voting needs only the last few batches. If
//! validators sat out because of damage to older ones, the mesh could stop: such damage builds up
//! unnoticed on many disks, and one client that reads the history finds it on all of them at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidemark_client::Server;
use tidemark_protocol::OldBatch;
use tidemark_store::Error;
use tidemark_types::Epoch;
use tidemark_types::api::State;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::history::History;
use crate::{Handle, sources};

/// How many ranges of epochs are fetched at a time, each from a different peer.
pub const AT_ONCE: usize = 4;
/// How many epochs a range may go without an answer before another range takes its turn.
const PATIENCE_EPOCHS: u64 = 5;
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_secs(1);
/// How many batches are taken from the anchor log before peers get another chance.
const FROM_THE_ANCHOR_LOG: usize = 16_384;

/// Has the protocol fetch the batches that the archive lacks, and stores them. It returns only if
/// the disk fails.
pub async fn mend(
    handle: Handle,
    log: Server,
    mut fetched: mpsc::Receiver<Vec<OldBatch>>,
) -> Error {
    let Handle {
        history,
        inbox,
        report,
    } = &handle;
    let epoch_ms = u64::from(report.genesis.charter().epoch_ms);
    let patience = Duration::from_millis(PATIENCE_EPOCHS * epoch_ms).max(LEAST_PATIENCE);
    let mut turns = GapRotation::default();
    loop {
        let wanted = history.wanted();
        let was_idle = turns.asked.is_empty();
        // The lack of an answer says nothing about what peers have unless we are in touch with a
        // quorum. So until we are, no turn times out.
        if report.state() != State::Ready {
            turns
                .asked
                .values_mut()
                .for_each(|began| *began = Instant::now());
        }
        let unanswered = turns.take(&wanted, Instant::now(), patience);
        if !(was_idle && turns.asked.is_empty()) {
            inbox.want_old_batches(turns.asked.keys().copied().collect());
        }
        for stretch in unanswered {
            if let Err(error) = take_from_anchor_log(&handle, &log, stretch).await {
                return error;
            }
        }
        tokio::select! {
            Some(run) = fetched.recv() => {
                if let Err(error) = restore(history, &log, run).await {
                    return error;
                }
            }
            () = history.more_is_wanted() => {}
            () = sleep(TICK) => {}
        }
    }
}

/// Stores a run of old batches, off the network thread, and returns how many were kept. A run is
/// kept only if a batch in the archive follows it, or if the anchor log has its last batch.
pub async fn restore(
    history: &Arc<History>,
    log: &Server,
    run: Vec<OldBatch>,
) -> Result<usize, Error> {
    let run = Arc::new(run);
    let store = async |how: fn(&History, &[OldBatch]) -> Result<usize, Error>| {
        let (history, run) = (history.clone(), run.clone());
        spawn_blocking(move || how(&history, &run))
            .await
            .unwrap_or(Ok(0))
    };
    let kept = store(History::restore).await?;
    let Some(last) = run.last().filter(|_| kept == 0) else {
        return Ok(kept);
    };
    match sources::is_anchored(log, &last.signed.header).await {
        Some(true) => return store(History::restore_anchored).await,
        Some(false) => warn!(epoch = %last.epoch(), "refused a batch that a rescue has replaced"),
        // Fetching the same batches again at once would only load the peers.
        None => sleep(TICK).await,
    }
    Ok(0)
}

/// Restores batches that no peer has from the anchor log, without their entries. This applies only
/// to epochs before a rescue in which the operator agreed to give up lost entries.
async fn take_from_anchor_log(
    handle: &Handle,
    log: &Server,
    stretch: Range<u64>,
) -> Result<(), Error> {
    let end = stretch.end.min(handle.history.entries_given_up_before().0);
    let epochs = (stretch.start..end).take(FROM_THE_ANCHOR_LOG).map(Epoch);
    let genesis = handle.history.genesis();
    let batches = stream::iter(epochs).map(|epoch| sources::anchored(log, &genesis, epoch));
    let mut groups = batches.buffered(sources::AT_ONCE).chunks(128);
    while let Some(group) = groups.next().await {
        let run = group
            .iter()
            .map_while(|batch| batch.as_ref().ok().map(OldBatch::from))
            .collect();
        if restore(&handle.history, log, run).await? < group.len() {
            break;
        }
    }
    Ok(())
}

/// Chooses which of the missing ranges to ask for. The ranges take turns, so that one that no peer
/// has cannot block the others.
#[derive(Default)]
struct GapRotation {
    /// The ranges that are being asked for, by first epoch, each with the time at which its turn
    /// began.
    asked: BTreeMap<Epoch, Instant>,
    /// The ranges that have had their turn. They get another once all the rest have had one.
    passed: BTreeSet<Epoch>,
}

impl GapRotation {
    /// Ends the turns that have timed out, and starts new ones. Returns the ranges that got no
    /// answer.
    fn take(&mut self, wanted: &[Range<u64>], now: Instant, patience: Duration) -> Vec<Range<u64>> {
        let stretches: BTreeMap<_, _> = wanted.iter().map(|it| (Epoch(it.start), it)).collect();
        self.asked.retain(|epoch, _| stretches.contains_key(epoch));
        self.passed.retain(|epoch| stretches.contains_key(epoch));

        let is_over = |_: &Epoch, began: &mut Instant| now - *began >= patience;
        let over: Vec<_> = self
            .asked
            .extract_if(.., is_over)
            .map(|(epoch, _)| epoch)
            .collect();
        self.passed.extend(&over);
        if self.passed.len() + self.asked.len() == stretches.len() {
            self.passed.clear();
        }
        for epoch in wanted.iter().map(|stretch| Epoch(stretch.start)) {
            if self.asked.len() < AT_ONCE && !self.passed.contains(&epoch) {
                self.asked.entry(epoch).or_insert(now);
            }
        }
        over.iter().map(|epoch| stretches[epoch].clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_that_nobody_has_do_not_keep_the_others_from_their_turn() {
        let wanted: Vec<_> = (0..6).rev().map(|epoch| epoch..epoch + 1).collect();
        let (mut turns, start) = (GapRotation::default(), Instant::now());
        let mut asked_after = |ticks| {
            turns.take(&wanted, start + ticks * TICK, 2 * TICK);
            Vec::from_iter(turns.asked.keys().map(|epoch| epoch.0))
        };
        assert_eq!([asked_after(0), asked_after(1)], [[2, 3, 4, 5]; 2]);
        assert_eq!(asked_after(2), [0, 1]);
        assert_eq!(asked_after(3), [0, 1, 4, 5]);
    }
}
