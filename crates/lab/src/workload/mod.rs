//! What the benchmark sends: the named workloads, and traces that anyone can replay.
//!
//! A [`Trace`] is a [`Spec`] and a stream of [`Row`]s in order of time. The rows are made or read
//! as they are asked for, so a trace of any length takes the memory of one epoch.

mod crest;
mod generate;
mod keys;
mod manners;
mod spec;
#[cfg(test)]
mod tests;
mod trace;

pub use generate::{Assignments, Row};
pub(crate) use keys::submitter_seed;
pub use keys::{DEFAULT_SEED, content_hash, registry, submitter_key};
pub(crate) use manners::Collector;
pub use manners::Manners;
pub(crate) use spec::scale;
pub use spec::{Action, PlannedFault, Spec, Workload};
pub use trace::Trace;
