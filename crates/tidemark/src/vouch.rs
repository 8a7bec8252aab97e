//! `tidemark vouch`: the operator's word to a running anchor log.

use anyhow::Result;
use serde_json::json;
use tidemark_types::Hash;

use crate::config::AnchorFolder;
use crate::output::OutputArgs;

/// Tell the running anchor log that it has missed no change of committee and no rescue.
///
/// A log that has lost all its files takes nothing without this. One that has merely restarted, or was
/// started with --handovers, then takes batches although no quorum of validators is in reach. Never vouch
/// for a snapshot that was put back. Run this on the log's machine. It holds until the log stops.
#[derive(clap::Args)]
pub struct Vouch {
    /// The number of the log's present roll call, which it logs, and `tidemark status` shows.
    roll_call: Hash,
    #[command(flatten)]
    folder: AnchorFolder,
    #[command(flatten)]
    output: OutputArgs,
}

impl Vouch {
    pub fn run(self) -> Result<()> {
        tidemark_anchor::vouch(&self.folder.resolve()?.1.data_dir, self.roll_call)?;
        self.output.show(
            &json!({ "roll_call": self.roll_call }),
            "The anchor log has taken your word, for this start only.",
        )
    }
}
