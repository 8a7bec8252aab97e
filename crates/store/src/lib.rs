//! The files of a validator and of the anchor log. They hold bytes and know nothing of the protocol.
//!
//! A [`Folder`] is locked and says whose it is. In it, a [`Wal`] holds what is needed for a
//! while, and an [`Archive`] what is kept for good. Both are made of checksummed [`frame`]s. [`Volumes`]
//! joins several archives into one that can be filled out of order, and can let its oldest records go.
//!
//! What may be lost: an append that failed or had not returned, in whole or in part. Whatever of it
//! the next run finds is written and synced again before it is used. If the disk itself
//! loses or changes bytes, what remains is a prefix of what was written, never something else.
//! Neither store can tell that its end is missing: that is for peers to say.

mod archive;
mod error;
mod file;
mod folder;
pub mod frame;
mod volumes;
mod wal;

pub use archive::Archive;
pub use error::{Error, Result};
pub use folder::{Folder, Label};
pub use volumes::Volumes;
pub use wal::Wal;
