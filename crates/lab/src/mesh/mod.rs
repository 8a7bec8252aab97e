//! A mesh of real processes.

pub mod ports;
pub mod process;
