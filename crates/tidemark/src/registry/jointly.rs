//! `tidemark registry draft`, `review`, `sign` and `submit`, with which the holders of a
//! registrar's keys change the registry together.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tidemark_client::{Client, plan_changes, unix_ms};
use tidemark_types::files::{read_key, read_text};
use tidemark_types::{Change, RegistryChange};

use super::describe::ORDERS;
use super::draft::Draft;
use crate::ceremony_files::write_json_whole;
use crate::mesh::{MeshArgs, await_settling};
use crate::output::{OutputArgs, create_json};

/// Write the changes that a file of orders lists as a draft, for the registrar's keys to sign.
#[derive(clap::Args)]
#[command(after_help = ORDERS)]
pub struct DraftCommand {
    /// The file of orders.
    orders: PathBuf,
    /// The file to write. An existing file is never replaced.
    file: PathBuf,
    /// How long the draft stays valid. A signature on it cannot be withdrawn before then.
    #[arg(long, value_name = "TIME", default_value = "1day", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

/// Add the signature of one of the registrar's keys to a draft, and show what was signed.
#[derive(clap::Args)]
pub struct Sign {
    /// The draft's file. The signature is added to it.
    file: PathBuf,
    /// Your secret key.
    #[arg(
        long,
        env = "TIDEMARK_REGISTRAR_KEY",
        hide_env_values = true,
        value_name = "FILE"
    )]
    key: PathBuf,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

#[derive(clap::Args)]
pub struct Copies {
    /// The draft's file. If separate copies were signed, name them all to merge their signatures.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl DraftCommand {
    pub async fn run(self) -> Result<()> {
        let orders = read_text(&self.orders)?;
        let client = self.mesh.light_client().await?;
        let present = client.current_membership().await?;
        let mut changes = plan_changes(present.registry(), &orders)
            .with_context(|| format!("cannot use {}", self.orders.display()))?;
        let mut advice = format!(
            "Send {0} to the keys' holders. Each runs `tidemark registry review {0}`, and then: \
             tidemark registry sign {0} --key FILE",
            self.file.display()
        );
        if changes.is_empty() {
            changes.push(RegistryChange::default());
            advice += "\nThe registry already says all of that. So this draft only uses up its \
                       number, which cancels any other draft that has been signed.";
        }
        let lifetime_ms = self.expires_in.as_millis().try_into().unwrap_or(u64::MAX);
        let expires = present.epoch_at(unix_ms().saturating_add(lifetime_ms));
        let (mut membership, mut amendments) = (present.clone(), Vec::new());
        for change in changes {
            let amendment = membership.draft(Change::Registry(change), expires);
            membership = membership.apply(&amendment)?;
            amendments.push(amendment.sign(&present, []));
        }
        let draft = Draft::new(amendments, &present, &client).await?;
        create_json(&self.file, &draft.contents())?;
        show(&self.output, &draft, &advice)
    }
}

impl Sign {
    pub async fn run(self) -> Result<()> {
        let (key, client) = (read_key(&self.key)?, self.mesh.light_client().await?);
        let present = client.current_membership().await?;
        let mut draft = Draft::open(&self.file, &present, &client).await?;
        draft.sign(&present, &key).context("not signed")?;
        // The file may be the only copy of the others' signatures.
        write_json_whole(&self.file.canonicalize()?, &draft.contents())?;
        let advice = format!("Your signature is now in {}.", self.file.display());
        show(&self.output, &draft, &advice)
    }
}

impl Copies {
    pub async fn review(self) -> Result<ExitCode> {
        let draft = self.merged(&self.mesh.light_client().await?).await?;
        show(&self.output, &draft, "")?;
        Ok(ExitCode::from(u8::from(draft.lacking() > 0)))
    }

    pub async fn submit(self) -> Result<()> {
        let client = self.mesh.light_client().await?;
        let draft = self.merged(&client).await?;
        if let (Some(last), []) = (&draft.last_applied, &draft.amendments[..]) {
            await_settling(&client, &last.amendment).await?;
            return self.output.show(&json!(null), draft);
        }
        draft.check_signed().context("nothing was sent")?;
        for part in &draft.amendments {
            let (number, epoch) = (part.number, client.amend(&part.signed).await?);
            await_settling(&client, &part.signed.amendment).await?;
            let value = json!({ "number": number, "hash": part.hash, "in_force": epoch });
            let summary = &part.summary;
            let text = format!("Amendment {number} {summary}. It is in force from epoch {epoch}.");
            self.output.show(&value, text)?;
        }
        Ok(())
    }

    async fn merged(&self, client: &Client) -> Result<Draft> {
        let present = client.current_membership().await?;
        let mut draft = Draft::open(&self.files[0], &present, client).await?;
        for file in &self.files[1..] {
            let merged = draft.merge(Draft::open(file, &present, client).await?);
            merged.with_context(|| format!("cannot use {}", file.display()))?;
        }
        Ok(draft)
    }
}

fn show(output: &OutputArgs, draft: &Draft, advice: &str) -> Result<()> {
    let mut value = serde_json::to_value(draft)?;
    value["signed_by"] = json!(draft.signers());
    value["signatures_needed"] = draft.lacking().into();
    output.show(&value, format!("{draft}\n{advice}").trim_end())
}
