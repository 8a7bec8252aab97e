//! `tidemark upgrade`, and what `tidemark status` says of upgrades.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;
use tidemark_client::printable;
use tidemark_types::Epoch;
use tidemark_types::api::{Status, UpgradeStage, UpgradeStatus};

use crate::config::ValidatorFlags;
use crate::output::OutputArgs;

/// Have your running validator switch to this program, in the epoch that the operators agreed on.
///
/// Run it with the new program, as the validator's user. The validator first checks that this
/// program can open its data. If it finds no quorum within an epoch of the switch, it goes back.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("when").required(true))]
pub struct Upgrade {
    /// The agreed epoch. `tidemark status` shows the present one.
    #[arg(long, value_name = "EPOCH", group = "when")]
    at: Option<Epoch>,
    /// Switch in the next epoch, to join those who have switched already.
    #[arg(long, group = "when")]
    now: bool,
    /// Withdraw the upgrade that is scheduled.
    #[arg(long, group = "when")]
    cancel: bool,
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    output: OutputArgs,
}

impl Upgrade {
    pub fn run(self) -> Result<()> {
        let config = self.flags.resolve()?;
        if self.cancel {
            let epoch = tidemark_node::cancel_upgrade(&config)?;
            let text = epoch.map_or("No upgrade was scheduled.".into(), |epoch| {
                format!("The upgrade in epoch {epoch} is withdrawn. Tell the other operators.")
            });
            return self.output.show(&json!({ "cancelled": epoch }), text);
        }
        let (epoch, time) = tidemark_node::ask_to_upgrade(&config, self.at)?;
        let time = humantime::format_rfc3339_seconds(time).to_string();
        let version = tidemark_http::PROGRAM_VERSION;
        let text = format!(
            "Your validator will switch to {version} in epoch {epoch}, at {time}. `tidemark status` \
             shows who else is ready."
        );
        self.output.show(
            &json!({ "version": version, "epoch": epoch, "time": time }),
            text,
        )
    }
}

/// A line for each upgrade that some of these validators have scheduled, and one for the rest.
pub fn summary(validators: &[(&str, Option<&Status>)], quorum: usize) -> Vec<String> {
    let scheduled = || validators.iter().filter_map(|it| it.1?.upgrade.as_ref());
    let (mut plans, mut rest) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for &(name, status) in validators {
        // A restart is enough to take up a program with the same formats, and leaves nothing to schedule.
        let plan = status.and_then(|status| {
            let is_done = |it: &&UpgradeStatus| {
                (it.stage, &it.version, &it.formats)
                    == (UpgradeStage::Ready, &status.version, &status.formats)
            };
            status
                .upgrade
                .as_ref()
                .or_else(|| scheduled().find(is_done))
        });
        let Some(plan) = plan else {
            rest.push(name);
            continue;
        };
        let program = printable(&format!("{} ({})", plan.version, plan.formats));
        plans
            .entry((plan.epoch, program, plan.stage))
            .or_default()
            .push(name);
    }
    let mut lines = Vec::new();
    for ((epoch, program, stage), names) in plans {
        let stage = match stage {
            UpgradeStage::Ready if names.len() < quorum => "ready, which is TOO FEW",
            UpgradeStage::Ready => "ready",
            UpgradeStage::Trying => "switched, with no batch yet",
            UpgradeStage::Refused => "failed the check",
            UpgradeStage::WentBack => "went back",
        };
        let (count, all, names) = (names.len(), validators.len(), names.join(", "));
        lines.push(format!(
            "Upgrade to {program} in epoch {epoch}: {count} of {all} {stage}: {names}."
        ));
    }
    if !lines.is_empty() && !rest.is_empty() {
        lines.push(format!(
            "No upgrade is known to be scheduled at: {}.",
            rest.join(", ")
        ));
    }
    lines
}
