//! Keeps late votes until there is room that timely ones do not need.
//!
//! A late vote changes no result, but costs the mesh as much as a timely one, and after an outage there
//! may be more of them. So they wait in a queue of their own, which no forecast counts, and join the
//! lane's queue only when [the window](crate::Window::late_places) has places to spare.
//!
//! The window cannot see a gateway's processor, so a gateway that is in a [`Wave`] refuses them itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{BusyReason, Epoch, Refusal, Submission, SubmitterId};

use crate::Queue;

/// The most late submissions that may wait. Lone clients' open requests for so many take about half of the
/// memory that a server has for requests.
const MOST_WAITING: u64 = 16_384;
/// A gateway with this many timely requests open is in a wave. The rated load keeps about 40 open.
const WAVE_REQUESTS: usize = 1000;

/// Refuses a late vote that finds no room, for about as long as a wave lasts.
fn refuse_unless(has_room: bool) -> Result<(), Refusal> {
    let refusal = BusyReason::TooManyWaiting.retry_after(DEFAULT_WAIT_MS);
    has_room.then_some(()).ok_or(refusal)
}

/// Counts the requests with timely votes that are open at a gateway.
#[derive(Default)]
pub struct Wave(Arc<()>);

impl Wave {
    /// Counts one more, until the result is dropped.
    pub fn join(&self) -> impl Send + use<> {
        self.0.clone()
    }

    /// Admits a request that has only late votes, unless a wave needs the time that it would take.
    pub fn admit_late(&self) -> Result<(), Refusal> {
        refuse_unless(Arc::strong_count(&self.0) <= WAVE_REQUESTS)
    }
}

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
    /// Admits another, unless too many wait.
    pub fn admit(&self) -> Result<(), Refusal> {
        refuse_unless(self.queue.total() + self.unchecked < MOST_WAITING)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_refuses_late_votes_only_while_a_wave_is_open() {
        let wave = Wave::default();
        let mut open = Vec::from_iter((0..WAVE_REQUESTS).map(|_| wave.join()));
        assert!(wave.admit_late().is_err());
        open.pop();
        assert_eq!(wave.admit_late(), Ok(()));
    }
}
