//! How soon the [backfill](super::backfill) may ask a source again.
//!
//! Old batches share a peer's uplink with its votes. So a peer *rests* after each request, and the
//! rest is cut short only when the answer has shown that the link has room. An answer that takes
//! 20 ms more than the round trip lets us ask again after 80, and one that takes 200 changes nothing.

use std::collections::BTreeMap;

use tidemark_types::Committee;

use crate::query::Source;
use crate::timers::{ANSWER_GAP_MS, BACKFILL_REST_MS, SILENCE_COUNTS_MS, least_answer_gap_ms};

/// A rest that is cut short leaves old batches one part in this many of the link's time.
const LINK_PARTS: u64 = 4;

/// The backfill's last request to each source that it has lately asked. Requests for the next batch
/// don't count, since a liar can have itself asked for that at will.
#[derive(Default)]
pub(super) struct Pace(BTreeMap<Source, LastRequest>);

struct LastRequest {
    at: u64,
    rest_ms: u64,
    /// Whether an answer has come since the last step.
    is_just_answered: bool,
}

impl Pace {
    pub fn note_request(&mut self, now_ms: u64, source: &Source) {
        let request = LastRequest {
            at: now_ms,
            rest_ms: BACKFILL_REST_MS,
            is_just_answered: false,
        };
        self.0.insert(source.clone(), request);
    }

    /// Returns whether the answer may be to a request of the backfill's.
    pub fn note_answer(&mut self, source: &Source) -> bool {
        let last = self.0.get_mut(source);
        last.map(|it| it.is_just_answered = true).is_some()
    }

    /// Times the answers that have just come, and forgets old requests.
    pub fn step(&mut self, now_ms: u64, committee: Committee, round_trips: &BTreeMap<Source, u64>) {
        self.0.retain(|_, it| now_ms < it.at + SILENCE_COUNTS_MS);
        let least_ms = least_answer_gap_ms(committee) * BACKFILL_REST_MS / ANSWER_GAP_MS;
        for (source, last) in &mut self.0 {
            if std::mem::take(&mut last.is_just_answered) {
                let round_trip_ms = round_trips.get(source).copied().unwrap_or(0);
                let sending_ms = (now_ms - last.at).saturating_sub(round_trip_ms);
                last.rest_ms = (LINK_PARTS * sending_ms).clamp(least_ms, BACKFILL_REST_MS);
            }
        }
    }

    pub fn has_lately_asked(&self, source: &Source) -> bool {
        self.0.contains_key(source)
    }

    /// When this source's rest ends, if it is resting.
    pub fn rests_until(&self, now_ms: u64, source: &Source) -> Option<u64> {
        let until = self.0.get(source).map(|it| it.at + it.rest_ms);
        until.filter(|until| now_ms < *until)
    }
}
