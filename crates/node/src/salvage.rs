//! Around a rescue, saves the entries of the last anchored batches. The only disks that had them as final
//! may be lost, or start late, and the anchor log is given no entries in ordinary work.
//!
//! So each signer leaves with the log the entries that it has in either folder, or else its parcels. Entries that nobody has
//! are computed again from those parcels and a key folder's [`Recipe`]. Validators fetch them from the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_client::{Error, Server};
use tidemark_history::{History, NotHeld};
use tidemark_protocol::{Disk, Recipe, Record, Remains, ShellInput, Writes};
use tidemark_store::Folder;
use tidemark_types::api::{Deposit, Offer};
use tidemark_types::{Epoch, FinalBatch, Genesis, Handover, PublicKey, SecretKey};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::disk::Writer;
use crate::holding::HeldBatches;
use crate::keys::KeyFolder;
use crate::timers::{OFFER_RETRY, SALVAGE_RETRY};
use crate::{Handle, recent_entries, survivors};

/// A signer's part. `end` is the first epoch that the anchor log lacks. It returns the signer's recipes
/// for the entries that the log still lacks.
pub async fn save_the_last_batches(
    log: &Server,
    (eras, key): (&Genesis, &SecretKey),
    writer: &mut Writer,
    (history, held): (&History, &HeldBatches),
    records: &[Record],
    end: Epoch,
) -> Result<Vec<Recipe>> {
    // An archive must not get further than this disk's own records, since it stands for the signer's memory.
    let recorded = records
        .iter()
        .filter_map(Record::epoch)
        .filter(|it| *it < end);
    let known_before = recorded.max().map_or(Epoch(0), Epoch::next);
    let last = Deposit::last_anchored(eras, end);
    let mut recipes = held.recipes(history.next().min(last.start)..end)?;
    extend_archive(log, writer, history, (records, &recipes), known_before).await?;
    let is_whole = |it: &Arc<FinalBatch>| !it.is_hollow() && it.signed.verify(eras).is_ok();
    let last = (last.start.0..last.end.0).map(Epoch);
    let whole = last
        .clone()
        .filter_map(|it| history.batch(it))
        .filter(is_whole);
    let mut whole = BTreeMap::from_iter(whole.map(|it| (it.epoch(), it)));
    for epoch in last.clone() {
        if !whole.contains_key(&epoch)
            && let Ok(Offer { batch, results }) =
                log.outline_at(&format!("batches/{epoch}"), eras).await
            && let Some(entries) = recent_entries::read(held.path(), eras, &batch.header)
        {
            let hollow = FinalBatch::hollow(batch, results);
            whole.insert(epoch, Arc::new(FinalBatch { entries, ..hollow }));
        }
    }
    for batch in whole.values() {
        leave(log, batch).await?;
    }
    let lacking = Vec::from_iter(last.filter(|it| !whole.contains_key(it)));
    if let Err(error) = survivors::hand_in(log, (eras, key), &lacking, records).await {
        warn!("{error:#}");
    }
    recipes.retain(|it| lacking.contains(&it.epoch));
    pool(
        log,
        (eras, &key.public()),
        end,
        (records, &recipes),
        &mut whole,
    )
    .await?;
    extend_archive(log, writer, history, (&[], &[]), known_before).await?;
    recipes.retain(|it| !whole.contains_key(&it.epoch));
    Ok(recipes)
}

/// Computes from these records and recipes the last batches before `end`, of those whose entries the log lacks, and
/// leaves them there. `whole` has the batches that are at hand, and gains all that are found.
pub async fn pool(
    log: &Server,
    (eras, key): (&Genesis, &PublicKey),
    end: Epoch,
    (records, recipes): (&[Record], &[Recipe]),
    whole: &mut BTreeMap<Epoch, Arc<FinalBatch>>,
) -> Result<()> {
    let last = Deposit::last_anchored(eras, end);
    let own = records.iter().filter_map(|it| Some(it.lane()?.0));
    let mut hopeful = BTreeSet::from_iter(own.chain(recipes.iter().map(|it| it.epoch)));
    hopeful.retain(|it| last.contains(it) && !whole.contains_key(it));
    for epoch in (last.start.0..last.end.0).map(Epoch) {
        // A batch is computed from those before it too.
        if whole.contains_key(&epoch) || hopeful.last() < Some(&epoch) {
            continue;
        }
        let mut batch = left_with(log, eras, epoch).await.ok().flatten();
        if batch.is_none()
            && hopeful.contains(&epoch)
            && let Ok(Some(anchored)) = log.header(epoch).await
        {
            let (theirs, _) = survivors::gather(log, (eras, key), &[epoch], records).await;
            let mut remains = Remains::by_epoch(&[records, &theirs.records].concat());
            let remains = remains.remove(&epoch).unwrap_or_default();
            batch = remains.salvage((eras, &anchored.batch), recipes, |it| {
                whole.get(&it).cloned()
            });
            if let Some(batch) = &batch {
                leave(log, batch).await?;
            }
        }
        whole.extend(batch.map(|it| (epoch, Arc::new(it))));
    }
    Ok(())
}

async fn leave(log: &Server, batch: &FinalBatch) -> Result<()> {
    let epoch = batch.epoch();
    if !batch.entries.is_empty() {
        (log.offer_entries(epoch, &batch.entries).await).with_context(|| {
            format!(
                "cannot leave the entries of epoch {epoch} with the anchor log: repeat this command"
            )
        })?;
    }
    Ok(())
}

/// Extends a signer's archive with the anchored batches before `end`, as far as these records and the log allow.
async fn extend_archive(
    log: &Server,
    writer: &mut Writer,
    history: &History,
    (records, recipes): (&[Record], &[Recipe]),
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
        let salvage = |it: &Remains| it.salvage((&eras, &signed), recipes, |it| history.batch(it));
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

/// What a validator's folders hold of the epochs before the last rescue that its archive lacks.
#[derive(Default)]
pub struct Leftovers {
    remains: BTreeMap<Epoch, Remains>,
    recipes: Vec<Recipe>,
}

/// There are usually none, unless the operator did not sign.
pub fn leftovers(folder: &Folder, history: &Arc<History>, keys: &KeyFolder) -> Result<Leftovers> {
    let rescued_at = history
        .genesis()
        .last_restart()
        .map_or(Epoch(0), |it| it.epoch);
    let is_lacking = |epoch| epoch < rescued_at && history.not_held(epoch).is_some();
    let holes = history.missing();
    if !holes.iter().any(|it| is_lacking(Epoch(it.start))) {
        return Ok(Leftovers::default());
    }
    let (_, mut records) = Writer::open(folder, history.clone())?;
    records.retain(|it| it.epoch().is_some_and(is_lacking));
    Ok(Leftovers {
        remains: Remains::by_epoch(&records),
        recipes: HeldBatches::open(keys.batches.clone())?.recipes(Epoch(0)..rescued_at)?,
    })
}

/// Offers the running validator each batch that it lacks, and that these leftovers or the anchor log yield.
pub async fn offer(log: Server, handle: Handle, leftovers: Leftovers) {
    let (mut remains, recipes) = (leftovers.remains, Arc::<[_]>::from(leftovers.recipes));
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
        let recipes = recipes.clone();
        let salvage = move || {
            let (eras, (signed, left)) = (history.genesis(), answer?);
            signed.verify(&eras).ok()?;
            let batch = left
                .or_else(|| remains?.salvage((&eras, &signed), &recipes, |it| history.batch(it)))?;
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
