//! Before a rescue, copies to the anchor log the final batches that running servers still hold. A
//! server may be unable to reach the log itself, and the rescue would replace what the log lacks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use tidemark_client::Server;
use tidemark_types::api::Offer;
use tidemark_types::{Epoch, Genesis, Handover, Rescue, Teller};
use tokio::time::timeout;

use crate::anchoring::{Holder, offer, offer_amendments};
use crate::timers::OUT_OF_REACH;

/// Anchors what these servers, and the validators of these eras, hold beyond the log's end. Returns
/// the epoch after the last batch that any of them proved to be final, anchored or not.
///
/// Fails if one proves a rescue that the first of these eras lack, which must not happen a second time.
/// The log verifies each batch, so a liar can only waste a little time.
pub async fn anchor_copies(log: &Server, eras: &[&Genesis], urls: &[String]) -> Result<Epoch> {
    let councils = eras.iter().flat_map(|it| it.eras());
    let contacts = councils.flat_map(|era| &era.membership.council().contacts);
    let urls = BTreeSet::from_iter(urls.iter().chain(contacts.map(|it| &it.api)));
    let servers = urls
        .into_iter()
        .filter_map(|it| Server::unconfirmed(it).ok());
    let copies = servers.map(async |server| {
        let Ok(Ok(status)) = timeout(OUT_OF_REACH, server.status()).await else {
            return Ok(None);
        };
        let missed = timeout(OUT_OF_REACH, missed_rescue(&server, status.next, eras[0]));
        if let Ok(Some(number)) = missed.await {
            bail!(
                "{} proves that rescue {number} has happened, and the anchor log lacks it: save that \
                 server's /v1/handovers, and start the log with --handovers",
                server.url()
            );
        }
        Ok(copy_from(&server, status.next, log, eras[0]).await)
    });
    let ends = try_join_all(copies).await?;
    Ok(ends.into_iter().flatten().max().unwrap_or_default())
}

/// The number of a rescue after these eras, if the server's last header, before `end`, proves it.
async fn missed_rescue(server: &Server, end: Epoch, eras: &Genesis) -> Option<u64> {
    let (mut told, newest) = (eras.clone(), eras.newest().number());
    let handovers = server.held_handovers(newest).await.ok()?;
    handovers
        .iter()
        .find(|it| matches!(it, Handover::Rescue(_)))?;
    let last = server.header(end.minus(1)).await.ok()??.batch;
    told.believe(&handovers, Teller::Other(Some(&last)));
    let restart = told.last_restart().filter(|it| it.era > newest)?;
    Some(restart.era / Rescue::STRIDE)
}

/// Returns `None` as soon as the server, whose batches are those before `end`, turns out to be of no use.
async fn copy_from(server: &Server, end: Epoch, log: &Server, eras: &Genesis) -> Option<Epoch> {
    let mut next = log.anchor_status().await.ok()?.next;
    let read = |epochs: RangeInclusive<u64>| async move {
        let reply = server.header(Epoch(*epochs.end())).await;
        Vec::from_iter(reply.ok().flatten().map(|it| it.batch))
    };
    let (mut eras, newest) = (eras.clone(), eras.newest().number());
    if next < end
        && let Ok(handovers) = server.held_handovers(newest).await
    {
        eras.believe(&handovers, Teller::Other(None));
    }
    mend(log, async |epoch| {
        final_batch(server, epoch, &mut eras.clone()).await
    })
    .await;
    while next < end
        && let Some(copy) = final_batch(server, next, &mut eras).await
        && let Ok(after) = offer(log, &[copy], read, Holder::Remote(server)).await
        && after > next
    {
        next = after;
    }
    // `rescue submit` names any that is still missing.
    drop(offer_amendments(log, Holder::Remote(server)).await);
    if next >= end {
        return None;
    }
    // It cannot give the batch that the log needs, but its last header shows what would be lost.
    let last = server.header(end.minus(1)).await.ok()??.batch;
    last.verify(&eras).ok().map(|()| last.header.epoch.next())
}

/// Gives the log copies of its damaged batches, last first, for as long as that works. A rescue must
/// name the last batch, so a failure shows when the rescue is drafted.
pub async fn mend(log: &Server, copy_of: impl AsyncFn(Epoch) -> Option<Offer>) {
    let mut tried = BTreeSet::new();
    while let Ok(status) = log.anchor_status().await
        && let Some(epoch) = status.damaged.into_iter().find(|it| tried.insert(*it))
        && let Some(copy) = copy_of(epoch).await
        && log.offer(&[copy]).await.is_ok()
    {}
}

/// A server's batch for an epoch. Only a header that a quorum has signed can say how long a
/// download to allow, so that comes first.
async fn final_batch(server: &Server, epoch: Epoch, eras: &mut Genesis) -> Option<Offer> {
    let batch = server.header(epoch).await.ok()??.batch;
    if batch.header.epoch != epoch || batch.verify(eras).is_err() {
        return None;
    }
    eras.follow_trusted(&batch).ok()?;
    let results = server.results_of(&batch).await.ok()?;
    Some(Offer { batch, results })
}
