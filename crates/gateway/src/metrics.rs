//! A gateway's Prometheus metrics. The doc comment on each is also the help text that `/metrics` serves.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tidemark_http::metrics::{ByLabel, labelled, render};
use tidemark_types::{BusyReason, RefusalCode};

tidemark_http::declare_metrics! {
    /// 1 while the gateway's validator is sending it each new batch.
    gateway_following: Gauge,
    /// The first epoch that the gateway has not seen final.
    gateway_next_epoch: Gauge,
    /// The number of the last amendment of the registry that the gateway has applied.
    gateway_registry_edition: Gauge,
    /// Submissions that were new, doubtful or forged.
    gateway_submissions: ByLabel<Counter>,
    /// Receipts given.
    gateway_receipts: Counter,
    /// From a request's arrival until its receipts.
    gateway_receipt_seconds: Histogram = Histogram::new(exponential_buckets(0.0625, 2.0, 9)),
    /// Submissions refused by the gateway or by its validator, by code.
    gateway_refusals: ByLabel<Counter>,
    /// Requests that the gateway itself refused as busy, by the limit that they met.
    gateway_busy: ByLabel<Counter>,
    /// Clients' requests that needed the validator, by kind.
    gateway_requests: ByLabel<Counter>,
    /// The requests to the validator that those were merged into, by kind.
    gateway_upstream_requests: ByLabel<Counter>,
    /// Bytes sent to clients, with an estimate for packets' headers.
    gateway_egress_bytes: Counter,
    /// Connections that were closed to make room for others.
    evicted_connections: Counter,
}

impl Metrics {
    pub fn count_busy(&self, reason: BusyReason) {
        labelled(&self.gateway_busy, "reason", reason.name()).inc();
    }

    pub fn count_refusal(&self, code: RefusalCode, submissions: usize) {
        labelled(&self.gateway_refusals, "code", code.name()).inc_by(submissions as u64);
    }

    /// The counter of the submissions that screening found to be so.
    pub fn submissions(&self, verdict: &str) -> Counter {
        labelled(&self.gateway_submissions, "verdict", verdict)
    }

    /// The counters of one kind of request.
    pub fn traffic(&self, kind: &str) -> Traffic {
        Traffic {
            from_clients: labelled(&self.gateway_requests, "kind", kind),
            to_validator: labelled(&self.gateway_upstream_requests, "kind", kind),
        }
    }
}

/// Counts one kind of request before and after merging.
#[derive(Clone)]
pub struct Traffic {
    pub from_clients: Counter,
    pub to_validator: Counter,
}

pub fn routes(metrics: Arc<Metrics>) -> Router {
    let show = move || async move {
        (metrics.gateway_egress_bytes.inner()).fetch_max(tidemark_http::egress_bytes(), Relaxed);
        (metrics.evicted_connections.inner()).fetch_max(tidemark_http::evictions(), Relaxed);
        render(&metrics.registry)
    };
    Router::new().route("/metrics", get(show))
}
