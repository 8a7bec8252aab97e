//! Submits to a Tidemark mesh with failover, and reads from it trusting no server.
//!
//! Whatever a [`Client`] returns has been verified against the genesis. A server that is down,
//! hangs or lies costs time, and the client goes on to another.
//!
//! ```no_run
//! # use tidemark_client::{Client, Directory};
//! # use tidemark_types::{Hash, SecretKey};
//! # async fn snapshot(key: SecretKey) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::open(&Directory::load("mesh.json".as_ref())?)?;
//! let submitter = client.submitter(key).await?;
//! let project = client.project("eth-usdc").await?;
//! let epoch = client.current_epoch();
//! let submission = submitter.sign(project, epoch, Hash::of(b"my snapshot"));
//! let receipt = submitter.submit(&[submission]).await.remove(0)?;
//!
//! client.follow(receipt.deadline()).next().await?;
//! println!("{:?}", client.check_promise(&receipt).await?);
//! # Ok(()) }
//! ```

mod client;
mod connection;
mod directory;
mod error;
mod experience;
mod failover;
mod follow;
mod item;
mod outcomes;
mod promise;
mod read;
mod registrar;
mod registry;
mod roster;
mod server;
mod submit;
mod submitter;

pub use client::{Client, Options, unix_ms};
pub use directory::Directory;
pub use error::{Error, Failure};
pub use experience::Suspects;
pub use follow::Follower;
pub use promise::Verdict;
pub use registrar::{OrderError, plan_changes};
pub use roster::Roster;
pub use server::{BatchStream, Server};
pub use submitter::Submitter;
