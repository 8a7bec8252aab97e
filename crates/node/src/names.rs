//! Keeps in the data folder where hosts' names last led, so that a restart needs no name server.

use std::fs;
use std::path::Path;

use tidemark_client::names::{Found, NAMES};
use tidemark_types::files::write_whole;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use crate::timers::{BETWEEN_WARNINGS, FILE_POLL};

/// Recalls the names, and returns the task that saves each change. They can all be looked up again,
/// so a file that is missing or damaged counts as empty.
pub fn keep(folder: &Path) -> impl Future<Output = ()> + use<> {
    let file = folder.join("names.json");
    let bytes = fs::read(&file).unwrap_or_default();
    let mut saved: Found = serde_json::from_slice(&bytes).unwrap_or_default();
    for (host, addresses) in saved.clone().into_iter().chain(NAMES.found()) {
        NAMES.remember(host, addresses);
    }
    async move {
        loop {
            sleep(FILE_POLL).await;
            // Name servers shuffle their answers.
            let mut found = NAMES.found();
            found.values_mut().for_each(|it| it.sort());
            if found == saved {
                continue;
            }
            let (file, json) = (file.clone(), serde_json::json!(found).to_string());
            if let Ok(Err(error)) =
                spawn_blocking(move || write_whole(&file, json.as_bytes())).await
            {
                warn!("a restart will need the name servers: {error}");
                sleep(BETWEEN_WARNINGS).await;
            } else {
                saved = found;
            }
        }
    }
}
