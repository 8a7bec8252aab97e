//! A Tidemark validator as a pure state machine: no sockets, disks, clocks or threads.
//!
//! ```text
//! submission → parcel → acks → receipt                            all through the epoch
//! close → digest → common subset → reduce → batch → signatures    once, at its cutoff
//! ```
//!
//! `docs/protocol.md` says why each promise holds. To read the code beside it, follow a submission:
//!
//! | module | what happens there |
//! |---|---|
//! | `machine`, `validator` | inputs come in, and steps go out, held back until they are synced |
//! | `desk` | a client's submission is checked, deduplicated and packed |
//! | `check`, `check_queue`, `lane` | parcels are checked and chained |
//! | `epoch` | lanes are streamed and repaired; acks become receipts; the digest is sealed |
//! | [`subset`] | a quorum of digests is agreed |
//! | `reduce` | their union becomes a batch |
//! | `finality`, `ledger` | the batch is signed, and opens another epoch |
//! | `amendments`, `proposal` | a change of membership is spread, proposed and put in force |
//! | `peers`, `fetch`, `clock` | peers are timed, charged and judged; what is missing is asked for; the time is agreed |
//! | `evidence`, `catch_up`, `backfill`, `recovery` | forks, absence and lost disks are dealt with |
//! | `seats` | one validator is run for each committee that has this process's key |

mod amendments;
mod backfill;
mod catch_up;
mod check;
mod check_queue;
mod clock;
mod context;
mod desk;
mod digest;
mod epoch;
mod event;
mod evidence;
mod fetch;
mod finality;
#[cfg(test)]
mod fixtures;
mod job;
mod lane;
mod ledger;
mod machine;
mod message;
mod old_batch;
mod overspending;
mod peers;
mod position;
mod proposal;
mod record;
mod recovery;
mod reduce;
mod seats;
pub mod subset;
mod validator;

pub use context::Tuning;
pub use digest::{Digest, SignedDigest, Tip};
pub use event::{Event, Fault, Mark, Phase, Stage};
pub use job::{Done, Job};
pub use machine::{
    Disk, Envelope, Input, Machine, MachinePeerStatus, MachineStatus, Now, Output, Reply, Request,
    Serve, Step, Ticket, Unsynced, Writes,
};
pub use message::{
    Channel, Cursor, Echo, Heartbeat, Holding, Message, Packet, Ping, Pull, Push, Recalled,
};
pub use old_batch::OldBatch;
pub use position::{Archived, Position, RestartState, SignedPosition};
pub use proposal::Proposal;
pub use record::Record;
pub use seats::{MakeSeat, ProcessSetup, ProcessStatus, SeatObstacle, Seats, ShellInput, VERSION};
pub use validator::{Setup, Validator};
