//! The options that set a council's limits.

use anyhow::{Context, Result, anyhow};
use tidemark_types::Limits;

#[derive(clap::Args)]
pub struct LimitArgs {
    /// A new value for one of the limits in the genesis, such as submitter_quota=16.
    #[arg(long, value_name = "NAME=N", value_parser = limit)]
    limit: Vec<(String, u32)>,
}

impl LimitArgs {
    pub fn applied_to(&self, limits: Limits) -> Result<Limits> {
        self.limit.iter().try_fold(limits, |limits, (name, value)| {
            with_limit(limits, name, *value)
        })
    }
}

fn with_limit(limits: Limits, name: &str, value: u32) -> Result<Limits> {
    let mut limits = serde_json::to_value(limits)?;
    *limits
        .get_mut(name)
        .with_context(|| format!("there is no limit named {name}"))? = value.into();
    Ok(serde_json::from_value(limits)?)
}

fn limit(text: &str) -> Result<(String, u32)> {
    let (name, value) = text
        .split_once('=')
        .ok_or_else(|| anyhow!("expected NAME=N"))?;
    Ok((name.into(), value.parse()?))
}
