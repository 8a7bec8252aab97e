//! Reads what a header says of its epoch's trouble, and checks that against what really happened.
//!
//! An outage must show in the header, and a healthy epoch must withhold nothing.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidemark_types::{BatchHeader, Epoch, Listing, ProjectResult, RefusalCode, ValidatorSet};

use super::history::receipt;
use super::{Findings, Kind, Timeline};
use crate::record::{RecordedBatch, RunRecord, SendOutcome, Sent};

/// Validators ride out a shorter loss of their quorum, and a vote may wait this long without being a
/// sign of overload.
const SILENCE_MS: u64 = 1500;
/// A validator that gives every receipt sooner than this is plainly not strained.
const PROMPT_MS: u64 = 500;
/// Packets that were sent before a fault may still arrive for this long.
const TRANSIT_MS: u64 = 500;
/// An epoch is troubled if validators take longer than this after its cutoff to close it.
const CLOSING_MS: u64 = 3600;
/// The validators' verdicts leave out the last of this many parts of an epoch.
const SLICES: u64 = 24;

/// The four numbers that follow the validators' handicaps in a troubled header.
#[derive(Clone, Copy, Debug)]
pub(super) struct StatedTrouble {
    cause: u32,
    keys: u32,
    voters: u32,
    whole: u32,
}

impl StatedTrouble {
    const STRAINED: u32 = 1;
    const STOPPED: u32 = 2;
    const GIVEN_UP: u32 = 3;

    pub(super) fn of(header: &BatchHeader) -> Option<Self> {
        let schedule = &header.schedule;
        match *schedule.handicaps_ms.get(schedule.order.len()..)? {
            [cause, keys, voters, whole] => Some(Self {
                cause,
                keys,
                voters,
                whole,
            }),
            _ => None,
        }
    }

    /// Whether the hash of this strict majority is published.
    pub(super) fn publishes(self, majority: &ProjectResult) -> bool {
        let [backers, submitters] = [majority.backers, majority.submitters].map(i128::from);
        let [keys, whole] = [self.keys, self.whole].map(i128::from);
        let lead = 2 * backers - submitters;
        self.cause != Self::GIVEN_UP && 2 * backers > keys
            || self.cause == Self::STRAINED
                && (lead - 1).pow(2) * keys > 9 * submitters * (keys - whole)
    }
}

/// Whether a batch lists claims of its own epoch, but all as late, and has no results. Earlier releases
/// counted an outage's epoch so.
pub(super) fn is_void(batch: &RecordedBatch) -> bool {
    let (epoch, entries) = (batch.header.epoch, || batch.entries.iter().flatten());
    batch.results.is_empty()
        && StatedTrouble::of(&batch.header).is_none()
        && entries().any(|it| it.claim.epoch == epoch)
        && entries().all(|it| it.claim.epoch <= epoch && it.listing == Listing::Late)
}

pub(super) fn check(record: &RunRecord, timeline: &Timeline, findings: &mut Findings) {
    let outages = timeline.spans(|it| !it.any_quorum);
    let first_sends = LazyCell::new(|| first_sends(record));
    for batch in &record.batches {
        check_numbers(record, batch, findings);
        check_outages(record, &outages, batch, findings);
        let epoch = batch.header.epoch;
        let is_withheld = |it: &ProjectResult| it.hash.is_none() && 2 * it.backers > it.submitters;
        let kind = match batch.results.iter().any(is_withheld) {
            true if StatedTrouble::of(&batch.header).is_some() => Kind::WithheldWithoutCause,
            _ if is_void(batch) => Kind::VoidWithoutCause,
            _ => continue,
        };
        if was_healthy(record, &first_sends, timeline, epoch) {
            let evidence =
                format_args!("epoch {epoch} was healthy, and does not give every result");
            findings.add(kind, evidence);
        }
    }
}

