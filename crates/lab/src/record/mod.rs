//! The record of a run: what clients and readers saw. The audit uses nothing else.
//!
//! A [`RunRecord`] is plain data. The load writes one to a folder as it goes, [`collect()`] adds
//! what the mesh holds afterwards, and the simulator fills one in memory. All times are Unix times.

mod collect;
mod contents;
mod files;
mod registries;

pub use collect::collect;
pub use contents::{
    Asks, EpochReport, HeldConnections, OutcomeWait, RecordedBatch, RecoveryReport, RunConditions,
    RunRecord, SendOutcome, Sent, Sighting,
};
pub(crate) use files::{Manifest, SendLog};
