//! The one rule by which a request is admitted: the queue must clear before its deadline.

use serde::{Deserialize, Serialize};
use tidemark_types::api::DEFAULT_WAIT_MS;
use tidemark_types::{BusyReason, Refusal};

use crate::LONG_WAIT_MS;

/// How long a submission that came now would queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queues {
    /// If it states how long it will wait.
    pub stated_ms: u64,
    /// If it does not.
    pub unstated_ms: u64,
}

/// How long a submission can queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    /// The wait that its request states, if any.
    pub stated_ms: Option<u64>,
    /// How long the request may have lain in its socket. That counts toward the wait.
    pub unread_ms: u64,
    /// How long ago the last cutoff was.
    pub since_cutoff_ms: u64,
    /// The time to its own cutoff, which is zero if it is late. This is unknown until it has been parsed.
    pub to_cutoff_ms: Option<u64>,
}

impl Patience {
    /// What is left of the wait.
    pub fn left_ms(self) -> u64 {
        (self.stated_ms.unwrap_or(DEFAULT_WAIT_MS)).saturating_sub(self.unread_ms)
    }
}

impl Queues {
    /// How long all that is queued takes to set out.
    pub fn longest_ms(self) -> u64 {
        self.stated_ms.max(self.unstated_ms)
    }

    /// The same, but neither is shorter than this.
    #[must_use]
    pub fn at_least(self, ms: u64) -> Self {
        Self {
            stated_ms: self.stated_ms.max(ms),
            unstated_ms: self.unstated_ms.max(ms),
        }
    }

    /// Admits a submission if the queue will clear within its wait and before its cutoff. A refusal's retry
    /// time is the length of the queue, or `least_retry_ms` if that is more.
    pub fn admit(self, patience: Patience, least_retry_ms: u64) -> Result<(), Refusal> {
        let queue_ms = (patience.stated_ms).map_or(self.unstated_ms, |_| self.stated_ms);
        let clears = match patience.to_cutoff_ms {
            // A late one would take a timely one's place in either class.
            Some(0) => self.longest_ms() == 0,
            to_cutoff_ms => queue_ms <= patience.left_ms().min(to_cutoff_ms.unwrap_or(u64::MAX)),
        };
        // A socket's backlog may be older than the request, so it alone ends only a wait that was stated.
        let is_over = (patience.stated_ms).is_some_and(|it| patience.unread_ms > it);
        // A cutoff empties the queue, and so it does the sockets.
        let reason = match patience.unread_ms > patience.since_cutoff_ms {
            true => BusyReason::StaleRequest,
            false if is_over || !clears => BusyReason::TooManyWaiting,
            false => return Ok(()),
        };
        Err(reason.retry_after(least_retry_ms.max(patience.unread_ms + self.longest_ms())))
    }

    /// Whether a refusal was for lack of room, and not for the client's impatience or its socket's backlog.
    pub fn lack_room_for(self, patience: Patience) -> bool {
        let patient = Patience {
            stated_ms: patience.stated_ms.map(|it| it.max(LONG_WAIT_MS)),
            unread_ms: 0,
            ..patience
        };
        self.admit(patient, 0).is_err()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(queues: Queues, stated_ms: Option<u64>, unread_ms: u64) -> Result<(), Refusal> {
        let patience = Patience {
            stated_ms,
            unread_ms,
            since_cutoff_ms: 12_000,
            to_cutoff_ms: None,
        };
        queues.admit(patience, 1_000)
    }

    fn reason(queue_ms: u64, unread_ms: u64) -> Option<BusyReason> {
        let queues = Queues {
            stated_ms: 9_000,
            unstated_ms: queue_ms,
        };
        check(queues, None, unread_ms).err()?.busy
    }

    #[test]
    fn a_backlog_that_has_stood_for_an_epoch_is_refused_although_there_is_no_queue() {
        assert_eq!(reason(0, 12_000), None);
        assert_eq!(reason(0, 12_001), Some(BusyReason::StaleRequest));
    }

    #[test]
    fn a_request_whose_stated_wait_ran_out_in_its_socket_is_refused_although_there_is_no_queue() {
        let check = |unread_ms| check(Queues::default(), Some(1_500), unread_ms);
        assert_eq!(check(1_500), Ok(()));
        assert_eq!(
            check(1_501),
            Err(BusyReason::TooManyWaiting.retry_after(1_501))
        );
    }

    #[test]
    fn what_an_overload_left_unread_leaves_the_queue_to_fresh_requests() {
        assert_eq!(reason(1, 5_000), Some(BusyReason::TooManyWaiting));
        assert_eq!(reason(DEFAULT_WAIT_MS, 0), None);
    }
}