/// The batch does not show signatures, so `whole` can only be bounded.
fn check_numbers(record: &RunRecord, batch: &RecordedBatch, findings: &mut Findings) {
    let (header, epoch) = (&batch.header, batch.header.epoch);
    let (numbers, validators) = (&header.schedule.handicaps_ms, header.schedule.order.len());
    let mut restarts = record
        .genesis
        .eras()
        .iter()
        .filter_map(|it| it.restart.as_ref());
    let is_reopened = restarts.any(|it| it.reopens_any(epoch..=epoch));
    let causes = match is_reopened {
        true => &[StatedTrouble::GIVEN_UP][..],
        false => &[StatedTrouble::STRAINED, StatedTrouble::STOPPED],
    };
    // The record of an era that a rescue began starts after that rescue's last header.
    let before = (record
        .batches
        .binary_search_by_key(&epoch.minus(1), |it| it.header.epoch))
    .map(|place| &record.batches[place].header.schedule)
    .ok()
    .or(record.genesis.last_restart().map(|it| &it.schedule));
    let follows_one_given_up = before
        .is_some_and(|it| it.handicaps_ms.get(it.order.len()) == Some(&StatedTrouble::GIVEN_UP));
    let is_right = match StatedTrouble::of(header) {
        _ if header.is_gap() && follows_one_given_up => {
            numbers.get(validators..) == Some(&[StatedTrouble::GIVEN_UP, 0, 0, 0])
        }
        None => numbers.len() == validators && !is_reopened,
        Some(stated) => {
            let keys = record.registries.get(&epoch).map(|registry| {
                let numbers = (0..registry.submitter_count()).map(tidemark_types::SubmitterId);
                numbers.filter_map(|it| registry.key(it)).count()
            });
            let voters = batch.entries.as_ref().map(|entries| {
                let own = entries.iter().filter(|it| it.claim.epoch == epoch);
                BTreeSet::from_iter(own.map(|it| it.claim.submitter)).len()
            });
            !header.is_gap()
                && causes.contains(&stated.cause)
                && keys.is_none_or(|it| it == stated.keys as usize)
                && voters.is_none_or(|it| it == stated.voters as usize)
                && [stated.whole, stated.voters, stated.keys].is_sorted()
        }
    };
    if !is_right {
        let stated = numbers.get(validators..);
        findings.add(
            Kind::WrongTrouble,
            format_args!("batch {epoch} states the trouble {stated:?}, which does not fit it"),
        );
    }
}

fn check_outages(
    record: &RunRecord,
    outages: &[Range<u64>],
    batch: &RecordedBatch,
    findings: &mut Findings,
) {
    let (genesis, epoch) = (&record.genesis, batch.header.epoch);
    let (start_ms, cutoff_ms) = (genesis.start_ms(epoch), genesis.cutoff_ms(epoch));
    let (skew_ms, epoch_ms) = (record.conditions.clock_skew_ms, cutoff_ms - start_ms);
    let swallows = |it: &&Range<u64>| {
        it.end - it.start > SILENCE_MS
            && it.start + skew_ms < start_ms
            && cutoff_ms + skew_ms < it.end
    };
    if let Some(outage) = outages.iter().find(swallows)
        && batch.results.iter().any(|it| it.hash.is_some())
    {
        findings.add(
            Kind::ResultWithoutQuorum,
            format_args!("epoch {epoch} has a hash, with no quorum during {outage:?}"),
        );
    }

    let judged_until_ms = (cutoff_ms - epoch_ms / SLICES).saturating_sub(skew_ms);
    let shows = |it: &&Range<u64>| {
        let noticed_ms = it.start.saturating_add(SILENCE_MS + TRANSIT_MS);
        // A network that has yet to take its first vote has not started. Only its last call is judged.
        let mut receipts = record.sends.iter().filter_map(receipt);
        let is_unstarted = it.start < genesis.cutoff_ms(Epoch(0))
            && receipts.all(|(held_ms, _)| it.start < held_ms);
        let unjudged_ms = u64::from(is_unstarted) * (epoch_ms * 3 / 4 - epoch_ms / SLICES);
        noticed_ms.max(start_ms + unjudged_ms + skew_ms) < it.end.min(judged_until_ms)
    };
    if record.conditions.is_new_network
        && !batch.header.is_gap()
        && StatedTrouble::of(&batch.header).is_none()
        && let Some(outage) = outages.iter().find(shows)
    {
        findings.add(
            Kind::OutageUnnoticed,
            format_args!("epoch {epoch} passes for calm, with no quorum during {outage:?}"),
        );
    }
}

/// Each claim's first send. A later one may get an old receipt again, which takes no quorum.
fn first_sends(record: &RunRecord) -> Vec<&Sent> {
    let mut sends = Vec::from_iter(&record.sends);
    sends.sort_unstable_by_key(|it| (it.claim, it.at_ms));
    sends.dedup_by_key(|it| it.claim);
    sends
}

