//! Reads a validator's genesis, key and coin shares, and checks that they belong together. It also
//! works out each peer's address from the configuration and the council.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidemark_protocol::subset::CoinKey;
use tidemark_types::files::{read_genesis, read_key, read_secret};
use tidemark_types::{Council, Genesis, Hash, Membership, PublicKey, SecretKey, ValidatorId};

use crate::Config;

/// A validator's secret key, and the genesis of its network.
pub struct Identity {
    pub genesis: Arc<Genesis>,
    pub key: SecretKey,
}

impl Identity {
    pub fn read(config: &Config) -> Result<Self> {
        let genesis = Arc::new(read_genesis(&config.genesis)?);
        let key = read_key(&config.key)?;
        if config.newcomer {
            return Ok(Self { genesis, key });
        }
        let genesis_file = config.genesis.display();
        let me = genesis.validator_with(&key.public()).with_context(|| {
            let key = config.key.display();
            format!(
                "the key in {key} is not a validator's in {genesis_file}: check both paths, \
                 or set `newcomer = true` if it is to join by an amendment"
            )
        })?;
        let share = read_secret(&config.coin_share)?;
        CoinKey::new(&genesis, me, &share).ok().with_context(|| {
            let share = config.coin_share.display();
            format!(
                "{share} is not this validator's coin share for {genesis_file}: check both paths"
            )
        })?;
        Ok(Self { genesis, key })
    }

    /// Checks that there is an address for every other validator of the newest committee that is
    /// known.
    pub fn check_addresses(&self, config: &Config, genesis: &Genesis) -> Result<()> {
        let (council, key) = (genesis.newest().membership.council(), self.key.public());
        if !council.validators.iter().any(|member| member.key == key) {
            return Ok(());
        }
        // An unknown name is an error only while the committee is still that of the genesis. After
        // a change, it may be the name of a validator that has left or is about to join.
        let is_fixed = genesis.eras().len() == 1 && !config.newcomer;
        let is_misspelt = |name: &&String| is_fixed && council.member(name).is_none();
        if let Some(name) = config.peers.keys().find(is_misspelt) {
            bail!("the genesis has no validator named {name}: correct it under `peers`");
        }
        config.check_addresses(council, &key)
    }
}

impl Config {
    /// The address of each validator of a council, except the holder of `key`. An address in our
    /// configuration overrides the one in the council.
    pub(crate) fn addresses(
        &self,
        council: &Council,
        key: &PublicKey,
    ) -> BTreeMap<ValidatorId, String> {
        let others = (0..)
            .map(ValidatorId)
            .zip(&council.validators)
            .filter(|(_, it)| it.key != *key);
        let address = |name| {
            self.peers
                .get(name)
                .or(council.contact(name).map(|it| &it.peer))
        };
        others
            .map(|(peer, it)| (peer, address(&it.name).cloned().unwrap_or_default()))
            .collect()
    }

    /// Checks that the holder of `key` could call every other validator of a council.
    pub fn check_addresses(&self, council: &Council, key: &PublicKey) -> Result<()> {
        for (peer, address) in self.addresses(council, key) {
            let port = address
                .rsplit_once(':')
                .map(|(_, port)| port.parse::<u16>());
            ensure!(
                matches!(port, Some(Ok(_))),
                "the validator {} needs an address: add it under `peers`, as host:port",
                council.validators[peer.index()].name
            );
        }
        Ok(())
    }

    /// Checks that the holder of `key` has a valid share of an era's coin, in a file where the
    /// validator will look for it.
    pub fn check_share(&self, era: &Membership, key: &PublicKey) -> Result<()> {
        let me = era
            .validator_with(key)
            .context("this key is not in that committee")?;
        let is_good = read_shares(self)
            .iter()
            .any(|share| CoinKey::new(era, me, share).is_ok());
        ensure!(
            is_good,
            "{} is not a good share",
            self.share_of(&era.council().coin).display()
        );
        Ok(())
    }

    /// The path of this validator's share of a later era's coin. It is in the same folder as
    /// `coin_share`, and is named for the coin.
    pub fn share_of(&self, coin: &[u8]) -> PathBuf {
        let name = Hash::tagged("tidemark/v1/coin-name", &coin).to_string();
        self.coin_share
            .with_file_name(format!("coin-{}.share", &name[..8]))
    }
}

/// The share in `coin_share`, and those of later coins. A file that cannot be read is left out.
pub fn read_shares(config: &Config) -> Vec<Vec<u8>> {
    let folder = fs::read_dir(Path::new(".").join(config.coin_share.with_file_name("")));
    let files = folder
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    let later = files.filter(|path| path.extension().is_some_and(|it| it == "share"));
    later
        .chain([config.coin_share.clone()])
        .filter_map(|path| read_secret(&path).ok())
        .collect()
}
