//! A relay's Prometheus metrics. The doc comment on each is also the help text that `/metrics` serves.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tidemark_http::metrics::{ByLabel, render};
use tidemark_http::{ServerLimits, listen, open_port};

tidemark_http::declare_metrics! {
    /// 1 while the relay cannot read the mesh, or cannot post to the chain, by side. Its log says why.
    relay_failing: ByLabel<Gauge>,
    /// Postings of batches that the chain's endpoint has accepted.
    relay_postings: Counter,
}

impl Metrics {
    /// Serves `/metrics` in the background.
    pub fn serve(self: Arc<Self>, address: SocketAddr) -> Result<()> {
        let port = open_port(listen, address, "--metrics-listen")?;
        let show = move || async move { render(&self.registry) };
        let (routes, limits) = (
            Router::new().route("/metrics", get(show)),
            ServerLimits::default(),
        );
        tokio::spawn(tidemark_http::serve(
            port,
            routes,
            limits,
            drop,
            std::future::pending(),
        ));
        Ok(())
    }
}
