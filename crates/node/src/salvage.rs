//! Around a rescue, saves the entries of the last anchored batches. The only disks that had them as final
//! may be lost, or start late, and the anchor log is given no entries in ordinary work.
//!
//! So each signer computes again what it lacks, from its write-ahead log and the other signers' parcels, and
//! leaves the entries with the log. Validators fetch them from there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_client::{Error, Server};
use tidemark_protocol::{Disk, Record, Remains, ShellInput, Writes};
use tidemark_store::Folder;
use tidemark_types::api::{Deposit, Offer};
use tidemark_types::{Epoch, FinalBatch, Genesis, Handover, SecretKey};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::disk::Writer;
use crate::history::{History, NotHeld};
use crate::keys::KeyFolder;
use crate::timers::{OFFER_RETRY, SALVAGE_RETRY};
use crate::{Handle, survivors};

/// A signer's part. `end` is the first epoch that the anchor log lacks.
pub async fn save_the_last_batches(
    log: &Server,
    (eras, key): (&Genesis, &SecretKey),
    writer: &mut Writer,
    (history, keys): (&History, &KeyFolder),
    records: &[Record],
    end: Epoch,
) -> Result<()> {
    // An archive must not get further than this disk's own records, since it stands for the signer's memory.
    let recorded = records
        .iter()
        .filter_map(Record::epoch)
        .filter(|it| *it < end);
    let known_before = recorded.max().map_or(Epoch(0), Epoch::next);
    extend_archive(log, writer, history, records, known_before).await?;
    let last = (Deposit::last_anchored(eras, end).start.0..end.0).map(Epoch);
    let lacking = Vec::from_iter(
        last.clone()
            .filter(|it| (history.next()..known_before).contains(it)),
    );
    // Each leaves its pieces before it takes the others', so the last of them has them all.
    if let Err(error) = survivors::hand_in(log, (eras, key), &lacking, records).await {
        warn!("{error:#}");
    }
    if lacking.first() == Some(&history.next()) {
        let (theirs, _) = survivors::gather(log, (eras, &key.public()), &lacking, records).await;
        let pooled = [records, &theirs.records].concat();
        extend_archive(log, writer, history, &pooled, known_before).await?;
    }
    let mut held = BTreeMap::new();
    for epoch in last {
        let earlier = |it| held.get(&it).cloned().or_else(|| history.batch(it));
        let batch = match history.batch(epoch).filter(|it| !it.is_hollow()) {
            None => from_tips(log, (eras, key), keys, records, epoch, earlier).await,
            whole => whole,
        };
        held.extend(batch.map(|it| (epoch, it)));
    }
    let held = held.into_values();
    for batch in held.filter(|it| !it.entries.is_empty() && it.signed.verify(eras).is_ok()) {
        let epoch = batch.epoch();
        (log.offer_entries(epoch, &batch.entries).await).with_context(|| {
            format!("cannot leave the entries of epoch {epoch} with the anchor log: sign again")
        })?;
    }
    Ok(())
}

/// An anchored batch that this signer once computed. Unless another has left its entries, they come from
/// the tips in the key folder and the signers' parcels.
async fn from_tips(
    log: &Server,
    (eras, key): (&Genesis, &SecretKey),
    keys: &KeyFolder,
    records: &[Record],
    epoch: Epoch,
    earlier: impl Fn(Epoch) -> Option<Arc<FinalBatch>>,
) -> Option<Arc<FinalBatch>> {
    let tips = Some(keys.held().tips(epoch)).filter(|it| !it.is_empty())?;
    if let Ok(Some(left)) = left_with(log, eras, epoch).await {
        return Some(left.into());
    }
    let (theirs, _) = survivors::gather(log, (eras, &key.public()), &[epoch], records).await;
    let mut remains = Remains::by_epoch(&[records, &theirs.records].concat()).remove(&epoch)?;
    remains.tips = tips;
    let signed = log.header(epoch).await.ok()??.batch;
    remains.salvage(eras, &signed, earlier).map(Arc::new)
}

