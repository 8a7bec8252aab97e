//! The benchmark's report. Other programs read its JSON, so fields may be added but never renamed.

use std::fmt;

use serde::Serialize;
use tidemark_types::{Limits, ValidatorSet};

use super::meter::ResourceUsage;
use crate::audit::{Figures, Violation};
use crate::workload::Manners;

#[derive(Debug, Serialize)]
pub struct BenchReport {
    pub workload: String,
    pub validators: usize,
    pub seed: u64,
    #[serde(flatten)]
    pub manners: Manners,
    pub tls: bool,
    pub gateways: usize,
    pub uplink_mbit: Option<u32>,
    pub limits: Limits,
    pub faulty: ValidatorSet,
    /// Broken promises.
    pub violations: Vec<Violation>,
    /// Other failures, such as a process that exited unexpectedly or a validator that never
    /// recovered.
    pub failures: Vec<String>,
    #[serde(flatten)]
    pub figures: Figures,
    #[serde(flatten)]
    pub usage: ResourceUsage,
}

impl BenchReport {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty() && self.failures.is_empty()
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            workload,
            validators,
            seed,
            usage,
            ..
        } = self;
        writeln!(f, "{workload} on {validators} validators, seed {seed}")?;
        write!(f, "{}", self.figures)?;
        let mut line = |name: &str, value: fmt::Arguments<'_>| writeln!(f, "{name:<22}{value}");
        line(
            "deliveries",
            format_args!("{:.2} a submission", usage.deliveries_per_submission),
        )?;
        if let Some(checks) = usage.checks_per_submission {
            line("checks", format_args!("{checks:.2} a submission"))?;
        }
        if let Some(bytes) = usage.egress_bytes_per_client {
            line(
                "egress",
                format_args!("{bytes:.0} bytes a lone client and epoch"),
            )?;
        }
        line(
            "validators' cores",
            format_args!("{:.2}", usage.validator_cores),
        )?;
        if self.gateways > 0 {
            line(
                "of which gateways'",
                format_args!("{:.2}", usage.gateway_cores),
            )?;
        }
        line(
            "clients' and links'",
            format_args!("{:.2}", usage.bench_cores),
        )?;
        line(
            "largest memory",
            format_args!("{:.0} MB", usage.validator_rss_mb),
        )?;
        if self.manners != Manners::default() {
            let arguments = Vec::from_iter(self.manners.arguments()).join(" ");
            line("clients", format_args!("{arguments}"))?;
        }
        if !self.faulty.is_empty() {
            line("faulty", format_args!("{:?}", self.faulty))?;
        }
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(f, "{violation}"))?;
        self.failures
            .iter()
            .try_for_each(|failure| writeln!(f, "{failure}"))?;
        if self.violations.is_empty() {
            writeln!(f, "no promise was broken")?;
        }
        Ok(())
    }
}
