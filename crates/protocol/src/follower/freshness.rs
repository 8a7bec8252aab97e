//! What a process may tell readers without proof.
//!
//! Signatures prove that a batch is final. Nothing proves that the next one is *not*, so that is said
//! only by the strict rule of [`denials`](super::denials). Whether a process is ready, and follows the
//! mesh, is judged more loosely, so that it does not change at every cutoff: its end of the chain must
//! have been *confirmed* in the last [`Freshness::LASTS_MS`].
//!
//! - **A validator** of the committee that makes the next batch is confirmed when a quorum, which may
//!   include itself, says that it has not signed that batch. Any quorum of signers would share an
//!   honest validator with those. No smaller number shows anything, whatever the anchor log says.
//! - **Any other process** is confirmed when f + 1 of those validators, while they are in office,
//!   name no later batch. One of them is honest, and is confirmed itself.
//! - **The clock** carries a confirmation on for up to an epoch, until the next batch is nearly due.
//!
//! An answer is dated by its question: the ping that a heartbeat echoes, or our request for news. So
//! one that has waited on a slow link, or in a socket, is as old as it really is.

use tidemark_types::{Epoch, ValidatorId};

use super::Follower;
use super::answers::Word;
use crate::query::Source;
use crate::timers::{FRESH_MS, USUAL_LAG_MS};
use crate::{Heartbeat, MachineStatus, Now, Phase};

/// How well a process knows the end of the chain. By default, not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Freshness {
    /// No later batch than its last is final anywhere before this time.
    pub not_final_before: Option<Now>,
    /// When its end of the chain was last confirmed, by its wall clock.
    pub confirmed_ms: Option<u64>,
    /// Whether it follows the mesh, though perhaps a few seconds or one batch late. That will do for
    /// the membership, since an amendment is applied epochs before it is in force.
    pub is_current: bool,
    /// Whether it would have heard of a rescue by now. If not, its batches that are not known to be
    /// anchored may have been replaced.
    pub is_informed: bool,
}

impl Freshness {
    /// For how long a confirmation is good.
    pub const LASTS_MS: u64 = FRESH_MS;

    /// Whether a read that arrived at this time may be told that no batch follows our last. The wall
    /// clock can jump and the steady one can stand still, so both must allow it.
    pub fn may_deny(&self, arrival: Now) -> bool {
        (self.not_final_before)
            .is_some_and(|it| arrival.steady_ms < it.steady_ms && arrival.unix_ms < it.unix_ms)
    }

    /// Whether, at this time by its wall clock, its last confirmation is still good.
    pub fn is_confirmed(&self, unix_ms: u64) -> bool {
        is_good(self.confirmed_ms, unix_ms)
    }
}

fn is_good(confirmed_ms: Option<u64>, unix_ms: u64) -> bool {
    confirmed_ms.is_some_and(|at| unix_ms.saturating_sub(at) < Freshness::LASTS_MS)
}

impl Follower {
    /// Notes that the process takes a step, which shows whether it has been paused.
    pub fn note_step(&mut self, now: Now) {
        self.answers.note_step(now, self.tuning.silence_ms);
    }

    /// Notes a validator's heartbeat, or our own, which was sent after the steady time `asked_at`.
    pub fn note_heartbeat(&mut self, from: (u64, ValidatorId), beat: &Heartbeat, asked_at: u64) {
        // One that is not serving may have lost its signature with its disk.
        if !self.answers.admit(&Source::Peer(from.0, from.1), asked_at)
            || beat.phase != Phase::Serving
        {
            return;
        }
        let end = if !beat.has_signed {
            beat.next_epoch
        } else if beat.next_epoch <= self.ledger.next_epoch() {
            // It has signed one batch, or the gaps before the first open epoch. A mesh that works off
            // a backlog has nearly always signed, and is confirmed only in this way.
            beat.next_epoch.next().max(self.ledger.first_open())
        } else {
            return;
        };
        let clock_ms = beat.ping.unix_ms;
        self.answers.ends.note(from, end, asked_at);
        (self.answers.denials).note(from, end, Word { asked_at, clock_ms });
    }

    /// Notes a server's news, and the end of the chain if the server vouches for that.
    pub(super) fn note_news(&mut self, now: Now, from: &Source, end: Option<Epoch>, asked_at: u64) {
        let is_admitted = self.answers.admit(from, asked_at);
        let era = self.genesis.at(self.present(now));
        let place = |key: Option<_>| era.membership.validator_with(&key?);
        // Members that took each other's word could keep each other confirmed for ever.
        if is_admitted
            && self.knows_who_is_in_office(now)
            && place(self.key).is_none()
            && let Some((validator, end)) = place(self.sources.key(from)).zip(end)
        {
            (self.answers.ends).note((era.number(), validator), end, asked_at);
        }
    }

    fn present(&self, now: Now) -> Epoch {
        (self.genesis.epoch_at(now.unix_ms)).max(self.ledger.next_epoch())
    }

