//! The signs that honest votes may be going uncounted for want of room or time.
//!
//! A validator that shows one is *strained*, and tells its peers. If enough of them are, the epoch's results
//! need a clear lead. So a sign must be one that neither a stranger nor one greedy submitter can bring about,
//! short of really keeping the others' votes out. `docs/overload.md` lists them.

/// How long a wait must last to be a sign. A client that will not wait so long is merely impatient.
pub const LONG_WAIT_MS: u64 = 1500;

/// What showed that a validator was strained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    /// Callers have waited long to be accepted.
    Accept,
    /// A caller has waited long for its TLS handshake.
    Handshake,
    /// A connection that many submitters share has waited long for its turns to be read.
    Read,
    /// Work has waited long for a thread.
    Threads,
    /// A vote has waited long in the queue.
    Queue,
    /// A parcel has waited long for its acks.
    Receipt,
    /// A gateway has kept someone waiting, or has fallen silent.
    GatewayWait,
    /// A queue or the lane had no room for a vote.
    Full,
    /// A call or a request waited so long to be read that it is refused.
    Stale,
    /// A modest caller's connection was closed to make room.
    Eviction,
    /// A request that had done nothing to deserve it found no [deposit](crate::Deposit).
    Deposit,
    /// A gateway has turned someone away.
    GatewayRefusal,
    /// Nothing has answered at the public URL since the start. The validator may only be unable to reach it.
    NoDoor,
    /// All the gateways have stopped or frozen, so callers find the door shut.
    NoGateway,
}

impl Sign {
    /// Every sign.
    pub const ALL: [Self; 14] = [
        Self::Accept,
        Self::Handshake,
        Self::Read,
        Self::Threads,
        Self::Queue,
        Self::Receipt,
        Self::GatewayWait,
        Self::Full,
        Self::Stale,
        Self::Eviction,
        Self::Deposit,
        Self::GatewayRefusal,
        Self::NoDoor,
        Self::NoGateway,
    ];

    /// Whether someone was turned away, and may never come back. Otherwise someone is only kept waiting.
    pub fn turns_away(self) -> bool {
        self >= Self::Full
    }
}
