//! What the commands that talk to a mesh have in common.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidemark_client::{Client, Directory};

#[derive(clap::Args)]
pub struct Mesh {
    /// The file that names the genesis, the validators' URLs and the anchor log's.
    #[arg(long, env = "TIDEMARK_MESH", value_name = "FILE", default_value = "mesh.json")]
    mesh: PathBuf,
}

impl Mesh {
    pub fn client(&self) -> Result<Client> {
        ensure!(
            self.mesh.exists(),
            "there is no {}: name a mesh with --mesh or TIDEMARK_MESH, such as devnet/mesh.json",
            self.mesh.display()
        );
        Ok(Client::open(&Directory::load(&self.mesh)?)?)
    }
}

pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A name lookup for a server that was not needed after all cannot be interrupted.
    runtime.shutdown_background();
    outcome
}
