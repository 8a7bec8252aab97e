//! Refuses at once what the protocol would only refuse later.
//!
//! The protocol decides how many submissions may await receipts. But each that it refuses has first
//! queued for, and taken time from, the one thread that also votes. So when it says that too many
//! are waiting, the door notes how many that is, and turns away requests while as many wait. Each
//! receipt raises that ceiling by one, so it doubles in a round trip until the protocol objects again.

use parking_lot::Mutex;
use tidemark_types::api::MAX_SUBMISSIONS;
use tidemark_types::{BusyReason, Receipt, Refusal};

pub(super) struct Door(Mutex<Crowd>);

struct Crowd {
    /// Submissions that were let in, and have no answer yet.
    waiting: usize,
    ceiling: usize,
    /// What the protocol advised when it last refused.
    retry_after_ms: u64,
}

/// Submissions that are inside. They leave when this is dropped.
pub(super) struct Inside<'a> {
    door: &'a Door,
    count: usize,
}

impl Door {
    pub fn new() -> Self {
        Self(Mutex::new(Crowd { waiting: 0, ceiling: usize::MAX, retry_after_ms: 0 }))
    }

    /// Fails if the protocol has no room, as far as is known.
    pub fn check(&self) -> Result<(), Refusal> {
        let Crowd { waiting, ceiling, retry_after_ms } = *self.0.lock();
        if waiting < ceiling {
            Ok(())
        } else {
            Err(BusyReason::AtTheDoor.retry_after(retry_after_ms))
        }
    }

    pub fn enter(&self, count: usize) -> Inside<'_> {
        self.0.lock().waiting += count;
        Inside { door: self, count }
    }
}

impl Inside<'_> {
    /// Learns from the protocol's answers.
    pub fn leave(self, answers: &[Result<Receipt, Refusal>]) {
        let mut refusals = answers.iter().filter_map(|answer| answer.as_ref().err());
        let full = refusals.find(|refusal| {
            matches!(refusal.busy, Some(BusyReason::TooManyWaiting | BusyReason::QueueFull))
        });
        let mut crowd = self.door.0.lock();
        if let Some(refusal) = full {
            crowd.ceiling = (crowd.waiting - self.count).max(MAX_SUBMISSIONS);
            crowd.retry_after_ms = refusal.retry_after_ms.unwrap_or_default();
        } else {
            crowd.ceiling = crowd.ceiling.saturating_add(answers.iter().flatten().count());
        }
    }
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        self.door.0.lock().waiting -= self.count;
    }
}
