//! A Tidemark validator as a pure state machine, with no sockets, disks, clocks or threads of its
//! own. The code that drives it and does the real input and output is called the *shell*: the
//! `node` crate in production, and the simulator in tests.
//!
//! ```text
//! submission → parcel → acks → receipt                            all through the epoch
//! close → digest → common subset → reduce → batch → signatures    once, at its cutoff
//! ```
//!
//! Start with `docs/walkthrough.md`. `docs/glossary.md` defines our words, and `docs/protocol.md`
//! gives the rules and says why each promise holds. There are n validators, of which at most f are
//! faulty, and a *quorum* is n − f of them. In these comments, "we" is the validator that runs the
//! code, and a *liar* is a Byzantine peer.
//!
//! The modules are listed here in the order in which a submission meets them:
//!
//! | module | what happens there |
//! |---|---|
//! | `machine`, `validator` | take inputs, and return output that is held back until it is synced |
//! | `doze` | says which inputs can wait until the next step is due |
//! | `desk`, `beat` | check a client's submission, remove duplicates, and pack it into a parcel |
//! | [`wire`] | turns parcels and all other messages into the bytes that a link carries |
//! | `check`, `check_queue`, `lane` | verify peers' parcels, and add them to their lanes |
//! | `epoch` | streams and repairs lanes, turns acks into receipts, and seals the digest |
//! | [`subset`] | agrees with the other validators on a quorum of digests |
//! | `reduce` | computes the batch from the agreed digests |
//! | `finality`, `ledger` | gather signatures on the batch, and open the next epoch |
//! | `statements` | signs a final batch's outcomes by submitter, if clients wait for them |
//! | `amendments`, `proposal` | spread changes of membership, propose them, and put them in force |
//! | `peers`, `clock` | time, rate-limit and mute peers, and work out the time of day from them |
//! | `fetch` | chooses which peers to ask for anything that is missing |
//! | `evidence`, `recovery` | handle forks and lost disks |
//! | `follower` | decides which final batches to fetch, skip, keep and believe |
//! | `seats` | runs one validator for each committee that has this process's key |

mod amendments;
mod beat;
mod check;
mod check_queue;
mod clock;
mod context;
mod debts;
mod desk;
mod digest;
mod doze;
mod epoch;
mod event;
mod evidence;
mod fetch;
mod finality;
#[cfg(test)]
mod fixtures;
mod follower;
mod horizon;
mod job;
mod lane;
mod ledger;
mod machine;
mod message;
mod old_batch;
mod overspending;
mod owed;
mod peers;
mod petition;
mod position;
mod proposal;
mod pulse;
mod query;
mod record;
mod recovery;
mod redeem;
mod reduce;
mod rescuer;
mod seats;
mod statements;
pub mod subset;
mod survey;
mod timers;
mod urgency;
mod validator;
pub mod verdicts;
pub mod wire;

pub use debts::Debts;
pub use desk::ahead_in_crowd;
pub use digest::{Digest, SignedDigest, Tip};
pub use doze::Doze;
pub use event::{Event, Fault, Mark, Phase, Stage};
pub use follower::Freshness;
pub use horizon::Horizon;
pub use job::{Done, Job};
pub use machine::{
    Disk, Envelope, Erasure, Input, Machine, MachinePeerStatus, MachineStatus, Now, Output, Queues,
    Reply, Request, Serve, Sign, Step, Ticket, Unsynced, Writes,
};
pub use message::{
    Attended, Channel, Cover, Cursor, Echo, Heartbeat, Holding, Message, Notice, Packet, Ping,
    Pull, Push, Recalled,
};
pub use old_batch::OldBatch;
pub use owed::Owed;
pub use petition::Petition;
pub use position::{Archived, Position, RestartState, SignedPosition};
pub use proposal::Proposal;
pub use pulse::Pulse;
pub use query::{Asked, HistorySetup, Query, Server};
pub use record::{ForkNote, Record};
pub use redeem::Listings;
pub use reduce::{Recipe, Remains};
pub use rescuer::{RescueRefusal, Rescuer};
pub use seats::{MakeSeat, ProcessSetup, ProcessStatus, SeatObstacle, Seats, ShellInput, VERSION};
pub use survey::Survey;
pub use timers::Tuning;
pub use urgency::SyncTimes;
pub use validator::{Setup, Validator};

// A fuzzer's run must repeat, so there tables with a fixed seed take the place of foldhash's.
#[cfg(fuzzing)]
extern crate self as foldhash;
#[cfg(fuzzing)]
type HashMap<K, V> = std::collections::HashMap<K, V, FixedSeed>;
#[cfg(fuzzing)]
type HashSet<T> = std::collections::HashSet<T, FixedSeed>;
#[cfg(fuzzing)]
type FixedSeed = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;
