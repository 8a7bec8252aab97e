//! The server's timers, and the relations between them. The timeouts that an operator can set are in
//! [`ServerLimits`](crate::ServerLimits).

use std::time::Duration;

/// How long a connection may be idle, unless the operator says otherwise.
pub const USUAL_IDLE: Duration = Duration::from_secs(60);
/// How long responses in progress may take to finish when their connection is being closed.
pub const PARTING: Duration = Duration::from_secs(1);
/// How long a connection has in which to begin a request, before it counts as idle.
pub const GRACE: Duration = Duration::from_millis(500);
/// The same for a TLS handshake, which may have lost a packet.
pub const SLOW_HANDSHAKE: Duration = Duration::from_secs(2);
/// After this long without a new submission, a submitter's connection is among the first to be evicted.
/// It may miss one usual epoch.
pub const SQUATTING: Duration = Duration::from_secs(30);
/// A submitter is not asked to replace a connection that is younger than this.
pub const SHORTEST_LIFE: Duration = Duration::from_mins(5);
/// How often a server looks whether its threads keep up, and a gateway compares notes with its validator.
pub const STRAIN_POLL: Duration = Duration::from_millis(100);
/// How long a gateway's voucher lasts. A client whose clock is in the wrong time zone still takes it.
pub const VOUCHER_LIFE: Duration = Duration::from_hours(48);
/// A queue in front of the uplink that is no longer than this may be only the round trips' jitter.
pub const SHORT_QUEUE: Duration = Duration::from_millis(15);
/// How often the uplink's rate may change. Peers' round trips are reported as often.
pub const PACE_STEP: Duration = Duration::from_millis(400);
/// How much of the uplink's time can be saved up, and how much can be owed.
pub const LONGEST_BURST: Duration = SHORT_QUEUE;
pub const LONGEST_DEBT: Duration = Duration::from_millis(100);
/// How often the replies that wait for the uplink are released.
pub const PACE_POLL: Duration = Duration::from_millis(1);
/// For how long after a queue was seen receipts and outcomes wait for the uplink too.
pub const QUEUE_MEMORY: Duration = Duration::from_mins(5);
/// The shortest round trip to a peer is remembered for between once and twice this time.
pub const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(30);
/// How long a connection must have had unread data before that counts toward its requests' waits.
pub const STALE_AFTER: Duration = Duration::from_secs(1);
/// The longest pause in an oversized body that we read only to discard it.
pub const DISCARD_PATIENCE: Duration = Duration::from_secs(1);
/// How often a client may change its HTTP/2 settings, in the long run.
pub const SETTINGS_GAP: Duration = Duration::from_secs(1);
/// How often we look at how much a client has sent, while it takes none of its replies.
pub const BLOCKED_CHECK: Duration = Duration::from_millis(250);

/// How long a client that is refused as `busy` is told to wait, if nothing better is known.
pub const RETRY_MS: u64 = 1000;
/// The shortest retry time that a client is given for a batch that is not final yet.
pub const POLL_MS: u64 = 250;

/// How long a request may wait for its turn in a [`Line`](crate::Line).
pub const LINE_PATIENCE: Duration = Duration::from_secs(5);

/// How long a read waits for the server to learn that no rescue has replaced the batch. One that has
/// just started or woken needs a second or two.
pub const LONGEST_DOUBT: Duration = Duration::from_secs(4);
/// How often such a read looks again.
pub const DOUBT_POLL: Duration = Duration::from_millis(50);

/// The time after which an idle stream gets an empty line, so that both ends can tell a quiet
/// stream from a dead one.
pub const HEARTBEAT: Duration = Duration::from_secs(5);
/// How long the streams' places must be full before addresses take turns in them, so that a crowd that
/// arrives together cuts nobody off. A reader that finds no place is told to come back after as long.
pub const BEFORE_TURNS: Duration = Duration::from_secs(10);
/// For how long an address whose turn has ended can end no other's.
pub const BETWEEN_TURNS: Duration = Duration::from_mins(5);

const _: () = {
    // A reader that has lost its place learns so by its next heartbeat, and cannot take another's at once.
    assert!(HEARTBEAT.as_millis() + BEFORE_TURNS.as_millis() < BETWEEN_TURNS.as_millis());
    // Whoever polls looks many times before giving up.
    assert!(10 * DOUBT_POLL.as_millis() < LONGEST_DOUBT.as_millis());
    // A read that meets both waits is answered before its connection would count as idle.
    assert!(LONGEST_DOUBT.as_millis() + LINE_PATIENCE.as_millis() < USUAL_IDLE.as_millis());
};
