//! Around a rescue, computes again the anchored batches that this disk lacks, from its write-ahead
//! log. The only disks that had them as final may be lost, and the anchor log keeps no entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use tidemark_client::Server;
use tidemark_protocol::{Disk, Record, Remains, ShellInput, Writes};
use tidemark_store::Folder;
use tidemark_types::{Epoch, Handover};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::info;

use crate::Handle;
use crate::disk::Writer;
use crate::history::{History, NotHeld};
use crate::timers::SALVAGE_RETRY;

/// Extends a signer's archive towards the anchor log's end, as far as its records allow.
pub async fn extend_archive(
    log: &Server,
    writer: &mut Writer,
    history: &History,
    records: &[Record],
    end: Epoch,
) -> Result<()> {
    let mut remains = Remains::by_epoch(records);
    while history.next() < end
        && let (epoch, eras) = (history.next(), history.genesis())
        && let Some(remains) = remains.remove(&epoch)
        && let Some(signed) = log.header(epoch).await?.map(|it| it.batch)
        // The archive may end with batches that an earlier rescue replaced.
        && signed.verify(&eras).is_ok()
        && (history.latest().last()).is_none_or(|it| it.header().hash() == signed.header.previous)
        && let Some(batch) = remains.salvage(&eras, &signed, |it| history.batch(it))
    {
        let handover = Some(batch.signed.clone()).filter(|it| eras.is_news(it));
        writer.sync(&Writes {
            handovers: Vec::from_iter(handover.map(Handover::Batch)),
            batches: vec![Arc::new(batch)],
            ..Writes::default()
        })?;
    }
    Ok(())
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

/// Offers the running validator each batch that it lacks and that these remains yield.
pub async fn offer(log: Server, handle: Handle, remains: BTreeMap<Epoch, Remains>) {
    let is_wanted = |epoch| handle.history.not_held(epoch) == Some(NotHeld::NotFetched);
    for (epoch, remains) in remains {
        let mut signed = None;
        while is_wanted(epoch) && signed.is_none() {
            match log.header(epoch).await {
                Ok(Some(reply)) => signed = Some(reply.batch),
                _ => sleep(SALVAGE_RETRY).await,
            }
        }
        let history = handle.history.clone();
        let salvage = move || {
            let (eras, signed) = (history.genesis(), signed?);
            signed.verify(&eras).ok()?;
            let batch = remains.salvage(&eras, &signed, |it| history.batch(it))?;
            Some(batch.to_bytes())
        };
        if let Ok(Some(bytes)) = spawn_blocking(salvage).await {
            info!(%epoch, "computed an anchored batch again, from the write-ahead log");
            while is_wanted(epoch) {
                handle.inbox.news(ShellInput::Offer(vec![bytes.clone()]));
                sleep(SALVAGE_RETRY).await;
            }
        }
    }
}
