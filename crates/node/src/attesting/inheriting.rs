//! Goes through the epochs of retired keys once after each start, and copies the attestations that this
//! disk lacks. A new, old or damaged disk's history is not complete until then, since the next disk to be
//! replaced may have the last copy.

use std::collections::BTreeSet;
use std::ops::Range;

use tidemark_store::Error;
use tidemark_types::{Epoch, PublicKey};
use tokio::time::sleep;

use super::gathering::combine;
use super::headers::{attesters, has_header, header};
use super::leisure::at_leisure;
use super::rules::has_asked_enough;
use super::servers::Servers;
use super::{PAGE, Slot};
use crate::Handle;
use crate::history::History;
use crate::timers::SHORTEST_GATHERING_ROUND;

/// How many slots are read at a time, which is 256 KiB.
const STRIDE: u64 = 64 * PAGE;

/// Seeks them all, and then keeps a note of that for later starts. A key that retires later is not erased
/// until enough members hold its attestations. `does_without` is the operator's word that what a rescue
/// left behind is lost. It returns only if the disk fails.
pub async fn inherit(
    handle: &Handle,
    us: PublicKey,
    founders: &[String],
    does_without: bool,
) -> Result<(), Error> {
    seek_all(handle, us, founders, does_without).await?;
    let (history, mut noted) = (&handle.history, Epoch(0));
    let mut finals = history.watch();
    loop {
        let end = history.retired_before();
        if std::mem::replace(&mut noted, end) != end {
            at_leisure(history, move |it| it.attestations.remember_sought(end)).await?;
        }
        drop(finals.changed().await);
    }
}

/// Returns once we are up to date, and have sought them all.
async fn seek_all(
    handle: &Handle,
    us: PublicKey,
    founders: &[String],
    does_without: bool,
) -> Result<(), Error> {
    let (history, mut servers, mut sought) = (&handle.history, Servers::new(founders), 0);
    loop {
        let is_current = handle.report.freshness().is_current;
        let rest = sought..history.retired_before().0.min(sought + STRIDE);
        if rest.is_empty() && is_current {
            history.attestations.note_sought(Epoch(u64::MAX));
            return Ok(());
        }
        if !rest.is_empty() {
            sought = seek(handle, us, &mut servers, rest.clone(), does_without).await?;
            history.attestations.note_sought(Epoch(sought));
        }
        if sought == rest.start {
            servers.forgive();
            sleep(SHORTEST_GATHERING_ROUND).await;
        }
    }
}

/// Asks for the first page of these epochs that we lack, and returns the epoch to go on from.
async fn seek(
    Handle { history, .. }: &Handle,
    us: PublicKey,
    servers: &mut Servers<'_>,
    Range { start, end }: Range<u64>,
    does_without: bool,
) -> Result<u64, Error> {
    let mut epochs = at_leisure(history, move |it| lacking(it, start..end)).await;
    let Some(&first) = epochs.first() else {
        return Ok(end);
    };
    if !has_header(history, first) {
        return Ok(first.0);
    }
    let (eras, end) = (history.genesis(), end.min(first.0 + PAGE));
    epochs.retain(|it| it.0 < end);
    let mut parts = servers.ask_the_living(&eras, first, Epoch(end - 1)).await;

    let (newest, known) = (&eras.newest().membership, servers.members(&eras, us));
    let others = newest.committee().size() - usize::from(newest.validator_with(&us).is_some());
    // By a slip, two members may have one URL.
    let urls = BTreeSet::from_iter(known.iter().map(|(_, it)| it.url()));
    let distinct = urls.len();
    let answers = urls
        .into_iter()
        .filter(|it| parts.answers.contains_key(*it))
        .count();
    // A rescue follows the loss of over f disks, so a quorum may lack what one absent member has.
    let needs_all = !does_without && eras.last_restart().is_some_and(|it| first < it.epoch);
    let is_enough = has_asked_enough(newest.committee(), others, known.len(), answers)
        && (!needs_all || answers == distinct);
    let store = move |history: &History| {
        combine(history, &epochs, &mut parts)?;
        let is_settled = |epoch: &Epoch| {
            // Good parts are left over if we could not read the header, or store the signature.
            let left = Vec::from_iter(
                parts
                    .answers
                    .values()
                    .filter_map(|it| it.get(epoch).copied()),
            );
            is_enough && !attesters(&eras, *epoch).is_some_and(|it| it.may_suffice(&left))
                || header(history, *epoch).is_some_and(|it| it.header.is_gap())
        };
        let mut still = lacking(history, first.0..end).into_iter();
        Ok(still.find(|it| !is_settled(it)).map_or(end, |it| it.0))
    };
    at_leisure(history, store).await
}

/// Those of these epochs whose attestations are not known to be here.
fn lacking(history: &History, epochs: Range<u64>) -> Vec<Epoch> {
    let Some(slots) = (history.attestations).read(&history.genesis(), epochs.clone()) else {
        return epochs.map(Epoch).collect();
    };
    let lacking = (slots.into_iter()).filter(|(_, slot)| slot.is_none_or(Slot::is_incomplete));
    lacking.map(|(epoch, _)| epoch).collect()
}
