//! The shell around the protocol: peers, disk, workers, API and metrics. It decides nothing.
//!
//! ```text
//!  peers ──► network thread ──┐             ┌──► workers: signature checks, the reduction
//!                             ├─► inbox ─► driver: handle, step, sync ──► write-ahead log, archive
//!  clients ──► API threads ───┘             └──► packets to the outbox, answers to clients
//! ```
//!
//! Only the driver touches the protocol. It also syncs the disk, unless that is slow: see `commit`. The API, peers that are behind and the
//! anchor log are all served from the archive, so they see a batch only once it is durable.

mod anchoring;
mod api;
mod commit;
mod config;
mod disk;
mod driver;
mod eras;
mod fair;
mod follower;
mod handle;
mod history;
mod identity;
mod inbox;
mod mender;
mod metrics;
mod observer;
mod outbox;
mod peers;
mod report;
mod rescue;
mod run;
mod sources;
mod upkeep;

pub use config::Config;
pub use handle::Handle;
pub use observer::{ObserverConfig, observe};
pub use peers::Port as PeerPort;
#[cfg(fuzzing)]
pub use peers::fuzzing;
pub use rescue::{Rescue, rescue};
pub use run::{init, run, run_machine, terminated};
