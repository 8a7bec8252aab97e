//! After the load, downloads the run's batches and each validator's headers into the record. Doing
//! so during the run would disturb the measurements, and would not show that the batches survived
//! its faults.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tidemark_client::{Client, Error, Server, unix_ms};
use tidemark_types::api::RequestCode;
use tidemark_types::{Epoch, FinalBatch, RefusalCode, SignedHeader, ValidatorId};
use tokio::time::{Instant, sleep};

use super::{EpochReport, Manifest, Sighting, files, registries};

/// How long an anchor log that has just been restarted, or lost its disk, gets to catch up.
const REFILL: Duration = Duration::from_secs(30);
/// How long a validator gets to finish the last batch, which a quicker one has only just anchored.
const STRAGGLE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(200);

/// Adds the anchored batches, their entries and every validator's reports to the record in
/// `folder`.
pub async fn collect(client: &Client, folder: &Path) -> Result<()> {
    let manifest = Manifest::open(&[folder.to_owned()], 0)?;
    ensure!(
        manifest.genesis == client.genesis().hash(),
        "the record is of another mesh"
    );
    client.refresh().await;
    let seen = manifest.anchored.last().map(|seen| seen.epoch.next());
    // A validator whose clock is behind may pack the first submissions into the epoch before.
    let until = |end: Epoch| {
        (manifest.measured.start.minus(1).0..end.0)
            .map(Epoch)
            .collect()
    };
    let ask_everyone = async |epochs: Vec<Epoch>, earlier: &[EpochReport]| {
        let ask = |validator| {
            let header = async move |epoch| header_at(client, validator, epoch).await;
            read_back(validator, header, &epochs, earlier)
        };
        join_all(client.genesis().committee().members().map(ask))
            .await
            .concat()
    };
    let anchor = client.anchor();
    let known = anchor.anchor_status().await.ok().map(|status| status.next);
    let known = known.max(seen).unwrap_or_default();
    let mut reports = ask_everyone(until(known), &manifest.reports).await;

    // Wait for the anchor log only after asking the validators. Otherwise a validator could use the
    // wait to refetch a batch that it had lost, and hide the loss.
    let end = anchored_until(anchor, seen.unwrap_or_default()).await?;
    if end > known {
        reports.extend(ask_everyone((known.0..end.0).map(Epoch).collect(), &[]).await);
    }
    let epochs: Vec<_> = until(end);
    let mut sources = VecDeque::from_iter(nearest_first(&reports).map(|it| client.validator(it)));

    let (mut headers, mut batches) = (Vec::new(), Vec::new());
    for epoch in epochs {
        let anchored = client.anchor().header(epoch).await?;
        let anchored = anchored.with_context(|| format!("the anchor log skips epoch {epoch}"))?;
        headers.push(anchored.batch.header.clone());
        batches.push(fetch_whole(client, &mut sources, anchored.batch).await?);
    }
    sources.push_front(anchor.clone());
    let eras = client.eras();
    let amendments = registries::download(&eras, &headers, sources.make_contiguous()).await?;
    files::save_collected(folder, &eras, &amendments, &batches, &reports)
}

