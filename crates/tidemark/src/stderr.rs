//! Writes to standard error from a thread of its own, so that a collector of logs that hangs cannot
//! hang a server.
//!
//! A caller still waits for its line while the reader keeps up, so a process that is killed has
//! logged all that it did. Otherwise lines are queued, and those that find no room are dropped.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, Once, PoisonError};
use std::time::{Duration, Instant};
use std::{mem, thread};

const MOST_QUEUED_BYTES: usize = 1 << 20;
/// Once lines have been waiting for this long, nobody waits for them.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same, for a process that is about to end.
const LAST_PATIENCE: Duration = Duration::from_secs(5);

struct Backlog {
    queued: Vec<u8>,
    dropped: u64,
    /// Since when there has been something to write, without a break.
    since: Option<Instant>,
}

static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog {
    queued: Vec::new(),
    dropped: 0,
    since: None,
});
static CHANGED: Condvar = Condvar::new();

/// Whether it is a control character, one of Unicode's own line ends, or a change in the direction of text.
pub fn steers_a_terminal(letter: char) -> bool {
    letter.is_control() || matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Each write to it must be whole lines.
pub struct Stderr;

impl Write for Stderr {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        static WRITER: Once = Once::new();
        WRITER.call_once(|| drop(thread::spawn(write_for_ever)));
        let mut backlog = lock();
        if backlog.queued.len() < MOST_QUEUED_BYTES {
            backlog.queued.extend_from_slice(lines);
        } else {
            backlog.dropped += 1;
        }
        backlog.since.get_or_insert_with(Instant::now);
        CHANGED.notify_all();
        wait(backlog, PATIENCE);
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        wait(lock(), LAST_PATIENCE);
        Ok(())
    }
}

fn lock() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}

fn wait(backlog: MutexGuard<'static, Backlog>, patience: Duration) {
    let waited = backlog.since.map_or(patience, |it| it.elapsed());
    let left = patience.saturating_sub(waited);
    drop(CHANGED.wait_timeout_while(backlog, left, |it| it.since.is_some()));
}

fn write_for_ever() {
    loop {
        let backlog = CHANGED.wait_while(lock(), |it| it.since.is_none());
        let mut backlog = backlog.unwrap_or_else(PoisonError::into_inner);
        let (mut lines, dropped) = (
            mem::take(&mut backlog.queued),
            mem::take(&mut backlog.dropped),
        );
        if lines.is_empty() {
            backlog.since = None;
            CHANGED.notify_all();
            continue;
        }
        drop(backlog);
        if dropped > 0 {
            // In JSON, which suits a log of either kind.
            let note = format!(r#""dropped {dropped} lines, because nobody was reading the log""#);
            lines.extend(format!("{{\"level\":\"WARN\",\"message\":{note}}}\n").bytes());
        }
        // There is nowhere to report that standard error is broken.
        let _ = crate::blocking::Blocking(io::stderr().lock()).write_all(&lines);
    }
}
