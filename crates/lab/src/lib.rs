//! The lab: tools that run a whole mesh of real processes, send it traffic, inject faults, and
//! check the results.
//!
//! It implements the commands `devnet`, `bench`, `layout`, `load` and `audit`. The `mesh` module
//! starts the processes, `links` simulates the network between them, and `faults` breaks them.
//! `workload` defines the traffic and `load` sends it. What clients and readers saw is kept as a
//! `record`, which `audit` checks against the five promises.

pub mod audit;
mod authority;
pub mod bench;
mod chain;
mod clock;
pub mod devnet;
pub mod faults;
mod interrupt;
pub mod layout;
pub mod links;
pub mod load;
pub mod mesh;
pub mod record;
mod sheet;
pub mod workload;
