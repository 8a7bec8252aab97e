//! Measures the validators' CPU, memory, disk and traffic, once a second, from the operating system
//! and from their metrics.
//!
//! What a validator's gateways use counts as its own. What it sends them stays within the machine, and
//! is no egress.
//!
//! A killed process's usage since its last reading is lost. Without Linux's `/proc`, CPU and memory
//! read as zero.

use std::collections::BTreeMap;
use std::fs;

use foldhash::HashSet;
use futures_util::future::join_all;
use serde::Serialize;
use tidemark_client::unix_ms;
use tidemark_types::Epoch;

use crate::clock::sleep_until_ms;
use crate::mesh::{Mesh, Node};
use crate::record::{RunRecord, Sent};
use crate::workload::Spec;

const PERIOD_MS: u64 = 1000;
const MB: f64 = 1e6;

/// What the validators used in one epoch.
#[derive(Clone, Debug, Default, Serialize)]
pub struct EpochUsage {
    /// The epoch.
    pub epoch: Epoch,
    /// CPU seconds a second, summed over validators.
    pub validator_cores: f64,
    /// The most memory that any was seen to hold.
    pub rss_mb: f64,
    /// The largest data folder, at the cutoff.
    pub disk_mb: f64,
    /// What the busiest sent to its peers.
    pub outbound_mb_per_s: f64,
    /// What all sent to peers and clients, with packets' headers.
    pub egress_mb: f64,
    /// Copies of submissions received by validators from validators.
    pub deliveries_per_s: f64,
}

/// What the validators used in a whole run.
#[derive(Debug, Serialize)]
pub struct ResourceUsage {
    /// Copies received by validators from validators, for each distinct genuine submission.
    pub deliveries_per_submission: f64,
    /// How many validators checked the signature of each listed submission.
    pub checks_per_submission: Option<f64>,
    /// What validators sent after the first epoch, for each lone client and epoch in which it voted.
    pub egress_bytes_per_client: Option<f64>,
    /// What they sent in the whole run.
    pub egress_mb: f64,
    /// CPU seconds a second, summed over validators.
    pub validator_cores: f64,
    /// The part of that which their gateways used.
    pub gateway_cores: f64,
    /// The same for the clients and the links.
    pub bench_cores: f64,
    /// The largest peak of any validator, as the operating system counts it, plus those of its gateways.
    pub validator_rss_mb: f64,
    /// Every refusal that validators counted, by code, including those after which the client got a
    /// receipt elsewhere.
    pub refused_by_validators: BTreeMap<String, u64>,
    /// The usage in each epoch.
    pub usage_by_epoch: Vec<EpochUsage>,
}

/// What a run asked of the validators, by which their usage is divided.
pub struct Demand {
    sent: u64,
    listed: usize,
    /// The pairs of a lone client and an epoch, other than the first, in which it voted.
    client_epochs: usize,
}

impl Demand {
    /// `sent` is the number of distinct genuine submissions.
    pub fn of(record: &RunRecord, sent: u64, is_lone: impl Fn(&Sent) -> bool) -> Self {
        let later = record.measured.start.next()..record.measured.end;
        let voted: HashSet<_> = (record.sends.iter())
            .filter(|it| !it.forged && is_lone(it))
            .map(|it| (it.claim.submitter, record.genesis.epoch_at(it.at_ms)))
            .filter(|(_, epoch)| later.contains(epoch))
            .collect();
        Self {
            sent,
            listed: (record.batches.iter().flat_map(|it| &it.entries))
                .map(Vec::len)
                .sum(),
            client_epochs: voted.len(),
        }
    }
}

/// Watches one mesh.
pub struct Meter {
    gauges: Vec<Gauge>,
    /// For each process of the load, its number and its CPU time.
    load_cpu_s: Vec<(u32, Counter)>,
    epochs: Vec<EpochUsage>,
}

/// The readings of one validator, over all its runs.
#[derive(Clone, Default)]
struct Gauge {
    cpu_s: Counter,
    gateway_cpu_s: Counter,
    sent_bytes: Counter,
    egress_bytes: Counter,
    checks: Counter,
    deliveries: Counter,
    refusals: BTreeMap<String, Counter>,
    rss_bytes: f64,
    peak_rss_bytes: f64,
}

/// Sums the growth of counts that start from zero in each new process.
#[derive(Clone, Default)]
struct Counter {
    /// The last reading of each process.
    last: BTreeMap<u32, f64>,
    total: f64,
    /// Whether the first readings have been taken, which only say where the counts began.
    has_begun: bool,
}

impl Counter {
    fn read(&mut self, readings: impl IntoIterator<Item = (u32, Option<f64>)>) {
        let has_begun = self.has_begun;
        for (process, count) in readings {
            let Some(count) = count else { continue };
            let before = self.last.insert(process, count);
            self.total += count - before.unwrap_or(if has_begun { 0.0 } else { count });
            self.has_begun = true;
        }
    }
}

