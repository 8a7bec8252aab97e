//! The *rescue*: the operators' manual restart after more than f validators have lost their disks,
//! which would otherwise stop the mesh for good.
//!
//! The anchor log is the authority. Each validator's archive is made to end exactly where the log
//! does, so the rescued mesh can only extend the log. [`Record::Rescued`] says which promises a
//! rescue gives up.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use tidemark_client::Server;
use tidemark_protocol::Record;
use tidemark_types::{Epoch, FinalBatch, Genesis};
use tracing::warn;

use crate::Config;
use crate::anchoring::backlog;
use crate::disk::{self, Writer};
use crate::history::History;
use crate::identity::Identity;
use crate::sources::{self, Sources};

/// The most batches that a rescue fetches, since the mesh stands still meanwhile. Voting needs only
/// the last few. The rest are for submitters who check their recent receipts as soon as the mesh is
/// back.
const MOST_FETCHED: u32 = 256;

/// What a rescue did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Rescue {
    /// The first epoch that is not anchored, from which the validator will go on.
    pub next: Epoch,
    /// How many batches were added to the archive.
    pub fetched: u64,
    /// How many of those lack their entries.
    pub hollow: u64,
    /// How many older batches the validator will fetch from its peers once it runs.
    pub left: u64,
}

/// Rescues a stopped validator. Recent batches that it lacks are fetched from the validators' APIs
/// at `sources`. If none of them has a batch, it is kept without its entries if `allow_hollow` is
/// set, and is an error otherwise. A rescue is safe to repeat.
pub fn rescue(config: &Config, sources: &[String], allow_hollow: bool) -> Result<Rescue> {
    let Identity { genesis, key, .. } = Identity::read(config)?;
    let log = Server::at(&config.anchor)?;
    let sources = sources
        .iter()
        .map(|url| Server::at(url))
        .collect::<Result<_, _>>()?;
    let (folder, history) = disk::open(config, &genesis, key.public())?;
    let sources = Sources::new(history.clone(), sources);
    let fetcher = RescueFetcher {
        history: &history,
        log: &log,
        sources,
        allow_hollow,
    };

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let rescue = runtime.block_on(async {
        let next = anchor_surplus(&log, &history)
            .await
            .context("cannot use the anchor log")?;
        fetch_handovers(&log, &history)
            .await
            .context("cannot use the anchor log")?;
        let rescue = fetcher.fill(&history, next).await?;
        fetch_amendments(&log, &genesis, &history).await?;
        anyhow::Ok(rescue)
    })?;
    if allow_hollow {
        history.give_up_entries_before(rescue.next)?;
    }
    // If a handover is under way, the rescue applies to this validator's seat in both committees.
    let (genesis, (mut writer, _)) = (history.genesis(), Writer::open(&folder, history)?);
    for era in genesis.at(rescue.next).number()..=genesis.newest().number() {
        writer.write(Record::Rescued.in_era(era))?;
    }
    Ok(rescue)
}

/// Anchors every batch that is final here and missing from the anchor log, so that the rescue
/// cannot replace it. Returns the first epoch that the log then lacks.
async fn anchor_surplus(log: &Server, history: &History) -> Result<Epoch> {
    let mut next = log.offer(&[]).await?;
    while next < history.next() {
        let before = next;
        next = log.offer(&backlog(history, next)).await?;
        ensure!(
            next > before,
            "it did not take epoch {before} from this validator's archive"
        );
    }
    Ok(next)
}

/// Fetches every change of committee from the anchor log, since the rescue may skip the batches
/// that announced them.
async fn fetch_handovers(log: &Server, history: &History) -> Result<()> {
    loop {
        let mut genesis = Genesis::clone(&history.genesis());
        let known = genesis.newest().number();
        for header in log.handovers(known).await? {
            genesis.follow(&header)?;
            history.learn(&header)?;
        }
        if genesis.newest().number() == known {
            return Ok(());
        }
    }
}

/// Copies from the log the amendments that the last batch names. If the log lacks one, a peer may
/// still have it, and the validator will ask its peers when it starts.
async fn fetch_amendments(log: &Server, genesis: &Genesis, history: &History) -> Result<()> {
    let Some(last) = history.latest().pop() else {
        return Ok(());
    };
    let editions = last.header().schedule.newest().editions;
    while let Err(missing) = history.library.log().path(genesis.editions(), editions) {
        match log.amendments(missing).await {
            Ok(amendments) => history.library.add(amendments)?,
            Err(error) => {
                warn!(hash = %missing.last, %error, "the anchor log did not give an amendment: if no validator has it either, post its file to /v1/amendments");
                break;
            }
        }
    }
    Ok(())
}

struct RescueFetcher<'a> {
    history: &'a History,
    log: &'a Server,
    sources: Sources,
    allow_hollow: bool,
}

impl RescueFetcher<'_> {
    /// Fetches batches from the anchor log and the validators, until the archive ends just before
    /// `next`.
    async fn fill(&self, history: &History, next: Epoch) -> Result<Rescue> {
        let mut last = history.latest().pop();
        if let Some(last) = &last {
            let anchored = sources::anchored(self.log, &history.genesis(), last.epoch()).await?;
            ensure!(
                anchored.header() == last.header(),
                "this validator's epoch {} is not the anchor log's: move its data folder aside, \
                 and rescue it again",
                last.epoch()
            );
        }
        let mut rescue = Rescue {
            next,
            fetched: 0,
            hollow: 0,
            left: 0,
        };
        let epochs = (history.next().max(next.minus(MOST_FETCHED)).0..next.0).map(Epoch);
        let mut batches = stream::iter(epochs)
            .map(|it| self.batch(it))
            .buffered(sources::AT_ONCE);
        while let Some(batch) = batches.next().await {
            let batch = Arc::new(batch?);
            let epoch = batch.epoch();
            let before = last
                .replace(batch.clone())
                .filter(|it| it.epoch().next() == epoch);
            let linked = before.is_none_or(|it| it.header().hash() == batch.header().previous);
            ensure!(
                linked,
                "the anchor log's epoch {epoch} does not follow the one before it"
            );
            rescue.fetched += 1;
            rescue.hollow += u64::from(batch.is_hollow());
            history.append(&[batch])?;
        }
        Ok(Rescue {
            left: history.status().missing,
            ..rescue
        })
    }

    /// The anchor log's batch for an epoch, with its entries from any validator that has them.
    async fn batch(&self, epoch: Epoch) -> Result<FinalBatch> {
        let anchored = sources::anchored(self.log, &self.history.genesis(), epoch).await?;
        if !anchored.is_hollow() {
            return Ok(anchored);
        }
        match self.sources.batch(epoch, epoch.0 as usize).await {
            Some(whole) if whole.header() == anchored.header() => Ok(whole),
            _ if self.allow_hollow => Ok(anchored),
            _ => bail!(
                "no validator gave the entries of epoch {epoch}: name one that has them with \
                 --from or, only if every copy is lost, pass --without-entries"
            ),
        }
    }
}
