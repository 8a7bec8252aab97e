//! Keeps late votes until there is room that timely ones do not need.
//!
//! A late vote changes no result, but costs the mesh as much as a timely one, and after an outage there
//! may be more of them. So they wait in a queue of their own, which no forecast counts, and join the
//! lane's queue only when [the window](crate::Window::late_places) has places to spare.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{BusyReason, Epoch, Refusal, Submission, SubmitterId};

use crate::Queue;

/// The most late submissions that may wait. Lone clients' open requests for so many take about half of the
/// memory that a server has for requests.
const MOST_WAITING: u64 = 16_384;

/// The late votes at one validator.
pub struct Late<T> {
    /// Those that wait for their turn.
    pub queue: Queue<T>,
    /// How many more submissions have yet to be checked.
    pub unchecked: u64,
    /// How many of each submitter's the lane has taken, in each epoch in which it is open.
    packed: BTreeMap<Epoch, HashMap<SubmitterId, u32>>,
}

impl<T> Default for Late<T> {
    fn default() -> Self {
        Self {
            queue: Queue::default(),
            unchecked: 0,
            packed: BTreeMap::new(),
        }
    }
}

impl<T> Late<T> {
    /// Admits another, unless too many wait. That lasts about as long as a wave does.
    pub fn admit(&self) -> Result<(), Refusal> {
        match self.queue.total() + self.unchecked < MOST_WAITING {
            true => Ok(()),
            false => Err(BusyReason::TooManyWaiting.retry_after(DEFAULT_WAIT_MS)),
        }
    }

    /// How many of a submitter's submissions in an epoch's lane are late.
    pub fn packed(&self, epoch: Epoch, submitter: SubmitterId) -> u32 {
        let count = self.packed.get(&epoch).and_then(|it| it.get(&submitter));
        count.copied().unwrap_or(0)
    }

    /// Counts those of a new parcel.
    pub fn note_parcel(&mut self, epoch: Epoch, submissions: &[Submission]) {
        for late in submissions.iter().filter(|it| it.claim.epoch < epoch) {
            let counts = self.packed.entry(epoch).or_default();
            *counts.entry(late.claim.submitter).or_default() += 1;
        }
    }

    /// Forgets the counts of all other epochs.
    pub fn keep_counts_of(&mut self, open: &[Epoch]) {
        self.packed.retain(|epoch, _| open.contains(epoch));
    }
}
