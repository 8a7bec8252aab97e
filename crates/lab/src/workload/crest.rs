//! Finds when each epoch of a trace is busiest, so that a fault can be timed to do the most harm.

use anyhow::Result;

use super::Trace;

/// An epoch's rows are counted in this many steps of time.
const STEPS: usize = 240;
/// A twelfth of an epoch, which is usually a second.
const WINDOW: usize = STEPS / 12;

impl Trace {
    /// The crests of the first `epochs` epochs, in milliseconds since the start of the trace. A
    /// crest is the middle of its epoch's busiest twelfth.
    pub fn crests_ms(&self, epochs: u64) -> Result<Vec<u64>> {
        let (epoch_ms, mut rows) = (self.spec.epoch_ms, self.rows()?.peekable());
        let crest_ms = |epoch: u64| {
            let (start_ms, mut counts) = (epoch * epoch_ms, [0_u64; STEPS]);
            let cutoff_ms = start_ms + epoch_ms;
            while let Some(row) = rows.next_if(|it| !matches!(it, Ok(it) if it.at_ms >= cutoff_ms))
            {
                counts[((row?.at_ms - start_ms) * STEPS as u64 / epoch_ms) as usize] += 1;
            }
            let rows_from = |&step: &usize| counts[step..][..WINDOW].iter().sum::<u64>();
            let busiest = (0..=STEPS - WINDOW).max_by_key(rows_from).unwrap_or(0);
            Ok(start_ms + (busiest + WINDOW / 2) as u64 * epoch_ms / STEPS as u64)
        };
        (0..epochs).map(crest_ms).collect()
    }
}
