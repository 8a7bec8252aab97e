//! Decides, from how long agreements take, which epochs our digests ask to have open.
//!
//! An epoch opens only when a batch that lists it is final. Agreements run side by side, so slow ones
//! cost no votes as long as each batch lists the epochs that will begin before the next batch comes.
//! Our digests therefore ask for more than `window` open epochs while agreements are slow.
//!
//! If not even [the most](Schedule::MOST_OPEN) are enough, every epoch would open after its end. Only then do
//! we ask for gaps, up to an epoch that will begin after the agreement. See journal/open-epochs.md.

use tidemark_types::Schedule;

use crate::context::Context;
use crate::digest::Wishes;

/// How many signatures on gaps a validator checks and stores in a millisecond. Busy machines managed 40.
const GAP_SIGNATURES_PER_MS: u64 = 25;

/// An agreement's *lag* is the time from closing our lane to holding the final batch.
#[derive(Default)]
pub(super) struct Pace {
    /// The steady time at which we last lacked a quorum.
    alone_at: u64,
    /// The last agreement's lag, or most of an earlier and longer one.
    recent_ms: u64,
    /// One stall delays all the open epochs, which we call a *round*. This is the lag with which the last
    /// round began, and the steady time at which that agreement ended.
    round: (u64, u64),
    /// The last agreement's lag, as far as the round before had it too.
    usual_ms: u64,
    earlier_round_ms: u64,
}

impl Pace {
    /// An outage says nothing of how long agreements take.
    pub fn note_outage(&mut self, cx: &Context) {
        *self = Self {
            alone_at: cx.now,
            ..Self::default()
        };
    }

    pub fn note_lag(&mut self, cx: &Context, lag_ms: u64) {
        let lag_ms = lag_ms.min(cx.now - self.alone_at);
        self.recent_ms = lag_ms.max(self.recent_ms * 7 / 8);
        if self.round.1 + lag_ms <= cx.now {
            self.earlier_round_ms = std::mem::replace(&mut self.round, (lag_ms, cx.now)).0;
        }
        self.usual_ms = lag_ms.min(self.earlier_round_ms);
    }

    /// What a digest that we seal now should ask for, if our lane in the first open epoch closed `oldest_ms` ago.
    pub fn wishes(
        &self,
        cx: &Context,
        schedule: &Schedule,
        oldest_ms: u64,
        is_switched: bool,
    ) -> Wishes {
        let window = cx.limits().window as usize;
        let most = if is_switched {
            Schedule::MOST_OPEN
        } else {
            window
        };
        // An agreement that has outlasted the recent ones is expected to go on for as much again.
        let age_ms = oldest_ms.min(cx.now - self.alone_at);
        let lag_ms = self.recent_ms + 2 * age_ms.saturating_sub(self.recent_ms);
        let width_for = |lag_ms: u64| 1 + (lag_ms * 3 / 2).div_ceil(cx.epoch_ms());
        // Amendments wait for the open epochs, so a single stall must not open many.
        let is_next_round = self.round.1 + age_ms <= cx.now;
        let again_ms = u64::from(is_next_round) * age_ms.min(self.round.0);
        let widest = match self.usual_ms.max(again_ms) > cx.epoch_ms() {
            true => most,
            false => schedule.open.len().max(2 * window + 1),
        };
        // After a long outage, the open epochs must also last until the gaps are signed.
        let gaps = (cx.genesis.epoch_at(cx.unix_ms).0).saturating_sub(schedule.newest().epoch.0);
        let gaps_ms = gaps.saturating_mul(cx.committee().size() as u64) / GAP_SIGNATURES_PER_MS;
        let width = width_for(lag_ms).min(widest as u64).max(width_for(gaps_ms));
        let width = width.clamp(window as u64, most as u64) as usize;
        let clock = match self.usual_ms + cx.epoch_ms() / 2 > most as u64 * cx.epoch_ms() {
            true => cx
                .genesis
                .epoch_at(cx.unix_ms + self.usual_ms * 5 / 4)
                .next(),
            false => cx.genesis.epoch_at(cx.unix_ms),
        };
        // A new committee knows nothing of the pace until the old one has finished.
        let has_say = is_switched && schedule.open[0].era() == cx.era();
        Wishes {
            clock,
            width: (has_say && width.max(schedule.open.len()) > window).then_some(width as u8),
            is_switched,
        }
    }
}
