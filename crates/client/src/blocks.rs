//! Chooses the epoch for a block, and holds a vote that is ready before that epoch has begun.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use tidemark_types::{Epoch, Submission};

use crate::clock::ms_since_1970;
use crate::timers::MOST_AHEAD;
use crate::{Client, Error, unix_ms};

/// How far into an epoch this process sends the votes that it has held, as a share of the epoch. Processes
/// differ, so that they do not all send at once. Within one they agree, so that its requests are merged.
static SENDS_AT: LazyLock<f64> = LazyLock::new(|| rand::random_range(0.02..0.35));

impl Client {
    /// The epoch of a block with this time: the one in which the network's time to compute runs out.
    /// Snapshotters that all take their epoch from the block vote together, however long each takes. By
    /// their clocks, a block near the cutoff splits them.
    pub fn epoch_at(&self, block_time: SystemTime) -> Result<Epoch, Error> {
        if block_time > SystemTime::now() + MOST_AHEAD {
            return Err(Error::BlockTime(
                "more than a day from now: check its unit, and this machine's clock",
            ));
        }
        // A time that has been a float may fall short of its millisecond, by far less than this.
        let ms = ms_since_1970(block_time + Duration::from_nanos(500));
        self.genesis().epoch_of_block(ms).ok_or(match ms {
            // No chain is older than 2001, but a block's number, read as seconds, is.
            ..1_000_000_000_000 => Error::BlockTime(
                "decades before the network began: check its unit, and that it is not the block's number",
            ),
            _ => Error::BlockTime(
                "before the network began, so no epoch has it: vote on a block from after the genesis's start",
            ),
        })
    }

    /// The epoch of a block that is made now, by this machine's clock.
    pub(crate) fn newest_blocks_epoch(&self) -> Epoch {
        (self.genesis().epoch_of_block(unix_ms())).unwrap_or_default()
    }

    /// By how many epochs, at most, a block's epoch is ahead of the one in which it is made.
    pub(crate) fn epochs_to_compute(&self) -> u32 {
        let genesis = self.genesis();
        (genesis.limits().compute_ms).div_ceil(genesis.charter().epoch_ms)
    }

    /// How long it is until an epoch begins, if it is the time to compute that makes its votes early. Any
    /// other early vote is a mistake, of which the validators tell.
    pub(crate) fn time_to_hold(&self, epoch: Epoch) -> Option<Duration> {
        let genesis = self.genesis();
        let early_ms = genesis.start_ms(epoch).saturating_sub(unix_ms());
        let is_due_later =
            genesis.limits().compute_ms > 0 && epoch <= self.newest_blocks_epoch().next();
        (early_ms > 0 && is_due_later).then(|| Duration::from_millis(early_ms))
    }

    /// Waits until the earliest epoch of some submissions is under way, if they are [to be held](Self::time_to_hold).
    pub(crate) async fn hold(&self, submissions: &[Submission]) {
        let first = submissions.iter().map(|it| it.claim.epoch).min();
        if let Some(early) = first.and_then(|it| self.time_to_hold(it)) {
            let epoch = Duration::from_millis(self.genesis().charter().epoch_ms.into());
            tokio::time::sleep(early + epoch.mul_f64(*SENDS_AT)).await;
        }
    }
}
