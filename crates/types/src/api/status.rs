//! What servers say of themselves. None of it is signed.

use super::json;
use crate::{BatchHeader, Epoch, Hash, PublicKey, Totals, ValidatorId, ValidatorSet};

json! {
    /// A validator's view of itself and of the mesh.
    pub struct Status {
        /// Its number in the committee of `era`, unless it only observes.
        pub validator: Option<ValidatorId>,
        /// Its name in the last committee that it was in. A newcomer has none yet.
        pub name: String,
        /// Its public key. A plain observer has none.
        pub key: Option<PublicKey>,
        /// The era in which it has its seat, or the newest that it knows if it only observes.
        pub era: u64,
        /// The version of its program.
        pub version: String,
        /// The newest version of the protocol that its program speaks.
        pub protocol: u32,
        /// The hash of its genesis.
        pub genesis: Hash,
        /// Whether it can give receipts.
        pub state: State,
        /// The epoch in progress by its clock.
        pub epoch: Epoch,
        /// The epoch after its last final batch.
        pub next: Epoch,
        /// The first epoch that the anchor log lacks, as of its last answer.
        pub anchor_next: Option<Epoch>,
        /// How much of the history it holds.
        pub history: HistoryStatus,
        /// The epochs that are open.
        pub open: Vec<Epoch>,
        /// The other validators.
        pub peers: Vec<PeerStatus>,
        /// The names of the peers that have said, since it started, that another process is using
        /// its key. A faulty peer may say so falsely.
        #[serde(default)]
        pub duplicate_key_reporters: Vec<String>,
        /// Its latest final batches, oldest first.
        pub recent: Vec<EpochSummary>,
    }

    /// Whether a validator can give receipts, and if not, why.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum State {
        /// It is asking a quorum whether its disk is up to date.
        Starting,
        /// Its disk was empty, old or damaged, and it does not vote yet.
        Recovering,
        /// It is fetching batches that its peers have.
        Behind,
        /// It cannot reach a quorum.
        NoQuorum,
        /// It votes and gives receipts, but its history is not complete yet.
        Voting,
        /// It votes and gives receipts, and its history is complete.
        Ready,
        /// It is not in the committee, and follows the batches.
        Observing,
    }

    /// How much of the history a server holds.
    #[derive(Copy, Default)]
    pub struct HistoryStatus {
        /// Whether it has every batch from `kept_from` on, and doubts none of them.
        pub complete: bool,
        /// The first epoch that its operator wants kept. By default that is epoch 0.
        pub kept_from: Epoch,
        /// How many of those batches it has yet to fetch, because it skipped them or found them damaged.
        pub missing: u64,
        /// How many it has yet to read back, after finding its disk old or damaged.
        pub unchecked: u64,
    }

    /// Another validator, as this one sees it.
    pub struct PeerStatus {
        /// Its number in the committee.
        pub validator: ValidatorId,
        /// Its name in the committee.
        pub name: String,
        /// The newest version of the protocol that its program speaks, once it has been heard.
        pub protocol: Option<u32>,
        /// Whether it has been heard from lately.
        pub reachable: bool,
        /// Whether it is being ignored, for having sent something that no honest validator sends.
        pub muted: bool,
        /// The usual round trip to it, once that has been measured.
        pub round_trip_ms: Option<u64>,
        /// How many submissions of this validator's lane it is not known to hold yet.
        pub backlog: u32,
        /// Who is sending this validator the peer's lane: the peer itself, unless it has fallen behind.
        pub lane_source: ValidatorId,
    }

    /// One final batch, in brief.
    pub struct EpochSummary {
        /// Its epoch.
        pub epoch: Epoch,
        /// The hash of its header.
        pub hash: Hash,
        /// How many submissions it lists.
        pub entries: u32,
        /// How many projects it has a result for.
        pub results: u32,
        /// How much of it is out of the ordinary.
        pub totals: Totals,
        /// Whose digests counted. Nobody's, if the epoch is a gap.
        pub digests: ValidatorSet,
        /// From its cutoff until it was final here, if that happened since this validator started.
        pub lag_ms: Option<u64>,
    }

    /// Where the anchor log stands.
    pub struct AnchorStatus {
        /// The version of its program.
        pub version: String,
        /// The hash of its genesis.
        pub genesis: Hash,
        /// The first epoch that it lacks.
        pub next: Epoch,
        /// How many rivals it has recorded. Any at all means that more than f validators lied.
        pub rivals: u64,
    }
}

impl EpochSummary {
    /// The summary of the batch with this header.
    pub fn new(header: &BatchHeader, lag_ms: Option<u64>) -> Self {
        Self {
            epoch: header.epoch,
            hash: header.hash(),
            entries: header.entries.count,
            results: header.results.count,
            totals: header.totals,
            digests: header.digests,
            lag_ms,
        }
    }
}
