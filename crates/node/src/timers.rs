//! The timers of a validator's process, and the relations between them. None of them affects what is
//! agreed. The protocol's own are in [`tidemark_protocol::Tuning`].

use std::time::Duration;

pub use tidemark_api::timers::STALE_STATUS;
pub use tidemark_history::timers::OUT_OF_REACH;

// The driver and the disk.

/// How long one peer's packets may keep the driver between two steps.
pub const PEER_SLICE: Duration = Duration::from_millis(1);
/// A routine packet does not wake the driver if the driver will wake within this time anyway.
pub const PACKET_DELAY: Duration = Duration::from_millis(3);
/// The same for a client's call.
pub const CALL_DELAY: Duration = Duration::from_millis(50);
/// How long the network's thread sleeps at least, before it looks for more packets.
pub const SHORTEST_NAP: Duration = Duration::from_millis(1);
/// After a sync that takes longer than this, syncs move to the second thread.
pub const SLOW_SYNC: Duration = Duration::from_millis(5);
/// How often we look for heartbeats to repeat.
pub const PULSE_CHECK: Duration = Duration::from_millis(100);
/// How long after a request's deadline we wait for the driver's own answer, which may hold some receipts.
pub const ANSWER_GRACE: Duration = Duration::from_millis(200);
/// A run of small batches ends after this long, so that the protocol need not wait for a full one.
pub const LONGEST_RUN: Duration = Duration::from_millis(500);
/// The pause between two rounds of the archive's upkeep.
pub const UPKEEP_PAUSE: Duration = Duration::from_secs(1);
/// The same while the archive is being read back. It leaves the disk mostly free for the syncs that
/// receipts wait for.
pub const READ_BACK_PAUSE: Duration = Duration::from_millis(100);

// What the operator sees and does.

/// The published status is refreshed at least this often, and also after any step that has events.
pub const STATUS_MS: u64 = 100;
/// How long a validator that has just started may take to reach a quorum before it warns.
pub const TIME_TO_CONNECT: Duration = Duration::from_secs(15);
/// The least time between two like warnings about a link, whose cause may recur several times a second.
pub const BETWEEN_WARNINGS: Duration = Duration::from_secs(60);
/// How often we read the files that an operator may change: key shares, and the plan of an upgrade.
pub const FILE_POLL: Duration = Duration::from_secs(1);
/// How often that plan is read while an answer or the switch is about to come.
pub const SWITCH_POLL: Duration = Duration::from_millis(50);
/// How long the next program may take over its check.
pub const LONGEST_UPGRADE_CHECK: Duration = Duration::from_secs(20);
/// An upgrade that is further ahead than this is a typing slip.
pub const FURTHEST_UPGRADE: Duration = Duration::from_hours(90 * 24);

// The API.

/// The longest that a read waits to learn that no batch follows our last, unless two round trips take longer.
pub const LONGEST_CONFIRMATION: Duration = Duration::from_secs(4);
/// How long we wait for the API's threads to end, since some may be reading the disk.
pub const API_SHUTDOWN: Duration = Duration::from_secs(1);

// Calling a peer.

/// The pause after a lookup has failed.
pub const LOOKUP_RETRY: Duration = Duration::from_secs(1);
/// The least time between two calls, or two connections, on one link.
pub const REDIAL: Duration = Duration::from_millis(250);
/// How long a handshake may take.
pub const HANDSHAKE: Duration = Duration::from_secs(15);
/// How often we look at how much a call has sent, until it becomes a link.
pub const CALL_CHECK: Duration = Duration::from_millis(100);
/// The timeout of a brief call. It is enough for a handshake's one round trip between any two
/// places on Earth.
pub const BRIEF_CALL: Duration = Duration::from_millis(500);
/// How long the usual calls are given before each knock, and again before it is answered. So where
/// the address is right, they win.
pub const HEAD_START: Duration = BRIEF_CALL.saturating_add(REDIAL);
/// The timeout of a knock, and of the call that answers it. QUIC soon backs off, so a new call finds
/// a healed path sooner than a long one would.
pub const KNOCKING: Duration = Duration::from_secs(2);
/// How long an introduction's call waits for an answer. After that QUIC tries so seldom that a new
/// call is quicker.
pub const RINGING: Duration = Duration::from_secs(4);
/// The least time between two introductions that are passed on. Checking one takes a millisecond or
/// two.
pub const INTRODUCTION_GAP: Duration = Duration::from_millis(25);

// A path that makes no progress.

/// How long the usual calls are given before each from a new port. That grows, up to the longest.
pub const FIRST_NEW_PORT: Duration = Duration::from_secs(2);
pub const LONGEST_NEW_PORT: Duration = Duration::from_secs(6);
/// The longest time over which a link's losses are counted.
pub const LOSS_SAMPLE: Duration = Duration::from_secs(4);
/// How long heavy loss may last before packets are sent singly, and before the connection is replaced.
/// A wave's losses are over sooner.
pub const SINGLY_AFTER: Duration = Duration::from_secs(2);
pub const MOVE_AFTER: Duration = Duration::from_secs(5);
/// The least time for which packets are then sent singly.
pub const SINGLY_FOR: Duration = Duration::from_secs(10);
/// The most, and the longest pause between two replacements of a lossy connection.
pub const LONGEST_REMEDY: Duration = Duration::from_mins(10);
/// A trouble that comes back within this time is taken for the same one.
pub const STEADY_AFTER: Duration = Duration::from_secs(30);

