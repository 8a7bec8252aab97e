//! Works out which registry was in force in each epoch of a record.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_client::Server;
use tidemark_types::{
    AmendmentKind, AmendmentLog, BatchHeader, Edition, Editions, Epoch, Genesis, Membership,
    Registry, Schedule,
};

/// The edition of the registry in each epoch that the genesis or one of these headers opened.
fn editions<'a>(
    genesis: &Genesis,
    headers: impl Iterator<Item = &'a BatchHeader>,
) -> BTreeMap<Epoch, Edition> {
    let mut open = Schedule::at_genesis(founding(genesis)).open;
    open.extend(headers.flat_map(|it| &it.schedule.open));
    (open.iter().map(|it| (it.epoch, it.editions.registry))).collect()
}

fn founding(genesis: &Genesis) -> &Membership {
    &genesis.eras()[0].membership
}

/// The ends of the path of amendments from the genesis's registry to another.
fn ends(genesis: &Genesis, registry: Edition) -> (Editions, Editions) {
    let from = founding(genesis).editions();
    (from, from.with(AmendmentKind::Registry, registry))
}

/// Downloads the amendments to the registry that these headers name.
pub(super) async fn download(
    genesis: &Genesis,
    headers: &[BatchHeader],
    servers: &[Server],
) -> Result<AmendmentLog> {
    let mut log = AmendmentLog::default();
    for registry in editions(genesis, headers.iter()).into_values().rev() {
        let (from, to) = ends(genesis, registry);
        let mut servers = servers.iter().peekable();
        while let Err(missing) = log.path(from, to) {
            let server = servers
                .peek()
                .context("nobody gives the registry's amendments")?;
            match server.amendments(missing).await {
                Ok(answer) => answer.into_iter().for_each(|it| _ = log.insert(it)),
                Err(_) => _ = servers.next(),
            }
        }
    }
    Ok(log)
}

/// The registry of each epoch that the genesis or one of these headers opened, as far as the log has
/// their amendments.
pub(super) fn by_epoch<'a>(
    genesis: &Genesis,
    headers: impl Iterator<Item = &'a BatchHeader>,
    log: &AmendmentLog,
) -> BTreeMap<Epoch, Arc<Registry>> {
    let mut built = BTreeMap::new();
    let registry = |(epoch, edition): (Epoch, Edition)| {
        let registry = built.entry(edition.hash).or_insert_with(|| {
            let (from, to) = ends(genesis, edition);
            let path = log.path(from, to).ok()?;
            Some(founding(genesis).after(&path).registry().clone())
        });
        Some((epoch, registry.clone()?))
    };
    let editions = editions(genesis, headers).into_iter();
    editions.filter_map(registry).collect()
}