/// Whether the epoch opened in time, at most f validators were faulty, and the others had no overload.
fn was_healthy(
    record: &RunRecord,
    first_sends: &[&Sent],
    timeline: &Timeline,
    epoch: Epoch,
) -> bool {
    let (genesis, conditions) = (&record.genesis, &record.conditions);
    let from_ms = (genesis.start_ms(epoch)).saturating_sub(conditions.clock_skew_ms);
    let to_ms = genesis.cutoff_ms(epoch) + conditions.clock_skew_ms;
    let faulty_since = |ms| timeline.troubled(ms..to_ms + CLOSING_MS) | conditions.faulty;
    let is_sound_since = |ms| faulty_since(ms).len() <= genesis.committee().faults();

    // A mesh has two epochs in which to resume, but it has once a quorum of honest validators give receipts.
    let (settled_ms, quorum) = (
        from_ms.saturating_sub(SILENCE_MS),
        genesis.committee().quorum(),
    );
    let mut served_ms = vec![0; genesis.committee().size()];
    for sent in first_sends {
        if receipt(sent).is_some_and(|(held_ms, _)| held_ms <= settled_ms)
            && let Some(latest_ms) = served_ms.get_mut(sent.first.index())
        {
            *latest_ms = sent.at_ms.max(*latest_ms);
        }
    }
    served_ms.sort_unstable();
    let resumed_ms = from_ms.saturating_sub(2 * u64::from(genesis.charter().epoch_ms));
    let sound_ms = match conditions.liars.is_empty() {
        true => served_ms[served_ms.len() - quorum].max(resumed_ms),
        false => resumed_ms,
    };

    let anchored_ms = |epoch| Some(record.anchored.iter().find(|it| it.epoch == epoch)?.at_ms);
    let mut headers = record.batches.iter().map(|it| &it.header);
    let opener = headers.find(|it| it.schedule.open.iter().any(|it| it.epoch == epoch));
    if !is_sound_since(sound_ms)
        || (opener.and_then(|it| anchored_ms(it.epoch))).is_none_or(|it| it > from_ms)
    {
        return false;
    }

    let mut service = Service::of(
        record,
        settled_ms..to_ms + CLOSING_MS,
        faulty_since(sound_ms),
    );
    service.doubted.retain(|second| *second <= to_ms / 1000);
    if anchored_ms(epoch).is_none_or(|it| it > genesis.cutoff_ms(epoch) + CLOSING_MS) {
        service.doubted.insert(to_ms / 1000);
    }
    (service.doubted.iter()).all(|it| service.prompt_from(*it).len() >= quorum)
}

/// How the validators that were not faulty served the clients that tried them first, by the second.
///
/// Clients see only some of a validator's strain. So one sign of it casts doubt on all of them, which only
/// a quorum's prompt receipts remove. A long wait is a sign at any time, since it may be a pause.
#[derive(Default)]
struct Service {
    doubted: BTreeSet<u64>,
    /// Those that were asked, and those of them that were not always prompt.
    seconds: BTreeMap<u64, [ValidatorSet; 2]>,
}

impl Service {
    fn of(record: &RunRecord, span: Range<u64>, faulty: ValidatorSet) -> Self {
        let sends = record.sends.iter().filter(|it| !it.forged);
        let waits = sends.filter_map(|sent| {
            let wait_ms = match sent.outcome {
                SendOutcome::Receipt { wait_us, .. } => u64::from(wait_us / 1000),
                SendOutcome::Refused(RefusalCode::Busy) | SendOutcome::Unanswered => u64::MAX,
                SendOutcome::Refused(_) => return None,
            };
            Some((sent.first, sent.at_ms, wait_ms))
        });
        let signs = record
            .strains
            .iter()
            .map(|&(who, at_ms)| (who, at_ms, u64::MAX));
        let mut service = Self::default();
        for (who, at_ms, wait_ms) in waits.chain(signs) {
            if span.contains(&at_ms) && !faulty.contains(who) {
                let [asked, slow] = service.seconds.entry(at_ms / 1000).or_default();
                asked.insert(who);
                if wait_ms >= PROMPT_MS {
                    slow.insert(who);
                }
                if wait_ms >= SILENCE_MS {
                    service.doubted.insert(at_ms / 1000);
                }
            }
        }
        service
    }

    /// Those that were asked in this second and in the next, and were always prompt.
    fn prompt_from(&self, second: u64) -> ValidatorSet {
        let [first, next] = [second, second + 1].map(|it| {
            let [asked, slow] = self.seconds.get(&it).copied().unwrap_or_default();
            asked - slow
        });
        first & next
    }
}
