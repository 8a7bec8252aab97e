//! Goes through the epochs of retired keys once after each start, and copies the attestations that this
//! disk lacks. A new, old or damaged disk's history is not complete until then, since the next disk to be
//! replaced may have the last copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::StreamExt;
use tidemark_client::SignatureParts;
use tidemark_store::Error;
use tidemark_types::{Epoch, Genesis, PublicKey};
use tokio::time::sleep;

use super::gathering::combine;
use super::headers::{attesters, has_header, header};
use super::leisure::at_leisure;
use super::rules::{has_asked_enough, is_lost_in_a_rescue};
use super::servers::Servers;
use super::{PAGE, Slot};
use crate::history::History;
use crate::host::Host;
use crate::refill::Refill;
use crate::timers::SHORTEST_GATHERING_ROUND;

/// How many slots are read at a time, which is 256 KiB.
const STRIDE: u64 = 64 * PAGE;

/// Seeks them all, and then keeps a note of that for later starts. A key that retires later is not erased
/// until enough members hold its attestations. `does_without` is the operator's word that what a rescue
/// left behind is lost. It returns only if the disk fails.
pub async fn inherit(
    handle: &dyn Host,
    us: PublicKey,
    founders: &[String],
    does_without: bool,
) -> Result<(), Error> {
    let search = Search {
        handle,
        us,
        servers: Servers::new(founders),
        does_without,
        complete: BTreeSet::new(),
        asked_before: BTreeMap::new(),
    };
    search.seek_all().await?;
    let (history, mut noted) = (handle.history(), Epoch(0));
    let mut finals = history.watch();
    loop {
        let end = history.retired_before();
        if std::mem::replace(&mut noted, end) != end {
            at_leisure(history, move |it| it.attestations.remember_sought(end)).await?;
        }
        drop(finals.changed().await);
    }
}

struct Search<'a> {
    handle: &'a dyn Host,
    us: PublicKey,
    servers: Servers<'a>,
    does_without: bool,
    /// The URLs of the members that said that their histories were complete, when we last got stuck.
    complete: BTreeSet<String>,
    /// Each of these members has been asked for the epochs before this one.
    asked_before: BTreeMap<PublicKey, u64>,
}

