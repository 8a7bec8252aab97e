//! The final batches that a validator or an observer keeps, and their attestations.
//!
//! [`History`] holds the batches on disk. The tasks in [`attesting`] sign and gather their attestations.
//! Those tasks reach the rest of the process only through the traits [`Host`] and [`Shares`], so this
//! crate knows nothing of the driver, the peers' links or the key folder.

pub mod attesting;
mod history;
mod host;
mod refill;
pub mod timers;
pub mod urls;

pub use history::slots::{PAGE, Slot, Slots};
pub use history::{FindCopy, History, NotHeld, without};
pub use host::{Host, Shares};
pub use refill::Refill;
