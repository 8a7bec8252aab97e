//! The replies of `/v1/status`, in which a server describes its own state. They are not signed.

use super::json;
use crate::{BatchHeader, Epoch, Hash, PublicKey, Totals, ValidatorId, ValidatorSet};

json! {
    /// A validator's view of itself and of the mesh.
    pub struct Status {
        /// Its index in the committee of `era`. Null if it is only observing.
        pub validator: Option<ValidatorId>,
        /// Its name in the last committee that it was in. A newcomer has none yet.
        pub name: String,
        /// Its public key. A plain observer has none.
        pub key: Option<PublicKey>,
        /// The era in whose committee it votes. If it is only observing, the newest era that it
        /// knows.
        pub era: u64,
        /// That era's first epoch. In earlier ones, the validators may have had other numbers.
        pub era_from: Epoch,
        /// The version of its program.
        pub version: String,
        /// The formats in which that program speaks to peers and stores its data.
        #[serde(default)]
        pub formats: String,
        /// The upgrade that its operator has scheduled. Null if there is none, or it is complete.
        pub upgrade: Option<UpgradeStatus>,
        /// The newest version of the protocol that its program speaks.
        pub protocol: u32,
        /// The hash of its genesis.
        pub genesis: Hash,
        /// Whether it can give receipts.
        pub state: State,
        /// Why it cannot take its seat in a committee that has its key. Null if nothing stops it.
        pub obstacle: Option<String>,
        /// Whether its key folder is a copy, which may remember too little, and the key has not voted since.
        #[serde(default)]
        pub is_copy: bool,
        /// The fingerprints of the coin shares that it has read, which are public.
        pub shares: Vec<Hash>,
        /// The epoch in progress by its clock.
        pub epoch: Epoch,
        /// The epoch after its last final batch.
        pub next: Epoch,
        /// Whether a quorum has just confirmed that no later batch is final. A status that does not
        /// say so is unconfirmed.
        #[serde(default)]
        pub confirmed: bool,
        /// The first epoch that the anchor log lacked when the log last answered this validator.
        pub anchor_next: Option<Epoch>,
        /// How much of the history it holds.
        pub history: HistoryStatus,
        /// The epochs that validators may be working on now.
        pub open: Vec<Epoch>,
        /// The other validators.
        pub peers: Vec<PeerStatus>,
        /// The names of the peers that have said, since it started, that another process is using
        /// its key. A faulty peer may say so falsely.
        pub duplicate_key_reporters: Vec<String>,
        /// Its latest final batches, oldest first.
        pub recent: Vec<EpochSummary>,
    }

    /// Whether a validator can give receipts, and if not, why.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum State {
        /// It has just started, and is asking a quorum of its peers whether its disk is up to date.
        Starting,
        /// Its disk was empty, old or damaged, and it counts among the faulty. It does not vote yet,
        /// unless its history is `scarce`.
        Recovering,
        /// It is catching up, by fetching batches that its peers already have.
        Behind,
        /// It cannot reach a quorum.
        NoQuorum,
        /// It votes and gives receipts, but is still fetching or checking old batches.
        Voting,
        /// It votes and gives receipts, and its history is complete.
        Ready,
        /// It is not in the committee. It only fetches and verifies the batches.
        Observing,
        /// It is in the committee, but only observes, for want of its coin share or of a newer
        /// program.
        Benched,
        /// It votes, but gives no receipts, because its lane has forked.
        Barred,
        /// It gives no receipts until the time of the first open epoch has come. Earlier epochs
        /// became final too soon, by clocks that were ahead.
        Early,
    }

    /// A switch to another program.
    pub struct UpgradeStatus {
        /// That program's version.
        pub version: String,
        /// Its formats.
        pub formats: String,
        /// The epoch in which the validator is to switch.
        pub epoch: Epoch,
        /// How far it has got.
        pub stage: UpgradeStage,
    }

    /// How far an upgrade has got.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum UpgradeStage {
        /// The new program can open the validator's data.
        Ready,
        /// The new program runs, but has seen no batch made yet, so it may still go back.
        Trying,
        /// The new program failed its check, and will not be run.
        Refused,
        /// The mesh went on with the old program, so the upgrade is off.
        WentBack,
    }

    /// How much of the history a server holds.
    #[derive(Copy, Default)]
    pub struct HistoryStatus {
        /// Whether it is up to date, and has every batch from `kept_from` on, with none left to check.
        pub complete: bool,
        /// The first epoch that its operator wants kept. By default that is epoch 0.
        pub kept_from: Epoch,
        /// How many of the last epochs it keeps whole, so that `kept_from` will rise. Null if it keeps all.
        #[serde(default)]
        pub keep_epochs: Option<u64>,
        /// How many of those batches, or of the older headers and results, it has yet to fetch, because
        /// it skipped them or found them damaged.
        pub missing: u64,
        /// How many batches it has yet to check: for a retired key's attestation, or after finding
        /// its disk old or damaged.
        pub unchecked: u64,
        /// Whether it votes, and is `recovering` only because it lacks something that few others hold.
        #[serde(default)]
        pub scarce: bool,
    }

    /// Another validator, as this one sees it.
    pub struct PeerStatus {
        /// Its number in the committee.
        pub validator: ValidatorId,
        /// Its name in the committee.
        pub name: String,
        /// The newest version of the protocol that its program speaks. Null until it has been heard
        /// from.
        pub protocol: Option<u32>,
        /// Whether it has been heard from lately.
        pub reachable: bool,
        /// Whether it is being ignored, for having sent something that no honest validator sends.
        pub muted: bool,
        /// The usual round trip to it, once that has been measured.
        pub round_trip_ms: Option<u64>,
        /// How many submissions in this validator's lane the peer is not yet known to hold.
        pub backlog: u32,
        /// The validator from which this one receives the peer's lane. That is the peer itself,
        /// unless its stream has fallen behind and another validator is supplying the lane.
        pub lane_source: ValidatorId,
        /// What is wrong with the link to it, in words. Null if nothing is known to be.
        pub trouble: Option<String>,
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
        /// How many of its entries are late or in conflict, and how many results have no hash.
        pub totals: Totals,
        /// Whether the epoch may have lost votes, so that results without a clear lead are withheld.
        #[serde(default)]
        pub troubled: bool,
        /// The validators whose digests the batch was built from. Empty if the epoch is a gap.
        pub digests: ValidatorSet,
        /// The time from the epoch's cutoff until the batch was final at this validator. Null if
        /// that happened before the validator last started.
        pub lag_ms: Option<u64>,
    }

    /// The anchor log's status.
    pub struct AnchorStatus {
        /// The version of its program.
        pub version: String,
        /// The hash of its genesis.
        pub genesis: Hash,
        /// The first epoch that it lacks.
        pub next: Epoch,
        /// How many signed batches it has seen that contradict its own. Even one means that a
        /// promise has been broken.
        pub rivals: u64,
        /// Whether it knows that it holds all that was ever anchored.
        pub state: AnchorState,
        /// The newest era that it knows.
        pub era: u64,
        /// The random number that validators must sign to tell it how far they are. Null once it is
        /// ready.
        pub roll_call: Option<Hash>,
        /// Epochs whose batches it has found damaged, and wants to be offered again.
        pub damaged: Vec<Epoch>,
        /// Whether it started on a folder that is a copy, empty or cut short, and is not ready yet.
        #[serde(default)]
        pub is_copy: bool,
        /// Whether it has lost its spare handovers too, and takes nothing without its operator's word.
        #[serde(default)]
        pub awaits_operator: bool,
    }

    /// What an anchor log knows of its own disk. In every state it serves the batches that it holds.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum AnchorState {
        /// It has its own folder or saved handovers, and gives validators a moment to say if those are old.
        Starting,
        /// Its folder may be old or empty. It takes nothing until a quorum has told it of any rescue.
        Recovering,
        /// It takes batches, but no quorum has said that it holds all that were once anchored.
        Behind,
        /// It holds all that was ever anchored.
        Ready,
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
            troubled: header.trouble().is_some(),
            digests: header.digests,
            lag_ms,
        }
    }
}

impl AnchorStatus {
    /// Whether to ask the log for the handovers after this era. One that is being refilled refuses
    /// to say that there are none.
    pub fn may_have_eras_after(&self, era: u64) -> bool {
        self.state == AnchorState::Ready || self.era > era
    }
}

impl Status {
    /// The state, for those who ask only whether it votes: one that merely lacks something scarce is `Voting`.
    pub fn voting_state(&self) -> State {
        match self.state {
            State::Recovering if self.history.scarce => State::Voting,
            state => state,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_that_lacks_a_field_is_refused_and_does_not_read_as_ready() {
        let whole = serde_json::json!({
            "version": "", "genesis": Hash::ZERO, "next": 2, "rivals": 0,
            "state": "ready", "era": 0, "roll_call": null, "damaged": [],
        });
        let read = serde_json::from_value::<AnchorStatus>;
        assert_eq!(read(whole.clone()).unwrap().state, AnchorState::Ready);
        for field in ["state", "era", "damaged"] {
            let mut status = whole.clone();
            status.as_object_mut().unwrap().remove(field);
            assert!(read(status).is_err(), "{field}");
        }
    }
}
