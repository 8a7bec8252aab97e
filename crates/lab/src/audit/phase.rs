//! The figures of a run's first epoch, and of the rest. Lone clients all connect in the first, which
//! a network that has been running never sees.

use std::fmt;
use std::ops::Range;

use serde::Serialize;
use tidemark_types::Epoch;

use super::Spread;
use super::by_epoch::EpochClients;
use crate::record::{OutcomeWait, RunRecord, SendOutcome, Sent};

/// How all clients fared with what they sent during some of the epochs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phase {
    /// The lowest share, of any of these epochs, that was counted of those sent with ample time.
    pub worst_on_time_share: Option<f64>,
    /// From the scheduled send until the client held a receipt.
    pub receipt_ms: Option<Spread>,
    /// From the cutoff until a submitter held the verified outcomes of a request, if it asked.
    pub outcome_ms: Option<Spread>,
    /// Whether in any of these epochs the load ran so late that these figures can't be trusted.
    pub load_too_late: bool,
}

impl Phase {
    pub(super) fn of(
        record: &RunRecord,
        epochs: Range<Epoch>,
        worst_on_time_share: Option<f64>,
        rows: &[EpochClients],
    ) -> Self {
        let is_ours =
            |it: &&Sent| !it.forged && epochs.contains(&record.genesis.epoch_at(it.at_ms));
        let sends = record.sends.iter().filter(is_ours);
        let receipts_us = sends.filter_map(|sent| match sent.outcome {
            SendOutcome::Receipt { wait_us, .. } => Some(wait_us.into()),
            SendOutcome::Refused(_) | SendOutcome::Unanswered => None,
        });
        let outcomes_us = record.outcome_waits.iter().filter_map(|wait| match wait {
            OutcomeWait::Held { after_ms, sent_in } => {
                epochs.contains(sent_in).then_some(after_ms * 1000)
            }
            OutcomeWait::GaveUp => None,
        });
        Self {
            worst_on_time_share,
            receipt_ms: Spread::of_micros(receipts_us),
            outcome_ms: Spread::of_micros(outcomes_us),
            load_too_late: (rows.iter()).any(|it| it.load_too_late && epochs.contains(&it.epoch)),
        }
    }
}

/// Writes a line for each.
pub(super) fn write(f: &mut fmt::Formatter<'_>, first: &Phase, later: &Phase) -> fmt::Result {
    let p99 = |it: Option<Spread>| it.map_or("-".to_owned(), |it| format!("{:.0} ms", it.p99));
    for (name, phase) in [("first epoch", first), ("later epochs", later)] {
        let share = phase.worst_on_time_share;
        let share = share.map_or("-".to_owned(), |it| format!("{:.3}%", 100.0 * it));
        let (receipt, outcome) = (p99(phase.receipt_ms), p99(phase.outcome_ms));
        writeln!(
            f,
            "{name:<22}{share} on time, receipt p99 {receipt}, outcome p99 {outcome}"
        )?;
    }
    Ok(())
}
