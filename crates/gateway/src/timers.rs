//! A gateway's timers.

use std::time::Duration;

/// The pause before a validator that did not answer is asked again for its batches, or its genesis.
pub const RECONNECT: Duration = Duration::from_millis(250);
/// How much longer than other requests those for a statement wait for company. They all wake at once.
pub const STATEMENTS_GATHER: Duration = Duration::from_millis(20);
/// How often the validator is asked for a new voucher.
pub const VOUCHER_POLL: Duration = Duration::from_secs(10);
/// A voucher is not shown for the last of its life, since a client's clock may be ahead.
pub const SPARE_LIFE: Duration = Duration::from_hours(1);
