//! A validator's Prometheus metrics. Every name starts with `tidemark_`. The doc comment on each
//! metric below is also the help text that `/metrics` serves.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tidemark_http::Uplink;
pub use tidemark_http::metrics::labelled;
use tidemark_http::metrics::{ByLabel, render};
use tidemark_types::{Cause, Era, FinalBatch};

type Seconds = Gauge<f64, std::sync::atomic::AtomicU64>;

tidemark_http::declare_metrics! {
    /// 1 for the state that the validator is in, and 0 for the others.
    state: ByLabel<Gauge>,
    /// The era in which the validator has its seat, which is how often the council had changed by then.
    era: Gauge,
    /// The version of the protocol that this era speaks.
    era_protocol_version: Gauge,
    /// The newest version of the protocol that this program speaks.
    protocol_version: Gauge,
    /// 1 if the validator cannot take a seat, for want of its coin share or of a newer program.
    seat_untaken: Gauge,
    /// How many files in the key folder cannot be read, written or erased. The log names them.
    key_folder_faults: Gauge,
    /// The first epoch that is not final here.
    next_epoch: Gauge,
    /// The epoch in progress.
    clock_epoch: Gauge,
    /// What the validator adds to its clock to follow its peers'.
    clock_correction_seconds: Seconds,
    /// From an epoch's cutoff until its batch is final here.
    lag_seconds: Histogram = Histogram::new(exponential_buckets(0.0625, 2.0, 12)),
    /// From the latest epoch's cutoff until each of its stages.
    stage_seconds: ByLabel<Seconds>,
    /// Submissions listed in the batches that became final here.
    entries: Counter,
    /// Those of them that were listed as late, and so did not count.
    late_entries: Counter,
    /// Projects' results in those batches.
    results: Counter,
    /// Those of them in which no hash has a majority.
    no_consensus_results: Counter,
    /// Those of them whose majority is withheld, since too many votes may be missing.
    withheld_results: Counter,
    /// Those batches whose epochs may have lost votes, by cause.
    troubled_epochs: ByLabel<Counter>,
    /// Those batches that have no result at all: gaps, void epochs, and epochs with no timely vote.
    batches_without_results: Counter,

    /// Receipts given.
    receipts: Counter,
    /// Submissions refused, by code. A request that is refused unparsed is counted by its length.
    refusals: ByLabel<Counter>,
    /// Submissions, and whole requests, refused as busy, by reason.
    busy: ByLabel<Counter>,
    /// From a request's arrival until its answer, if that holds a receipt.
    receipt_seconds: Histogram = Histogram::new(exponential_buckets(0.005, 2.0, 12)),
    /// Clients' submissions that await an answer.
    waiting_submissions: Gauge,
    /// How long a new submission would queue.
    queue_seconds: Seconds,
    /// Seconds in which this validator may have been keeping honest votes out, by the sign that showed it.
    strained_seconds: ByLabel<Counter>,
    /// Submissions whose signatures were checked here, for clients or in peers' parcels.
    checked_submissions: Counter,
    /// Bytes sent to clients, with TLS and an estimate for packets' headers.
    api_egress_bytes: Counter,
    /// Connections that were closed to make room for others.
    evicted_connections: Counter,

    /// 1 for each peer that hears this validator and is heard by it.
    peer_reachable: ByLabel<Gauge>,
    /// The newest version of the protocol that each peer's program speaks.
    peer_protocol_version: ByLabel<Gauge>,
    /// How many peers are reachable.
    peers_reachable: Gauge,
    /// How many vote, of this validator and its reachable peers. One that is starting or recovering does not.
    validators_voting: Gauge,
    /// 1 for each peer that is being ignored, for having sent what no honest validator sends.
    peer_muted: ByLabel<Gauge>,
    /// The usual round trip to each peer, queues included.
    peer_round_trip_seconds: ByLabel<Seconds>,
    /// How many submissions of this validator's lane each peer is not known to hold yet.
    peer_backlog_submissions: ByLabel<Gauge>,
    /// The number of the validator from which each lane is being received. It is usually the lane's own.
    lane_source: ByLabel<Gauge>,
    /// How many validators make a quorum. It is 0 while this one only observes, and needs none.
    quorum_size: Gauge,
    /// Copies of submissions received from peers, repairs and repeats included.
    submission_deliveries: Counter,
    /// Bytes of messages written to peers, by channel.
    peer_sent_bytes: ByLabel<Counter>,
    /// Bytes of messages read from peers, by channel.
    peer_received_bytes: ByLabel<Counter>,
    /// Connections ended because too much was waiting to be sent, by peer.
    peer_overflows: ByLabel<Counter>,
    /// What is wrong with the link to each peer: 0 nothing, 1 no address, 2 no answer, 3 no handshake, 4 refused, 5 lossy, 6 slow.
    peer_trouble: ByLabel<Gauge>,
    /// About how much is waiting to be sent, by peer.
    peer_backlog_bytes: ByLabel<Gauge>,
    /// Bytes of UDP packets sent to peers, with their headers.
    peer_egress_bytes: Counter,
    /// UDP packets sent, by peer.
    peer_sent_packets: ByLabel<Counter>,
    /// UDP packets that were lost on their way, by peer.
    peer_lost_packets: ByLabel<Counter>,
    /// Things that no honest validator does, by the peer that did them.
    peer_faults: ByLabel<Counter>,
    /// Times that a peer said that another process is using this validator's key, by peer.
    duplicate_key_reports: ByLabel<Counter>,
    /// Times that a lane was found to have forked, by its validator.
    forks: ByLabel<Counter>,
    /// Times that the protocol took a rare path, by path.
    rare_paths: ByLabel<Counter>,

    /// Steps of the protocol.
    steps: Counter,
    /// How long a step's writes took to reach the disk.
    sync_seconds: Histogram = Histogram::new(exponential_buckets(0.000_125, 2.0, 15)),
    /// The size of the write-ahead log.
    journal_bytes: Gauge,
    /// The size of the archive.
    archive_bytes: Gauge,
    /// How many old batches are still to be fetched, because they were skipped or are damaged.
    history_missing_batches: Gauge,
    /// How many old batches are still to be read back from a disk that was found old or damaged.
    history_unchecked_batches: Gauge,
    /// The room that is left on the disk with the data folder.
    disk_free_bytes: Gauge,
    /// The size of that disk.
    disk_size_bytes: Gauge,

    /// The first epoch that the anchor log lacks, as of its last answer.
    anchor_next_epoch: Gauge,
    /// Requests that the anchor log refused or did not answer.
    anchor_failures: Counter,

    ; uplink: OnceLock<Arc<Uplink>>
}

