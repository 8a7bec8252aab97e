//! The client against real HTTP servers that are down, hang, refuse or lie.

mod mesh;
mod reading;
mod submitting;
