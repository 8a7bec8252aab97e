//! A Tidemark validator as a pure state machine.

mod event;
pub mod subset;

pub use event::{Event, Fault, Mark, Phase, Stage};
