//! The *shell* of a validator: the code that does the real input and output for the state machine
//! in the `protocol` crate. It provides the peer connections, the disk, the worker threads, the
//! HTTP API and the metrics, and leaves every decision to the protocol.
//!
//! ```text
//!  peers ──► network thread ──┐             ┌──► workers: signature checks, the reduction
//!                             ├─► inbox ─► driver: handle, step, sync ──► write-ahead log, archive
//!  clients ──► API threads ───┘             └──► packets to the outbox, answers to clients
//! ```
//!
//! Only the driver thread touches the protocol. It also syncs the disk, unless syncs are slow: see
//! `commit`. The API, the anchor log and peers that are behind are all served from the archive, so
//! they see a batch only once it is durable.
//!
//! To read the code, start with `run`, which starts the threads, and then `driver`. This crate also
//! has the observer and the rescue, which use the same archive.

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
