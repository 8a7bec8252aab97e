//! A gateway's timers.

use std::time::Duration;

/// The pause before a validator that did not answer is asked again for its batches, or its genesis.
pub const RECONNECT: Duration = Duration::from_millis(250);
/// The longest that a read keeps others from their turns. One that takes longer is usually waiting for
/// something, and costs the validator nothing meanwhile.
pub const LONGEST_TURN: Duration = Duration::from_millis(250);
/// How long requests for a statement wait for company, if its epoch has yet to end.
pub const LONGEST_GATHERING: Duration = Duration::from_secs(1);
/// How often the validator is asked for a new voucher.
pub const VOUCHER_POLL: Duration = Duration::from_secs(10);
/// A validator that has not said by then holds nobody back, so that clients soon hear to go elsewhere.
pub const PRESSURE_PATIENCE: Duration = Duration::from_secs(1);
