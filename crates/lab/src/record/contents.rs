//! What a record holds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidemark_types::api::BatchReply;
use tidemark_types::{
    BatchHeader, Claim, Entry, Epoch, FinalBatch, Genesis, Hash, ProjectResult, RefusalCode,
    Registry, SubmitterId, ValidatorId, ValidatorSet,
};

use crate::workload::PlannedFault;

/// One run, as seen from outside.
#[derive(Clone, Debug)]
pub struct RunRecord {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// The epochs that were under load, each of which is owed a batch.
    pub measured: Range<Epoch>,
    /// Every submission sent, in any order.
    pub sends: Vec<Sent>,
    /// Each request's wait for its outcomes, if submitters waited for them.
    pub outcome_waits: Vec<OutcomeWait>,
    /// How often clients asked validators for receipts.
    pub asks: Asks,
    /// The connections that lone clients held as the last epoch ended.
    pub held: HeldConnections,
    /// What a reader following the anchor log was given, in order of arrival.
    pub anchored: Vec<Sighting>,
    /// What validators said of single epochs, during the run and after it.
    pub reports: Vec<EpochReport>,
    /// When validators reported that they were ready. Only the reports after a lost disk matter.
    pub recoveries: Vec<RecoveryReport>,
    /// When validators showed signs of strain, or a quorum was missing, in a way that no client need have seen. Only the simulator notes any.
    pub strains: Vec<(ValidatorId, u64)>,
    /// What the anchor log held at the end, in order.
    pub batches: Vec<RecordedBatch>,
    /// The registry that was in force in each epoch, where the recorded batches show which it was.
    pub registries: BTreeMap<Epoch, Arc<Registry>>,
    /// What was done to the mesh.
    pub conditions: RunConditions,
    /// When the reader stopped waiting for batches.
    pub ended_ms: u64,
}

/// One submission handed to a client, and how that ended. A retry is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    /// What it claimed.
    pub claim: Claim,
    /// Whether its signature was a forgery.
    pub forged: bool,
    /// The validator that the client tried first.
    pub first: ValidatorId,
    /// When it was due to be sent.
    pub at_ms: u64,
    /// How long after that the load generator really sent it.
    pub lateness_us: u32,
    /// What the client was left with.
    pub outcome: SendOutcome,
}

/// How many requests were handed to the client library, and how often it sent them to a validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asks {
    /// A request is what one submitter sends at one moment.
    pub requests: u64,
    /// Every try counts, also one that is not answered or that goes to the same validator again.
    pub asks: u64,
}

impl std::ops::AddAssign for Asks {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.asks += other.asks;
    }
}

/// The connections to validators of those clients that have their own.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct HeldConnections {
    /// How many such clients had sent anything.
    pub clients: u64,
    /// How many connections they held together.
    pub connections: u64,
}

impl HeldConnections {
    pub(crate) fn of(each_clients: impl ExactSizeIterator<Item = usize>) -> Self {
        Self {
            clients: each_clients.len() as u64,
            connections: each_clients.sum::<usize>() as u64,
        }
    }
}

impl std::ops::AddAssign for HeldConnections {
    fn add_assign(&mut self, other: Self) {
        self.clients += other.clients;
        self.connections += other.connections;
    }
}

/// What a client was left with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SendOutcome {
    /// A receipt, which the client verified.
    Receipt {
        /// How long after the submission was due to be sent.
        wait_us: u32,
        /// The last batch in which the submission may appear.
        deadline: Epoch,
    },
    /// No receipt, for this reason.
    Refused(RefusalCode),
    /// No validator gave a usable answer.
    Unanswered,
}

/// How the wait ended for the outcomes of the receipted submissions in one request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeWait {
    /// The submitter held them all, verified.
    Held {
        /// How long after the cutoff of the batch that settled them.
        after_ms: i64,
        /// The epoch during which the request was sent.
        #[serde(default)]
        sent_in: Epoch,
    },
    /// No validator proved them in time.
    GaveUp,
}

/// A batch's header, as somebody served it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// When it arrived.
    pub at_ms: u64,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its hash.
    pub hash: Hash,
    /// Whether a quorum's signatures came with it.
    pub signed: bool,
}

impl Sighting {
    /// Notes a reply's header, and whether a quorum's signatures cover the whole reply.
    pub fn of(genesis: &Genesis, reply: &BatchReply, at_ms: u64) -> Self {
        let header = &reply.batch.header;
        let signed = reply.verify(genesis).is_ok();
        Self {
            at_ms,
            epoch: header.epoch,
            hash: header.hash(),
            signed,
        }
    }

    /// How long after its epoch's cutoff it arrived. It is negative if the batch came early.
    pub fn lag_ms(&self, genesis: &Genesis) -> i64 {
        self.at_ms
            .wrapping_sub(genesis.cutoff_ms(self.epoch))
            .cast_signed()
    }
}

/// What one validator said of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpochReport {
    /// That this is its final batch.
    Final(ValidatorId, Sighting),
    /// That it is not final, or that the validator can't give its batch. Asked only after the run.
    NotFinal(ValidatorId, Epoch),
}

/// A validator's report that it is ready, which after a lost disk means that it has recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// Who.
    pub validator: ValidatorId,
    /// When it was asked.
    pub at_ms: u64,
}

/// An anchored batch and its contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedBatch {
    /// The header.
    pub header: BatchHeader,
    /// The results that the header commits to.
    pub results: Vec<ProjectResult>,
    /// The entries that the header commits to, unless no validator could supply them.
    pub entries: Option<Vec<Entry>>,
}

impl From<&FinalBatch> for RecordedBatch {
    fn from(batch: &FinalBatch) -> Self {
        Self {
            header: batch.header().clone(),
            results: batch.results.to_vec(),
            entries: (!batch.is_hollow()).then(|| batch.entries.to_vec()),
        }
    }
}

/// What was done to the mesh, as told by whoever did it. The default is "nothing".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunConditions {
    /// The faults that were injected. Each fault is timed when it was complete, and each repair
    /// before it began.
    pub faults: Vec<PlannedFault>,
    /// Validators that were crashed, slow or lying throughout. Their clients are reported apart.
    pub faulty: ValidatorSet,
    /// Those among them that lied, of whom nothing is expected.
    pub liars: ValidatorSet,
    /// Submitters whose keys others hold, so that batches may list what the load never sent.
    pub other_submitters: Vec<SubmitterId>,
    /// How far an honest validator's clock may have been ahead of the record's.
    pub clock_skew_ms: u64,
    /// Whether this release founded the mesh. Otherwise some batches may have been counted by an earlier
    /// release's rule, which states no trouble and may void an epoch.
    pub is_new_network: bool,
}
