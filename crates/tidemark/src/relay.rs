//! `tidemark relay`, which deploys the contract and posts batches to it.

use std::fs;
use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidemark_relay::{Address, B256, Bytes, Chain, Choice, Creation, Origin};

use crate::mesh::MeshArgs;
use crate::serve::Logs;

/// Post a network's batches to its contract on an Ethereum chain, until SIGTERM or Ctrl-C.
///
/// A relay needs nobody's permission, and stores nothing.
#[derive(clap::Args)]
pub struct RelayCommand {
    #[command(flatten)]
    mesh: MeshArgs,
    /// The chain's JSON-RPC endpoint. If its URL holds a secret, use the variable, which other users
    /// cannot see.
    #[arg(long, env = "TIDEMARK_RPC", hide_env_values = true, value_name = "URL")]
    rpc: String,
    /// The file with the secret key of the account that pays, in hex.
    #[arg(long, value_name = "FILE", default_value = "relay.key")]
    key: PathBuf,
    /// The contract's address.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "deploy")]
    contract: Option<Address>,
    /// The number of the block that created the contract, whose creation the relay checks. Without
    /// this it looks for that block, which needs an endpoint that still has its state.
    #[arg(long, value_name = "BLOCK", conflicts_with_all = ["deploy", "factory"])]
    created_in: Option<u64>,
    /// The contract that created yours by CREATE2, if one did.
    #[arg(
        long,
        value_name = "ADDRESS",
        conflicts_with = "deploy",
        requires = "salt"
    )]
    factory: Option<Address>,
    /// The salt that it gave to CREATE2.
    #[arg(long, value_name = "HEX", requires = "factory")]
    salt: Option<B256>,
    /// A file with the bytecode that you compiled, in hex and without the constructor's arguments, if
    /// you used other settings than ours.
    #[arg(long, value_name = "FILE", conflicts_with = "deploy")]
    bytecode: Option<PathBuf>,
    /// Only deploy a contract, and print its address.
    #[arg(long, conflicts_with = "contract")]
    deploy: bool,
    /// The most to pay for a unit of gas, in gwei.
    #[arg(long, value_name = "GWEI", default_value = "50", value_parser = wei)]
    max_fee: u128,
    /// Post whichever of this many latest batches the contract lacks.
    #[arg(long, value_name = "N", default_value = "300")]
    catch_up: NonZeroUsize,
    /// Post only the epochs that are multiples of this, and the handovers.
    #[arg(long, value_name = "N", default_value = "1")]
    every: NonZeroU64,
    /// Leave each batch to other relays for this many epochs.
    #[arg(long, value_name = "EPOCHS", default_value_t = 0)]
    delay: u64,
    /// Serve Prometheus metrics at this address, such as 127.0.0.1:7406.
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    logs: Logs,
}

fn wei(gwei: &str) -> Result<u128> {
    let wei = (gwei.parse::<f64>()? * 1e9).round();
    ensure!(
        (1.0..=1e18).contains(&wei),
        "it must be from one wei to one ether"
    );
    Ok(wei as u128)
}

fn read_bytecode(file: &Path) -> Result<Vec<u8>> {
    let read = || anyhow::Ok(fs::read_to_string(file)?.trim().parse::<Bytes>()?.into());
    read().with_context(|| format!("cannot read bytecode in hex from {}", file.display()))
}

impl RelayCommand {
    pub async fn run(self) -> Result<()> {
        self.logs.start();
        let bytecode = self.bytecode.as_deref().map(read_bytecode).transpose()?;
        let client = self.mesh.client().await?;
        let chain = Chain {
            rpc: self.rpc.trim().into(),
            key: self.key,
            max_fee: self.max_fee,
        };
        let Some(contract) = self.contract else {
            let contract = tidemark_relay::deploy(&client, &chain).await?;
            writeln!(stdout(), "{contract}")?;
            return Ok(());
        };
        let choice = Choice {
            catch_up: self.catch_up.get(),
            every: self.every,
            delay: self.delay,
        };
        let creation = match (self.factory.zip(self.salt), self.created_in) {
            (Some((factory, salt)), _) => Creation::ByFactory(factory, salt),
            (None, Some(block)) => Creation::InBlock(block),
            (None, None) => Creation::Somewhere,
        };
        let origin = &Origin { bytecode, creation };
        tokio::select! {
            Err(error) = tidemark_relay::run(&client, &chain, contract, origin, &choice, self.metrics_listen) => Err(error),
            () = tidemark_node::terminated() => Ok(()),
        }
    }
}
