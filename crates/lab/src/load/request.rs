//! The unit of a load's traffic.

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Claim, SubmitterId, ValidatorId, ValidatorSet};

use crate::workload::Collector;

/// What one submitter sends at one moment, to one validator or to several at once.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PlannedRequest {
    /// When, in Unix time.
    pub at_ms: u64,
    pub submitter: SubmitterId,
    /// The validator in its first row, which the client is taken to be next to.
    pub first: ValidatorId,
    /// That one, and any others that it fans out to.
    pub validators: ValidatorSet,
    /// The collector that sends it, unless its submitter does.
    pub collector: Option<Collector>,
    /// Each claim, and whether its signature is to be forged.
    pub claims: Vec<(Claim, bool)>,
}