/// The validators that answered, in the order of their first batches. Over a lossy link, a download from a
/// distant one takes many times as long.
fn nearest_first(reports: &[EpochReport]) -> impl Iterator<Item = ValidatorId> {
    let mut answers = Vec::from_iter(reports.iter().map(|report| match *report {
        EpochReport::Final(validator, seen) => (seen.at_ms, validator),
        EpochReport::NotFinal(validator, _) => (u64::MAX, validator),
    }));
    answers.sort_unstable();
    let mut named = BTreeSet::new();
    (answers.into_iter().map(|it| it.1)).filter(move |it| named.insert(*it))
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

/// A validator's header for an epoch, or none if it answers that it can't give that batch.
async fn header_at(
    client: &Client,
    validator: ValidatorId,
    epoch: Epoch,
) -> Result<Option<Sighting>, Error> {
    match client.validator(validator).header(epoch).await {
        Ok(reply) => Ok(reply.map(|reply| Sighting::of(&client.eras(), &reply, unix_ms()))),
        Err(Error::Problem(problem))
            if problem.is(RequestCode::Unreadable) || problem.is(RefusalCode::Recovering) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// What a validator says of each epoch, until it stops answering. The latest is asked first, so
/// that any hole in its history shows as a denial after a report.
///
/// Everything is asked at once, and the first answer stands. Only epochs beyond all that the
/// validator has ever reported are waited for, since it may still be finishing those.
async fn read_back(
    validator: ValidatorId,
    header: impl AsyncFn(Epoch) -> Result<Option<Sighting>, Error>,
    epochs: &[Epoch],
    earlier: &[EpochReport],
) -> Vec<EpochReport> {
    let reported = earlier.iter().filter_map(|report| match report {
        EpochReport::Final(who, seen) if *who == validator => Some(seen.epoch),
        _ => None,
    });
    let mut highest = reported.max();
    let report = |epoch, seen: Option<Sighting>| {
        seen.map_or(EpochReport::NotFinal(validator, epoch), |seen| {
            EpochReport::Final(validator, seen)
        })
    };
    let (mut reports, mut unfinished) = (Vec::new(), Vec::new());
    let ahead_of_the_anchor_log = highest.filter(|_| highest.as_ref() > epochs.last());
    for epoch in epochs.iter().copied().chain(ahead_of_the_anchor_log).rev() {
        let Ok(seen) = header(epoch).await else {
            return reports;
        };
        highest = highest.max(seen.map(|_| epoch));
        if Some(epoch) > highest {
            unfinished.push(epoch);
        } else {
            reports.push(report(epoch, seen));
        }
    }

    let Some(&last) = unfinished.first() else {
        return reports;
    };
    let give_up_at = Instant::now() + STRAGGLE;
    while matches!(header(last).await, Ok(None)) && Instant::now() < give_up_at {
        sleep(POLL).await;
    }
    for epoch in unfinished {
        let Ok(seen) = header(epoch).await else { break };
        reports.push(report(epoch, seen));
    }
    reports
}

/// The compact form of an anchored batch: with its entries, unless no validator can supply them.
async fn fetch_whole(
    client: &Client,
    sources: &mut VecDeque<Server>,
    anchored: SignedHeader,
) -> Result<Vec<u8>> {
    let epoch = anchored.header.epoch;
    for _ in 0..sources.len() {
        if let Ok(bytes) = sources[0].bytes_of(&anchored).await
            && let Ok(batch) = FinalBatch::from_untrusted(&client.eras(), &bytes)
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

#[cfg(test)]
mod tests {
    use tidemark_types::Hash;

    use super::*;

    /// The epochs denied by a validator that lacks these of epochs 0 to 5 for its first second.
    async fn denied(lacks: &[u64], reported: u64) -> Vec<u64> {
        let (validator, mended_at) = (ValidatorId(0), Instant::now() + Duration::from_secs(1));
        let seen = |epoch| Sighting {
            at_ms: 0,
            epoch,
            hash: Hash::ZERO,
            signed: true,
        };
        let header = async |epoch: Epoch| {
            Ok((Instant::now() >= mended_at || !lacks.contains(&epoch.0)).then(|| seen(epoch)))
        };
        let earlier = [EpochReport::Final(validator, seen(Epoch(reported)))];
        let reports = read_back(validator, header, &[0, 1, 2, 3, 4, 5].map(Epoch), &earlier).await;
        assert_eq!(reports.len(), 6);
        let denial = |report| match report {
            EpochReport::NotFinal(_, Epoch(epoch)) => Some(epoch),
            EpochReport::Final(..) => None,
        };
        reports.into_iter().filter_map(denial).collect()
    }

    #[test]
    fn entries_are_asked_of_the_validator_that_answered_first() {
        let report = |validator, at_ms| {
            let seen = Sighting {
                at_ms,
                epoch: Epoch(0),
                hash: Hash::ZERO,
                signed: true,
            };
            EpochReport::Final(ValidatorId(validator), seen)
        };
        let denial = EpochReport::NotFinal(ValidatorId(0), Epoch(0));
        let reports = [denial, report(1, 90), report(2, 4), report(2, 95)];
        assert!(nearest_first(&reports).eq([2, 1, 0].map(ValidatorId)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hole_is_seen_although_it_is_mended_while_the_last_batch_is_waited_for() {
        assert_eq!(denied(&[1, 5], 4).await, [1]);
        assert_eq!(denied(&[3, 5], 2).await, [3]);
        assert_eq!(denied(&[4, 5], 4).await, [4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_validator_that_is_still_finishing_the_last_batches_is_given_time() {
        assert_eq!(denied(&[4, 5], 3).await, [0; 0]);
    }
}
