//! Puts gateways in front of a test network's validators.
//!
//! A validator's gateways take over its public ports, so no URL changes. The validator then listens
//! where only they call it.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use tidemark_types::SecretKey;
use tidemark_types::files::write_key;

use super::network::url;
use super::{Network, Node};

/// The key that a validator's gateways share, beside their settings.
const KEY_FILE: &str = "gateway.key";

/// One of a validator's gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gateway {
    /// The validator.
    pub of: Node,
    /// Its number among that validator's gateways, from 0.
    pub number: usize,
}

impl Gateway {
    /// A validator's first so many gateways. The anchor log has none.
    pub(crate) fn all(of: Node, count: usize) -> impl Iterator<Item = Self> {
        let count = if of == Node::Anchor { 0 } else { count };
        (0..count).map(move |number| Self { of, number })
    }
}

/// The name of its log.
impl std::fmt::Display for Gateway {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-gateway-{}", self.of, self.number)
    }
}

/// Reads the option `--gateways`.
pub(crate) fn count() -> impl clap::builder::TypedValueParser<Value = usize> {
    clap::builder::RangedU64ValueParser::<usize>::new().range(0..=16)
}

impl Network {
    /// A gateway's configuration file, which is under its validator's folder.
    pub fn gateway_config(&self, gateway: Gateway) -> PathBuf {
        let folder = self.config(gateway.of).with_file_name("gateways");
        folder.join(format!("{}.toml", gateway.number))
    }

    /// Moves a configured validator's API to `hidden`, and gives its ports to a gateway for each of the
    /// addresses in `metrics`.
    pub(crate) fn add_gateways(
        &self,
        validator: Node,
        hidden: SocketAddr,
        metrics: impl Iterator<Item = SocketAddr>,
    ) -> Result<()> {
        let file = self.config(validator);
        let mut config: tidemark_node::Config = toml::from_str(&fs::read_to_string(&file)?)?;
        let listen = std::mem::replace(&mut config.api_listen, hidden);
        let (mut tls, key) = (config.tls.take(), SecretKey::generate(&mut rand::rng()));
        config.gateways = vec![key.public()];
        fs::write(&file, toml::to_string(&config)?)?;
        for path in tls
            .iter_mut()
            .flat_map(|it| [&mut it.certificate, &mut it.key])
        {
            *path = PathBuf::from("..").join(&path);
        }
        fs::create_dir_all(file.with_file_name("gateways"))?;
        write_key(&file.with_file_name("gateways").join(KEY_FILE), &key)?;
        for (number, address) in metrics.enumerate() {
            let config = tidemark_gateway::Config {
                validator: url(hidden).into(),
                listen,
                metrics_listen: Some(address),
                gateway_key: Some(KEY_FILE.into()),
                tls: tls.clone(),
                ..Default::default()
            };
            let file = self.gateway_config(Gateway {
                of: validator,
                number,
            });
            fs::write(file, toml::to_string(&config)?)?;
        }
        Ok(())
    }
}