impl Search<'_> {
    /// Returns once we are up to date, and have sought them all.
    async fn seek_all(mut self) -> Result<(), Error> {
        let (history, mut sought) = (self.handle.history(), 0);
        loop {
            let is_current = self.handle.is_current();
            let (start, end) = (sought, history.retired_before().0);
            if start >= end && is_current {
                history.attestations.note_sought(Epoch(u64::MAX));
                return Ok(());
            }
            if start < end {
                sought = self.seek(start..end, None).await?;
                history.attestations.note_sought(Epoch(sought));
            }
            if sought > start {
                continue;
            }
            let eras = history.genesis();
            if start < end && is_before_a_rescue(&eras, Epoch(start)) {
                self.seek_ahead(start..end).await?;
                let complete = self
                    .servers
                    .who_say(&eras, self.us, |it| it.history.complete);
                self.complete = complete.collect().await;
            }
            self.servers.forgive();
            sleep(SHORTEST_GATHERING_ROUND).await;
        }
    }

    /// While some members are down, copies all that the rest have, and [notes](crate::refill) when that
    /// is done.
    async fn seek_ahead(&mut self, epochs: Range<u64>) -> Result<(), Error> {
        let refill = self.handle.refill();
        let Refill {
            present,
            lost_outlines,
            ..
        } = refill.lock().clone();
        let eras = self.handle.history().genesis();
        let rescued_at = eras.last_restart().map_or(Epoch(0), |it| it.epoch);
        let epochs = epochs.start..epochs.end.min(rescued_at.0);
        let members = self.servers.members(&eras, self.us).into_iter();
        let mut members = Vec::from_iter(members.map(|(key, _)| key));
        members.retain(|it| eras.at(rescued_at).membership.validator_with(it).is_some());
        let mut awaited = members.clone();
        awaited.retain(|key| present.as_ref().is_none_or(|it| it.contains(key)));
        let progress = |key| self.asked_before.get(key).copied().unwrap_or(0);
        let mut next = awaited
            .iter()
            .map(progress)
            .min()
            .unwrap_or(0)
            .max(epochs.start);
        while next < epochs.end {
            // No attestation can be checked without its header.
            let after = match lost_outlines.iter().find(|it| it.contains(&next)) {
                Some(lost) => lost.end,
                None => self.seek(next..epochs.end, Some(&awaited)).await?,
            };
            if std::mem::replace(&mut next, after) == after {
                break;
            }
        }
        for key in awaited {
            let before = self.asked_before.entry(key).or_default();
            *before = next.max(*before);
        }
        members.retain(|it| self.asked_before.get(it) < Some(&epochs.end));
        refill.lock().unasked = Some(members);
        Ok(())
    }

    /// Asks for the first page of these epochs that we lack, and returns the epoch to go on from. If
    /// `awaited` is given, it is enough that those members answer.
    async fn seek(
        &mut self,
        epochs: Range<u64>,
        awaited: Option<&[PublicKey]>,
    ) -> Result<u64, Error> {
        let (history, end) = (self.handle.history(), epochs.end.min(epochs.start + STRIDE));
        let mut epochs = at_leisure(history, move |it| lacking(it, epochs.start..end)).await;
        let Some(&first) = epochs.first() else {
            return Ok(end);
        };
        if !has_header(history, first) {
            return Ok(first.0);
        }
        let (eras, end) = (history.genesis(), end.min(first.0 + PAGE));
        epochs.retain(|it| it.0 < end);
        let mut parts = self
            .servers
            .ask_the_living(&eras, first, Epoch(end - 1))
            .await;
        let is_enough = self.is_enough(&eras, first, &parts, awaited);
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
                    || header(history, *epoch).is_some_and(|it| !it.header.is_attested())
            };
            let mut still = lacking(history, first.0..end).into_iter();
            Ok(still.find(|it| !is_settled(it)).map_or(end, |it| it.0))
        };
        at_leisure(history, store).await
    }

    /// Whether enough members have answered for the page that begins with this epoch.
    fn is_enough(
        &mut self,
        eras: &Genesis,
        first: Epoch,
        parts: &SignatureParts,
        awaited: Option<&[PublicKey]>,
    ) -> bool {
        let (newest, known) = (
            &eras.newest().membership,
            self.servers.members(eras, self.us),
        );
        let (committee, has_answered) = (newest.committee(), |url: &str| {
            parts.answers.contains_key(url)
        });
        if let Some(awaited) = awaited {
            let mut asked = known.iter().filter(|(key, _)| awaited.contains(key));
            return self.does_without || asked.all(|(_, it)| has_answered(it.url()));
        }
        let others = committee.size() - usize::from(newest.validator_with(&self.us).is_some());
        // By a slip, two members may have one URL.
        let urls = BTreeSet::from_iter(known.iter().map(|(_, it)| it.url()));
        let (answers, silent): (Vec<&str>, _) = urls.into_iter().partition(|it| has_answered(it));
        let complete = answers.iter().filter(|it| self.complete.contains(**it));
        has_asked_enough(committee, others, known.len(), answers.len())
            && (self.does_without
                || !is_before_a_rescue(eras, first)
                || is_lost_in_a_rescue(committee, silent.len(), complete.count()))
    }
}

fn is_before_a_rescue(eras: &Genesis, epoch: Epoch) -> bool {
    eras.last_restart().is_some_and(|it| epoch < it.epoch)
}

/// Those of these epochs whose attestations are not known to be here.
fn lacking(history: &History, epochs: Range<u64>) -> Vec<Epoch> {
    let Some(slots) = (history.attestations).read(&history.genesis(), epochs.clone()) else {
        return epochs.map(Epoch).collect();
    };
    let lacking = (slots.into_iter()).filter(|(_, slot)| slot.is_none_or(Slot::is_incomplete));
    lacking.map(|(epoch, _)| epoch).collect()
}