impl Meter {
    /// A meter for a mesh whose load is played by this process and these others.
    pub fn new(others: Vec<u32>) -> Self {
        let processes = others.into_iter().chain([std::process::id()]);
        let load_cpu_s = processes
            .map(|process| (process, Counter::default()))
            .collect();
        Self {
            gauges: Vec::new(),
            load_cpu_s,
            epochs: Vec::new(),
        }
    }

    /// Takes readings from the start of `first` until it is dropped.
    pub async fn watch(&mut self, mesh: &Mesh, first: Epoch) -> std::convert::Infallible {
        let genesis = &mesh.network.genesis;
        // Just ahead of the first submissions, so that none is missed.
        sleep_until_ms(genesis.start_ms(first) - 100).await;
        self.read(mesh).await;
        let mut epoch = first;
        loop {
            let (before, begun_ms) = (self.gauges.clone(), unix_ms());
            let mut usage = EpochUsage {
                epoch,
                ..Default::default()
            };
            while unix_ms() < genesis.cutoff_ms(epoch) {
                sleep_until_ms((unix_ms() + PERIOD_MS).min(genesis.cutoff_ms(epoch))).await;
                self.read(mesh).await;
                usage.rss_mb = usage
                    .rss_mb
                    .max(most(self.gauges.iter().map(|g| g.rss_bytes)) / MB);
            }
            let seconds = (unix_ms() - begun_ms).max(1) as f64 / 1000.0;
            let rates = |of: fn(&Gauge) -> &Counter| {
                let pairs = self.gauges.iter().zip(&before);
                pairs.map(move |(now, before)| (of(now).total - of(before).total) / seconds)
            };
            usage.validator_cores = rates(|gauge| &gauge.cpu_s).sum();
            usage.outbound_mb_per_s = most(rates(|gauge| &gauge.sent_bytes)) / MB;
            usage.egress_mb = rates(|gauge| &gauge.egress_bytes).sum::<f64>() * seconds / MB;
            usage.deliveries_per_s = rates(|gauge| &gauge.deliveries).sum();
            let disks = (0..self.gauges.len()).map(|index| mesh.disk(Node::Validator(index)));
            usage.disk_mb = most(disks.map(|disk| disk.bytes() as f64)) / MB;
            self.epochs.push(usage);
            epoch = epoch.next();
        }
    }

    /// Takes one reading of every validator.
    pub async fn read(&mut self, mesh: &Mesh) {
        self.gauges.resize_with(mesh.network.size(), Gauge::default);
        let read = async |(index, gauge): (usize, &mut Gauge)| {
            let node = Node::Validator(index);
            gauge.rss_bytes = 0.0;
            let Some(process) = mesh.process_id(node) else {
                return;
            };
            let gateways = mesh.gateways(node);
            let gateways = gateways.filter_map(|it| Some((mesh.gateway_process_id(it)?, it)));
            let (fronts, gateways): (Vec<_>, Vec<_>) = gateways.unzip();
            let all = [&[process], &fronts[..]].concat();
            let cpu_s = |&process: &u32| (process, cpu_seconds(process));
            gauge.cpu_s.read(all.iter().map(cpu_s));
            gauge.gateway_cpu_s.read(fronts.iter().map(cpu_s));
            let status = |it| fs::read_to_string(format!("/proc/{it}/status")).unwrap_or_default();
            let statuses = String::from_iter(all.iter().map(status));
            let bytes = |name| field(&statuses, name).unwrap_or(0.0) * 1024.0;
            gauge.rss_bytes = bytes("VmRSS:");
            gauge.peak_rss_bytes = gauge.peak_rss_bytes.max(bytes("VmHWM:"));

            let pages = join_all(gateways.iter().map(|&it| mesh.gateway_metrics(it)));
            let (metrics, pages) = tokio::join!(mesh.get(node, "/metrics"), pages);
            let metrics = metrics.unwrap_or_default();
            let pages = Vec::from_iter(pages.into_iter().map(Result::unwrap_or_default));
            let own = |name| [(process, field(&metrics, name))];
            (gauge.sent_bytes).read(own("tidemark_peer_sent_bytes_total"));
            (gauge.checks).read(own("tidemark_checked_submissions_total"));
            (gauge.deliveries).read(own("tidemark_submission_deliveries_total"));
            let to_clients = match mesh.gateways(node).count() {
                0 => field(&metrics, "tidemark_api_egress_bytes_total"),
                _ => Some(0.0),
            };
            let to_peers = field(&metrics, "tidemark_peer_egress_bytes_total");
            let from_gateways =
                (pages.iter()).map(|it| field(it, "tidemark_gateway_egress_bytes_total"));
            let egress = [[to_clients, to_peers].into_iter().sum()].into_iter();
            (gauge.egress_bytes).read(all.iter().copied().zip(egress.chain(from_gateways)));

            // Gateways count the validator's refusals with their own.
            let (name, refusers) = match mesh.gateways(node).count() {
                0 => ("tidemark_refusals_total", vec![(process, metrics)]),
                _ => (
                    "tidemark_gateway_refusals_total",
                    fronts.into_iter().zip(pages).collect(),
                ),
            };
            for (process, metrics) in refusers {
                for (code, count) in by_first_label(&metrics, name) {
                    // A code is not listed until it has been used.
                    let counter = gauge.refusals.entry(code.to_owned()).or_default();
                    counter.has_begun = true;
                    counter.read([(process, Some(count))]);
                }
            }
        };
        join_all(self.gauges.iter_mut().enumerate().map(read)).await;
        for (process, cpu_s) in &mut self.load_cpu_s {
            cpu_s.read([(*process, cpu_seconds(*process))]);
        }
    }

