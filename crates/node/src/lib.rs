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
//! Spare threads help the network thread while the peers' traffic is heavy: see `peers`.
//!
//! Only the driver thread touches the protocol. It also syncs the disk, unless syncs are slow: see
//! `commit`. The API, the anchor log and peers that are behind are all served from the archive, so
//! they see a batch only once it is durable.
//!
//! To read the code, start with `run`, which opens a validator's ports and files, then `process`,
//! which starts its threads, and then `driver`. An `observer` is the same process without a key.

mod anchoring;
mod api;
mod commit;
mod config;
mod copies;
mod disk;
mod driver;
mod fair;
mod handle;
mod holding;
mod identity;
mod inbox;
mod keys;
mod leaver;
mod memory;
mod mending;
mod metrics;
mod moving;
mod names;
mod observer;
mod outbox;
mod outlining;
mod owner;
mod peers;
mod preflight;
mod process;
mod pulse;
mod queries;
pub mod readiness;
mod recent_entries;
mod reclaiming;
mod redeeming;
mod refilling;
mod release;
mod report;
mod rereading;
mod rescue;
mod run;
mod salvage;
mod signals;
mod stamp;
mod surveys;
mod survivors;
mod timers;
mod upgrade;
mod upgrade_missed;
mod upgrade_request;
mod upkeep;
mod wal;

pub use config::{Config, ObserverConfig};
pub use copies::anchor_copies;
pub use handle::Handle;
pub use memory::keep_a_gateways_pages;
pub use moving::Move;
pub use observer::{observe, recall_network};
pub use peers::Port as PeerPort;
pub use release::{FORMAT, PEER_FORMAT};
pub use rescue::{RescueFile, draft_rescue, pool_entries, sign_rescue};
pub use run::{init, run, run_machine};
pub use signals::{survive_hangups, terminated};
pub use upgrade_request::{ask as ask_to_upgrade, cancel as cancel_upgrade, check};

#[cfg(fuzzing)]
pub use holding::HeldBatches;
#[cfg(fuzzing)]
pub use peers::fuzzing;
