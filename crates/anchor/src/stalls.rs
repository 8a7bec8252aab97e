//! Notices a disk that hangs. Such a disk gives no error, so only the time that a write takes shows it.

use std::time::Instant;

use parking_lot::Mutex;

use crate::timers::LONGEST_WRITE;

#[derive(Default)]
pub struct Stalls {
    /// When each write that is under way began.
    begun: Mutex<Vec<Instant>>,
}

impl Stalls {
    /// Runs something that writes to the disk.
    pub fn time<T>(&self, write: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        self.begun.lock().push(start);
        let outcome = write();
        let mut begun = self.begun.lock();
        let place = begun.iter().position(|it| *it == start);
        begun.swap_remove(place.expect("it was added above"));
        outcome
    }

    /// Whether a write has taken too long, and has yet to end.
    pub fn is_stalled(&self) -> bool {
        self.begun
            .lock()
            .iter()
            .any(|it| it.elapsed() > LONGEST_WRITE)
    }
}
