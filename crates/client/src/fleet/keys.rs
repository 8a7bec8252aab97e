//! Reads the folder of keys that `tidemark keygen --count` makes.

use std::collections::BTreeMap;
use std::path::Path;

use tidemark_types::SecretKey;
use tidemark_types::files::{FileError, read_key};

use crate::Error;

/// The usual name of a fleet's store, in the folder of its keys.
pub const STORE_NAME: &str = "votes.redb";

/// The keys in a folder's `.key` files, by their names without that ending.
pub fn read_keys(folder: &Path) -> Result<BTreeMap<String, SecretKey>, Error> {
    let unreadable = |why| FileError::Read(folder.into(), why);
    let mut keys = BTreeMap::new();
    for entry in std::fs::read_dir(folder).map_err(unreadable)? {
        let entry = entry.map_err(unreadable)?;
        // Some systems put a hidden file beside each that they copy.
        if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".key")
            && !name.starts_with('.')
        {
            keys.insert(name.into(), read_key(&entry.path())?);
        }
    }
    match keys.is_empty() {
        true => Err(Error::File {
            path: folder.into(),
            reason: "it has no .key files: `tidemark keygen --count` makes some".into(),
        }),
        false => Ok(keys),
    }
}
