//! Going on after more than f validators have lost their disks, which otherwise stops the mesh for good.
//!
//! The anchor log is the authority: the archive is made to end exactly where the log does, so the
//! rescued mesh can only extend it. [`Record::Rescued`] says what is given up.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidemark_client::Server;
use tidemark_protocol::Record;
use tidemark_types::api::BatchReply;
use tidemark_types::{Epoch, FinalBatch, Genesis, SignedHeader};
use tracing::warn;

use crate::Config;
use crate::anchoring::backlog;
use crate::disk::{self, Writer};
use crate::history::History;
use crate::identity::Identity;

/// What a rescue did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Rescue {
    /// The first epoch that is not anchored, from which the validator will go on.
    pub next: Epoch,
    /// How many batches were added to the archive.
    pub fetched: u64,
    /// How many of those lack their entries.
    pub hollow: u64,
}

/// Rescues a stopped validator. Batches that it lacks come from the validators' APIs at `sources`;
/// one that none of them has is kept without its entries, if `allow_hollow`. It is safe to repeat.
pub fn rescue(config: &Config, sources: &[String], allow_hollow: bool) -> Result<Rescue> {
    let Identity { genesis, key, .. } = Identity::read(config)?;
    let log = Server::at(&config.anchor)?;
    let sources = sources.iter().map(|url| Server::at(url)).collect::<Result<_, _>>()?;
    let (folder, history) = disk::open(&config.data_dir, &genesis, key.public())?;
    let fetcher = Fetcher { history: &history, log: &log, sources };

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let rescue = runtime.block_on(async {
        let next = anchor_surplus(&log, &history).await.context("cannot use the anchor log")?;
        let rescue = fetcher.fill(&history, next, allow_hollow).await?;
        fetch_amendments(&log, &genesis, &history).await?;
        anyhow::Ok(rescue)
    })?;
    // A rescue in the midst of a handover concerns both committees.
    let (genesis, (mut writer, _)) = (history.genesis(), Writer::open(&folder, history)?);
    for era in genesis.at(rescue.next).number()..=genesis.newest().number() {
        writer.write(Record::Rescued.in_era(era))?;
    }
    Ok(rescue)
}

/// Anchors whatever is final here and not there, so that it cannot be replaced, and finds the log's end.
async fn anchor_surplus(log: &Server, history: &History) -> Result<Epoch> {
    let mut next = log.offer(&[]).await?;
    while next < history.next() {
        let before = next;
        next = log.offer(&backlog(history, next)).await?;
        ensure!(next > before, "it did not take epoch {before} from this validator's archive");
    }
    Ok(next)
}

/// Copies from the log the amendments that the last batch names. If the log lacks one, a peer may
/// still have it, and the validator will ask its peers when it starts.
async fn fetch_amendments(log: &Server, genesis: &Genesis, history: &History) -> Result<()> {
    let Some(last) = history.latest().pop() else { return Ok(()) };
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

struct Fetcher<'a> {
    history: &'a History,
    log: &'a Server,
    sources: Vec<Server>,
}

impl Fetcher<'_> {
    async fn fill(&self, history: &History, next: Epoch, allow_hollow: bool) -> Result<Rescue> {
        let mut previous = history.genesis().hash();
        if let Some(last) = history.latest().last() {
            previous = last.header().hash();
            ensure!(
                self.anchored(last.epoch()).await?.hash == previous,
                "this validator's epoch {} is not the anchor log's: move its data folder aside, \
                 and rescue it again",
                last.epoch()
            );
        }
        let mut rescue = Rescue { next, fetched: 0, hollow: 0 };
        for epoch in (history.next().0..next.0).map(Epoch) {
            let BatchReply { hash, batch, results, .. } = self.anchored(epoch).await?;
            let linked = (batch.header.epoch, batch.header.previous) == (epoch, previous);
            ensure!(linked, "the anchor log's epoch {epoch} does not follow the one before it");
            let mut batch = FinalBatch::hollow(batch, results.context("results are missing")?);
            if batch.is_hollow() {
                match self.whole(&batch.signed).await {
                    Some(whole) => batch = whole,
                    None if allow_hollow => rescue.hollow += 1,
                    None => bail!(
                        "no validator gave the entries of epoch {epoch}: name one that has them \
                         with --from or, only if every copy is lost, pass --without-entries"
                    ),
                }
            }
            history.append(&[Arc::new(batch)])?;
            (previous, rescue.fetched) = (hash, rescue.fetched + 1);
        }
        Ok(rescue)
    }

    async fn anchored(&self, epoch: Epoch) -> Result<BatchReply> {
        let read = async {
            let reply = self.log.batch(epoch).await?;
            reply.verify(&self.history.genesis())?;
            anyhow::Ok(reply)
        };
        read.await.with_context(|| format!("cannot read epoch {epoch} from the anchor log"))
    }

    /// The batch with this header and all its entries, from whoever has it. No source is trusted.
    async fn whole(&self, signed: &SignedHeader) -> Option<FinalBatch> {
        for source in &self.sources {
            if let Ok(body) = source.bytes_of(signed).await
                && let Ok(batch) = FinalBatch::from_untrusted(&self.history.genesis(), &body)
                && *batch.header() == signed.header
                && !batch.is_hollow()
            {
                return Some(batch);
            }
        }
        None
    }
}
