//! `tidemark amend propose`: proposes an amendment, to which operators agree with `ceremony join`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidemark_ceremony::proposed::{Enrolment, Succession};
use tidemark_client::printable;
use tidemark_types::Member;

use super::draft::ChangeArgs;
use crate::ceremony::propose::{ProposalArgs, read_enrolments};
use crate::config::ValidatorFlags;
use crate::mesh::MeshArgs;

/// Propose a change, to which each operator agrees by running `tidemark ceremony join`.
///
/// Whatever the options do not mention stays as it is. To add a validator, run this beside your own
/// validator.toml, from which the newcomer gets the other validators' addresses.
#[derive(clap::Args)]
pub struct ProposeCommand {
    /// A newcomer's file from `ceremony enrol`. May be repeated.
    #[arg(long, value_name = "ENROLMENT")]
    add: Vec<PathBuf>,
    /// A validator to remove. Its operator need not agree. May be repeated.
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    // Off by default, because a new coin benches whoever is away. Turn it on to seat a validator
    // that has lost its share. See journal/ceremony-by-proposal.md.
    /// Make a new coin even if the validators stay the same.
    #[arg(long)]
    new_coin: bool,
    #[command(flatten)]
    change: ChangeArgs,
    #[command(flatten)]
    proposal: ProposalArgs,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    flags: ValidatorFlags,
}

impl ProposeCommand {
    pub async fn run(self) -> Result<()> {
        self.change.check()?;
        ensure!(
            self.proposal.wait < self.change.expires_in,
            "the amendment would expire while the ceremony waits: shorten --wait"
        );
        let (enrolments, config) = (read_enrolments(&self.add)?, self.flags.resolve()?);
        let client = self.mesh.whole_client().await?;
        let known = client.eras();
        let present = known.newest().membership.council();

        let mut council = present.clone();
        for name in &self.remove {
            ensure!(
                present.member(name).is_some(),
                "no validator is named {}",
                printable(name)
            );
        }
        council
            .validators
            .retain(|it| !self.remove.contains(&it.name));
        council
            .validators
            .extend(enrolments.iter().map(Enrolment::member));
        council.validators.sort_by_key(|it| it.key);
        council
            .contacts
            .extend(enrolments.iter().map(|it| it.contact.clone()));
        if self.new_coin || council.validators != present.validators {
            council.coin.clear();
        }
        let (next, amendment) = self.change.draft(&known, council)?;

        let mut peers = BTreeMap::new();
        for Member { name, .. } in &next.validators {
            if !enrolments.is_empty() && next.contact(name).is_none() {
                let address = config.peers.get(name).with_context(|| {
                    format!("a newcomer needs the address of {name}: add --peers {name}=HOST:PORT")
                })?;
                peers.insert(name.clone(), address.clone());
            }
        }
        let succession = Succession {
            present: present.clone(),
            follows: amendment.follows(),
            next,
            expires: amendment.expires,
            urls: client
                .founders()
                .validators()
                .map(|(_, it)| it.url().into())
                .collect(),
            peers,
        };
        let (charter, anchor) = (known.charter().clone(), client.anchor().url().into());
        self.proposal
            .write(charter, anchor, enrolments, Some(succession))
    }
}
