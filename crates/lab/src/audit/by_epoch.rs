//! The clients' figures for each epoch separately, since totals can hide a collapse and its
//! recovery.

use std::fmt;

use foldhash::HashMap;
use serde::Serialize;
use tidemark_types::{Epoch, SubmitterId};

use super::history::ClaimHistory;
use super::{ResultFigures, Spread, turnout};
use crate::record::RunRecord;

/// If more than 1% of submitters send this far behind schedule, the figures measure the load
/// generator and not only the mesh.
const TOO_LATE_MS: f64 = 100.0;

/// What became of the distinct genuine submissions that were first sent during one epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct EpochClients {
    /// The epoch, as the genesis counts.
    pub epoch: Epoch,
    /// How many there were.
    pub sent: u64,
    /// How many got a receipt.
    pub receipted: u64,
    /// How many are listed in the batch of the epoch that they name, and not as late.
    pub on_time: u64,
    /// The p99 of the waits for their first receipts.
    pub receipt_p99_ms: Option<f64>,
    /// The 99th percentile, over submitters, of the furthest that each fell behind its schedule. It
    /// is counted by submitter so that one flooding submitter, which delays only itself, does not
    /// invalidate the others' figures.
    pub lateness_p99_ms: Option<f64>,
    /// Whether that is too late for this epoch's figures to be trusted.
    pub load_too_late: bool,
    /// How this epoch's results compare with the votes that were sent for it.
    #[serde(flatten)]
    pub results: ResultFigures,
}

/// The rows of all measured epochs, while they are being counted.
pub(super) struct Table<'a> {
    record: &'a RunRecord,
    /// Each row, and the waits in it so far.
    rows: Vec<(EpochClients, Vec<u32>)>,
}

impl<'a> Table<'a> {
    /// A table that has the load's lateness and the results, and no submissions yet.
    pub(super) fn of_sends(record: &'a RunRecord) -> Self {
        let epochs = (record.measured.start.0..record.measured.end.0).map(Epoch);
        let mut worst_us: Vec<HashMap<SubmitterId, u32>> =
            epochs.clone().map(|_| HashMap::default()).collect();
        for sent in &record.sends {
            let Some(place) = place(record, sent.at_ms) else {
                continue;
            };
            let worst_us = worst_us[place].entry(sent.claim.submitter).or_default();
            *worst_us = sent.lateness_us.max(*worst_us);
        }
        let results = turnout::by_epoch(record);
        let row = |(epoch, worst_us): (Epoch, HashMap<_, _>)| {
            let lateness_p99_ms = p99_ms(worst_us.into_values());
            let load_too_late = lateness_p99_ms > Some(TOO_LATE_MS);
            (
                EpochClients {
                    epoch,
                    lateness_p99_ms,
                    load_too_late,
                    results: results.get(&epoch).copied().unwrap_or_default(),
                    ..Default::default()
                },
                Vec::new(),
            )
        };
        Self {
            record,
            rows: epochs.zip(worst_us).map(row).collect(),
        }
    }

    pub(super) fn add(&mut self, history: &ClaimHistory) {
        let Some(place) = history
            .first_send
            .and_then(|sent| place(self.record, sent.at_ms))
        else {
            return;
        };
        let (row, waits_us) = &mut self.rows[place];
        row.sent += 1;
        row.receipted += u64::from(history.deadline.is_some());
        row.on_time += u64::from(history.is_on_time);
        waits_us.extend(history.wait_us);
    }

    pub(super) fn into_rows(self) -> Vec<EpochClients> {
        let finish = |(row, waits_us)| EpochClients {
            receipt_p99_ms: p99_ms(waits_us),
            ..row
        };
        self.rows.into_iter().map(finish).collect()
    }
}

/// Which of the measured epochs a moment falls in.
fn place(record: &RunRecord, at_ms: u64) -> Option<usize> {
    let epoch = record.genesis.epoch_at(at_ms);
    record
        .measured
        .contains(&epoch)
        .then(|| (epoch.0 - record.measured.start.0) as usize)
}

fn p99_ms(micros: impl IntoIterator<Item = u32>) -> Option<f64> {
    Spread::of_micros(micros.into_iter().map(i64::from)).map(|spread| spread.p99)
}

/// Writes the table if any epoch had trouble that the totals may hide, and warns of a late load.
pub(super) fn write_trouble(f: &mut fmt::Formatter<'_>, rows: &[EpochClients]) -> fmt::Result {
    let late = rows.iter().filter(|row| row.load_too_late).count();
    let is_troubled = |row: &EpochClients| {
        100 * row.receipted < 99 * row.sent
            || row.results.results_wrong + row.results.results_withheld > 0
    };
    if late > 0 || rows.iter().any(is_troubled) {
        writeln!(
            f,
            "  epoch       sent  receipted    on time  receipt p99  load late by  wrong  withheld"
        )?;
        let text = |ms: Option<f64>| ms.map_or("-".to_owned(), |ms| format!("{ms:.0} ms"));
        for row @ EpochClients {
            epoch,
            sent,
            receipted,
            on_time,
            ..
        } in rows
        {
            let (wait, lateness) = (text(row.receipt_p99_ms), text(row.lateness_p99_ms));
            let (wrong, withheld) = (row.results.results_wrong, row.results.results_withheld);
            writeln!(
                f,
                "{epoch:>7}{sent:>11}{receipted:>11}{on_time:>11}{wait:>13}{lateness:>14}\
                 {wrong:>7}{withheld:>10}"
            )?;
        }
    }
    if late > 0 {
        writeln!(
            f,
            "THE LOAD RAN TOO LATE TO TRUST in {late} of {} epochs: over 1% of the submitters sent \
             more than {TOO_LATE_MS} ms behind their schedule. The waits and shares of those epochs \
             measure the load as well as the mesh. Give the load more cores, or machines of its own.",
            rows.len()
        )?;
    }
    Ok(())
}
