//! The real protocol, with real signatures and the real coin, in a world that is out to get it.
//!
//! A [`Scenario`] says what goes wrong in one run, and is usually drawn from a seed. Running it
//! drives the same [`Validator`](tidemark_protocol::Validator) that operators run, over a simulated
//! network, disk and clock. Two judges look on:
//!
//! - the lab's audit, which knows only what clients and readers saw, and checks the five promises;
//! - the `watch`, which sees every write and packet, and checks what the promises rest on.
//!
//! Work and bytes cost time in it, so it can also measure the [`Pace`] of a mesh at full scale, and
//! [`search`] for the attacks that hurt it most.
//!
//! A run depends on nothing but its scenario, so any failure can be replayed:
//!
//! ```text
//! cargo run -p tidemark-sim -- --seeds 0..10000
//! cargo run -p tidemark-sim -- --trace 1234 | less
//! cargo run -p tidemark-sim -- pace worst --epochs 300
//! cargo run -p tidemark-sim -- pace --workload cutoff --epochs 4
//! cargo run -p tidemark-sim -- search lag
//! ```
//!
//! The [`liar`]s also run as real processes, in `tidemark-liar`. None of this crate is ever shipped.

mod dice;
mod disk;
mod founding;
mod guests;
pub mod liar;
mod log;
mod pace;
pub mod scenario;
pub mod search;
mod sweep;
mod watch;
mod world;

pub use founding::EPOCH_MS;
pub use log::{BrokenRule, Rule};
pub use pace::{LateCount, Pace};
pub use scenario::Scenario;
pub use sweep::{Sweep, all_cores, sweep};
pub use world::RunOutcome;