/// Extends a signer's archive with the anchored batches before `end`, as far as these records and the log allow.
async fn extend_archive(
    log: &Server,
    writer: &mut Writer,
    history: &History,
    records: &[Record],
    end: Epoch,
) -> Result<()> {
    let remains = Remains::by_epoch(records);
    while let (epoch, eras) = (history.next(), history.genesis())
        && epoch < end
        && let Some(signed) = log.header(epoch).await?.map(|it| it.batch)
        // The archive may end with batches that an earlier rescue replaced.
        && signed.verify(&eras).is_ok()
        && (history.latest().last()).is_none_or(|it| it.header().hash() == signed.header.previous)
    {
        let salvage = |it: &Remains| it.salvage(&eras, &signed, |it| history.batch(it));
        let batch = match remains.get(&epoch).and_then(salvage) {
            None => left_with(log, &eras, epoch).await?,
            salvaged => salvaged,
        };
        let Some(batch) = batch else { break };
        let handover = Some(batch.signed.clone()).filter(|it| eras.is_news(it));
        writer.sync(&Writes {
            handovers: Vec::from_iter(handover.map(Handover::Batch)),
            batches: vec![Arc::new(batch)],
            ..Writes::default()
        })?;
    }
    Ok(())
}

/// An anchored batch, if it has no entries or a signer has left them. After an error, asking again may help.
pub async fn left_with(
    log: &Server,
    eras: &Genesis,
    epoch: Epoch,
) -> Result<Option<FinalBatch>, Error> {
    let Offer { batch, results } = log.outline_at(&format!("batches/{epoch}"), eras).await?;
    let entries = match log.left_entries(&batch.header).await {
        Err(Error::Problem(it)) if it.retry_after_ms.is_none() => None,
        entries => entries?,
    };
    Ok(entries.map(|entries| FinalBatch {
        entries,
        ..FinalBatch::hollow(batch, results)
    }))
}

/// What the write-ahead log holds of the epochs before the last rescue that the archive lacks. That
/// is usually nothing, unless the operator did not sign.
pub fn remains(folder: &Folder, history: &Arc<History>) -> Result<BTreeMap<Epoch, Remains>> {
    let rescued_at = history.genesis().last_restart().map(|it| it.epoch);
    let is_lacking = |epoch| Some(epoch) < rescued_at && history.not_held(epoch).is_some();
    let holes = history.missing();
    if !holes.iter().any(|it| is_lacking(Epoch(it.start))) {
        return Ok(BTreeMap::new());
    }
    let (_, mut records) = Writer::open(folder, history.clone())?;
    records.retain(|it| it.epoch().is_some_and(is_lacking));
    Ok(Remains::by_epoch(&records))
}

/// Offers the running validator each batch that it lacks, and that these remains or the anchor log yield.
pub async fn offer(log: Server, handle: Handle, mut remains: BTreeMap<Epoch, Remains>) {
    let is_wanted = |epoch| handle.history.not_held(epoch) == Some(NotHeld::NotFetched);
    let eras = handle.history.genesis();
    let last = Deposit::last_anchored(&eras, eras.last_restart().map_or(Epoch(0), |it| it.epoch));
    let last = (last.start.0..last.end.0).map(Epoch);
    for epoch in BTreeSet::from_iter(last.chain(remains.keys().copied())) {
        let ask = async || {
            let signed = log.header(epoch).await.ok()??.batch;
            Some((signed, left_with(&log, &eras, epoch).await.ok()?))
        };
        let mut answer = None;
        while is_wanted(epoch) && answer.is_none() {
            match ask().await {
                None => sleep(SALVAGE_RETRY).await,
                some => answer = some,
            }
        }
        let (history, remains) = (handle.history.clone(), remains.remove(&epoch));
        let salvage = move || {
            let (eras, (signed, left)) = (history.genesis(), answer?);
            signed.verify(&eras).ok()?;
            let batch =
                left.or_else(|| remains?.salvage(&eras, &signed, |it| history.batch(it)))?;
            Some(batch.to_bytes())
        };
        if let Ok(Some(bytes)) = spawn_blocking(salvage).await {
            info!(%epoch, "recovered the entries of a batch from before the rescue");
            while is_wanted(epoch) {
                handle.inbox.news(ShellInput::Offer(vec![bytes.clone()]));
                sleep(OFFER_RETRY).await;
            }
        }
    }
}
