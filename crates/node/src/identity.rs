//! Reads a validator's genesis, key and coin shares, and checks that they belong together. It also
//! works out each peer's address from the configuration and the council.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidemark_protocol::subset::CoinKey;
use tidemark_types::files::{check_genesis_keys, read_key, read_secret, read_whole_genesis};
use tidemark_types::{Council, Genesis, Hash, Member, PublicKey, SecretKey, ValidatorId};

use crate::Config;
use crate::keys::KeyFolder;

/// A validator's secret key, the folder that it is in, and the genesis of its network.
pub struct Identity {
    pub genesis: Arc<Genesis>,
    pub key: SecretKey,
    pub key_folder: Arc<KeyFolder>,
}

impl Identity {
    pub fn read(config: &Config) -> Result<Self> {
        let genesis = Arc::new(read_whole_genesis(&config.genesis)?);
        let key = read_key(&config.key)?;
        let key_folder = Arc::new(KeyFolder::open(config, genesis.hash(), &key.public())?);
        // That takes seconds in a large network, and no validator has started without it.
        if !key_folder.has_started() {
            check_genesis_keys(&config.genesis, &genesis)?;
        }
        let identity = Self {
            genesis,
            key,
            key_folder,
        };
        if !config.newcomer {
            identity.check_founder(config)?;
        }
        Ok(identity)
    }

    /// Whether the key folder shows that this key has voted. Older programs kept no such record, but
    /// their other records show it for a founder. A newcomer has those before it votes.
    pub fn has_voted(&self) -> bool {
        let folder = &self.key_folder;
        let is_founder = self.genesis.validator_with(&self.key.public()).is_some();
        folder.has_voted()
            || is_founder && (folder.final_before().0 > 0 || folder.ended_before() > 0)
    }

    /// Refuses a founder that would begin a network with a name against the rule. A network that already
    /// runs with one can never correct its genesis, so its validators and newcomers still start.
    pub fn check_new_names(&self) -> Result<()> {
        let is_founder = self.genesis.validator_with(&self.key.public()).is_some();
        match is_founder && !self.has_voted() {
            true => self.genesis.check_names().map_err(anyhow::Error::msg),
            false => Ok(()),
        }
    }

    fn check_founder(&self, config: &Config) -> Result<()> {
        let Self {
            genesis,
            key,
            key_folder,
        } = self;
        let genesis_file = config.genesis.display();
        let me = genesis.validator_with(&key.public()).with_context(|| {
            let key = config.key.display();
            format!(
                "the key in {key} is not a validator's in {genesis_file}: check both paths, \
                 or set `newcomer = true` if it is to join by an amendment"
            )
        })?;
        let share = match read_secret(&config.coin_share) {
            // The first share is erased once a later coin has taken over.
            Err(_) if key_folder.ended_before() > 0 || !key_folder.survey().shares.is_empty() => {
                return Ok(());
            }
            share => share.context(
                "a founder needs its coin share: restore it from your backup of the key folder. If it is \
                 lost for good, set `newcomer = true` to run without voting until a new ceremony",
            )?,
        };
        CoinKey::new(genesis, me, &share).ok().with_context(|| {
            let share = config.coin_share.display();
            format!(
                "{share} is not this validator's coin share for {genesis_file}: check both paths"
            )
        })?;
        Ok(())
    }

    /// Checks that there is an address for every other validator of the newest committee that is
    /// known, unless we will never call them.
    pub fn check_addresses(&self, config: &Config, genesis: &Genesis) -> Result<()> {
        let (council, key) = (genesis.newest().membership.council(), self.key.public());
        // A new disk knows only the founders, but the key folder knows that their era is over.
        let is_over = genesis.newest().number() < self.key_folder.ended_before();
        if is_over || !council.validators.iter().any(|member| member.key == key) {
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
    /// The addresses at which to call each validator of an era, except the holder of `key`.
    ///
    /// A line under `[peers]` overrides the council's address. But every founder must have a line,
    /// which may be older than an amendment that moved it. A founder is then called at both.
    pub(crate) fn addresses(
        &self,
        genesis: &Genesis,
        key: &PublicKey,
    ) -> BTreeMap<ValidatorId, Vec<String>> {
        let (council, founders) = (genesis.council(), &genesis.charter().validators);
        let addresses = |name: &String| {
            let ours = self.peers.get(name);
            let is_founder = founders.iter().any(|it| it.name == *name);
            let amended = council.contact(name).map(|it| &it.peer);
            let amended = amended.filter(|it| ours.is_none_or(|ours| is_founder && ours != *it));
            amended.into_iter().chain(ours).cloned().collect()
        };
        let members = (0..).map(ValidatorId).zip(&council.validators);
        let others = members.filter(|(_, it)| it.key != *key);
        others
            .map(|(peer, it)| (peer, addresses(&it.name)))
            .collect()
    }

    /// Checks that the holder of `key` could call every other validator of a council.
    pub fn check_addresses(&self, council: &Council, key: &PublicKey) -> Result<()> {
        for Member { name, .. } in council.validators.iter().filter(|it| it.key != *key) {
            let amended = council.contact(name).map(|it| &it.peer);
            let address = self.peers.get(name).or(amended);
            ensure!(
                address.is_some_and(|it| is_address(it)),
                "the validator {name} needs an address: add it under `peers`, as host:port"
            );
        }
        Ok(())
    }

    /// Checks that each line under `[peers]` is a peer's. A setting that is added at the end of the
    /// file lands there too, and would be ignored.
    pub fn check_peers(&self) -> Result<()> {
        for (name, address) in &self.peers {
            ensure!(
                is_address(address) && !["api_listen", "peer_listen"].contains(&name.as_str()),
                "`{name}` is under `peers`, but is not a validator's host:port: correct it, or \
                 move it above `[peers]` if it is a setting"
            );
            ensure!(
                has_plain_host(address),
                "the host of `{name}`, under `peers`, is neither a name nor an IP address: an IPv6 \
                 one goes in brackets, before its port, as in [2001:db8::1]:7400"
            );
        }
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

/// Whether a `host:port` has a host that could be called. Without brackets, the last part of an IPv6
/// address would pass for a port.
fn has_plain_host(address: &str) -> bool {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "._-".contains(it);
    let is_named = address
        .rsplit_once(':')
        .is_some_and(|(host, _)| host.chars().all(is_plain));
    is_named || address.parse::<std::net::SocketAddr>().is_ok()
}

/// Whether this has the form `host:port`.
fn is_address(text: &str) -> bool {
    let parts = text.rsplit_once(':');
    parts.is_some_and(|(host, port)| {
        !host.is_empty()
            && !host.contains(['/', ' '])
            && port.parse::<std::num::NonZeroU16>().is_ok()
    })
}
