//! Moves a validator to a new program at an agreed epoch, and back if no quorum follows.
//!
//! An operator runs the new program once, to [ask](crate::ask_to_upgrade) for the upgrade. That puts a copy of it in the
//! data folder, and a plan in a file beside the key. The running validator has the copy check its
//! data, and from then on [`rule::decide`] says which of the two should run.
//!
//! To switch, a validator merely starts afresh. Every start begins with [`upgrader::Upgrader::start`], which
//! hands the process to the program that should run. So a crash is no special case, and it does not
//! matter which of the two is installed. See journal/scheduled-upgrades.md.

mod contact;
pub mod exec;
pub mod plan;
pub mod programs;
pub mod quorum;
mod rule;
pub mod upgrader;
