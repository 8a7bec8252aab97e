//! The shell around the protocol: peers, disk, workers, API and metrics. It decides nothing.

mod config;

pub use config::Config;
