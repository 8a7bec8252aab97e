//! The `--mesh` and `--network` options, shared by every command that talks to a running network.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tidemark_client::{Client, Directory};
use tidemark_types::{Amendment, Edition, Hash};

#[derive(clap::Args)]
pub struct MeshArgs {
    /// Where to find the network: a file with its servers' URLs, or one validator's URL together
    /// with --network.
    #[arg(
        long,
        env = "TIDEMARK_MESH",
        hide_env_values = true,
        value_name = "FILE|URL",
        default_value = "mesh.json"
    )]
    mesh: PathBuf,
    /// The hash of the network's summary or genesis, as `tidemark genesis` prints it.
    #[arg(long, env = "TIDEMARK_NETWORK", value_name = "HASH")]
    network: Option<Hash>,
}

impl MeshArgs {
    /// Opens a client, and has it learn the present committee if any server answers.
    pub async fn client(&self) -> Result<Client> {
        let client = self.open().await?;
        client.refresh().await;
        Ok(client)
    }

    /// The same for a command that needs the genesis's registry.
    pub async fn whole_client(&self) -> Result<Client> {
        let client = self.client().await?;
        ensure!(
            client.genesis().is_whole(),
            "this needs the whole genesis, and not its summary: name that file in mesh.json, or \
             give a URL with --network {}",
            client.genesis().hash()
        );
        Ok(client)
    }

    /// The same for a command that learns of new eras from the
    /// replies to its requests. It spares the validators, as long as the anchor log answers.
    pub async fn light_client(&self) -> Result<Client> {
        let client = self.open().await?;
        client.find_committee().await;
        Ok(client)
    }

    /// Opens a client that knows only the genesis, or what the validator at its URL told it.
    pub async fn open(&self) -> Result<Client> {
        if let Some(url) = self.url() {
            let advice = "a URL proves nothing by itself: add --network, with the summary's or the genesis's hash";
            return Ok(Client::connect(url, self.network.context(advice)?).await?);
        }
        ensure!(
            self.mesh.exists(),
            "there is no {}: name a mesh with --mesh or TIDEMARK_MESH, such as devnet/mesh.json",
            self.mesh.display()
        );
        let client = Client::open(&Directory::load(&self.mesh)?)?;
        let (genesis, mesh) = (client.genesis(), self.mesh.display());
        match self.network.filter(|it| !genesis.is_proved_by(*it)) {
            None => Ok(client),
            Some(hash) if hash == genesis.hash() => bail!(
                "{mesh} names a summary, which the genesis's hash cannot prove: give --network the \
                 summary's hash, which begins with eight zeros"
            ),
            Some(_) => bail!("{mesh} is for another network"),
        }
    }

    /// The hash of the network, if one server's URL is all that we know of where it is.
    pub fn network_behind_url(&self) -> Option<Hash> {
        self.url().and(self.network)
    }

    /// The one server's URL, if `--mesh` is no file. It may hold a password.
    pub fn url(&self) -> Option<&str> {
        // One that lacks its scheme must not be printed as a missing file, with its password.
        let has_login =
            |mesh: &str| mesh.contains(':') && mesh.contains('@') && !self.mesh.exists();
        self.mesh
            .to_str()
            .filter(|mesh| mesh.contains("://") || has_login(mesh))
    }
}

pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(command);
    // Do not wait for the runtime's threads. One may be blocked in a DNS lookup, which cannot be
    // cancelled, for a server that we no longer need.
    runtime.shutdown_background();
    outcome
}

/// Waits until no rescue can undo an amendment that a batch has applied: that batch is anchored, or has a
/// successor, whose signers all hold it. Like the wait for the batch, this lasts through any outage.
pub async fn await_settling(client: &Client, applied: &Amendment) -> Result<()> {
    let (kind, number, hash) = (applied.kind(), applied.number, applied.hash());
    let last_rescue = || client.eras().last_restart().map(|it| it.era);
    let (before, mut is_first) = (last_rescue(), true);
    loop {
        let is_settled = client.has_anchored(kind, Edition { number, hash }).await
            || client.has_built_on(kind, number).await;
        ensure!(
            last_rescue() == before,
            "a rescue may have undone amendment {number}: repeat this command"
        );
        if is_settled {
            return Ok(());
        }
        if std::mem::take(&mut is_first) {
            eprintln!(
                "The anchor log does not show amendment {number}, so a rescue could still undo it. \
                 Waiting for the log, or for the next batch."
            );
        }
        tokio::time::sleep(SETTLING_POLL).await;
    }
}

const SETTLING_POLL: std::time::Duration = std::time::Duration::from_millis(250);
