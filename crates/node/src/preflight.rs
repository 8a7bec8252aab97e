//! The checks of a validator's settings, keys and data folder that need no port and no lock.
//!
//! A start, `validator --check` and an upgrade all make them here, so none passes what another refuses.

use anyhow::Result;
use tidemark_client::{Directory, Server};
use tidemark_http::{Handovers, TlsSettings};

use crate::identity::Identity;
use crate::stamp::Stamps;
use crate::{Config, disk};

/// What the settings name, once read and found sound.
pub struct Checked {
    pub identity: Identity,
    pub directory: Option<Directory>,
    pub log: Server,
}

/// Checks a validator that is about to start, and so may have no data folder yet.
pub fn for_start(config: &Config) -> Result<Checked> {
    let directory = config.directory.as_deref().map(Directory::load);
    let (identity, directory) = (Identity::read(config)?, directory.transpose()?);
    Stamps::new(config, &identity).refuse_a_sealed_folder()?;
    let log = Server::as_validator(&config.anchor, &identity.key, &identity.genesis)?;
    (config.observers.iter()).try_for_each(|it| Server::at(it).map(drop))?;
    config.tls.as_ref().map(TlsSettings::read).transpose()?;
    disk::check_keep_epochs(config.keep_epochs)?;
    let genesis = Handovers::peek(&config.data_dir, &identity.genesis)
        // The label explains it better, if the folder is another network's.
        .or_else(|error| label(config, &identity).and(Err(error)))?;
    identity.check_addresses(config, &genesis)?;
    Ok(Checked {
        identity,
        directory,
        log,
    })
}

/// Checks a validator that has a data folder, and may be running.
pub fn for_restart(config: &Config) -> Result<Checked> {
    let checked = for_start(config)?;
    label(config, &checked.identity)?;
    Ok(checked)
}

fn label(config: &Config, identity: &Identity) -> Result<(), tidemark_store::Error> {
    disk::check(config, &identity.genesis, identity.key.public())
}
