//! Sends the [repeats](Pulse) of heartbeats. They have a thread of their own, because a disk that stalls
//! can hold up the driver too.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use tidemark_protocol::Pulse;

use crate::outbox::Outbox;
use crate::report::Report;
use crate::timers::PULSE_CHECK;

/// Sends the repeats that fall due while `drive` runs.
pub fn with_pulse<T>(
    pulse: &Mutex<Pulse>,
    outbox: &Outbox,
    report: &Report,
    drive: impl FnOnce() -> Result<T>,
) -> Result<T> {
    thread::scope(|scope| {
        let (_driving, ended) = channel::<()>();
        let repeat = move || {
            while ended.recv_timeout(PULSE_CHECK) == Err(RecvTimeoutError::Timeout) {
                // The lock is held while sending, so that a newer heartbeat cannot overtake a repeat.
                outbox.send(pulse.lock().repeats(report.now().steady_ms));
            }
        };
        (thread::Builder::new().name("pulse".into())).spawn_scoped(scope, repeat)?;
        drive()
    })
}
