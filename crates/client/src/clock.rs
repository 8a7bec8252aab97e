//! The wall clock, and what one server has told of its own.

use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timers::TOLD_TIME;

/// This machine's wall clock, in milliseconds since the Unix epoch.
pub fn unix_ms() -> u64 {
    ms_since_1970(SystemTime::now())
}

pub(crate) fn ms_since_1970(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// A moment by both of this machine's clocks.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, u64);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now(), unix_ms())
    }

    fn age_ms(self) -> u64 {
        self.0.elapsed().as_millis() as u64
    }

    /// The same, or more. The steady clock stops while a machine sleeps, and the wall clock may be set back.
    fn greatest_age_ms(self) -> u64 {
        self.age_ms().max(unix_ms().saturating_sub(self.1))
    }

    fn is_recent(self) -> bool {
        self.0.elapsed() < TOLD_TIME
    }
}

/// What one server has told of its time of day, in Unix milliseconds, and when.
#[derive(Default)]
pub(crate) struct ToldClock {
    /// Of its last reply. Validators of earlier releases give no `Date`.
    date: Mutex<Option<(Option<u64>, Moment)>>,
    at_most: Mutex<Option<(u64, Moment)>>,
}

impl ToldClock {
    /// Notes a reply that has just come, with its `Date`.
    pub fn note_reply(&self, date_ms: Option<u64>) {
        *self.date.lock() = Some((date_ms, Moment::now()));
    }

    /// Notes the time that a refusal as `too_early` implies. It is dated by its request, so that a slow
    /// reply cannot make the server's clock seem slow.
    pub fn note_too_early(&self, time_ms: u64, asked_at: Moment) {
        *self.at_most.lock() = Some((time_ms, asked_at));
    }

    pub fn has_lately_replied(&self) -> bool {
        self.date.lock().is_some_and(|it| it.1.is_recent())
    }

    /// Its time now, by the `Date` of a recent reply.
    pub fn date_ms(&self) -> Option<u64> {
        let (date_ms, at) = self.date.lock().filter(|it| it.1.is_recent())?;
        Some(date_ms? + at.age_ms())
    }

    /// The most that its clock can say now. An old refusal may be of a clock that has since been put forward,
    /// so it counts only while `has_dates`, which would then hasten the votes.
    pub fn at_most_ms(&self, has_dates: bool) -> Option<u64> {
        let (time_ms, at) = (self.at_most.lock()).filter(|it| has_dates || it.1.is_recent())?;
        Some(time_ms + at.greatest_age_ms())
    }
}
