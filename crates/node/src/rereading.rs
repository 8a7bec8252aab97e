//! Fetches the batches that the [listings](tidemark_protocol::Listings) have yet to read, and that this disk
//! does not keep. A validator can help to redeem a vote only if it has read every batch since the rescue, and
//! one with `keep_epochs` and a new disk would otherwise never see them. None of them is stored.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tidemark_client::{Error, Server};
use tidemark_history::urls::validator_urls;
use tidemark_history::{History, NotHeld};
use tidemark_protocol::{HistorySetup, Listings};
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, FinalBatch, SignedHeader};
use tokio::task::spawn_blocking;
use tracing::warn;

/// How many batches are fetched at a time for each run that is wanted.
const AT_ONCE: usize = 8;

pub struct Rereader {
    history: Arc<History>,
    without_entries: bool,
    founders: Vec<String>,
    /// The newest committee's era and its validators, with the last that gave a batch first.
    servers: Option<(u64, Vec<Server>)>,
    /// The wanted batches that nobody gave when they were asked for.
    missed: BTreeSet<Epoch>,
}

impl Rereader {
    pub fn new(history: Arc<History>, setup: HistorySetup) -> Self {
        Self {
            history,
            without_entries: setup.without_entries,
            founders: setup.founders,
            servers: None,
            missed: BTreeSet::new(),
        }
    }

    /// Some of the next batches that the listings need, and that the archive will never have.
    pub async fn fetch(&mut self) -> Vec<Arc<FinalBatch>> {
        let (history, epochs) = (self.history.clone(), self.next_epochs());
        // A validator keeps every header and result, so it can check the entries whoever gives them.
        let read = move || Vec::from_iter(epochs.into_iter().filter_map(|it| history.outline(it)));
        let outlines = spawn_blocking(read).await.unwrap_or_default();
        let epochs = Vec::from_iter(outlines.iter().map(|it| it.batch.header.epoch));
        let mut servers = self.take_servers();
        let found = join_all(outlines.into_iter().map(|it| self.complete(it, &servers.1))).await;
        for (epoch, _) in epochs.into_iter().zip(&found).filter(|it| it.1.is_none()) {
            if self.missed.insert(epoch) {
                warn!(
                    %epoch,
                    "no validator has given this batch, and until one does this validator cannot help to \
                     list the votes that a rescue left redeemable: run one that keeps it"
                );
            }
        }
        let (batches, givers): (_, Vec<_>) = found.into_iter().flatten().unzip();
        servers.1.rotate_left(givers.into_iter().max().unwrap_or(0));
        self.servers = Some(servers);
        batches
    }

    /// Asking everyone in vain is slow, so a batch that was missed is tried again only when no other is due.
    fn next_epochs(&mut self) -> BTreeSet<Epoch> {
        let is_unkept =
            |it: &_| matches!(self.history.not_held(*it), Some(NotHeld::KeptOnlyFrom(_)));
        let mut runs = self.history.listings().wanted(AT_ONCE);
        runs.retain(|it| it.first().is_some_and(is_unkept));
        self.missed
            .retain(|it| runs.iter().any(|run| run.contains(it)));
        let (stuck, due): (Vec<_>, Vec<_>) =
            (runs.into_iter()).partition(|it| self.missed.contains(&it[0]));
        match due.is_empty() {
            true => stuck.iter().map(|it| it[0]).collect(),
            false => due.into_iter().flatten().filter(is_unkept).collect(),
        }
    }

    fn take_servers(&mut self) -> (u64, Vec<Server>) {
        let genesis = self.history.genesis();
        let era = genesis.newest().number();
        (self.servers.take().filter(|it| it.0 == era)).unwrap_or_else(|| {
            let mut urls = validator_urls(&genesis, &self.founders);
            urls.shuffle(&mut rand::rng());
            let servers = urls.iter().filter_map(|it| Server::unconfirmed(it).ok());
            (era, servers.collect())
        })
    }

    /// An outline's batch, and the place of the server that gave its entries. As in the backfill, entries
    /// are given up only from before a rescue, and only if f + 1 validators or the operator have done so.
    async fn complete(&self, ours: Offer, servers: &[Server]) -> Option<(Arc<FinalBatch>, usize)> {
        let (genesis, header) = (self.history.genesis(), &ours.batch.header);
        if Listings::needs_entries(&genesis, header) {
            let (mut hollow, mut refusals) = (0, 0);
            for (place, server) in servers.iter().enumerate() {
                match download(server, &ours.batch).await {
                    Ok(Some(batch)) if !batch.is_hollow() => return Some((batch.into(), place)),
                    Ok(Some(_)) => hollow += 1,
                    Err(Error::Problem(_)) => refusals += 1,
                    Ok(None) | Err(_) => {}
                }
            }
            let committee = genesis.newest().membership.committee();
            let is_given_up = hollow > committee.faults()
                || self.without_entries && hollow + refusals >= committee.quorum();
            let rescued_at = genesis.last_restart().map_or(Epoch(0), |it| it.epoch);
            (is_given_up && header.epoch < rescued_at).then_some(())?;
        }
        Some((FinalBatch::hollow(ours.batch, ours.results).into(), 0))
    }
}

/// A server's copy of the batch with this header, unless it gives something else. The copy may be hollow.
pub async fn download(server: &Server, ours: &SignedHeader) -> Result<Option<FinalBatch>, Error> {
    let (bytes, header) = (server.bytes_of(ours).await?, ours.header.clone());
    let check = spawn_blocking(move || {
        // The header comes first, since it limits how many entries are expanded.
        (FinalBatch::header_of(&bytes).ok()?.header == header).then_some(())?;
        FinalBatch::from_bytes(&bytes).ok()
    });
    Ok(check.await.ok().flatten())
}
