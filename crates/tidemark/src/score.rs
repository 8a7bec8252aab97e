//! `tidemark score`: counts what became of many keys' votes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tidemark_client::{printable, read_keys};
use tidemark_types::files::read_key;
use tidemark_types::{Epoch, PublicKey};

use crate::keys::read_list;
use crate::mesh::MeshArgs;
use crate::output::OutputArgs;

/// The time between two lines of progress.
const PROGRESS: Duration = Duration::from_secs(2);

/// Count how many of each key's votes were backed, outvoted or late, and the epochs that it missed
///
/// A key and its replacement are one submitter, and share one line.
///
/// It reads and verifies every batch of those epochs, and the few after them that list their late
/// votes, which it waits for if need be. It exits with 1 if a key is not registered, and with 3 in
/// an outage.
#[derive(clap::Args)]
pub struct ScoreCommand {
    /// A .key file, a folder of them, or a file with a public key on each line.
    keys: PathBuf,
    /// How long a time to count, such as 1day.
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    last: Duration,
    /// The first epoch, in place of --last.
    #[arg(long, value_name = "EPOCH", conflicts_with = "last")]
    from: Option<Epoch>,
    /// The last epoch [default: the latest that can get no more late votes].
    #[arg(long, value_name = "EPOCH")]
    to: Option<Epoch>,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl ScoreCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let (names, keys): (Vec<_>, Vec<_>) = self.named_keys()?.into_iter().unzip();
        ensure!(!keys.is_empty(), "{} has no keys", self.keys.display());
        let client = self.mesh.open().await?;
        let settled = client.last_settled_epoch();
        let to = (self.to).unwrap_or(settled.max(self.from.unwrap_or_default()));
        let count = (self.last.as_millis()).div_ceil(client.genesis().charter().epoch_ms.into());
        let from = (self.from).unwrap_or(to.next().minus(count.try_into().unwrap_or(u32::MAX)));

        let mut told_at = Instant::now();
        let progress = |read, total| {
            if told_at.elapsed() >= PROGRESS {
                eprintln!("Read {read} of {total} batches.");
                told_at = Instant::now();
            }
        };
        let scores = client.scores(&keys, from..=to, progress).await?;
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (place, (name, score)) in names.iter().zip(&scores).enumerate() {
            let first = score.and_then(|it| it.counted_with).unwrap_or(place);
            rows.entry(first).or_default().push(name.as_str());
        }
        for (place, names) in rows {
            let score = scores[place];
            let submitter = match score {
                Some(_) => Some(client.submitter_number(&keys[place]).await?),
                None => None,
            };
            let words = score.map_or("not in the registry".into(), |it| {
                let withheld = match it.withheld {
                    0 => String::new(),
                    count => format!(" ({count} of them withheld)"),
                };
                format!(
                    "{} backed, {} outvoted, {} with no consensus{withheld}, {} in conflict, {} late; missed {} of epochs {from} to {to}",
                    it.backed, it.outvoted, it.no_consensus, it.conflict, it.late, it.missed
                )
            });
            let value = json!({
                "key": names[0], "keys": names, "submitter": submitter,
                "from": from, "to": to, "score": score,
            });
            let names = Vec::from_iter(names.into_iter().map(printable)).join(" and ");
            self.output.show(&value, format!("{names}: {words}"))?;
        }
        Ok(u8::from(scores.contains(&None)).into())
    }

    fn named_keys(&self) -> Result<Vec<(String, PublicKey)>> {
        if self.keys.is_dir() {
            let keys = read_keys(&self.keys)?.into_iter();
            let mut keys = Vec::from_iter(keys.map(|(name, key)| (name, key.public())));
            // This puts 2 before 10.
            keys.sort_by_key(|it| it.0.len());
            return Ok(keys);
        }
        let keys = match self.keys.extension().is_some_and(|it| it == "key") {
            true => vec![read_key(&self.keys)?.public()],
            false => read_list(&self.keys)?,
        };
        Ok(keys.into_iter().map(|it| (it.marked(), it)).collect())
    }
}
