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
//! | `lane` | parcels are checked, chained and repaired |
//! | `epoch` | acks become receipts; the lane closes; the digest is sealed |
//! | [`subset`] | a quorum of digests is agreed |
//! | `reduce` | their union becomes a batch |
//! | `finality`, `ledger` | the batch is signed, and opens another epoch |
//! | `evidence`, `peers`, `catch_up`, `recovery` | forks, silence, absence and lost disks are dealt with |

mod catch_up;
mod context;
mod desk;
mod digest;
mod epoch;
mod event;
mod evidence;
mod finality;
#[cfg(test)]
mod fixtures;
mod job;
mod lane;
mod ledger;
mod machine;
mod message;
mod peers;
mod record;
mod recovery;
mod reduce;
pub mod subset;
mod validator;

pub use context::Tuning;
pub use digest::{Digest, SignedDigest, Tip};
pub use event::{Event, Fault, Mark, Phase, Stage};
pub use job::{Done, Job};
pub use machine::{
    Disk, Envelope, Input, Machine, Now, Output, PeerStatus, Reply, Request, Serve, Status, Step,
    Ticket, Unsynced, Writes,
};
pub use message::{Channel, Heartbeat, Message, Packet, Pull, Recalled};
pub use record::Record;
pub use recovery::{Position, SignedPosition, Standing};
pub use validator::{Setup, Validator};
