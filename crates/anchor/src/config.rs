//! The anchor log's settings, as in `anchor.toml`.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidemark_http::TlsSettings;

/// Where the anchor log finds its files, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The genesis file. The log keeps its spare handovers beside it.
    pub genesis: PathBuf,
    /// The folder for the log.
    pub data_dir: PathBuf,
    /// Where to listen, for validators and readers alike.
    pub listen: SocketAddr,
    /// The port for TLS and its certificate, if it is to have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsSettings>,
    /// Saved replies of `/v1/handovers`, in order, for a log that has lost both its data folder and
    /// its spare handovers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<PathBuf>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            genesis: "genesis.json".into(),
            data_dir: "anchor-data".into(),
            listen: ([127, 0, 0, 1], 7402).into(),
            tls: None,
            handovers: Vec::new(),
        }
    }
}
