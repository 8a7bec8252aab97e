//! The anchor log's timers. None of them depends on another.

use std::time::Duration;

/// How long offers wait for validators to answer the roll call, before the log refuses them or goes by
/// its operator's word. Validators ask twice a second.
pub const WAIT_FOR_VALIDATORS: Duration = Duration::from_secs(3);
/// A write that takes longer than this has stalled. A sound disk syncs in milliseconds, and a busy one
/// within a second or two.
pub const LONGEST_WRITE: Duration = Duration::from_secs(5);
/// The least time between two like lines that a stranger's requests can make us log.
pub const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);
/// A batch that is not here this long after its epoch's end is overdue. It usually takes a second.
pub const LONGEST_LAG: Duration = Duration::from_secs(10);
/// How long a batch waits for an amendment. Whoever offers the batch usually gives that at once.
pub const WAIT_FOR_AMENDMENT: Duration = Duration::from_secs(60);

/// How often the log looks for its operator's word. A person is waiting.
pub const WORD_POLL: Duration = Duration::from_millis(200);

/// How long the operator's command waits for the log to take that word, which may take a few syncs.
pub const WORD_PATIENCE: Duration = Duration::from_secs(5);
