//! `tidemark_mesh._native`, through which the Python package in `clients/python` uses the Rust client.
//!
//! No rule for failing over or verifying is here. Each client has a thread, which runs its
//! calls and never touches the interpreter. Values go to Python as tuples or as JSON, and the
//! package makes dataclasses of them. Its `_native.pyi` has the type of all that this exports.

mod call;
mod client;
mod error;
mod fleet;
mod genesis;
mod scoring;
mod session;
mod values;
mod worker;

/// The Rust client. Use it through the package `tidemark_mesh`.
#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        call::{Bell, Call},
        client::{Client, Follower},
        fleet::{Fleet, Voting, read_keys},
        genesis::{Genesis, SecretKey},
        scoring::Scoring,
        values::parse_hash,
        worker::{after_fork_in_child, after_fork_in_parent, before_fork},
    };
}
