//! The ways in which a promise can be broken.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// One bug can break a promise a million times. This many examples of each kind are enough.
const EXAMPLES: usize = 10;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which promise, from 1 to 5.
    pub promise: u8,
    /// How it was broken.
    pub kind: Kind,
    /// What was seen.
    pub evidence: String,
}

/// How a promise was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Two different batches were reported for one epoch.
    RivalBatches,
    /// A batch was reported without a quorum's signatures, by a source that is not a known liar.
    UnsignedBatch,
    /// A receipted submission is in no batch up to the receipt's deadline.
    ReceiptNotHonoured,
    /// An entry is marked late in its own epoch, or not in a later one, or comes before its epoch.
    WrongLateMark,
    /// A submission is listed more than once.
    ListedTwice,
    /// A submission that only a forger sent is listed, or got a receipt.
    ForgeryAccepted,
    /// A submission that nobody sent is listed.
    NeverSent,
    /// An entry's conflict mark does not match its submitter's other entries.
    WrongConflictMark,
    /// A project's result or its counts are not what the entries add up to.
    WrongResult,
    /// A project has a hash that the votes that were sent in time do not give.
    MinorityResult,
    /// The numbers in a troubled header do not fit its entries or the registry.
    WrongTrouble,
    /// A vote counted, though it was first sent well after its cutoff.
    OverdueCounted,
    /// An epoch has a hash, though no quorum was reachable at any time in it.
    ResultWithoutQuorum,
    /// An epoch had an outage, and its header states no trouble.
    OutageUnnoticed,
    /// A healthy epoch withholds a result.
    WithheldWithoutCause,
    /// A healthy epoch is void.
    VoidWithoutCause,
    /// The anchor log skipped or repeated an epoch, or a batch does not link to the one before.
    OutOfOrder,
    /// A batch was anchored before its epoch's cutoff, by more than the clocks can explain.
    EarlyBatch,
    /// A batch that marks a gap is not empty.
    GapNotEmpty,
    /// A batch that had been reported could not be had afterwards.
    BatchLost,
    /// A receipt was made while no quorum was reachable.
    ReceiptWithoutQuorum,
    /// A batch was made while no quorum was reachable.
    BatchWithoutQuorum,
    /// Receipts or batches took more than two epoch lengths to resume.
    SlowResume,
    /// An epoch was not anchored, though a quorum and the anchor log were there for it.
    Stalled,
}

impl Kind {
    fn promise(self) -> u8 {
        match self {
            Self::RivalBatches | Self::UnsignedBatch => 1,
            Self::ReceiptNotHonoured | Self::WrongLateMark => 2,
            Self::ListedTwice
            | Self::ForgeryAccepted
            | Self::NeverSent
            | Self::WrongConflictMark
            | Self::WrongResult
            | Self::MinorityResult
            | Self::WrongTrouble
            | Self::OutageUnnoticed
            | Self::WithheldWithoutCause
            | Self::OverdueCounted
            | Self::ResultWithoutQuorum
            | Self::VoidWithoutCause => 3,
            Self::OutOfOrder | Self::EarlyBatch | Self::GapNotEmpty | Self::BatchLost => 4,
            Self::ReceiptWithoutQuorum
            | Self::BatchWithoutQuorum
            | Self::SlowResume
            | Self::Stalled => 5,
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {} is broken: {}", self.promise, self.evidence)
    }
}

/// Violations as they are found: for each kind, the first few and how many more.
#[derive(Default)]
pub(super) struct Findings(BTreeMap<Kind, (Vec<String>, usize)>);

impl Findings {
    pub(super) fn add(&mut self, kind: Kind, evidence: fmt::Arguments<'_>) {
        let (examples, more) = self.0.entry(kind).or_default();
        if examples.len() < EXAMPLES {
            examples.push(evidence.to_string());
        } else {
            *more += 1;
        }
    }

    pub(super) fn into_violations(self) -> Vec<Violation> {
        let of_kind = |(kind, (examples, more)): (Kind, (Vec<String>, usize))| {
            let rest = (more > 0).then(|| format!("and {more} more of the same kind"));
            let violation = move |evidence| Violation {
                promise: kind.promise(),
                kind,
                evidence,
            };
            examples.into_iter().chain(rest).map(violation)
        };
        self.0.into_iter().flat_map(of_kind).collect()
    }
}
