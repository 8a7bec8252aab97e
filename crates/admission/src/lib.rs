//! Decides which submissions a server takes, and in what order. `docs/overload.md` has the design.
//!
//! A request meets these parts in turn:
//!
//! 1. The [`Queues`] say how long it would wait. If that is too long, it is refused, often unparsed.
//! 2. It pays a [`Deposit`] under the [`RateLimit`], and its signatures are checked. The deposit is returned for
//!    each bundle that is genuine and [new](Sightings), so only forgeries and replays are limited.
//! 3. Each bundle that needs a place in a parcel waits in the [`Queue`], until its one deadline.
//! 4. The lane pulls from that queue as far as its [`Budget`] goes. The [`Window`] sets that budget, and
//!    also foretells the wait of step 1.
//! 5. The [`Answers`] are collected into the request's one [`Reply`].
//!
//! A [`Late`] vote first waits for room to spare. A validator without a quorum refuses at once, but keeps the votes on
//! [`Standby`] until their cutoff. One that may be keeping honest votes out shows a [`Sign`] of that.
//!
//! Nothing here reads a clock or waits, so validators, gateways and the simulator all run the same code.

mod answers;
mod forecast;
mod handshakes;
mod late;
mod queue;
mod rate_limit;
mod sightings;
mod standby;
mod strain;
mod window;

pub use self::answers::{Answer, Answers, Reply, Slot, Ticket};
pub use self::forecast::{Patience, Queues};
pub use self::handshakes::{
    Arrival, Callers, HANDSHAKE_GAP, KERNEL_CALLERS, MOST_CALLERS, SHORT_BACKLOG,
};
pub use self::late::{Late, Wave};
pub use self::queue::{Budget, Class, Entry, Queue, Ring};
pub use self::rate_limit::{Credit, Deposit, MOST_LENT, RateLimit, WASTE_PER_THREAD, is_blameless};
pub use self::sightings::Sightings;
pub use self::standby::Standby;
pub use self::strain::{LONG_WAIT_MS, Sign};
pub use self::window::{Conditions, Landing, Window};
