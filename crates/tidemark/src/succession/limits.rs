//! The options that set a council's limits.

use tidemark_types::{LimitSetting, Limits};

#[derive(clap::Args)]
pub struct LimitArgs {
    /// A new value for one of the limits in the genesis, such as submitter_quota=16.
    #[arg(long, value_name = "NAME=N")]
    limit: Vec<LimitSetting>,
}

impl LimitArgs {
    pub fn applied_to(&self, limits: Limits) -> Limits {
        limits.with(&self.limit)
    }
}
