//! A gateway's settings.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidemark_http::TlsSettings;
use tidemark_types::api::Url;

/// Two gateways can then use all of an ordinary machine's four cores at the crest of a wave.
const THREADS: NonZeroUsize = NonZeroUsize::new(2).unwrap();

/// Where a gateway finds its validator, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The URL of the validator's API.
    pub validator: Url,
    /// Where to listen for clients without TLS. Several gateways may share it, and the port for TLS.
    pub listen: SocketAddr,
    /// Where to serve `/metrics`, if anywhere. Each gateway needs an address of its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics_listen: Option<SocketAddr>,
    /// How many threads serve clients.
    pub threads: NonZeroUsize,
    /// The file with a key of the gateway's own. If the validator lists it under `gateways`, clients
    /// that know the validator's key are spared the certificate chain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway_key: Option<PathBuf>,
    /// The port for TLS and its certificate, if it is to have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsSettings>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            validator: "http://127.0.0.1:7401".into(),
            listen: ([127, 0, 0, 1], 7405).into(),
            metrics_listen: None,
            threads: THREADS,
            gateway_key: None,
            tls: None,
        }
    }
}
