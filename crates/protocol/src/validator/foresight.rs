//! Decides how far ahead our digests ask for the next epoch to be opened.
//!
//! An epoch opens only when the batch that names it is final. If agreements take about as long as
//! all the open epochs together, the epoch after those has ended by then, and so would every later
//! one. We then ask for an epoch that will begin after the agreement, and leave gaps before it.
//!
//! Those gaps cannot be taken back if agreements become quick again. So a passing storm must not
//! cause them, and we wait until the mesh has been slow for several rounds of open epochs.

use std::collections::VecDeque;

use tidemark_types::Epoch;

use crate::context::Context;
use crate::timers::LONGEST_FORESIGHT_MS;

/// For how many rounds of `window` agreements a spell of slowness must last, or be over.
const ROUNDS: usize = 3;

#[derive(Default)]
pub(super) struct Foresight {
    /// How long the latest agreements took, from closing our lane to holding the final batch.
    lags_ms: VecDeque<u64>,
    /// The steady time at which we last lacked a quorum.
    alone_at: u64,
    usual_ms: u64,
    /// How many agreements of this spell have been slow, and how many quick ones have come since.
    slow: usize,
    quick: usize,
}

impl Foresight {
    /// An outage says nothing of how long agreements take, and the mesh must resume at once after it.
    pub fn note_outage(&mut self, cx: &Context) {
        *self = Self {
            alone_at: cx.now,
            ..Self::default()
        };
    }

    /// One stall delays every open epoch, so a lag is usual only if more agreements than that had it.
    pub fn note_lag(&mut self, cx: &Context, lag_ms: u64) {
        let window = cx.limits().window as usize;
        let lag_ms = lag_ms.min(cx.now - self.alone_at);
        (self.slow, self.quick) = match lag_ms > bearable_ms(cx) {
            true => (self.slow + 1, 0),
            false if self.quick < ROUNDS * window => (self.slow, self.quick + 1),
            false => (0, 0),
        };
        self.lags_ms.push_front(lag_ms);
        self.lags_ms.truncate(2 * window + 1);
        let mut sorted = Vec::from(self.lags_ms.clone());
        sorted.sort_unstable();
        self.usual_ms = sorted.into_iter().nth_back(window).unwrap_or(0);
    }

    /// The earliest epoch that is worth opening with a digest that we seal now, if our lane closed
    /// `closed_ms` ago. That much of the lag is over.
    pub fn worth_opening(&self, cx: &Context, closed_ms: u64) -> Epoch {
        if self.usual_ms <= bearable_ms(cx) || self.slow <= ROUNDS * cx.limits().window as usize {
            return cx.genesis.epoch_at(cx.unix_ms);
        }
        let ahead_ms = LONGEST_FORESIGHT_MS.min(self.usual_ms.saturating_sub(closed_ms) * 3 / 2);
        cx.genesis.epoch_at(cx.unix_ms + ahead_ms).next()
    }
}

/// After this long, half of the epoch that follows the open ones is over.
fn bearable_ms(cx: &Context) -> u64 {
    u64::from(cx.limits().window) * cx.epoch_ms() - cx.epoch_ms() / 2
}
