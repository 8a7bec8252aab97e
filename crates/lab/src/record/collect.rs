//! Reads back, after the load, all that the mesh holds of the run. Doing so during the run would
//! disturb what is being measured, and would not show that the batches survived its faults.

use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tidemark_client::{Client, Server, unix_ms};
use tidemark_types::{Epoch, FinalBatch, SignedHeader, ValidatorId};
use tokio::time::{Instant, sleep};

use super::{Manifest, Report, Sighting, files};

/// How long an anchor log that has just been restarted, or lost its disk, gets to catch up.
const REFILL: Duration = Duration::from_secs(30);
/// How long a validator gets to finish the last batch, which a quicker one has only just anchored.
const STRAGGLE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(200);

/// Adds the anchored batches, their entries and every validator's reports to the record in `folder`.
pub async fn collect(client: &Client, folder: &Path) -> Result<()> {
    let manifest = Manifest::open(&[folder.to_owned()], 0)?;
    ensure!(manifest.genesis == client.genesis().hash(), "the record is of another mesh");
    let seen = manifest.anchored.last().map(|seen| seen.epoch.next());
    let end = anchored_until(client.anchor(), seen.unwrap_or_default()).await?;
    // A validator whose clock is behind may pack the first submissions into the epoch before.
    let epochs: Vec<_> = (manifest.measured.start.minus(1).0..end.0).map(Epoch).collect();

    let members = client.genesis().committee().members();
    let asked = members.map(|validator| ask(client, validator, &epochs, &manifest.reports));
    let reports = join_all(asked).await.concat();
    // Those that answered are the ones to ask for entries.
    let mut sources: Vec<_> = (reports.iter())
        .map(|(Report::Final(validator, _) | Report::NotFinal(validator, _))| *validator)
        .collect();
    sources.dedup();
    let mut sources = sources.into_iter().map(|validator| client.validator(validator)).collect();

    let mut batches = Vec::new();
    for epoch in epochs {
        let anchored = client.anchor().header(epoch).await?;
        let anchored = anchored.with_context(|| format!("the anchor log skips epoch {epoch}"))?;
        batches.push(fetch_whole(client, &mut sources, anchored.batch).await?);
    }
    files::save_collected(folder, client.genesis(), &batches, &reports)
}

/// The first epoch that the anchor log lacks, once it has had time to reach `expected`.
async fn anchored_until(anchor: &Server, expected: Epoch) -> Result<Epoch> {
    let give_up_at = Instant::now() + REFILL;
    loop {
        let next = anchor.anchor_status().await.map(|status| status.next);
        if next.as_ref().is_ok_and(|&next| next >= expected) || Instant::now() > give_up_at {
            return next.context("the audit needs the anchor log");
        }
        sleep(POLL).await;
    }
}

/// What a validator says of each epoch. The latest is asked first, so that any hole in its history
/// shows as a denial after a report.
async fn ask(
    client: &Client,
    validator: ValidatorId,
    epochs: &[Epoch],
    earlier: &[Report],
) -> Vec<Report> {
    let lacks = async |epoch| matches!(client.validator(validator).header(epoch).await, Ok(None));
    let mut reports = Vec::new();
    // What it has already reported is owed at once, or the wait would let it cover up a loss.
    let reported = earlier.iter().filter_map(|report| match report {
        Report::Final(who, seen) if *who == validator => Some(seen.epoch),
        _ => None,
    });
    if let Some(highest) = reported.max()
        && lacks(highest).await
    {
        reports.push(Report::NotFinal(validator, highest));
    }
    if let Some(&last) = epochs.last() {
        let give_up_at = Instant::now() + STRAGGLE;
        while lacks(last).await && Instant::now() < give_up_at {
            sleep(POLL).await;
        }
    }
    for &epoch in epochs.iter().rev() {
        reports.push(match client.validator(validator).header(epoch).await {
            Ok(Some(reply)) => {
                Report::Final(validator, Sighting::of(client.genesis(), &reply, unix_ms()))
            }
            Ok(None) => Report::NotFinal(validator, epoch),
            Err(_) => break,
        });
    }
    reports
}

/// The compact form of an anchored batch: with its entries, unless no validator can supply them.
async fn fetch_whole(
    client: &Client,
    sources: &mut VecDeque<&Server>,
    anchored: SignedHeader,
) -> Result<Vec<u8>> {
    let epoch = anchored.header.epoch;
    for _ in 0..sources.len() {
        if let Ok(bytes) = sources[0].bytes_of(&anchored).await
            && let Ok(batch) = FinalBatch::from_untrusted(client.genesis(), &bytes)
            && *batch.header() == anchored.header
            && !batch.is_hollow()
        {
            return Ok(bytes.into());
        }
        sources.rotate_left(1);
    }
    let results = client.batch(epoch).await?.and_then(|reply| reply.results);
    let results = results.with_context(|| format!("nobody has the results of epoch {epoch}"))?;
    Ok(FinalBatch::hollow(anchored, results).to_bytes())
}
