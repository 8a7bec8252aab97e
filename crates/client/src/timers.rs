//! The client's timers, and the relations between them.

use std::time::Duration;

/// How long a receipt may take in a healthy mesh: about two round trips to a quorum across the
/// world. A validator that takes longer is *overdue*.
pub(crate) const PROMPT: Duration = Duration::from_millis(700);
/// How long after the second validator the rest of f + 1 are asked.
pub(crate) const SECOND_HEDGE: Duration = Duration::from_millis(600);
/// The longest that f liars can keep a client of a healthy mesh from its receipt. In an outage, it is
/// each validator's time.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// In a large crowd, the longest time until f + 1 validators have been asked.
pub(crate) const ROUND: Duration = Duration::from_secs(6);
/// Time for a handshake across the world, but not for the kernel to send its first packet again.
pub(crate) const BRIEF_CALL: Duration = Duration::from_millis(900);
/// However patient a client is, it has asked f + 1 validators this long before the cutoff.
pub(crate) const LAST_CALL: Duration = Duration::from_secs(1);
/// How long the requests to other validators may run on after one has answered. They are not
/// cancelled at once, because servers treat many cancellations as an attack, and because their
/// times show whether the whole mesh is slow.
pub(crate) const LINGER: Duration = Duration::from_secs(3);
/// The least time for which a validator that failed is left alone. That is two usual epochs.
pub(crate) const REST: Duration = Duration::from_secs(24);
/// The longest that a caller's submissions wait for company. See journal/merging.md.
pub(crate) const GATHER: Duration = Duration::from_millis(20);
/// A fleet's pause after failover has given up on a vote. It doubles each time, up to the longest.
pub(crate) const FIRST_RESEND: Duration = Duration::from_millis(500);
pub(crate) const LONGEST_RESEND: Duration = Duration::from_secs(2);

/// How long a connection attempt, a keep-alive ping or a read may go unanswered.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(8);
/// How long a ping may go unanswered before a new connection, or another validator, is tried.
pub(crate) const PONG: Duration = Duration::from_secs(1);
/// How long all of a connection's requests may fail before another way to the server is sought. That
/// doubles each time, up to the longest, which is less than a usual epoch.
pub(crate) const FRUITLESS: Duration = Duration::from_secs(2);
pub(crate) const LONGEST_FRUITLESS: Duration = Duration::from_secs(8);
/// The longest that a download may take, however steadily it comes.
pub(crate) const LONGEST_DOWNLOAD: Duration = Duration::from_mins(10);
/// How long a client that starts from one URL keeps asking, while that server says it is busy.
pub(crate) const START_PATIENCE: Duration = Duration::from_secs(30);
/// How long a read waits before it doubles the number of servers that it is asking.
pub(crate) const HEDGE: Duration = Duration::from_millis(500);
/// How long a validator takes, around a cutoff, to confirm that its batch is the latest.
pub(crate) const CONFIRMATION: Duration = Duration::from_secs(1);
/// How far our clock may be behind a validator's.
pub(crate) const CLOCK_SKEW: Duration = Duration::from_secs(2);
/// How long a server has for a short answer that the client can do without.
pub(crate) const QUICK_LOOK: Duration = Duration::from_secs(2);
/// The pause before asking again for something that is not there yet.
pub(crate) const POLL: Duration = Duration::from_millis(250);
/// While no server can answer, that pause doubles up to this.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A healthy mesh has anchored a batch well within this time of its cutoff.
pub(crate) const OVERDUE: Duration = Duration::from_secs(2);

/// How long a read gives a server to show that a new batch is settled. A healthy mesh has attested it by then.
pub(crate) const ATTESTED: Duration = Duration::from_millis(400);
/// The same for a caller that waits until it is.
pub(crate) const LONGEST_SETTLING: Duration = Duration::from_secs(20);

/// How long to wait for one reply with outcomes. A validator answers within 30 s, with or without
/// the batch, and the rest is for the network.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(40);
/// How long before the cutoff outcomes may be asked for at the earliest, so that enough of those
/// 30 s fall after the cutoff.
pub(crate) const EARLIEST: Duration = Duration::from_secs(15);
/// How long after the cutoff a member of a large crowd waits at least for its own validator's outcome, and the
/// least time between two connections that it opens for outcomes. Its next vote has usually been served by then.
pub(crate) const CROWD_PATIENCE: Duration = Duration::from_secs(12);
/// The mean time between two calls that a whole crowd makes to the anchor log, while its validators are silent.
pub(crate) const LOG_CALL_GAP: Duration = Duration::from_millis(1);
/// The same if all its members hold an outcome that is no longer fresh. They cannot report it until they have called.
pub(crate) const CONFIRMING_GAP: Duration = Duration::from_micros(250);
/// The pause before outcomes are asked for again, when no validator could answer.
pub(crate) const PAUSE: Duration = Duration::from_secs(1);

/// For how long after its cutoff a batch is believed without asking the anchor log, and for how long
/// the log is then left alone. Snapshotters mostly read fresh batches, so they spare the log.
pub(crate) const FRESH: Duration = Duration::from_secs(20);
/// How long to stop asking a server for handovers after it named a new era and did not prove it.
/// Otherwise a liar could make us fetch and parse megabytes with every receipt.
pub(crate) const ERA_DISBELIEF: Duration = Duration::from_secs(20);
/// How long the anchor log waits for each mebibyte of a request.
pub(crate) const MEBIBYTE_TIME: Duration = Duration::from_secs(10);
/// How far ahead of our clock a block's time may be. More is a mistake of units, and no clock's error.
pub(crate) const MOST_AHEAD: Duration = Duration::from_hours(24);
/// For how long a server's reply tells its time of day. It may since have been corrected.
pub(crate) const TOLD_TIME: Duration = Duration::from_mins(10);
/// How long the look-ups for a vote that is due may take. It can be listed as late for longer than that.
pub(crate) const LOOK_UP: Duration = Duration::from_secs(30);
/// How long one connection may be read before other tasks get to run.
pub(crate) const READING_TURN: Duration = Duration::from_millis(2);

const _: () = {
    // Whatever f liars do, an honest validator has given its receipt by then.
    assert!(2 * PROMPT.as_millis() + SECOND_HEDGE.as_millis() <= LONGEST_HOLD.as_millis());
    // A call at a round's end is over by the cutoff.
    assert!(BRIEF_CALL.as_millis() <= LAST_CALL.as_millis());
    // Gathering never makes a receipt overdue by itself.
    assert!(10 * GATHER.as_millis() < PROMPT.as_millis());
    // A validator that was only slower than another is heard before its rest is over.
    assert!(PROMPT.as_millis() + SECOND_HEDGE.as_millis() < LINGER.as_millis());
    assert!(LINGER.as_millis() < REST.as_millis());
    // A server that waits for an attestation does not pass for slow.
    assert!(ATTESTED.as_millis() < HEDGE.as_millis());
    // A quick look has time to try more than one server.
    assert!(2 * HEDGE.as_millis() <= QUICK_LOOK.as_millis());
    // A second validator's outcome comes in time to be believed without the anchor log.
    assert!(CROWD_PATIENCE.as_millis() * 3 / 2 < FRESH.as_millis());
    // A request for outcomes is still open when its batch has long been overdue.
    assert!(EARLIEST.as_millis() + 2 * OVERDUE.as_millis() < LONGEST_WAIT.as_millis());
};
