//! The ceremony that runs by itself, from one [`Proposal`], although up to f operators cheat or
//! are away.
//!
//! Operators send each other signed [`Letter`]s through a mailbox. Each keeps those that it has
//! seen on a [`Board`], which says what to send next:
//!
//! | letter | when | it holds |
//! |---|---|---|
//! | card | at once | a key for this one ceremony |
//! | dealing | with every card, or after the proposal's time with a quorum's | a random polynomial's commitment, each operator's piece of it, encrypted, and a proof that every piece is right |
//! | endorsement | when the mailbox has chosen a quorum of good dealings, the [`Transcript`] | that transcript |
//! | approval | to change a committee, when the coin is made | a signature on the amendment |
//!
//! The coin is the sum of the polynomials in the transcript that a quorum has endorsed.
//!
//! - **There is one coin.** An honest operator endorses one transcript, and two quorums share an
//!   honest operator. So a mailbox that hides letters or chooses twice can only stop the ceremony.
//! - **Nobody knows its key.** The transcript has an honest dealer, and no piece is ever published.
//! - **Everyone has a share,** even one who was away, since the endorsers checked every proof.
//! - **No f operators can stop it,** the proposer included, since no step needs more than a quorum.
//!
//! The pieces for an operator who has sent no card are encrypted to its validator's key. So that
//! key can compute its share again for ever, which is true of at most f keys.

mod board;
mod cards;
mod letter;
mod pieces;
mod progress;
mod proposal;

pub use board::{Board, Outcome, Refusal};
pub use letter::{Body, Dealing, Kind, Letter, Transcript};
pub use progress::{Progress, Stage};
pub use proposal::{Enrolment, Proposal, Succession};
