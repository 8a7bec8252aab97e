//! Real processes under load and faults. Each run is audited against all five promises; what a test
//! asserts comes on top of that.
//!
//! The scripts are for seven validators, of which two may fail, and epochs of four seconds. A run
//! that fails leaves its report, record, logs and plots under `target/tmp`.

mod attestations;
mod clocks;
mod committee;
mod crashes;
mod crowd;
mod devnet;
mod disks;
mod faulty;
mod fleet;
mod gateways;
mod harness;
mod hostile;
mod network;
mod registry;
mod stall;
mod waves;
