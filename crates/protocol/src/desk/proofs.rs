//! The requests that an [outage](super::outage) has refused, while their signatures are checked.

use std::collections::BTreeMap;

use tidemark_admission::Reply;
use tidemark_types::{Bundle, PublicKey};

/// A request whose refusal waits for the check of some of its bundles.
pub(super) struct Refused {
    pub reply: Reply,
    pub keeps_first: bool,
    pub unproved: Vec<Unproved>,
}

pub(super) struct Unproved {
    /// The index of its first submission in the request.
    pub index: usize,
    pub bundle: Bundle,
    pub key: PublicKey,
    pub allowance: u32,
}

/// The refused requests that wait for a worker, and those that are being checked, by their job's number.
#[derive(Default)]
pub(super) struct Proofs {
    pub arrived: Vec<Refused>,
    pub checking: BTreeMap<u64, Vec<Refused>>,
    /// How many submissions all these have, and how many those have that wait for a worker.
    pub size: usize,
    pub arrived_size: usize,
}
