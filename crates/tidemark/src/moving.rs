//! `tidemark move`: lets a copy of a validator's folders take the original's place.

use anyhow::Result;
use serde_json::json;
use tidemark_node::Move;

use crate::config::ValidatorFlags;
use crate::output::OutputArgs;

/// Move a validator to another disk or machine. Without this, a copy counts as a lost disk.
///
/// Stop the validator, and copy its key folder and its data folder. Then run this beside the copy. It
/// prints the command to run beside the original, which prints the last one.
#[derive(clap::Args)]
pub struct MoveCommand {
    /// Beside the original: check the copy that gave this ticket, and seal the original for good.
    #[arg(long, value_name = "TICKET", conflicts_with = "take_over")]
    seal: Option<String>,
    /// Beside the copy: take the original's place, with the grant that it gave.
    #[arg(long, value_name = "GRANT")]
    take_over: Option<String>,
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    output: OutputArgs,
}

impl MoveCommand {
    pub fn run(self) -> Result<()> {
        let folders = Move::open(&self.flags.resolve()?)?;
        let (json, text) = if let Some(ticket) = self.seal {
            let grant = folders.seal(&ticket)?;
            let text = format!(
                "The original is sealed, and will not start again. Beside the copy, run: \
                 tidemark move --take-over {grant}"
            );
            (json!({ "grant": grant }), text)
        } else if let Some(grant) = self.take_over {
            folders.take_over(&grant)?;
            let text = "This copy has taken the original's place. Next: tidemark validator";
            (json!({ "moved": true }), text.into())
        } else {
            let ticket = folders.ticket()?;
            let text = format!(
                "Don't start this copy yet. Beside the original, run: tidemark move --seal {ticket}"
            );
            (json!({ "ticket": ticket }), text)
        };
        self.output.show(&json, text)
    }
}
