//! Reads and writes `mesh.json`, the file that tells a client where a network's servers are.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};
use tidemark_types::api::{Addresses, Url};
use tidemark_types::{Committee, Genesis, Member, files};

use crate::Error;

/// The URL of a founder that `mesh.json` leaves out. A name with an empty label is sent to no resolver.
const NOT_LISTED: &str = "http://not-in-mesh-json..invalid";

/// Where to find a mesh: the content of `mesh.json`. Only the genesis has to be trusted.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct Directory {
    /// The genesis file. In `mesh.json`, a relative path starts from that file's folder.
    pub genesis: PathBuf,
    /// Each validator's base URL, in the order of the genesis.
    pub validators: Vec<String>,
    /// The anchor log's base URL.
    pub anchor: String,
}

/// The format of `mesh.json` on disk.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MeshFile {
    genesis: PathBuf,
    validators: Urls,
    anchor: String,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "`validators` must give a URL for each validator's name"
)]
enum Urls {
    ByName(BTreeMap<String, String>),
    InOrder(Vec<String>),
}

/// The part of a genesis that gives the order of the URLs.
#[derive(Deserialize)]
struct Founders {
    validators: Vec<Member>,
}

impl Directory {
    /// Reads a `mesh.json`, which gives the validators' URLs by name or in the order of the
    /// genesis. By name, it may leave out the founders that have left.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let json = files::read_json_text(path)?;
        let MeshFile {
            genesis,
            validators,
            anchor,
        } = serde_json::from_str(&json).map_err(|error| unusable(path, error))?;
        let genesis = path.with_file_name("").join(genesis);
        let validators = match validators {
            Urls::InOrder(urls) => urls,
            Urls::ByName(urls) => {
                let url = |Member { name, .. }: &Member| {
                    let missing =
                        || unusable(path, format!("it has no URL for the validator {name}"));
                    // A file with enough names for a committee may list a later one.
                    let has_left = Committee::new(urls.len()).map(|_| NOT_LISTED.into());
                    urls.get(name).cloned().or(has_left).ok_or_else(missing)
                };
                files::read_charter::<Founders>(&genesis)?
                    .validators
                    .iter()
                    .map(url)
                    .collect::<Result<_, _>>()?
            }
        };
        Ok(Self {
            genesis,
            validators,
            anchor,
        })
    }

    /// Writes a `mesh.json`, and syncs it.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let json = serde_json::to_string_pretty(self).map_err(|error| unusable(path, error))?;
        fs::write(path, json + "\n").map_err(|error| unusable(path, error))?;
        Ok(files::make_durable(path)?)
    }

    /// Reads the genesis.
    pub fn read_genesis(&self) -> Result<Genesis, Error> {
        Ok(files::read_trusted_genesis(&self.genesis)?)
    }
}

impl fmt::Debug for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let validators = Vec::from_iter(self.validators.iter().map(Url::from));
        f.debug_struct("Directory")
            .field("genesis", &self.genesis)
            .field("validators", &validators)
            .field("anchor", &Url::from(&self.anchor))
            .finish()
    }
}

impl From<Directory> for Addresses {
    fn from(
        Directory {
            validators, anchor, ..
        }: Directory,
    ) -> Self {
        Self { validators, anchor }
    }
}

fn unusable(path: &Path, reason: impl ToString) -> Error {
    Error::File {
        path: path.to_owned(),
        reason: reason.to_string(),
    }
}