// A link to a peer.

/// The round trip that is assumed until it has been measured, as the QUIC standard advises.
pub const FIRST_ROUND_TRIP: Duration = Duration::from_millis(333);
/// The longest that a QUIC acknowledgement waits for an outgoing packet to carry it. A quiet lane sends
/// one every 80 ms.
pub const ACK_AFTER: Duration = Duration::from_millis(96);
/// How long we count traffic, to tell its rate. A busy lane sends one parcel in this time.
pub const TRAFFIC_SAMPLE: Duration = Duration::from_millis(40);
/// Congestion control counts a round trip as at least this long.
pub const SHORTEST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A surge outlasts its traffic by this much, so that tasks do not move between two parcels.
pub const SURGE_LINGERS: Duration = Duration::from_millis(200);
/// The time between two checks of a connection. A keep-alive is sent if nothing else was since the
/// last check.
pub const LINK_CHECK: Duration = Duration::from_millis(400);
/// A working connection is never quiet for as long as this plus a round trip.
pub const LINK_SILENCE: Duration = LINK_CHECK.saturating_mul(3);
/// The most that is allowed for that round trip. QUIC takes a pause of this process for one, and a
/// dead connection never puts that right. A path that really is slower only costs some calls.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);
/// A link is behind once it has had a backlog for this long.
pub const BEHIND_FOR: Duration = Duration::from_secs(10);
/// A connection ends when nothing at all has come on it for this long.
pub const CONNECTION_IDLE: Duration = Duration::from_secs(30);
/// The time that a connection's task is given to tell the other side that it is closed.
pub const PARTING: Duration = Duration::from_millis(100);
/// How long after we ask a peer for batches it may start a packet that is over the usual limit.
pub const BATCHES_WITHIN: Duration = Duration::from_secs(120);

// The anchor log, and other servers.

/// The pause after a request to the log has failed.
pub const LOG_RETRY: Duration = Duration::from_millis(250);
/// How long the log may be failing before we warn. Short failures are normal, since processes start
/// in any order.
pub const LOG_TOLERANCE: Duration = Duration::from_secs(5);
/// How often an idle validator asks the log which epoch it needs next, in case the log has lost its
/// disk.
pub const LOG_POLL: Duration = Duration::from_secs(2);
/// How often a validator looks for a roll call. A log that has just started waits for the answers.
pub const ROLL_CALL_POLL: Duration = Duration::from_millis(500);
/// How often a validator looks for old headers and results that it must fetch from the log.
pub const OUTLINE_POLL: Duration = Duration::from_millis(500);
/// How often a validator looks whether it has begun to vote on a new disk.
pub const REFILL_POLL: Duration = Duration::from_millis(100);
/// The pause before a salvage asks the log for a header again, or offers its batch again.
pub const SALVAGE_RETRY: Duration = Duration::from_millis(500);
/// No request for lost batches is begun after this much of a server's turn, so that a liar holds up no
/// other for long.
pub const RECLAIMING_TURN: Duration = Duration::from_secs(10);

// Old batches that a server wants.

/// The pause before salvaged entries are offered to the protocol again, which checks only one run at a time.
pub const OFFER_RETRY: Duration = Duration::from_millis(200);

/// The time between two rounds of a background task that calls other servers, if epochs are so long.
pub fn round(epoch: Duration) -> Duration {
    (epoch / 4).max(Duration::from_secs(1))
}

/// Whether `long` lasts longer than `short` does so many times over.
const fn outlasts(long: Duration, times: u32, short: Duration) -> bool {
    long.as_nanos() > short.saturating_mul(times).as_nanos()
}

const _: () = {
    // A driver that is only busy does not look stuck.
    assert!(outlasts(STALE_STATUS, 10, Duration::from_millis(STATUS_MS)));
    // A brief call lasts a usual round trip, and a full one several of the longest.
    assert!(outlasts(BRIEF_CALL, 1, FIRST_ROUND_TRIP));
    assert!(outlasts(HANDSHAKE, 4, LONGEST_ROUND_TRIP));
    // An introduction that is answered at the last moment still has most of its time.
    assert!(outlasts(HANDSHAKE, 2, RINGING));
    // We call a silent peer again long before QUIC gives its connection up.
    let silence = LINK_SILENCE.saturating_add(LONGEST_ROUND_TRIP);
    assert!(outlasts(CONNECTION_IDLE, 4, silence));
    // An acknowledgement that is held back does not make a connection look silent.
    assert!(outlasts(LINK_CHECK, 4, ACK_AFTER));
    // A round trip and a surge each span several parcels.
    assert!(outlasts(SHORTEST_ROUND_TRIP, 2, TRAFFIC_SAMPLE));
    assert!(outlasts(SURGE_LINGERS, 2, TRAFFIC_SAMPLE));
    // The operator hears of a failing log only after many tries.
    assert!(outlasts(LOG_TOLERANCE, 10, LOG_RETRY));
};