    /// The totals for the run. All usage, including the work after the last cutoff, is divided by
    /// the load's duration and size.
    pub fn usage(mut self, spec: &Spec, demand: &Demand) -> ResourceUsage {
        let per = |total: f64, count: usize| (count > 0).then(|| total / count as f64);
        let seconds = spec.duration_ms() as f64 / 1000.0;
        let sum = |of: fn(&Gauge) -> f64| self.gauges.iter().map(of).sum::<f64>();
        self.epochs.truncate(spec.epochs as usize);
        let mut refused_by_validators = BTreeMap::new();
        let refusals = self.gauges.iter().flat_map(|gauge| &gauge.refusals);
        for (code, count) in refusals.filter(|(_, count)| count.total > 0.0) {
            *refused_by_validators.entry(code.clone()).or_default() += count.total as u64;
        }
        ResourceUsage {
            refused_by_validators,
            deliveries_per_submission: sum(|gauge| gauge.deliveries.total)
                / demand.sent.max(1) as f64,
            checks_per_submission: per(sum(|gauge| gauge.checks.total), demand.listed),
            egress_mb: sum(|gauge| gauge.egress_bytes.total) / MB,
            egress_bytes_per_client: per(
                self.epochs.iter().skip(1).map(|it| it.egress_mb * MB).sum(),
                demand.client_epochs,
            ),
            validator_cores: sum(|gauge| gauge.cpu_s.total) / seconds,
            gateway_cores: sum(|gauge| gauge.gateway_cpu_s.total) / seconds,
            bench_cores: self
                .load_cpu_s
                .iter()
                .map(|(_, cpu_s)| cpu_s.total)
                .sum::<f64>()
                / seconds,
            validator_rss_mb: most(self.gauges.iter().map(|gauge| gauge.peak_rss_bytes)) / MB,
            usage_by_epoch: self.epochs,
        }
    }
}

fn most(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

/// User and system time, of all threads.
fn cpu_seconds(process: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let after_name = stat.rsplit_once(')')?.1.split_whitespace();
    let ticks: Option<f64> = after_name
        .skip(11)
        .take(2)
        .map(|t| t.parse::<f64>().ok())
        .sum();
    Some(ticks? / rustix::param::clock_ticks_per_second() as f64)
}

/// The number after `name` at the start of a line, summed over any Prometheus labels.
fn field(text: &str, name: &str) -> Option<f64> {
    let value = |line: &str| {
        let rest = line.strip_prefix(name)?;
        let rest = rest.rsplit_once('}').map_or(rest, |(_labels, rest)| rest);
        rest.split_whitespace().next()?.parse::<f64>().ok()
    };
    text.lines()
        .filter_map(value)
        .reduce(|sum, value| sum + value)
}

/// A Prometheus metric, summed for each value of its first label.
fn by_first_label<'a>(text: &'a str, name: &str) -> BTreeMap<&'a str, f64> {
    let mut sums = BTreeMap::new();
    for line in text.lines() {
        if let Some((label, value)) = line.split('"').nth(1).zip(field(line, name)) {
            *sums.entry(label).or_default() += value;
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_carries_on_across_a_restart_and_a_missed_reading() {
        let mut counter = Counter::default();
        for (process, count) in [
            (1, Some(100.0)),
            (1, None),
            (1, Some(130.0)),
            (2, Some(5.0)),
        ] {
            counter.read([(process, count)]);
        }
        assert_eq!(counter.total, 35.0);
    }

    #[test]
    fn a_metric_is_summed_over_its_labels_and_no_other() {
        let text = "# HELP sent 9\nsent{to=\"a b\"} 1\nsent{to=\"c\"} 2\nsent_again 4\n";
        assert_eq!(field(text, "sent"), Some(3.0));
        assert_eq!(
            by_first_label(text, "sent"),
            [("a b", 1.0), ("c", 2.0)].into()
        );
        assert_eq!(field(text, "received"), None);
    }
}