    /// A header names the validators only of the epochs that it leaves open. After those, their URLs
    /// may be in anyone's hands.
    pub(super) fn knows_who_is_in_office(&self, now: Now) -> bool {
        let next = self.ledger.next_epoch();
        let shown = self.shown.as_ref().filter(|it| it.header.epoch >= next);
        let schedule = shown.map_or(self.ledger.schedule(), |it| &it.header.schedule);
        self.present(now) <= schedule.newest().epoch
    }

    /// The era that makes our next batch, and how many of its validators must say that there is none yet.
    pub(super) fn confirmers(&self) -> (u64, usize) {
        let era = self.genesis.at(self.ledger.next_epoch());
        let committee = era.membership.committee();
        let count = match self.key.and_then(|it| era.membership.validator_with(&it)) {
            Some(_) => committee.quorum(),
            None => committee.faults() + 1,
        };
        (era.number(), count)
    }

    /// When our end of the chain was last confirmed, by our wall clock. The mesh's clock is known to
    /// be `ahead_ms` ahead of that.
    fn confirmed_ms(&self, now: Now, ahead_ms: u64) -> Option<u64> {
        let (next, (era, count)) = (self.ledger.next_epoch(), self.confirmers());
        let asked_at = self.answers.ends.agreed_at(era, next, count, |at| at)?;
        let asked_ms = (now.unix_ms).saturating_sub(now.steady_ms.saturating_sub(asked_at));

        let early_ms = ahead_ms + FRESH_MS - USUAL_LAG_MS;
        let due_ms = self.genesis.cutoff_ms(next).saturating_sub(early_ms);
        let carried_ms = asked_ms.saturating_add(self.genesis.charter().epoch_ms.into());
        let by_clock_ms = carried_ms.min(due_ms).min(now.unix_ms);
        // Servers that may all be one cannot vouch for each other, so only our clock can.
        if self.urls_are_hearsay {
            return Some(by_clock_ms);
        }
        Some(by_clock_ms.max(asked_ms))
    }

    /// Whether our next batch was surely not final when this process started. Those who confirm that may
    /// themselves go by a confirmation that is an epoch and [`Freshness::LASTS_MS`] old.
    pub fn lacks_nothing_from_before_the_start(&self) -> bool {
        let (next, (era, count)) = (self.ledger.next_epoch(), self.confirmers());
        let asked_at = self.answers.ends.agreed_at(era, next, count, |at| at);
        let age_ms = u64::from(self.genesis.charter().epoch_ms) + FRESH_MS;
        let due_at = self.timers.log_wait.map(|it| it + age_ms);
        self.knows_every_ended_era() && due_at.is_some() && asked_at >= due_at
    }

    pub(super) fn is_confirmed(&self, now: Now) -> bool {
        is_good(self.confirmed_ms(now, 0), now.unix_ms)
    }

    /// How fresh the process is. `seat` is the one that acts now, with its era. `is_benched` says
    /// that it has peers but no seat from which to ping them, and so can never be confirmed.
    pub fn freshness(
        &self,
        now: Now,
        seat: Option<&(u64, MachineStatus)>,
        is_benched: bool,
    ) -> Freshness {
        let next = self.ledger.next_epoch();
        let faults = self.genesis.newest().membership.committee().faults();
        let ahead_ms = seat.map_or(0, |(_, it)| it.clock_correction_ms.max(0).unsigned_abs());
        let confirmed_ms = self.confirmed_ms(now, ahead_ms);
        let is_confirmed = is_good(confirmed_ms, now.unix_ms);

        let has_answered = |source: &Source| self.answers.has_answered(source);
        let hears_quorum = seat.is_some_and(|(era, status)| {
            let peers = status.peers.iter();
            let silent = peers.filter(|it| !has_answered(&Source::Peer(*era, it.validator)));
            let committee = self
                .genesis
                .numbered(*era)
                .map(|it| it.membership.committee());
            status.quorum && committee.is_some_and(|it| silent.count() <= it.faults())
        });
        // While this holds, our next batch has hardly had time to arrive, even if it is final.
        let since_ms = self.genesis.cutoff_ms(next).max(confirmed_ms.unwrap_or(0));
        let is_in_time = now.unix_ms < since_ms.saturating_add(self.tuning.silence_ms);
        let is_in_touch = match seat {
            // A newcomer's peers cannot tell it how far the committee before them has got.
            Some((era, status)) => {
                hears_quorum
                    && status.phase == Phase::Serving
                    && !status.behind
                    && (*era == self.genesis.at(next).number() || is_in_time)
            }
            None => {
                let in_force = self.ledger.schedule().open[0].editions.registry;
                self.knows_every_ended_era()
                    && !self.horizon.is_disputed
                    && self.amendments.held.number >= in_force.number
                    && (self.shown.is_none() || next > Epoch(0))
                    && (is_confirmed || is_benched && self.answered(now).len() > faults)
            }
        };
        let is_current =
            is_in_touch && self.is_near_the_end() && (is_in_time || !self.lacks_a_batch(now));
        let is_told = || (self.sources).is_informed(now.steady_ms, &self.genesis, has_answered);
        Freshness {
            not_final_before: self.not_final_before(now).filter(|_| is_current),
            confirmed_ms: confirmed_ms.filter(|_| is_current),
            is_current,
            is_informed: !self.horizon.is_disputed && (hears_quorum || is_told()),
        }
    }
}
