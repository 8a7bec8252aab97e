//! Reads and writes `mesh.json`, the file that tells a client where a network's servers are.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};
use tidemark_types::api::{Addresses, Url};
use tidemark_types::{Committee, Genesis, Member, files};

use crate::Error;

/// The URL of a founder that `mesh.json` leaves out, with nobody in its place. A name with an empty label is
/// sent to no resolver.
const NOT_LISTED: &str = "http://not-in-mesh-json..invalid";

/// Where to find a mesh: the content of `mesh.json`. Only the genesis has to be trusted.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct Directory {
    /// The genesis file, or its summary. In `mesh.json`, a relative path starts from that file's folder.
    pub genesis: PathBuf,
    /// Each validator's base URL, in the order of the genesis.
    pub validators: Vec<String>,
    /// The anchor log's base URL.
    pub anchor: String,
    /// The URLs of validators that joined later, by name. Each replaces the one in the amendment that seated it.
    #[serde(skip)]
    pub newcomers: BTreeMap<String, String>,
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
        let mut newcomers = BTreeMap::new();
        let validators = match validators {
            Urls::InOrder(urls) => urls,
            Urls::ByName(urls) => {
                let founders = files::read_charter::<Founders>(&genesis)?.validators;
                newcomers.clone_from(&urls);
                newcomers.retain(|name, _| founders.iter().all(|it| it.name != *name));
                in_order(urls, &founders).map_err(|name| {
                    unusable(path, format!("it has no URL for the validator {name}"))
                })?
            }
        };
        Ok(Self {
            genesis,
            validators,
            anchor,
            newcomers,
        })
    }

    /// Writes a `mesh.json`, and syncs it.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let json = serde_json::to_string_pretty(self).map_err(|error| unusable(path, error))?;
        fs::write(path, json + "\n").map_err(|error| unusable(path, error))?;
        Ok(files::make_durable(path)?)
    }

    /// Reads the genesis, or its summary.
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

/// A URL for each founder, or the name of one that is missing.
///
/// Enough names for a committee may be those of a later one. Its newcomers then take the places of
/// the founders that are left out, since any reply of theirs brings the handovers.
fn in_order(mut urls: BTreeMap<String, String>, founders: &[Member]) -> Result<Vec<String>, &str> {
    let may_be_later = Committee::new(urls.len()).is_some();
    let given = Vec::from_iter(founders.iter().map(|it| (&it.name, urls.remove(&it.name))));
    let mut newcomers = urls.into_values();
    let url = |(name, given): (_, Option<String>)| match given {
        None if may_be_later => Ok(newcomers.next().unwrap_or(NOT_LISTED.into())),
        given => given.ok_or(String::as_str(name)),
    };
    given.into_iter().map(url).collect()
}

fn unusable(path: &Path, reason: impl ToString) -> Error {
    Error::File {
        path: path.to_owned(),
        reason: reason.to_string(),
    }
}
