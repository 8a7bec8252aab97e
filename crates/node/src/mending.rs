//! Lets a server start although a sector that it needs cannot be read.
//!
//! The read may work tomorrow, so nothing is cut off or overwritten. And many servers may share the fault,
//! so nothing is done at all unless others show that they can make up for it.

use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_client::{Directory, Server};
use tidemark_history::History;
use tidemark_history::attesting::Servers;
use tidemark_history::urls::validator_urls;
use tidemark_store::{BadSectors, Error, Folder, Wal, set_aside};
use tidemark_types::api::{State, Status};
use tidemark_types::{Epoch, Genesis, PublicKey, SignedHeader};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::error;

use crate::rereading::download;
use crate::timers::OUT_OF_REACH;
use crate::{Config, disk, salvage};

/// Any validator's copy of a batch, if it is signed and fits this history.
pub async fn find_copy(history: &History, founders: &[String], epoch: Epoch) -> Option<Vec<u8>> {
    let eras = &history.genesis();
    let copy_at = async |url: String| {
        let server = Server::unconfirmed(&url).ok()?;
        let reply = timeout(OUT_OF_REACH, server.header(epoch)).await.ok()?;
        let signed = Some(reply.ok()??.batch).filter(|it| fits(history, epoch, it))?;
        let batch = download(&server, &signed).await.ok()?;
        let mut batch = batch.filter(|it| !it.is_hollow())?;
        batch.signed = signed.into();
        Some(batch.to_bytes())
    };
    let copies =
        FuturesUnordered::from_iter(validator_urls(eras, founders).into_iter().map(&copy_at));
    copies.filter_map(ready).next().await
}

fn fits(history: &History, epoch: Epoch, signed: &SignedHeader) -> bool {
    signed.header.epoch == epoch
        && signed.verify(&history.genesis()).is_ok()
        && history.joins_the_chain([&signed.header].into_iter())
}

/// Opens the data folder of a rescue's signer. The other validators may all have stopped, so it also takes
/// the copies that earlier signers have left with the anchor log.
pub async fn open_for_a_signer(
    config: &Config,
    genesis: &Genesis,
    key: PublicKey,
) -> anyhow::Result<(Folder, Arc<History>)> {
    let (config, genesis) = (config.clone(), genesis.clone());
    let log = Server::at(&config.anchor)?;
    let directory = config.directory.as_deref().map(Directory::load);
    let founders = directory
        .transpose()?
        .map_or(Vec::new(), |it| it.validators);
    let find = async move |history: &History, epoch| match salvage::left_with(
        &log,
        &history.genesis(),
        epoch,
    )
    .await
    {
        Ok(Some(it)) if fits(history, epoch, &it.signed) => Some(it.to_bytes()),
        _ => find_copy(history, &founders, epoch).await,
    };
    let open = move || {
        disk::open(&config, &genesis, key, &|history, epoch| {
            Handle::current().block_on(find(history, epoch))
        })
    };
    spawn_blocking(open).await?
}

/// Does without the write-ahead log, or any of these `others`, if it has a bad sector and a quorum votes
/// without us. The validator may then count as having lost its disk.
pub async fn spare_the_unreadable(
    (folder, mut others): (&Folder, Vec<PathBuf>),
    history: &History,
    us: PublicKey,
    founders: &[String],
) -> Result<(), Error> {
    others.retain(|it| BadSectors::are_in(it));
    let wal = Wal::has_bad_sectors(folder).then_some(folder);
    let eras = history.genesis();
    let quorum = eras.newest().membership.committee().quorum();
    let votes = |it: &Status| matches!(it.state, State::Ready | State::Voting);
    if (wal.is_some() || !others.is_empty())
        && (Servers::new(founders).enough_say(&eras, us, quorum, votes)).await
    {
        for aside in wal
            .map(Wal::set_aside)
            .into_iter()
            .chain(others.iter().map(|it| set_aside(it)))
        {
            let aside = aside?;
            error!(
                ?aside,
                "this has an unreadable sector, and was set aside: check the disk"
            );
        }
    }
    Ok(())
}
