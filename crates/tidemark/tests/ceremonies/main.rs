//! The program as `docs/ceremony.md` has people use it. These tests compute a lot, and have no tight
//! deadlines.

mod by_hand;
mod change;
mod company;
#[path = "../operators/desk.rs"]
mod desk;
mod founding;
mod mailbox;
mod mistakes;
#[expect(dead_code, reason = "the `operators` tests use the rest")]
#[path = "../operators/network.rs"]
mod network;
mod used_folders;
mod waits;
