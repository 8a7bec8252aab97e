//! An Ethereum chain beside a mesh: `anvil`, with the contract on it, and a relay.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidemark_types::Hash;
use tidemark_types::files::write_secret;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::mesh::{Mesh, Ports, Process};

const POLL: Duration = Duration::from_millis(100);

/// The published key of the last account that `anvil` funds. People use the first ones themselves.
const FUNDED_KEY: &str = "2a871d0798f97d79848a013d4936a73bf4cc922c825d33c1cf7073dff6d409c6";

/// A running chain and its relay. Dropping it kills both.
#[derive(Serialize)]
pub struct Chain {
    /// The URL of its JSON-RPC endpoint.
    pub rpc: String,
    /// The contract's address.
    pub contract: String,
    #[serde(skip)]
    _processes: [Process; 2],
    #[serde(skip)]
    _ports: Ports,
}

impl Chain {
    /// Starts a chain, deploys the contract and starts a relay. It writes `chain.json` and `relay.key`.
    pub async fn start(mesh: &Mesh) -> Result<Self> {
        let (program, ports) = (std::env::current_exe()?, Ports::claim()?);
        let (address, key) = (ports.chain(), mesh.network.folder.join("relay.key"));
        let mut anvil = Command::new("anvil");
        anvil.args(["--port", &address.port().to_string()]);
        // Otherwise it leaves the state of every old block in the user's home folder.
        anvil.args(["--prune-history", "256"]);
        let mut anvil = (mesh.run_beside("anvil", &mut anvil))
            .context("a chain needs Foundry's `anvil` on the path")?;
        while TcpStream::connect(address).await.is_err() {
            let is_running = anvil.ended().is_none();
            ensure!(is_running, "anvil has ended: {}", mesh.last_words("anvil"));
            sleep(POLL).await;
        }

        write_secret(&key, &FUNDED_KEY.parse::<Hash>()?.0)?;
        let rpc = format!("http://{address}");
        let relay = |name, arguments: &[&str]| {
            let mut command = Command::new(&program);
            command.arg("relay");
            command.arg("--mesh").arg(mesh.network.directory_file());
            command.arg("--key").arg(&key).args(["--rpc", &rpc]);
            mesh.run_beside(name, command.args(arguments).env_remove("TIDEMARK_NETWORK"))
        };
        let mut deploying = relay("deploy", &["--deploy", "--log", "off"])?;
        while deploying.ended().is_none() {
            sleep(POLL).await;
        }
        let printed = mesh.last_words("deploy");
        let is_deployed = deploying.ended().is_some_and(|it| it.success());
        ensure!(is_deployed, "can't deploy the contract: {printed}");
        let chain = Self {
            _ports: ports,
            _processes: [relay("relay", &["--contract", &printed])?, anvil],
            contract: printed,
            rpc,
        };
        let file = mesh.network.folder.join("chain.json");
        fs::write(file, serde_json::to_string_pretty(&chain)? + "\n")?;
        Ok(chain)
    }
}
