//! Computes the figures of `docs/benchmark.md` that clients and readers can measure.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;
use tidemark_types::Epoch;

use super::by_epoch::{self, EpochClients};
use super::history::{self, ClaimHistory};
use super::phase::{self, Phase};
use super::{ResultFigures, Spread, Timeline, outage};
use crate::record::{OutcomeWait, RunRecord, SendOutcome, Sent};

/// A submission sent this long before its cutoff, or longer, is expected to be on time.
const LAST_MOMENT_MS: u64 = 500;
/// A submission sent this long before its cutoff has time to fail over, and so must be counted.
const AMPLE_MS: u64 = 3_000;

/// What a run measured.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figures {
    /// How many epochs were measured.
    pub epochs: usize,
    /// From an epoch's cutoff until a reader had its batch from the anchor log.
    pub lag_ms: Option<Spread>,
    /// Distinct genuine submissions.
    pub sent: u64,
    /// Those that got a receipt.
    pub receipted: u64,
    /// The rest, by reason.
    pub refusals: BTreeMap<&'static str, u64>,
    /// How the clients fared whose first validator was sound.
    #[serde(flatten)]
    pub sound: ClientFigures,
    /// How the others fared, if any validator was faulty.
    pub others: Option<ClientFigures>,
    /// How all clients fared, taken together.
    pub all_clients: ClientFigures,
    /// The lowest share, of any epoch, of all clients' submissions that were sent 3 s or more before
    /// the cutoff and are on time in its batch.
    pub worst_on_time_share: Option<f64>,
    /// How the results compare with the votes that were sent.
    #[serde(flatten)]
    pub results: ResultFigures,
    /// How many times a validator was asked for each request, on average.
    pub asks_per_request: Option<f64>,
    /// How many connections to validators a lone client held as the last epoch ended, on average.
    pub connections_per_client: Option<f64>,
    /// From the cutoff until a submitter held the verified outcomes of a request, if it asked.
    pub outcome_ms: Option<Spread>,
    /// Requests whose submitter gave up waiting for that. They are in no percentile.
    pub outcomes_missed: usize,
    /// The longest wait for receipts and batches after a quorum's return, if it was ever lost.
    pub resume_ms: Option<u64>,
    /// Receipts whose last batch was not anchored by the end, so that they could not be judged.
    pub unsettled: u64,
    /// How far behind its schedule the load itself ran. The waits include this.
    pub lateness_ms: Option<Spread>,
    /// Whether in any epoch the load ran so late that the waits and shares can't be trusted.
    pub load_too_late: bool,
    /// How all clients fared in the first epoch, in which they connect.
    pub first_epoch: Phase,
    /// How they fared in the others.
    pub later_epochs: Phase,
    /// Each measured epoch's lag.
    pub lag_by_epoch: Vec<EpochLag>,
    /// How all clients fared in each measured epoch.
    pub clients_by_epoch: Vec<EpochClients>,
}

/// How one group of clients fared. A figure is absent if there was nothing to measure.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClientFigures {
    /// From the scheduled send until the client held a receipt.
    pub receipt_ms: Option<Spread>,
    /// The share of their submissions that got a receipt. The waits leave out the rest.
    pub receipted_share: Option<f64>,
    /// Of those sent 500 ms or more before their cutoff, the share that is on time.
    pub on_time_share: Option<f64>,
    /// The same for those sent in the last 500 ms.
    pub last_moment_share: Option<f64>,
}

/// One epoch's lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct EpochLag {
    /// The epoch, as the genesis counts.
    pub epoch: Epoch,
    /// From its cutoff until a reader had its batch. It is negative if the batch came early.
    pub lag_ms: i64,
}

