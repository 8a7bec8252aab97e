//! Runs a whole mesh of real processes on one machine, loads it, breaks it and audits it.

pub mod links;
pub mod mesh;
