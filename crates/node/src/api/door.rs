//! The *door* refuses requests in an overload before they are parsed or reach the protocol.
//!
//! The protocol's gate decides how many submissions may wait for receipts. But each submission that
//! the gate refuses has already taken time on the driver thread, which also votes. So when the gate
//! refuses one, the door notes how many are waiting. For a short while, it then refuses requests
//! itself whenever that many are waiting.
//!
//! A *stale* request is one that has waited long in its socket, so its client has probably sent it
//! elsewhere by now. Stale requests may fill only half of the gate, so that a backlog of them never
//! causes a fresh request to be refused. A backlog that has stood for a whole epoch is refused
//! whatever the gate says, since the API can be the bottleneck while the gate has room.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_http::RETRY_MS;
use tidemark_types::api::MAX_SUBMISSIONS;
use tidemark_types::{BusyReason, Receipt, Refusal};
use tokio::time::Instant;

/// How long the door refuses on its own before it lets requests reach the gate again. It is about
/// one round trip.
const TRUST: Duration = Duration::from_millis(200);
/// A stale request is left over from an overload if its backlog began no later than this after the
/// gate's last refusal, however long it then takes to be read. An overload says nothing of how much
/// of a later wave the gate will take.
const AFTERMATH: Duration = Duration::from_secs(2);

pub(super) struct Door {
    epoch: Duration,
    occupancy: Mutex<Occupancy>,
}

#[derive(Default)]
struct Occupancy {
    /// How many submissions have been let in, and have no answer yet.
    waiting: usize,
    /// When the gate last refused, and how many submissions were waiting then.
    full: Option<LastRefusal>,
}

#[derive(Clone, Copy)]
struct LastRefusal {
    at: Instant,
    waiting: usize,
    retry_after_ms: u64,
}

/// Counts some submissions as waiting, until it is dropped.
pub(super) struct AdmittedSubmissions<'a> {
    door: &'a Door,
    count: usize,
}

impl Door {
    pub fn new(epoch: Duration) -> Self {
        let occupancy = Mutex::default();
        Self { epoch, occupancy }
    }

    /// Refuses a request if the gate is likely to have no room for it.
    pub fn check(&self, stale_since: Option<Instant>) -> Result<(), Refusal> {
        if stale_since.is_some_and(|since| since.elapsed() > self.epoch) {
            return Err(BusyReason::StaleRequest.retry_after(RETRY_MS));
        }
        let Occupancy {
            waiting,
            full: Some(full),
        } = *self.occupancy.lock()
        else {
            return Ok(());
        };
        let is_left_over = stale_since.is_some_and(|since| since < full.at + AFTERMATH);
        // An old refusal says little of the gate's room now, but it always has room for one request.
        let room = if full.at.elapsed() < AFTERMATH {
            full.waiting
        } else {
            MAX_SUBMISSIONS
        };
        if is_left_over && waiting >= room / 2 {
            Err(BusyReason::StaleRequest.retry_after(full.retry_after_ms))
        } else if waiting >= full.waiting && full.at.elapsed() < TRUST {
            Err(BusyReason::AtTheDoor.retry_after(full.retry_after_ms))
        } else {
            Ok(())
        }
    }

    pub fn enter(&self, count: usize) -> AdmittedSubmissions<'_> {
        self.occupancy.lock().waiting += count;
        AdmittedSubmissions { door: self, count }
    }
}

impl AdmittedSubmissions<'_> {
    /// Stops counting these submissions as waiting, and notes whether their answers show that the
    /// gate is full.
    pub fn leave(self, answers: &[Result<Receipt, Refusal>]) {
        let mut refusals = answers.iter().filter_map(|answer| answer.as_ref().err());
        let full = refusals.find(|refusal| {
            matches!(
                refusal.busy,
                Some(BusyReason::TooManyWaiting | BusyReason::QueueFull)
            )
        });
        if let Some(refusal) = full {
            let mut occupancy = self.door.occupancy.lock();
            occupancy.full = Some(LastRefusal {
                at: Instant::now(),
                waiting: (occupancy.waiting - self.count).max(MAX_SUBMISSIONS),
                retry_after_ms: refusal.retry_after_ms.unwrap_or_default(),
            });
        }
    }
}

impl Drop for AdmittedSubmissions<'_> {
    fn drop(&mut self) {
        self.door.occupancy.lock().waiting -= self.count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Duration = Duration::from_secs(12);

    #[tokio::test(start_paused = true)]
    async fn a_backlog_that_has_stood_for_an_epoch_is_refused_although_the_gate_has_room() {
        let (door, unread_since) = (Door::new(EPOCH), Some(Instant::now()));
        tokio::time::advance(EPOCH).await;
        assert_eq!(door.check(unread_since), Ok(()));
        tokio::time::advance(Duration::from_millis(1)).await;
        let refusal = BusyReason::StaleRequest.retry_after(RETRY_MS);
        assert_eq!(door.check(unread_since), Err(refusal));
        assert_eq!(door.check(None), Ok(()));
    }

    fn reason(door: &Door, is_stale: bool) -> Option<BusyReason> {
        let since = is_stale.then(|| Instant::now() - Duration::from_secs(1));
        door.check(since).err().and_then(|refusal| refusal.busy)
    }

    #[tokio::test(start_paused = true)]
    async fn the_door_soon_asks_the_gate_again_but_keeps_half_of_it_for_fresh_requests() {
        let door = Door::new(EPOCH);
        let (first_half, _second_half) = (door.enter(500), door.enter(500));
        assert_eq!(reason(&door, true), None);
        door.enter(1)
            .leave(&[Err(BusyReason::TooManyWaiting.retry_after(400))]);
        assert_eq!(reason(&door, false), Some(BusyReason::AtTheDoor));

        tokio::time::advance(TRUST).await;
        assert_eq!(reason(&door, false), None);
        drop(first_half);
        assert_eq!(reason(&door, true), Some(BusyReason::StaleRequest));
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_that_is_long_over_has_no_request_of_the_next_wave_refused() {
        let door = Door::new(EPOCH);
        door.enter(1)
            .leave(&[Err(BusyReason::TooManyWaiting.retry_after(400))]);
        tokio::time::advance(Duration::from_secs(12)).await;
        let _wave = door.enter(10_000);
        assert_eq!(reason(&door, true), None);
    }

    /// The server may first spend seconds on closing the flood's connections, and refuse nobody.
    #[tokio::test(start_paused = true)]
    async fn what_an_overload_left_unread_leaves_room_for_fresh_requests_however_late_it_is_read() {
        let (door, unread_since) = (Door::new(EPOCH), Some(Instant::now()));
        let long_queue = door.enter(2_400);
        door.enter(1)
            .leave(&[Err(BusyReason::TooManyWaiting.retry_after(400))]);
        drop(long_queue);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(door.check(unread_since), Ok(()));
        let _half = door.enter(MAX_SUBMISSIONS / 2);
        let refusal = BusyReason::StaleRequest.retry_after(400);
        assert_eq!(door.check(unread_since), Err(refusal));
        assert_eq!(door.check(None), Ok(()));
    }
}