impl Figures {
    pub(super) fn of(record: &RunRecord, timeline: &Timeline) -> Self {
        let lag_by_epoch: Vec<_> = (record.anchored.iter())
            .filter(|seen| record.measured.contains(&seen.epoch))
            .map(|seen| EpochLag {
                epoch: seen.epoch,
                lag_ms: seen.lag_ms(&record.genesis),
            })
            .collect();
        let mut counts = Counts::default();
        let mut clients_by_epoch = by_epoch::Table::of_sends(record);
        history::for_each(record, |history| {
            counts.add(record, history);
            clients_by_epoch.add(history);
        });
        let clients_by_epoch = clients_by_epoch.into_rows();
        let held_us = record.outcome_waits.iter().filter_map(|wait| match wait {
            OutcomeWait::Held { after_ms, .. } => Some(after_ms * 1000),
            OutcomeWait::GaveUp => None,
        });
        let phase = |epochs: Range<Epoch>| {
            let shares = counts.with_ample_time.range(epochs.clone());
            let worst = shares.filter_map(|it| it.1.value()).reduce(f64::min);
            Phase::of(record, epochs, worst, &clients_by_epoch)
        };
        let Range { start, end } = record.measured;
        let second = start.next().min(end);
        Self {
            first_epoch: phase(start..second),
            later_epochs: phase(second..end),
            outcomes_missed: record.outcome_waits.len() - held_us.clone().count(),
            outcome_ms: Spread::of_micros(held_us),
            epochs: lag_by_epoch.len(),
            lag_ms: Spread::of_micros(lag_by_epoch.iter().map(|epoch| epoch.lag_ms * 1000)),
            sent: counts.receipted + counts.refusals.values().sum::<u64>(),
            receipted: counts.receipted,
            sound: counts.clients(record, &[false]),
            others: (!record.conditions.faulty.is_empty()).then(|| counts.clients(record, &[true])),
            all_clients: counts.clients(record, &[false, true]),
            worst_on_time_share: counts
                .with_ample_time
                .values()
                .filter_map(Fraction::value)
                .reduce(f64::min),
            results: clients_by_epoch.iter().map(|it| it.results).sum(),
            asks_per_request: Fraction {
                some: record.asks.asks,
                all: record.asks.requests,
            }
            .value(),
            connections_per_client: Fraction {
                some: record.held.connections,
                all: record.held.clients,
            }
            .value(),
            resume_ms: outage::resume_ms(record, timeline),
            unsettled: counts.unsettled,
            lateness_ms: Spread::of_micros(record.sends.iter().map(|s| s.lateness_us.into())),
            refusals: counts.refusals,
            load_too_late: clients_by_epoch.iter().any(|epoch| epoch.load_too_late),
            lag_by_epoch,
            clients_by_epoch,
        }
    }
}

#[derive(Default)]
struct Counts {
    receipted: u64,
    refusals: BTreeMap<&'static str, u64>,
    unsettled: u64,
    /// By the epoch that they name, how many of those sent with ample time are on time.
    with_ample_time: BTreeMap<Epoch, Fraction>,
    /// By whether the first validator was faulty.
    with_receipt: [Fraction; 2],
    on_time: [Fraction; 2],
    last_moment: [Fraction; 2],
}

impl Counts {
    fn add(&mut self, record: &RunRecord, history: &ClaimHistory) {
        let Some(sent) = history.first_send else {
            return;
        };
        if let Some(deadline) = history.deadline {
            self.receipted += 1;
            let anchored = record.batches.last().map(|batch| batch.header.epoch);
            self.unsettled += u64::from(history.listed.is_none() && Some(deadline) > anchored);
        } else {
            let reason = match sent.outcome {
                SendOutcome::Refused(code) => code.name(),
                _ => "unanswered",
            };
            *self.refusals.entry(reason).or_default() += 1;
        }

        let group = usize::from(first_is_faulty(record, sent));
        self.with_receipt[group].add(history.deadline.is_some());

        let epoch = history.claim.epoch;
        let left_ms = record.genesis.cutoff_ms(epoch).saturating_sub(sent.at_ms);
        let shares = match left_ms {
            _ if !record.measured.contains(&epoch) => return,
            0 => return,
            1..LAST_MOMENT_MS => &mut self.last_moment,
            _ => &mut self.on_time,
        };
        let is_on_time = history.is_on_time;
        shares[group].add(is_on_time);
        if left_ms >= AMPLE_MS {
            self.with_ample_time
                .entry(epoch)
                .or_default()
                .add(is_on_time);
        }
    }

