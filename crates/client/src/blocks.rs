//! Chooses the epoch for a block.

use std::time::{Duration, SystemTime};

use tidemark_types::{Epoch, RefusalCode};

use crate::clock::ms_since_1970;
use crate::timers::MOST_AHEAD;
use crate::{Client, Error, Failure};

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

    /// By how many epochs, at most, a block's epoch is ahead of the one in which it is made.
    pub(crate) fn epochs_to_compute(&self) -> u32 {
        let genesis = self.genesis();
        (genesis.limits().compute_ms).div_ceil(genesis.charter().epoch_ms)
    }

    /// The epoch of a block that is made now.
    pub(crate) fn newest_blocks_epoch(&self) -> Epoch {
        (self.genesis().epoch_of_block(self.latest_ms())).unwrap_or_default()
    }

    /// How long it is until an epoch's first block can be made.
    pub(crate) fn time_to_blocks_of(&self, epoch: Epoch) -> Duration {
        let first_ms = self.genesis().blocks_of(epoch).start;
        Duration::from_millis(first_ms.saturating_sub(self.latest_ms()))
    }

    /// Fails if an epoch's blocks are further ahead than our patience. Call it before signing, since a hash
    /// with a mistaken time would bar the true one of that epoch. Our clock may be behind, so the
    /// validators must show it too.
    pub async fn check_not_too_early(&self, epoch: Epoch) -> Result<(), Failure> {
        let is_near = || self.time_to_blocks_of(epoch) <= self.options.patience;
        if is_near() {
            return Ok(());
        }
        let (genesis, newest) = (self.genesis(), Box::pin(self.recent_epoch()).await);
        if is_near() {
            return Ok(());
        }
        let newest = newest.map_err(|_| Failure::Unanswered)?;
        let knows_time = self.told_ms().is_some() && genesis.cutoff_ms(newest) <= self.latest_ms();
        // While agreements are slow, any open epoch may be the one in progress.
        let last_open = newest.plus(genesis.limits().window.max(2));
        if !knows_time && epoch <= last_open.plus(self.epochs_to_compute()) {
            return Ok(());
        }
        let early_ms = self.time_to_blocks_of(epoch).as_millis() as u64;
        Err(Failure::Refused(
            RefusalCode::TooEarly.retry_after(early_ms),
        ))
    }
}
