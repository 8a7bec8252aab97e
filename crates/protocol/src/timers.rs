//! The protocol's intervals and timeouts, in milliseconds, and the relations that they must keep.

/// A validator's intervals and timeouts, in milliseconds, and what it must wait for from its shell.
/// None of the times affects safety, and validators need not agree on them.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How long submissions are collected for one parcel.
    pub fill_ms: u64,
    /// A quiet lane collects for twice as long, if its receipts then take no longer than this.
    pub receipt_ms: u64,
    /// How long to wait for the remaining lanes, once a quorum have closed.
    pub grace_ms: u64,
    /// The time between heartbeats.
    pub heartbeat_ms: u64,
    /// How long a peer on a quick link may be silent and still count as reachable.
    pub silence_ms: u64,
    /// How much longer than its round trip anything may take before it counts as slow.
    pub slack_ms: u64,
    /// How long a request may wait for its receipts.
    pub request_ms: u64,
    /// How far ahead of the validators' clocks a client's clock may be.
    pub skew_ms: u64,
    /// Whether a change of committee waits for [surveys](crate::ShellInput::Survey) that find a quorum of
    /// it ready. A real validator always sets this. A shell that makes no surveys must not.
    pub awaits_surveys: bool,
    /// Whether an upgrade may yet take this validator back to a release before `tidemark/10`. It then
    /// stores nothing that such a release would misread.
    pub is_on_trial: bool,
}

impl Tuning {
    /// How long a peer's parcel waits for others that were packed at the same beat.
    pub(crate) fn gather_ms(&self) -> u64 {
        self.fill_ms / 8
    }

    /// The longest that our closing parcel waits for a rush to end. It may then wait as long again for
    /// the last signature checks.
    pub(crate) fn closing_ms(&self) -> u64 {
        2 * self.grace_ms
    }
}

impl Default for Tuning {
    fn default() -> Self {
        USUAL
    }
}

const USUAL: Tuning = Tuning {
    fill_ms: 40,
    receipt_ms: 300,
    grace_ms: 80,
    heartbeat_ms: 250,
    silence_ms: 1500,
    slack_ms: 200,
    request_ms: 15_000,
    skew_ms: 2500,
    awaits_surveys: false,
    is_on_trial: false,
};

/// The longest wait for a peer's pick. A longer one would help a distant honest favourite, but a
/// lying one could stall that long too.
pub(crate) const LONGEST_PICK_WAIT_MS: u64 = 1300;

/// A vote that reaches the protocol later than this after its cutoff is never packed in its own
/// epoch. One that comes sooner may have been waiting in this machine's queues at the cutoff.
pub(crate) const LONGEST_OVERTIME_MS: u64 = 1000;

/// A change of the clock's offset up to this size counts as drift, and is made at once.
pub(crate) const DRIFT_MS: u64 = 100;

/// A wall clock that is further than this from the mesh's is reported as wrong.
pub(crate) const WRONG_CLOCK_MS: u64 = 1000;

/// How far one honest clock may be behind another: the 2 s that we promise to bear, and some drift.
pub(crate) const CLOCK_SLACK_MS: u64 = 2000 + DRIFT_MS;

/// For how long after a cutoff a process that has heard nothing since still counts as following the mesh.
pub(crate) const USUAL_LAG_MS: u64 = 1500;

/// How long a process that has just started waits for the anchor log before it takes part without
/// it. It never waits longer than half an epoch.
pub(crate) const LOG_WAIT_MS: u64 = 3000;

/// Each peer may have an answer from our archive this often, however busy our links are.
pub(crate) const ANSWER_GAP_MS: u64 = 500;

/// The same while our links have room. A small committee has few peers to fetch from, so each gives
/// more. Its liars together still get no more than the 8 of a committee of 25.
pub(crate) fn least_answer_gap_ms(committee: tidemark_types::Committee) -> u64 {
    ANSWER_GAP_MS * committee.faults().clamp(1, 8) as u64 / 8
}

/// The usual time between two of the backfill's requests to one peer. It leaves a third of that peer's
/// answers for catching up.
pub(crate) const BACKFILL_REST_MS: u64 = ANSWER_GAP_MS * 3 / 2;

/// How long one source of old batches may take at first. The answer may fill our link, so asking
/// another too soon would only slow both down.
pub(crate) const BACKFILL_TIMEOUT_MS: u64 = 4 * BACKFILL_REST_MS;

/// For how long the backfill asks a source last because it did not help. Each liar can make one piece
/// wait out a timeout this often.
pub(crate) const SILENCE_COUNTS_MS: u64 = 30_000;

/// For how long we go on asking for a signed copy of a missing amendment, if at most f peers have
/// given an unsigned one. After a rescue, there may be no other.
pub(crate) const SEARCH_FOR_SIGNED_MS: u64 = 15_000;

/// How long a new disk that votes waits for a silent peer to say which old batches it holds.
pub(crate) const AWAIT_HOLDINGS_MS: u64 = 15_000;

/// The same, for a peer that says it holds some and gives none. It may be honest, and on a slow link.
pub(crate) const WITHHELD_MS: u64 = 8 * AWAIT_HOLDINGS_MS;

/// How long one source has to give a signed copy of an amendment.
pub(crate) const SIGNED_COPY_TURN_MS: u64 = 1_500;

/// The pause once every source has been asked for one in vain. No signed copy may be left anywhere.
pub(crate) const SIGNED_COPY_REST_MS: u64 = 5_000;

/// How long a rescue's orphans wait, after a refusal that may pass.
pub(crate) const ORPHAN_RETRY_MS: u64 = 250;

/// A disk whose syncs take this long is kept free for [urgent](crate::urgency) writes.
pub(crate) const SLOW_SYNC_MS: u64 = 50;

/// A heartbeat is [repeated](crate::pulse) if the disk has let out no other for this long.
pub(crate) const PULSE_MS: u64 = 3 * USUAL.heartbeat_ms;

/// A disk that has let out no heartbeat for this long has hung. A batch takes several syncs in a row.
pub(crate) const LONGEST_PULSE_MS: u64 = 6000;

/// For how long a quorum's confirmation of our end of the chain is good.
pub(crate) const FRESH_MS: u64 = 3000;

const _: () = {
    let resting_ms = 2 * USUAL.fill_ms;
    // A lane can rest, and a parcel that waits for a peer's beat does not make that peer look slow.
    assert!(resting_ms < USUAL.receipt_ms && 2 * resting_ms <= USUAL.slack_ms);
    // Several heartbeats in a row can be lost before a peer is silent, and a silent quorum is noticed
    // before its last confirmation runs out.
    assert!(4 * USUAL.heartbeat_ms <= USUAL.silence_ms && USUAL.silence_ms < FRESH_MS);
    // A favourite that stays in touch can stall us no longer than one that falls silent.
    assert!(LONGEST_PICK_WAIT_MS <= USUAL.silence_ms);
    // A request from a client whose clock is ahead can wait for its epoch, and outlast a silence.
    assert!(USUAL.skew_ms + USUAL.silence_ms < USUAL.request_ms);
    // A wrong clock is reported before it is further off than readers allow for.
    assert!(DRIFT_MS < WRONG_CLOCK_MS && WRONG_CLOCK_MS < CLOCK_SLACK_MS);
    // A silent source is passed over for much longer than it has kept us waiting.
    assert!(10 * BACKFILL_TIMEOUT_MS <= SILENCE_COUNTS_MS);
    assert!(SIGNED_COPY_TURN_MS < SIGNED_COPY_REST_MS);
};
