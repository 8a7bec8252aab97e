//! The key ceremony: a distributed key generation (DKG) that gives each validator a share of the
//! coin's key, while nobody ever learns the whole key.
//!
//! There are two ways to hold it. [`proposed`] runs by itself, and tolerates f operators who cheat or
//! are away. The rest of this crate is the way by hand, which is cheaper but needs everyone.
//!
//! Each operator publishes a [`Card`]. Together the cards form a [`Roster`], whose members run
//! commonware's Joint-Feldman DKG. In it every operator deals shares of a random polynomial, and
//! the key is the sum of all the polynomials. The operators need only a way to exchange public
//! files, three each after the card:
//!
//! | step | reads everyone's | publishes |
//! |---|---|---|
//! | [`Operator::deal`] | card | a commitment, and a share encrypted for each operator |
//! | [`Operator::accept`] | [`Dealing`] | an ack of each dealer's share |
//! | [`Operator::close`] | [`Acceptance`] | the acks of its own dealing |
//! | [`Operator::finish`] | [`Dealing`] and [`Closing`] | nothing: it has its share |
//!
//! The library can finish without some operators, by revealing their shares. We never use that,
//! because founding a network can wait. Instead a step fails and names whose file is missing or
//! wrong, so no share is ever public.
//!
//! Each operator makes one random [`CeremonySecret`] with its card, and derives the rest from that
//! and the roster. So running a step twice gives the same file. Once that secret is erased, the
//! operator's key and the public files no longer give its share.

mod card;
mod error;
mod fingerprint;
mod in_memory;
mod letter;
mod operator;
mod outcome;
pub mod proposed;
mod roster;
mod secrets;

pub use card::Card;
pub use error::{Blame, Error, FileProblem};
pub use fingerprint::{fingerprint, fingerprint_for};
pub use in_memory::{CeremonyCoin, in_memory};
pub use letter::{Acceptance, Closing, Dealing, Letter, LetterBody};
pub use operator::Operator;
pub use roster::Roster;
pub use secrets::CeremonySecret;
