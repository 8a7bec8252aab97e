//! Measures for how long this validator could take an epoch's votes.
//!
//! It has *attended* the epoch if that was at least a quarter of it, and otherwise its digest says
//! that it [missed](crate::Digest::is_missed) the epoch. A batch has results only if f + 1 of its
//! digests' owners attended. So an epoch that an outage has swallowed is not decided by the few
//! votes that a liar, or a lucky client, got into it. See journal/void-epochs.md.

use tidemark_types::{Epoch, Parcel};

use crate::context::Context;
use crate::record::Record;

/// What a validator that is taking votes knows of its peers.
#[derive(Clone, Copy)]
pub(crate) struct Company {
    /// The time of day at which a quorum is last known to have heard it. Only the time until then counts,
    /// since it takes a while to notice that a quorum is gone.
    pub heard_ms: u64,
    /// The longest silence that is no outage.
    pub silence_ms: u64,
}

#[derive(Default)]
pub(super) struct Attendance {
    taken_ms: u64,
    /// The time of day up to which we have counted, while we are taking votes.
    counted_to: Option<u64>,
    /// The time of day at which we found our lane closed.
    closed_ms: Option<u64>,
    has_attended: bool,
    /// What the write-ahead log says. It says nothing while we keep an earlier release's rules.
    written: Option<bool>,
}

impl Attendance {
    pub fn restore(&mut self, has_attended: bool) {
        (self.has_attended, self.written) = (has_attended, Some(has_attended));
    }

    /// An epoch with votes and no record of attendance was begun under an earlier release's rules,
    /// by which those votes count.
    pub fn restore_parcel(&mut self, parcel: &Parcel) {
        let mut claims = parcel.submissions.iter().map(|it| it.claim);
        self.has_attended |=
            self.written.is_none() && claims.any(|it| it.epoch == parcel.header().epoch);
    }

    /// Counts the time since the last call. `company` is `None` while we refuse every vote.
    pub fn count(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        is_packing: bool,
        company: Option<Company>,
    ) {
        if !is_packing {
            self.closed_ms.get_or_insert(cx.unix_ms);
        }
        let from = self.counted_to.unwrap_or(cx.unix_ms);
        self.counted_to = company.map(|it| it.heard_ms.max(from).min(cx.unix_ms));
        if let Some(company) = company.filter(|it| it.heard_ms <= from + it.silence_ms) {
            self.taken_ms += self.voting_ms(cx, epoch, from, company.heard_ms);
        }
        self.has_attended |= is_enough(cx, self.taken_ms);
    }

    /// Keeps the write-ahead log up to date, so that a power cut voids no epoch.
    pub fn write(&mut self, cx: &mut Context, epoch: Epoch) {
        if self.written.replace(self.has_attended) != Some(self.has_attended) {
            cx.write(Record::Attendance(epoch, self.has_attended));
        }
    }

    /// Whether our digest should say that we missed the epoch. That is `None` while it depends on
    /// whether the quorum is still there, which the next heartbeats or a silence will show.
    pub fn has_missed(&self, cx: &Context, epoch: Epoch) -> Option<bool> {
        if self.has_attended || self.written.is_none() {
            return Some(false);
        }
        let from = self.counted_to.unwrap_or(cx.unix_ms);
        let most_ms = self.taken_ms + self.voting_ms(cx, epoch, from, cx.unix_ms);
        (!is_enough(cx, most_ms)).then_some(true)
    }

    /// How much of the time between two times of day lies in the epoch, before our lane closed.
    fn voting_ms(&self, cx: &Context, epoch: Epoch, from: u64, to: u64) -> u64 {
        let end = (cx.genesis.cutoff_ms(epoch)).min(self.closed_ms.unwrap_or(u64::MAX));
        to.min(end)
            .saturating_sub(from.max(cx.genesis.start_ms(epoch)))
    }
}

fn is_enough(cx: &Context, taken_ms: u64) -> bool {
    4 * taken_ms >= cx.epoch_ms()
}
