//! The protocol under the simulator: drawn scenarios by the thousand, and a few written by hand.

mod amendments;
mod attacks;
mod handovers;
mod rushes;
mod scenarios;
mod seeds;
