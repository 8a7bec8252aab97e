//! Decides when the log's next batch is so late that the mesh may be going on out of its reach.

use std::time::Duration;

use crate::timers::LONGEST_LAG;

/// A mesh whose agreements take longer than an epoch still gives a batch within this many epochs.
const EPOCHS_BETWEEN_BATCHES: u32 = 3;
/// Its backlog stays within this many, since it then skips some. A log that lags more is catching up.
const EPOCHS_OF_BACKLOG: u32 = 6;

/// `lag` is the time since the end of the next batch's epoch, and `silence` that since the log last
/// took a batch, if it has.
pub fn is_overdue(epoch: Duration, lag: Duration, silence: Option<Duration>) -> bool {
    let is_flowing = silence.is_some_and(|it| it < epoch * EPOCHS_BETWEEN_BATCHES);
    lag >= LONGEST_LAG + epoch * EPOCHS_OF_BACKLOG * u32::from(is_flowing)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_agreements_are_not_taken_for_a_cut_nor_a_refill_for_the_present() {
        let seconds = Duration::from_secs;
        let is_overdue =
            |lag, silence| is_overdue(seconds(12), seconds(lag), Some(seconds(silence)));
        assert!(!is_overdue(15, 27) && !is_overdue(60, 15));
        assert!(is_overdue(24, 36) && is_overdue(600, 0));
    }
}
