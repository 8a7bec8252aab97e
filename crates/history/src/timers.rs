//! The timers of the history and its attestations. None of them affects what is agreed.

use std::time::Duration;

// The archive, and other servers.

/// The pause after the disk has failed a read, while the archive is being read back.
pub const FAILED_READ_PAUSE: Duration = Duration::from_secs(1);
/// A server that has not answered for this long counts as out of reach. A start gives the anchor log
/// a whole epoch, if that is longer.
pub const OUT_OF_REACH: Duration = Duration::from_secs(3);
/// The log usually has a final batch within moments, so it is first asked after this long, and then
/// less and less often.
pub const FIRST_STANDING_POLL: Duration = Duration::from_millis(10);
/// The longest pause between two of those questions.
pub const LONGEST_STANDING_POLL: Duration = Duration::from_secs(1);

// Attestations.

/// How long a reply with outcomes is held for its batch's attestation, and how long an observer waits
/// for each validator's. A healthy mesh needs about two round trips.
pub const ATTESTATION_WAIT: Duration = Duration::from_millis(750);
/// The least time between two fruitless rounds of gathering signatures, however short epochs are.
pub const SHORTEST_GATHERING_ROUND: Duration = Duration::from_millis(250);
/// How long the older epochs are left alone after a look at them that achieved nothing.
pub const SWEEP_PAUSE: Duration = Duration::from_secs(2);
/// The longest rest from asking for old attestations that nobody gives.
pub const LONGEST_GATHERING_REST: Duration = Duration::from_mins(15);
/// How often we look whether the share of a retired key may be erased.
pub const RETIREMENT_POLL: Duration = Duration::from_secs(1);
/// How long one member may then take to show what it holds, so that a liar holds up no other for long.
pub const SUCCESSOR_TURN: Duration = Duration::from_secs(5);
/// If the share is kept for longer than this, the operator is told why, and again as often.
pub const USUAL_RETIREMENT: Duration = Duration::from_mins(5);

// The operator hears of a share that is being kept only after many tries.
const _: () = assert!(USUAL_RETIREMENT.as_millis() > 10 * SUCCESSOR_TURN.as_millis());
