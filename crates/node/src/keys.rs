//! The *key folder* holds a validator's key and its shares of coins. Operators add shares to it
//! while the validator runs, so the validator keeps reading it, and says what it has found.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tidemark_protocol::ShellInput;
use tidemark_types::files::{FileError, folder_of, read_secret};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use crate::{Config, Handle};

const POLL: Duration = Duration::from_secs(1);

/// The shares in the key folder, by file, and a sentence for each thing that is wrong there.
#[derive(Default, PartialEq)]
pub struct Survey {
    pub shares: BTreeMap<PathBuf, Vec<u8>>,
    faults: Vec<String>,
}

impl Survey {
    /// Reads `coin_share`, and every `*.share` beside it.
    pub fn of(config: &Config) -> Self {
        let (folder, mut survey) = (folder_of(&config.coin_share), Self::default());
        let files = fs::read_dir(folder).and_then(|it| it.map(|it| Ok(it?.path())).collect());
        let files: Vec<_> = files.unwrap_or_else(|why| {
            survey
                .faults
                .push(FileError::Read(folder.into(), why).to_string());
            Vec::new()
        });
        let is_share = |file: &PathBuf| {
            file.extension().is_some_and(|it| it == "share")
                || file.file_name() == config.coin_share.file_name()
        };
        for file in files.into_iter().filter(is_share) {
            match read_secret(&file) {
                Ok(share) => _ = survey.shares.insert(file, share),
                Err(why) => survey.faults.push(why.to_string()),
            }
        }
        survey
    }

    /// Gives the shares to the protocol and their fingerprints to the status, and logs the faults.
    fn publish(&self, Handle { inbox, report, .. }: &Handle) {
        let (mut fingerprints, mut faults) = (Vec::new(), self.faults.clone());
        for (file, share) in &self.shares {
            match tidemark_ceremony::fingerprint(share) {
                Some(fingerprint) => fingerprints.push(fingerprint),
                None => faults.push(FileError::NotSecret(file.clone()).to_string()),
            }
        }
        faults
            .iter()
            .for_each(|it| warn!("in the key folder: {it}"));
        report.metrics.key_folder_faults.set(faults.len() as i64);
        inbox.news(ShellInput::Shares(self.shares.values().cloned().collect()));
        report.holds_shares(fingerprints);
    }
}

/// Publishes the key folder's contents whenever they change.
pub async fn watch(config: Config, handle: Handle) {
    let mut known = Survey::default();
    loop {
        let config = config.clone();
        if let Ok(found) = spawn_blocking(move || Survey::of(&config)).await
            && found != known
        {
            found.publish(&handle);
            known = found;
        }
        sleep(POLL).await;
    }
}
