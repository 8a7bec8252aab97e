//! Prints a project's last hash that had enough backers. With a devnet running:
//!
//! ```sh
//! cargo run -p tidemark-client --example reader devnet/mesh.json project-0 3
//! ```

use std::error::Error;

use tidemark_client::{Client, Directory};
use tidemark_types::Epoch;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, mesh, project, backers] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err(
            "give the path of a mesh.json, a project, and how many backers you need".into(),
        );
    };
    let client = Client::open(&Directory::load(mesh.as_ref())?)?;
    let project = client.existing_project(project).await?;
    let projects = client.projects().await?;
    println!("{} may vote", projects[project.0 as usize].voters);

    let last = client
        .last_agreed(project, backers.parse()?, Epoch(0))
        .await?;
    if !last.confirmed {
        return Err("a server may have hidden a later hash".into());
    }
    if let Some(later) = &last.withheld {
        eprintln!(
            "the hash of epoch {} was withheld",
            later.batch.header.epoch
        );
    }
    let agreed = last.agreed.ok_or("no hash has had so many backers")?;
    let hash = agreed.result.hash.expect("an agreed result has one");
    println!("epoch {} {hash}", agreed.batch.header.epoch);
    Ok(())
}