    /// The figures of some groups of clients, each named by whether its first validator was faulty.
    fn clients(&self, record: &RunRecord, groups: &[bool]) -> ClientFigures {
        let waits = record.sends.iter().filter_map(|sent| match sent.outcome {
            SendOutcome::Receipt { wait_us, .. } => (!sent.forged
                && groups.contains(&first_is_faulty(record, sent)))
            .then_some(wait_us.into()),
            SendOutcome::Refused(_) | SendOutcome::Unanswered => None,
        });
        let share = |of: &[Fraction; 2]| {
            let parts = groups.iter().map(|&faulty| &of[usize::from(faulty)]);
            Fraction {
                some: parts.clone().map(|it| it.some).sum(),
                all: parts.map(|it| it.all).sum(),
            }
            .value()
        };
        ClientFigures {
            receipt_ms: Spread::of_micros(waits),
            receipted_share: share(&self.with_receipt),
            on_time_share: share(&self.on_time),
            last_moment_share: share(&self.last_moment),
        }
    }
}

fn first_is_faulty(record: &RunRecord, sent: &Sent) -> bool {
    record.conditions.faulty.contains(sent.first)
}

#[derive(Default)]
struct Fraction {
    some: u64,
    all: u64,
}

impl Fraction {
    fn add(&mut self, counts: bool) {
        self.all += 1;
        self.some += u64::from(counts);
    }

    fn value(&self) -> Option<f64> {
        (self.all > 0).then(|| self.some as f64 / self.all as f64)
    }
}

/// A line for each figure that was measured.
impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = |name: &str, value: Option<String>| match value {
            Some(value) => writeln!(f, "{name:<22}{value}"),
            None => Ok(()),
        };
        let text = |spread: Option<Spread>| spread.map(|spread| spread.to_string());
        let percent = |share: Option<f64>| share.map(|share| format!("{:.3}%", 100.0 * share));
        line("epochs", Some(self.epochs.to_string()))?;
        line("lag", text(self.lag_ms))?;
        line(
            "receipted",
            Some(format!("{} of {}", self.receipted, self.sent)),
        )?;
        for (reason, count) in &self.refusals {
            line(&format!("  {reason}"), Some(count.to_string()))?;
        }
        let all = self.others.as_ref().map(|_| &self.all_clients);
        for (whose, clients) in [
            ("", Some(&self.sound)),
            (", others", self.others.as_ref()),
            (", all", all),
        ] {
            let Some(clients) = clients else { continue };
            let waits = text(clients.receipt_ms).zip(percent(clients.receipted_share));
            let waits = waits.map(|(waits, share)| format!("{waits}, for the {share} receipted"));
            line(&format!("receipt wait{whose}"), waits)?;
            line(&format!("on time{whose}"), percent(clients.on_time_share))?;
            line(
                &format!("last moment{whose}"),
                percent(clients.last_moment_share),
            )?;
        }
        line("on time, worst epoch", percent(self.worst_on_time_share))?;
        let ResultFigures {
            results_due: due,
            results_withheld: withheld,
            results_wrong: wrong,
            results_wrong_in_ties: ties,
        } = self.results;
        line("results withheld", Some(format!("{withheld} of {due}")))?;
        line(
            "results wrong",
            Some(format!("{wrong}, of which {ties} in exact ties")),
        )?;
        line(
            "asks",
            self.asks_per_request
                .map(|asks| format!("{asks:.3} a request")),
        )?;
        line(
            "connections",
            self.connections_per_client
                .map(|held| format!("{held:.2} a client")),
        )?;
        line("outcome wait", text(self.outcome_ms))?;
        line(
            "outcomes missed",
            (self.outcomes_missed > 0).then(|| self.outcomes_missed.to_string()),
        )?;
        line(
            "resumed within",
            self.resume_ms.map(|ms| format!("{ms} ms")),
        )?;
        line(
            "unsettled receipts",
            (self.unsettled > 0).then(|| self.unsettled.to_string()),
        )?;
        line("load's own lateness", text(self.lateness_ms))?;
        if self.connections_per_client.is_some() {
            phase::write(f, &self.first_epoch, &self.later_epochs)?;
        }
        by_epoch::write_trouble(f, &self.clients_by_epoch)
    }
}
