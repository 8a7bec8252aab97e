//! The local configuration of a validator or an observer. What all must agree on is in the genesis.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidemark_http::TlsSettings;
use tidemark_types::PublicKey;
use tidemark_types::api::Url;

/// Where one validator finds its files, its peers and the anchor log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The genesis file.
    pub genesis: PathBuf,
    /// The file with this validator's secret key.
    pub key: PathBuf,
    /// The file with this validator's share of the coin's key. Its shares of later coins lie beside
    /// it.
    pub coin_share: PathBuf,
    // Off by default, because a key or a name that the genesis lacks is usually a wrong path or a
    // typing slip, which should be refused. Turn it on for a validator that joins later, or that
    // lists one. It can then start, and catch up before its era. The gain was not measured. See
    // journal/committee.md.
    /// Set this if the validator's key, or a name under `peers`, is not in the genesis because that
    /// validator joins by an amendment.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub newcomer: bool,
    /// The folder for the write-ahead log and the archive.
    pub data_dir: PathBuf,
    /// How many of the latest epochs' batches to keep whole. By default, all are. Of older ones, only
    /// the headers and results are kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_epochs: Option<u64>,
    // Off by default, because it gives up entries that a server which is merely down may still
    // have. Turn it on after a rescue, once it is certain that no copy is left. The validator can
    // then complete its history. The gain was not measured. See journal/eras.md.
    /// Whether to do without the entries of a batch from before a rescue, if no server has them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub without_entries: bool,
    // Off by default, because it writes a copy of the program, which is of no use unless the program's
    // file gets replaced. Turn it on where that happens before `tidemark upgrade` is run, as the
    // systemd unit does. A restart in between then changes nothing. See journal/scheduled-upgrades.md.
    /// Whether to keep a copy of the program from its first start on, and not only once an upgrade is
    /// asked for.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_program: bool,
    /// The UDP address on which to call peers and be called by them.
    pub peer_listen: SocketAddr,
    /// Where to listen for clients.
    pub api_listen: SocketAddr,
    /// The port for TLS and its certificate, if it is to have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsSettings>,
    /// The public keys of the gateways that may stand for this validator in TLS.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<PublicKey>,
    /// The anchor log's URL.
    pub anchor: Url,
    /// The URLs of observers, which are asked for old batches that no validator has.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub observers: Vec<Url>,
    /// A `mesh.json` whose URLs this validator publishes, so that a client needs only this
    /// validator's URL to find the rest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub directory: Option<PathBuf>,
    /// The most threads that check signatures. By default, one for each core, up to four.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threads: Option<usize>,
    /// Every other validator's `host:port`, by its name, unless an amendment has given it. A host
    /// name is looked up again at each call.
    pub peers: BTreeMap<String, String>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            genesis: "genesis.json".into(),
            key: "validator.key".into(),
            coin_share: "coin.share".into(),
            newcomer: false,
            data_dir: "data".into(),
            keep_epochs: None,
            without_entries: false,
            keep_program: false,
            peer_listen: ([0, 0, 0, 0], 7400).into(),
            api_listen: ([127, 0, 0, 1], 7401).into(),
            anchor: "http://127.0.0.1:7402".into(),
            tls: None,
            gateways: Vec::new(),
            observers: Vec::new(),
            directory: None,
            threads: None,
            peers: BTreeMap::new(),
        }
    }
}

/// An observer's settings.
#[derive(Clone, Debug)]
pub struct ObserverConfig {
    /// The folder for the archive.
    pub data_dir: PathBuf,
    /// Where to listen for readers.
    pub api_listen: SocketAddr,
    /// The port for TLS and its certificate, if it is to have one.
    pub tls: Option<TlsSettings>,
    /// How many of the latest epochs' batches to keep, if not all.
    pub keep_epochs: Option<u64>,
    /// The URLs of other observers, to ask for each batch before any validator.
    pub from: Vec<String>,
    /// Whether one validator gave the addresses. They may then all lead to that one.
    pub urls_are_hearsay: bool,
    // Off by default, because the validators refill the log already, and observers would repeat
    // their uploads. Turn it on if the log has lost batches that only this observer still keeps.
    // The gain was not measured. See journal/history.md.
    /// Whether to offer the anchor log the batches that it lacks, as validators do.
    pub refill_anchor_log: bool,
}
