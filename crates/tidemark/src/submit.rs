use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tidemark_types::files::read_key;
use tidemark_types::{Epoch, Hash, ProjectId};

use crate::mesh::Mesh;
use crate::output::{Output, read, write_json};
use crate::verify;

/// Sign a content hash, and get a receipt for it from any validator.
#[derive(clap::Args)]
pub struct Submit {
    /// The submitter's secret key.
    #[arg(long, env = "TIDEMARK_SUBMITTER_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The project that was snapshotted.
    #[arg(long, value_name = "N")]
    project: ProjectId,
    #[command(flatten)]
    content: Content,
    /// The epoch of the snapshot [default: the one in progress].
    #[arg(long, value_name = "N")]
    epoch: Option<Epoch>,
    /// Keep the receipt in this file, for `tidemark verify`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Then wait for the anchored batch, and say what became of the submission.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    mesh: Mesh,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Content {
    /// The content's SHA-256, as hex or as a raw CID.
    #[arg(long)]
    hash: Option<Hash>,
    /// The content itself, to be hashed.
    #[arg(long)]
    file: Option<PathBuf>,
}

impl Submit {
    pub async fn run(self) -> Result<ExitCode> {
        let hash = match self.content.file {
            Some(file) => Hash::of(&read(&file)?),
            None => self.content.hash.expect("the group requires one of the two"),
        };
        let client = self.mesh.client()?;
        let submitter = client.submitter(read_key(&self.key)?)?;
        let epoch = self.epoch.unwrap_or(client.current_epoch());
        let submission = submitter.sign(self.project, epoch, hash);
        let receipt = submitter.submit(&[submission]).await.remove(0)?;

        // Printed first, so that a file that cannot be written does not lose it.
        self.output.show(&receipt, verify::promise(&receipt))?;
        if let Some(out) = &self.out {
            write_json(out, &receipt)?;
        }
        if self.wait {
            verify::judge(&client, &receipt, true, &self.output).await
        } else {
            Ok(ExitCode::SUCCESS)
        }
    }
}
