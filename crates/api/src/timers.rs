//! The API's timers. None of them affects what is agreed.

use std::time::Duration;

/// A driver that has published no status for this long is paused or stuck.
pub const STALE_STATUS: Duration = Duration::from_millis(1500);
/// How long the protocol may take to judge an amendment and write it down.
pub const AMENDMENT_PATIENCE: Duration = Duration::from_secs(3);
/// How often the requests that the rate limit holds are looked at.
pub const RELEASE_GAP: Duration = Duration::from_millis(4);
/// The longest that a request for outcomes waits for their batch.
pub const OUTCOME_WAIT: Duration = Duration::from_secs(30);
/// How long it waits for the statement of a final batch with so many entries. Its client then asks for the
/// longer proof, and a large crowd's would take the uplink for longer than this waits.
pub fn statement_wait(entries: u32) -> Duration {
    (Duration::from_secs(2) + Duration::from_micros(4) * entries).min(OUTCOME_WAIT / 3)
}

const _: () = {
    // A request for outcomes is answered before its connection would count as idle.
    assert!(tidemark_http::USUAL_IDLE.as_millis() > OUTCOME_WAIT.as_millis());
};
