//! Reading a validator's genesis and secrets, and checking that they belong together.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidemark_protocol::subset::CoinKey;
use tidemark_protocol::{Setup, Tuning};
use tidemark_types::files::{read_genesis, read_key, read_secret};
use tidemark_types::{Genesis, SecretKey, ValidatorId};

use crate::Config;

/// Who a validator is, in which network.
pub struct Identity {
    pub genesis: Arc<Genesis>,
    pub me: ValidatorId,
    pub key: SecretKey,
    coin: CoinKey,
}

impl Identity {
    pub fn read(config: &Config) -> Result<Self> {
        let genesis = Arc::new(read_genesis(&config.genesis)?);
        let key = read_key(&config.key)?;
        let genesis_file = config.genesis.display();
        let me = genesis.validator_with(&key.public()).with_context(|| {
            let key = config.key.display();
            format!("the key in {key} is not a validator's in {genesis_file}: check both paths")
        })?;
        let share = read_secret(&config.coin_share)?;
        let coin = CoinKey::new(&genesis, me, &share).ok().with_context(|| {
            let share = config.coin_share.display();
            format!(
                "{share} is not this validator's coin share for {genesis_file}: check both paths"
            )
        })?;
        Ok(Self { genesis, me, key, coin })
    }

    /// What the protocol needs for one start.
    pub fn setup(&self, workers: usize) -> Setup {
        Setup {
            genesis: self.genesis.clone(),
            key: self.key.clone(),
            coin: self.coin.clone(),
            nonce: rand::random(),
            workers,
            tuning: Tuning::default(),
        }
    }

    /// Every other validator's address. One's own may be listed, so that all can share one list.
    pub fn addresses(&self, config: &Config) -> Result<BTreeMap<ValidatorId, String>> {
        let members = &self.genesis.charter().validators;
        let known = |name: &&String| members.iter().any(|member| member.name == **name);
        if let Some(name) = config.peers.keys().find(|name| !known(name)) {
            bail!("the genesis has no validator named {name}: correct it under `peers`");
        }
        let address = |peer: ValidatorId| {
            let name = &members[peer.index()].name;
            let address = config.peers.get(name).cloned().unwrap_or_default();
            let port = address.rsplit_once(':').map(|(_, port)| port.parse::<u16>());
            ensure!(
                matches!(port, Some(Ok(_))),
                "the validator {name} needs an address: add it under `peers`, as host:port"
            );
            Ok((peer, address))
        };
        self.genesis.committee().members().filter(|&peer| peer != self.me).map(address).collect()
    }
}
