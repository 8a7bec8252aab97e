//! `tidemark keygen`, and the rule for the public keys that people hand to other commands.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::json;
use tidemark_types::files::{
    HandedKey, is_written, make_durable, make_folder, read_key, read_text, write_key,
};
use tidemark_types::{PublicKey, Registrar, SecretKey};

use crate::output::OutputArgs;

/// Make a secret key for a validator, a submitter or the registrar, and print its public key.
#[derive(clap::Args)]
pub struct Keygen {
    /// The file to write the secret key to. An existing file is never replaced.
    file: PathBuf,
    /// Make no key: print the public key of the one that is in the file.
    #[arg(long)]
    show: bool,
    /// Take FILE as a folder, fill it up to this many keys, named 0.key, 1.key and so on, and print
    /// all their public keys. `tidemark submit --keys` votes with such a folder.
    #[arg(long, value_name = "N", conflicts_with = "show", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    count: Option<u32>,
    #[command(flatten)]
    output: OutputArgs,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
        let Some(count) = self.count else {
            return self.one(&self.file, !self.show);
        };
        make_folder(&self.file)
            .with_context(|| format!("cannot make the folder {}", self.file.display()))?;
        (0..count).try_for_each(|name| {
            let file = self.file.join(format!("{name}.key"));
            self.one(&file, !is_written(&file))
        })
    }

    fn one(&self, file: &Path, is_new: bool) -> Result<()> {
        if is_new {
            write_key(file, &SecretKey::generate(&mut rand::rng()))?;
        } else {
            make_durable(file)?;
        }
        let key = read_key(file)?.public();
        self.output
            .show(&json!({ "key": key.marked(), "hex": key }), key.marked())
    }
}

/// Reads a file with one public key on each line.
pub fn read_list(path: &Path) -> Result<Vec<PublicKey>> {
    let checked = |text: &str| anyhow::Ok(text.trim().parse::<HandedKey>()?.checked()?);
    let key = |(line, text): (u32, &str)| {
        checked(text).with_context(|| format!("cannot use line {line} of {}", path.display()))
    };
    (1..)
        .zip(read_text(path)?.trim_end().lines())
        .map(key)
        .collect()
}

/// The options that name a registrar.
#[derive(clap::Args)]
pub struct RegistrarArgs {
    /// The public key of the registrar, who may add and change submitters and projects. Give it once
    /// for each key of a registrar that has several. With no registrar, the registry is fixed.
    #[arg(long, value_name = "KEY")]
    registrar: Vec<HandedKey>,
    /// How many of the registrar's keys must sign each change. It is required with several keys.
    #[arg(long, value_name = "N", requires = "registrar")]
    registrar_threshold: Option<u32>,
}

impl RegistrarArgs {
    /// The registrar, if one was given. An error prints no key.
    pub fn checked(&self) -> Result<Option<Registrar>> {
        let threshold = match (self.registrar.len(), self.registrar_threshold) {
            (0, _) => return Ok(None),
            (_, Some(threshold)) => threshold,
            (1, None) => 1,
            (count, None) => bail!(
                "say how many of the registrar's {count} keys must sign, with --registrar-threshold"
            ),
        };
        let keys = self.registrar.iter().map(|it| it.checked());
        let registrar = || anyhow::Ok(Registrar::new(threshold, keys.collect::<Result<_, _>>()?)?);
        registrar().map(Some).context("cannot use --registrar")
    }
}
