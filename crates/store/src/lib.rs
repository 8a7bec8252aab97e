//! Crash-safe storage for a validator and for the anchor log. It stores plain bytes, and knows
//! nothing of the protocol.
//!
//! - A [`Folder`] is a locked directory, labelled with its owner. The other stores live in one.
//! - A [`Wal`] (write-ahead log) holds records that are needed only for a while.
//! - An [`Archive`] holds numbered records that are kept for good.
//! - A [`Continued`] archive goes on in a new file if its end cannot be read.
//! - [`Volumes`] joins several archives into one that can be filled out of order, and can delete
//!   its oldest records.
//! - A [`Stamp`] tells a folder from a copy of it, and from an earlier state of it.
//!
//! All records on disk are made of checksummed [`frame`]s.
//!
//! A crash may lose all or part of an append that failed or had not returned. Any part of it that
//! the next run finds is written and synced again before it is used. If the disk itself loses or
//! changes bytes, a store never returns wrong data: it keeps a prefix of what was written, or
//! reports the damaged record. A store cannot tell that its last records are missing. A validator
//! learns that from its peers.

mod archive;
mod continued;
mod error;
mod file;
mod folder;
pub mod frame;
mod sectors;
mod stamp;
mod volumes;
mod wal;

pub use archive::Archive;
pub use continued::Continued;
pub use error::{Error, Result, failed};
pub use file::{File, set_aside};
pub use folder::{Folder, Label};
pub use sectors::BadSectors;
pub use stamp::{Birth, BirthRecord, Provenance, Stamp};
pub use volumes::Volumes;
pub use wal::Wal;
