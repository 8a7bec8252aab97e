//! Submits one hash, and waits to hear what became of it. With a devnet running:
//!
//! ```sh
//! cargo run -p tidemark-client --example snapshotter devnet/mesh.json devnet/submitter-0.key
//! ```

use std::error::Error;
use std::path::Path;

use tidemark_client::{Client, Directory};
use tidemark_types::files::read_key;
use tidemark_types::{Fate, Hash, ProjectId};

/// Submits the hash of some content for project 0, and returns its fate.
pub async fn snapshot(mesh: &Path, key: &Path, content: &[u8]) -> Result<Fate, Box<dyn Error>> {
    let client = Client::open(&Directory::load(mesh)?)?;
    let submitter = client.submitter(read_key(key)?).await?;

    let submission = submitter.sign(ProjectId(0), client.current_epoch(), Hash::of(content));
    let receipt = submitter.submit(&[submission]).await.remove(0)?;
    println!(
        "Saved, and promised a place by the batch of epoch {}.",
        receipt.deadline()
    );

    // This waits for the epoch to end, and checks the validator's proof.
    Ok(submitter.outcomes(&[submission.claim]).await?.remove(0))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, mesh, key] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give the paths of a mesh.json and of a submitter's key".into());
    };
    println!(
        "Its fate: {:?}",
        snapshot(mesh.as_ref(), key.as_ref(), b"my snapshot").await?
    );
    Ok(())
}
