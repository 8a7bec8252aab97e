//! `tidemark registry apply`: plans, signs and sends amendments, for a registrar that signs alone.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_client::{Client, Error, plan_changes};
use tidemark_types::api::RequestCode;
use tidemark_types::files::{make_folder, read_key, read_text, write_whole};
use tidemark_types::{
    Change, Epoch, Membership, RegistryChange, SecretKey, SignedAmendment, encode,
};

use super::describe::{ORDERS, summary};
use crate::ceremony_files::write_json_whole;
use crate::mesh::{MeshArgs, await_settling};
use crate::output::OutputArgs;

const RETRY: Duration = Duration::from_secs(1);
/// For how many epochs an amendment is good, by default.
const LIFETIME: u32 = 25;

/// As the registrar, make the changes that a file of orders lists, and wait until they are applied.
#[derive(clap::Args)]
#[command(after_help = ORDERS)]
pub struct Apply {
    /// The file of orders.
    file: PathBuf,
    /// The registrar's secret key.
    #[arg(
        long,
        env = "TIDEMARK_REGISTRAR_KEY",
        hide_env_values = true,
        value_name = "FILE",
        required_unless_present = "dry_run"
    )]
    key: Option<PathBuf>,
    // Off by default, because the command is there to make the changes. Turn it on to find a file's
    // mistakes before anything is signed, with no key. The gain was not measured. No journal entry
    // covers it.
    /// Only check the file, and say what it would change.
    #[arg(long)]
    dry_run: bool,
    /// For how many epochs each signed change (amendment) may wait to be applied before it expires.
    #[arg(long, value_name = "EPOCHS", default_value_t = LIFETIME)]
    lifetime: u32,
    /// Save a copy of each signed amendment in this folder before sending it. One whose JSON is too
    /// large for a request is saved in binary too.
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl Apply {
    pub async fn run(self) -> Result<()> {
        let orders = read_text(&self.file)?;
        let key = self.key.as_deref().filter(|_| !self.dry_run);
        let key = key.map(read_key).transpose()?;
        let client = self.mesh.light_client().await?;
        // Another amendment may be waiting, such as that of a run that was interrupted. Then this
        // plans afresh until that one has been applied, or should have expired.
        let mut last_epoch = None;
        loop {
            let error = match self.attempt(&client, &orders, &key).await {
                Err(error) if error.downcast_ref().is_some_and(is_overtaken) => error,
                outcome => return outcome,
            };
            let now = client.current_epoch();
            let last_epoch = *last_epoch.get_or_insert_with(|| {
                eprintln!("Waiting for another amendment to be applied, or to expire.");
                now.plus(self.lifetime.max(LIFETIME))
                    .plus(client.genesis().limits().window)
            });
            if now > last_epoch {
                return Err(error);
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    fn unusable(&self) -> String {
        format!(
            "cannot use {}, and nothing was changed",
            self.file.display()
        )
    }

    fn plan(
        &self,
        membership: &Membership,
        orders: &str,
        key: &Option<SecretKey>,
    ) -> Result<Vec<RegistryChange>> {
        if let Some(key) = key {
            let registrar = membership.council().registrar.as_ref();
            let registrar =
                registrar.context("this network has no registrar: its committee must name one")?;
            ensure!(
                registrar.keys().contains(&key.public()),
                "that is not the registrar's key, which is {registrar}"
            );
            ensure!(
                registrar.threshold() == 1,
                "{} of the registrar's keys must sign each change: begin with `tidemark registry draft`",
                registrar.threshold()
            );
        }
        plan_changes(membership.registry(), orders).with_context(|| self.unusable())
    }

    async fn attempt(&self, client: &Client, orders: &str, key: &Option<SecretKey>) -> Result<()> {
        let (mut membership, is_current) = client.newest_membership().await?;
        let mut changes = self.plan(&membership, orders, key);
        // The mesh refuses an amendment to an old registry. But if nothing is sent, nobody would.
        let is_empty = changes.as_ref().is_ok_and(Vec::is_empty);
        if is_empty || !is_current && (self.dry_run || changes.is_err()) {
            membership = client.current_membership().await?;
            changes = self.plan(&membership, orders, key);
        }
        let changes = changes?;
        if changes.is_empty() {
            // An amendment that was signed earlier, here or with a copy of the key, may still be applied
            // and undo what is said here. An empty one with the same number prevents that. If even that
            // has no room, nothing but a revocation can still be applied.
            let has_room = membership
                .check_room_for(&[RegistryChange::default()])
                .is_ok();
            if let Some(key) = key.as_ref().filter(|_| has_room) {
                let expires = client.current_epoch().plus(self.lifetime);
                let empty = membership.draft(Change::Registry(Default::default()), expires);
                self.send(client, &empty.sign(&membership, [key])).await?;
            }
            return self
                .output
                .show(&json!(null), "The registry already says all of that.");
        }
        membership.check_room_for(&changes)?;
        for change in changes {
            let summary = summary(membership.registry(), &change);
            let expires = client.current_epoch().plus(self.lifetime);
            let amendment = membership.draft(Change::Registry(change), expires);
            let (number, hash) = (amendment.number, amendment.hash());
            let (in_force, outcome) = match key {
                None => (None, "Nothing was sent.".into()),
                Some(key) => {
                    let signed = amendment.clone().sign(&membership, [key]);
                    let epoch = self.send(client, &signed).await?;
                    (Some(epoch), format!("It is in force from epoch {epoch}."))
                }
            };
            let value = json!({ "number": number, "hash": hash, "in_force": in_force });
            self.output
                .show(&value, format!("Amendment {number} {summary}. {outcome}"))?;
            membership = membership.apply(&amendment)?;
        }
        Ok(())
    }

    async fn send(&self, client: &Client, signed: &SignedAmendment) -> Result<Epoch> {
        let (number, hash) = (signed.amendment.number, signed.amendment.hash());
        if let Some(folder) = &self.save {
            make_folder(folder).with_context(|| format!("cannot create {}", folder.display()))?;
            let file = folder.join(format!("registry-{number}-{hash}.json"));
            write_json_whole(&file, signed)?;
            // A validator takes no request that is longer than the longest binary amendment.
            if file.metadata()?.len() > SignedAmendment::MOST_BYTES as u64 {
                write_whole(&file.with_extension("bin"), &encode(signed))?;
            }
        }
        let in_force = client.amend(signed).await?;
        await_settling(client, &signed.amendment).await?;
        Ok(in_force)
    }
}

fn is_overtaken(error: &Error) -> bool {
    match error {
        Error::Problem(it) => it.is(RequestCode::Conflicting) || it.is(RequestCode::Stale),
        Error::Hearsay(error) => is_overtaken(error),
        _ => false,
    }
}
