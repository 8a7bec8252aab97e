//! Divides a trace's clients among several processes.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tidemark_types::{SubmitterId, ValidatorId};

use crate::workload::Collector;

/// One of several processes that share a trace. Validator `v` and its clients are in region `v`
/// modulo the number of regions, and each region's clients are divided among its shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    /// How many shards each region has. They are numbered through, from the first region's.
    per_region: Vec<u16>,
    region: usize,
    /// Which of its region's shards this is.
    part: u16,
}

impl Shard {
    /// Shard 0 of `count`, which share the submitters evenly.
    pub fn first_of(count: u16) -> Self {
        Self {
            per_region: vec![count],
            region: 0,
            part: 0,
        }
    }

    /// The shard with the same number, where each region has this many of the shards.
    pub(super) fn in_regions(&self, per_region: Vec<u16>) -> Result<Self> {
        let mut shard = Self {
            per_region,
            region: 0,
            part: self.index() as u16,
        };
        ensure!(
            shard.count() == self.count() && !shard.per_region.contains(&0),
            "each region needs a shard or more, and they must add up to the {} of --shard",
            self.count()
        );
        while let Some(rest) = shard.part.checked_sub(shard.per_region[shard.region]) {
            (shard.region, shard.part) = (shard.region + 1, rest);
        }
        Ok(shard)
    }

    pub(super) fn index(&self) -> u32 {
        sum(&self.per_region[..self.region]) + u32::from(self.part)
    }

    pub(super) fn count(&self) -> u32 {
        sum(&self.per_region)
    }

    pub(super) fn per_region(&self) -> &[u16] {
        &self.per_region
    }

    /// How far apart its lone submitters are, at least.
    pub(super) fn stride(&self) -> u32 {
        self.per_region[self.region].into()
    }

    /// A number for one of its lone submitters, by which its threads or processes take them in turn.
    pub(super) fn turn_of(&self, submitter: SubmitterId) -> usize {
        (submitter.0 / self.stride()) as usize
    }

    /// Whether it sends for this submitter when that is next to this validator. A collector is one
    /// client, so it is never divided.
    pub(super) fn plays(
        &self,
        submitter: SubmitterId,
        beside: ValidatorId,
        collector: Option<Collector>,
    ) -> bool {
        let regions = self.per_region.len();
        let turn = collector.map_or(submitter.0, |it| {
            (beside.index() / regions + it.rank) as u32
        });
        beside.index() % regions == self.region && turn % self.stride() == u32::from(self.part)
    }
}

fn sum(counts: &[u16]) -> u32 {
    counts.iter().copied().map(u32::from).sum()
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text
            .split_once('/')
            .context("write a shard as I/K, such as 0/4")?;
        let (part, count) = (index.parse()?, count.parse()?);
        ensure!(part < count, "shards are numbered from 0 to K-1");
        Ok(Self {
            part,
            ..Self::first_of(count)
        })
    }
}
