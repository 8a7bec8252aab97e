//! Admits requests, and has their signatures checked. That comes before any queue, so forgeries take
//! nobody's place.

use std::collections::BTreeMap;

use tidemark_admission::{Class, Patience, Reply, Ticket};
use tidemark_types::{BusyReason, Epoch, Refusal, RefusalCode, Submission, bundles};

use super::doubt::{final_unless, may_count_earlier};
use super::route::count;
use super::screening::likely_registry;
use super::{Desk, Waiter, least_retry_ms};
use crate::context::Context;
use crate::epoch::OpenEpoch;
use crate::job::Work;
use crate::ledger::Ledger;
use crate::machine::Request;
use crate::timers::LONGEST_OVERTIME_MS;
use crate::verdicts::{Verdict, Verdicts};

/// The most submissions that may await an answer. They take about 200 MB.
const MOST_WAITING: usize = 400_000;
/// The most submissions in one job, so that a burst is shared among the workers. A full job starts at
/// once. Any other waits for the beat, since signatures are cheaper to check together.
pub(super) const JOB_SUBMISSIONS: u32 = 1024;
/// A rush goes on whenever this part of all that is waiting has arrived.
pub(super) const RUSH_PARTS: usize = 128;

impl Desk {
    /// Takes in a request. If `refusal` is given, every submission in the request is answered with
    /// it. `is_level` says that no peer has opened an epoch that we have not.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        (epochs, ledger): (&BTreeMap<Epoch, OpenEpoch>, &Ledger),
        request: Request,
        refusal: Option<Refusal>,
        is_level: bool,
    ) {
        let (ticket, size) = (request.ticket, request.submissions.len());
        let now = cx.genesis.epoch_at(cx.unix_ms);
        // A validator that is not serving may have an old registry. It skips the screening, so
        // that it never gives a permanent refusal that is based on that registry.
        if refusal.is_some() || size == 0 {
            let answers = refusal.map_or(Vec::new(), |it| vec![Err(it); size]);
            return self.refuse_and_keep(cx, (epochs, ledger), &request, Reply { ticket, answers });
        }
        let class = match request.wait_ms {
            _ if ticket == Ticket::ORPHANS => Class::Promised,
            Some(_) => Class::Stated,
            None => Class::Unstated,
        };
        let (queues, least_retry_ms) = (self.queues(cx), least_retry_ms(cx));
        let is_full = self.waiting() >= MOST_WAITING;
        let crowd = self.crowds.of(cx, &request);
        // A request has one reply, so late votes that waited would hold up its timely ones' receipts.
        let has_timely = (request.submissions.iter()).any(|it| it.claim.epoch >= now);
        let mut slot = (self.answers).open(ticket, size, cx.now + cx.tuning.request_ms);
        let closing_next = cx
            .genesis
            .epoch_at(cx.unix_ms.saturating_sub(cx.tuning.closing_ms()));
        for bundle in bundles(&request.submissions) {
            let cutoff_ms = cx.genesis.cutoff_ms(bundle.epoch());
            let patience = Patience {
                stated_ms: request.wait_ms,
                to_cutoff_ms: Some(cutoff_ms.saturating_sub(cx.unix_ms)),
                ..Patience::default()
            };
            let is_timely = cx.unix_ms <= cutoff_ms;
            let admitted = match class {
                // Orphans may have receipts already, so no overload may keep them out.
                Class::Promised => Ok(()),
                _ if is_full => Err(BusyReason::TooManyWaiting.retry_after(self.retry_ms(cx))),
                _ if is_timely => queues.admit(patience, least_retry_ms),
                _ => (self.late.admit()).and_then(|()| queues.admit(patience, least_retry_ms)),
            };
            if admitted.is_err() && (is_full || queues.lack_room_for(patience)) {
                self.note_no_room(cx, cutoff_ms.saturating_sub(cx.unix_ms));
            }
            if admitted.is_ok() && bundle.epoch() == closing_next {
                self.rush.1 += bundle.len();
                if self.rush.1 > self.waiting() / RUSH_PARTS {
                    self.rush = (cx.now, 0);
                }
            }
            // An epoch's registry is fixed when it opens. If the epoch that would carry the claim is
            // not open here, the mesh may have opened it without us, and with another registry.
            let carrier = bundle.epoch().max(now);
            let may_be_behind = !is_level && epochs.range(carrier..).next().is_none();
            let is_key_doubtful = may_be_behind
                || bundle
                    .iter()
                    .any(|it| may_count_earlier(epochs, &it.claim, carrier));
            let (mut key, mut is_whole) = (None, true);
            let (mut former_keys, mut unless_repeat) = (&[][..], None);
            let registry = likely_registry(cx, epochs, carrier);
            for (member, Submission { claim, .. }) in bundle.iter().enumerate() {
                let screened =
                    registry.and_then(|it| self.screen(cx, (epochs, ledger), (it, now), claim));
                let screened = screened.map_err(|it| final_unless(is_key_doubtful, cx, it));
                match screened.and_then(|pass| admitted.map(|()| pass)) {
                    Ok(pass) => {
                        key = Some(pass.key);
                        unless_repeat = unless_repeat.or(pass.unless_repeat);
                        if former_keys.is_empty() {
                            former_keys = pass.former_keys;
                        }
                    }
                    Err(refusal) => {
                        is_whole = false;
                        let reply = self.answers.give(slot.plus(member), || Err(refusal));
                        cx.out.replies.extend(reply);
                    }
                }
            }
            if let Some(key) = key {
                let waiter = Waiter {
                    ticket,
                    key,
                    former_keys: former_keys.into(),
                    unless_repeat,
                    // What none of its former keys has signed is a forgery in every open epoch.
                    is_key_doubtful: may_be_behind || is_key_doubtful && former_keys.is_empty(),
                    slot,
                    bundle: bundle.shared(),
                    if_forged: RefusalCode::BadSignature,
                    since: cx.now,
                    waits_until: (class != Class::Promised)
                        .then(|| cx.now.saturating_add(patience.left_ms())),
                    is_timely,
                    has_turn: has_timely && !is_timely,
                    is_overdue: (cx.unix_ms.saturating_add(cx.behind_ms))
                        .saturating_sub(LONGEST_OVERTIME_MS)
                        > cutoff_ms,
                    class,
                    is_repeat: false,
                    is_first: false,
                    is_unjudged: ticket != Ticket::UNATTENDED,
                    crowd,
                    deferred: false,
                    own_lane_only: false,
                    keeps_first: request.keeps_first,
                    not_before: Epoch(0),
                };
                count(&mut self.unchecked, &mut self.late, &waiter);
                if is_whole {
                    self.add_arrival(cx, waiter);
                } else {
                    let rest = Vec::from_iter(self.what_is_left(&waiter));
                    rest.into_iter().for_each(|it| self.add_arrival(cx, it));
                }
            }
            slot = slot.plus(bundle.len());
        }
    }

    /// What is left of a bundle that has a refused claim. A submission among them that was
    /// signed alone is served, and the submitter is told to sign the others alone.
    fn what_is_left(&self, waiter: &Waiter) -> impl Iterator<Item = Waiter> {
        let rest = (0..waiter.bundle.len()).map(|member| Waiter {
            if_forged: RefusalCode::Unbundle,
            ..waiter.alone(member)
        });
        rest.filter(|it| self.answers.awaits(it.slot))
    }

    pub fn on_checked(&mut self, cx: &mut Context, job: u64, verdicts: Verdicts) {
        self.sieve = verdicts.sieve;
        if let Some(refused) = self.proofs.checking.remove(&job) {
            return self.on_proofs(cx, refused, verdicts.each);
        }
        let (since, waiters) = self.checking.remove(&job).unwrap_or((cx.now, Vec::new()));
        self.check_ms = cx.now - since;
        let mut again = Vec::new();
        for (mut waiter, verdict) in waiters.into_iter().zip(verdicts.each) {
            let Verdict::Forged { but_for } = verdict else {
                self.checked.push(waiter);
                continue;
            };
            if let ([key, rest @ ..], true) = (&*waiter.former_keys, but_for.is_empty()) {
                (waiter.key, waiter.former_keys) = (*key, rest.into());
                again.push(waiter);
                continue;
            }
            let refusal = final_unless(waiter.is_key_doubtful, cx, waiter.if_forged.into());
            for (member, (slot, _)) in waiter.members().enumerate() {
                if but_for.contains(&member) {
                    self.checked.push(waiter.alone(member));
                } else {
                    (cx.out.replies).extend(self.answers.give(slot, || Err(refusal)));
                }
            }
        }
        if !again.is_empty() {
            again.into_iter().for_each(|it| self.add_arrival(cx, it));
            self.check_arrivals(cx);
            self.beat_pending = self.beat_pending.and(Some(self.jobs));
        }
    }

    /// Finds out whether a genuine bundle that we are about to serve is a replay. If it is not, the shell
    /// is told that it has wasted no work.
    pub(super) fn note_sighting(&mut self, cx: &mut Context, waiter: &mut Waiter) {
        if std::mem::take(&mut waiter.is_unjudged) {
            let now = cx.genesis.epoch_at(cx.unix_ms);
            waiter.is_repeat = !self.sightings.note(now, &waiter.bundle[0].claim);
            match cx.out.useful.last_mut() {
                _ if waiter.is_repeat => {}
                Some((ticket, count)) if *ticket == waiter.ticket => *count += waiter.bundle.len(),
                _ => cx.out.useful.push((waiter.ticket, waiter.bundle.len())),
            }
        }
    }

    fn add_arrival(&mut self, cx: &mut Context, waiter: Waiter) {
        if self.arrived.1 + waiter.size() > JOB_SUBMISSIONS {
            self.check_arrivals(cx);
        }
        self.arrived.1 += waiter.size();
        self.arrived.0.push(waiter);
    }

    pub(super) fn check_arrivals(&mut self, cx: &mut Context) {
        let (waiters, size) = std::mem::take(&mut self.arrived);
        if size > 0 {
            self.jobs += 1;
            let bundles = waiters.iter().map(|it| (it.bundle.clone(), it.key));
            cx.start(Work::CheckSubmissions(
                self.jobs,
                bundles.collect(),
                self.sieve,
            ));
            self.checking.insert(self.jobs, (cx.now, waiters));
        }
    }
}
