//! The choices that a mesh is started with.

use std::path::PathBuf;

use super::liar::Liars;
use crate::links::{Conditions, Uplinks};

/// How to run a network.
pub struct MeshSetup {
    /// The `tidemark` program.
    pub program: PathBuf,
    /// The folder for each process's log.
    pub logs: PathBuf,
    /// The state of the links at first. Without it there are none, and processes connect directly.
    pub conditions: Option<Conditions>,
    /// The validators that run another program.
    pub liars: Option<Liars>,
    /// Whether each process gets a wall clock of its own, which can be stepped.
    pub own_clocks: bool,
    /// For each validator that may join later, the index of the founder that it replaces and whose
    /// links it copies. Newcomers are numbered after the founders.
    pub newcomers: Vec<usize>,
    /// Whether clients reach the founders and the anchor log by TLS.
    pub tls: bool,
    /// How many gateways each validator has. With any, clients reach it only through them.
    pub gateways: usize,
    /// The limit on what each validator sends, if any.
    pub uplinks: Option<Uplinks>,
}

impl MeshSetup {
    /// Honest validators that connect directly and share the machine's clock.
    pub fn plain(program: PathBuf, logs: PathBuf) -> Self {
        Self {
            program,
            logs,
            conditions: None,
            liars: None,
            own_clocks: false,
            newcomers: Vec::new(),
            tls: false,
            gateways: 0,
            uplinks: None,
        }
    }
}
