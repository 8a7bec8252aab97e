//! Submits one hash, and waits to hear what became of it. With a devnet running:
//!
//! ```sh
//! cargo run -p tidemark-client --example snapshotter devnet/mesh.json devnet/submitter-0.key
//! ```

use std::error::Error;
use std::path::Path;
use std::time::SystemTime;

use tidemark_client::{Client, Directory};
use tidemark_types::files::read_key;
use tidemark_types::{Fate, Hash, ProjectId};

/// Submits the hash of a block's snapshot for project 0, and returns its fate.
pub async fn snapshot(
    mesh: &Path,
    key: &Path,
    block_time: SystemTime,
    content: &[u8],
) -> Result<Fate, Box<dyn Error>> {
    let client = Client::open(&Directory::load(mesh)?)?.with_shared_record();
    let submitter = client.submitter(read_key(key)?).await?;

    // The epoch comes from the block, so that a slow snapshotter votes in the same one as a fast one.
    let epoch = client.epoch_at(block_time)?;
    let submission = submitter.sign(ProjectId(0), epoch, Hash::of(content))?;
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
    // A real snapshotter has this from its block: `UNIX_EPOCH + Duration::from_secs(timestamp)`.
    let block_time = SystemTime::now();
    println!(
        "Its fate: {:?}",
        snapshot(mesh.as_ref(), key.as_ref(), block_time, b"my snapshot").await?
    );
    Ok(())
}
