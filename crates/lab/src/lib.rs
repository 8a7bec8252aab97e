//! Runs a whole mesh of real processes on one machine, loads it, breaks it and audits it.

pub mod audit;
pub mod bench;
mod clock;
pub mod devnet;
pub mod faults;
mod interrupt;
pub mod layout;
pub mod links;
pub mod load;
pub mod mesh;
pub mod record;
pub mod workload;
