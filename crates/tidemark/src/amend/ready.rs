//! The checks that `tidemark amend sign` makes before an operator signs. The signature promises
//! that the operator's validator is ready to vote in the next committee, so these make sure of it.

use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidemark_client::{Client, Server};
use tidemark_node::Config;
use tidemark_types::api::State;
use tidemark_types::{Council, Membership, SecretKey};

use crate::ceremony_files::{PrivateFiles, PublicFiles};

/// If the next council has a new coin, checks that the coin and the validators are those of the
/// ceremony, and writes this validator's share of the coin to disk.
pub fn keep_share(
    config: &Config,
    (present, next): (&Council, &Council),
    ceremony: Option<&Path>,
) -> Result<()> {
    if next.coin == present.coin {
        return Ok(());
    }
    let ceremony = ceremony.context("it has a new coin: name its folder with --ceremony")?;
    let (validators, coin) = PublicFiles(ceremony).outcome()?;
    ensure!(
        (&validators, &coin) == (&next.validators, &next.coin),
        "its committee or its coin is not that of the ceremony in {}",
        ceremony.display()
    );
    PrivateFiles::beside(&config.key)?.keep_share(PublicFiles(ceremony), &config.share_of(&coin))
}

/// Checks that this operator's validator could vote from the first epoch of the `future` era. If it
/// could not, the error says what to do.
pub async fn check(
    client: &Client,
    config: &Config,
    key: &SecretKey,
    future: &Membership,
) -> Result<()> {
    config.check_share(future, &key.public())?;
    config.check_addresses(future.council(), &key.public())?;

    let mut api = config.api_listen;
    if api.ip().is_unspecified() {
        api.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let status = Server::at(&format!("http://{api}"))?.status().await;
    let status = status.context("your validator must be running")?;
    ensure!(
        (status.key, status.genesis) == (Some(key.public()), future.genesis_hash()),
        "the validator at {api} has another key or genesis"
    );
    let (spoken, wanted) = (status.protocol, future.council().version);
    ensure!(
        spoken >= wanted,
        "your validator speaks protocol {spoken}, not {wanted}: upgrade it"
    );
    match status.state {
        State::Recovering if status.validator.is_none() => {
            bail!("a newcomer needs a data folder on which `tidemark init` has been run")
        }
        // A newcomer is `behind` whenever the mesh is slow, so only its last epoch counts.
        State::Starting | State::Recovering | State::Behind | State::NoQuorum
            if status.validator.is_some() =>
        {
            bail!("your validator is not ready: see `tidemark status`")
        }
        _ => ensure!(
            status.next.plus(future.limits().window) >= client.current_epoch(),
            "your validator has only reached epoch {}: let it catch up",
            status.next
        ),
    }
    Ok(())
}