/// The counters of one channel.
pub struct ChannelCounters {
    pub sent: Counter,
    pub received: Counter,
}

impl Metrics {
    /// Sets the metrics that describe an era, and creates its validators' fault counters at zero.
    pub fn describe(&self, era: &Era) {
        let council = era.membership.council();
        self.era.set(era.number() as i64);
        self.era_protocol_version.set(council.version.into());
        for member in &council.validators {
            labelled(&self.forks, "lane", &member.name);
            labelled(&self.peer_faults, "peer", &member.name);
        }
    }

    /// Counts what became of an epoch's votes.
    pub fn count_batch(&self, batch: &FinalBatch) {
        let header = batch.header();
        let withheld = batch.results.iter().filter(|it| it.is_withheld()).count() as u64;
        self.withheld_results.inc_by(withheld);
        // An alert on a counter's increase misses the first event unless it has seen the zero.
        for (cause, name) in [(Cause::Strained, "strained"), (Cause::Stopped, "stopped")] {
            let is_it = header.trouble().is_some_and(|it| it.cause == cause);
            labelled(&self.troubled_epochs, "cause", name).inc_by(is_it.into());
        }
        let (results, totals) = (header.results.count, header.totals);
        self.entries.inc_by(header.entries.count.into());
        self.late_entries.inc_by(totals.late.into());
        self.results.inc_by(results.into());
        (self.no_consensus_results).inc_by(u64::from(totals.no_consensus).saturating_sub(withheld));
        self.batches_without_results.inc_by((results == 0).into());
    }

    /// Drops the gauges that are copied from the peers' status, so that none is left for a peer
    /// that has gone.
    pub fn forget_peers(&self) {
        let Self {
            peer_reachable,
            peer_muted,
            peer_protocol_version,
            lane_source,
            ..
        } = self;
        for family in [
            peer_reachable,
            peer_muted,
            peer_protocol_version,
            lane_source,
        ] {
            family.clear();
        }
        self.peer_backlog_submissions.clear();
        self.peer_round_trip_seconds.clear();
    }

    pub fn traffic(&self, channel: &str) -> ChannelCounters {
        ChannelCounters {
            sent: labelled(&self.peer_sent_bytes, "channel", channel),
            received: labelled(&self.peer_received_bytes, "channel", channel),
        }
    }

    /// The uplink, which counts what the peers are sent by these metrics.
    pub fn uplink(&self) -> &Arc<Uplink> {
        self.uplink.get_or_init(|| {
            let sent = ["control", "bulk"].map(|it| self.traffic(it).sent);
            Uplink::new(move || sent.iter().map(Counter::get).sum())
        })
    }

    /// All the metrics, in Prometheus's text format.
    pub fn render(&self) -> String {
        (self.api_egress_bytes.inner()).fetch_max(tidemark_http::egress_bytes(), Relaxed);
        (self.evicted_connections.inner()).fetch_max(tidemark_http::evictions(), Relaxed);
        render(&self.registry)
    }
}
