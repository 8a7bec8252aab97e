//! `tidemark amend draft`: writes an unsigned amendment, by applying the changes that the options
//! name to the present council.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tidemark_client::unix_ms;
use tidemark_types::{Change, Contact, Council, Limits, PublicKey, SignedAmendment};

use super::report::AmendmentReport;
use crate::ceremony_files::PublicFiles;
use crate::found::check_registrar;
use crate::mesh::MeshArgs;
use crate::output::{OutputArgs, create_json};

/// Write an unsigned amendment to a file. Whatever the options do not mention stays as it is.
#[derive(clap::Args)]
pub struct DraftCommand {
    /// The file to write. An existing file is never replaced.
    file: PathBuf,
    /// To change the validators: the folder of a ceremony that the next committee has taken through
    /// its `close` step. The next committee is those who have a card in that folder.
    #[arg(long, value_name = "DIR")]
    ceremony: Option<PathBuf>,
    /// A validator's name, its address for other validators, and its URL for clients. Give this
    /// once for each new validator, and for any that has moved.
    #[arg(long, value_name = "NAME=HOST:PORT,URL", value_parser = contact)]
    address: Vec<Contact>,
    /// A new value for one of the limits in the genesis, such as submitter_quota=16.
    #[arg(long, value_name = "NAME=N", value_parser = limit)]
    limit: Vec<(String, u32)>,
    /// The public key of a new registrar.
    #[arg(long, value_name = "KEY")]
    registrar: Option<PublicKey>,
    // Off by default, because no submitter's key can then be replaced or revoked. Turn it on if the
    // registrar's key is stolen and there is no successor yet, or to fix the registry as it is. No
    // single key can then change who votes. The gain was not measured. See journal/amendments.md.
    /// Remove the registrar without naming another, so that nobody can change the registry.
    #[arg(long, conflicts_with = "registrar")]
    no_registrar: bool,
    /// The version of the protocol to switch to.
    #[arg(long, value_name = "N")]
    protocol: Option<u32>,
    /// How long the amendment stays valid. A signature on it cannot be withdrawn before then.
    #[arg(long, value_name = "TIME", default_value = "1day", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

impl DraftCommand {
    pub async fn run(self) -> Result<()> {
        self.registrar.as_ref().map_or(Ok(()), check_registrar)?;
        let client = self.mesh.client().await?;
        let known = client.eras();
        let present = &known.newest().membership;
        if let Some(new) = self.registrar {
            let mut old = known
                .eras()
                .iter()
                .filter_map(|it| it.membership.council().registrar);
            ensure!(
                !old.any(|old| old.if_it_were_secret() == new || new.if_it_were_secret() == old),
                "one of this key and an earlier registrar's is the other's secret: make a new key"
            );
        }
        let next = self.changed(present.council().clone())?;
        ensure!(
            next != *present.council(),
            "this would change nothing: see --help"
        );

        let expires = known.epoch_at(unix_ms().saturating_add(self.expires_in.as_millis() as u64));
        let amendment = present.draft(Change::Committee(next.clone()), expires);
        present.apply(&amendment)?;
        super::check_newcomers(&super::councils(&known), &next)?;
        let unsigned = SignedAmendment {
            amendment,
            signatures: Vec::new(),
        };
        create_json(&self.file, &unsigned)?;
        let report = AmendmentReport::of(&client, &unsigned)?;
        let advice = format!(
            "Each operator now runs: tidemark amend sign {}",
            self.file.display()
        );
        self.output.show(&report, format!("{report}\n{advice}"))
    }

    fn changed(&self, mut council: Council) -> Result<Council> {
        if let Some(folder) = &self.ceremony {
            (council.validators, council.coin) = PublicFiles(folder).outcome()?;
        }
        let Council {
            validators,
            contacts,
            ..
        } = &mut council;
        contacts.retain(|old| {
            validators.iter().any(|member| member.name == old.name)
                && self.address.iter().all(|new| new.name != old.name)
        });
        contacts.extend(self.address.iter().cloned());
        for (name, value) in &self.limit {
            council.limits = with_limit(council.limits, name, *value)?;
        }
        council.registrar = self
            .registrar
            .or(council.registrar)
            .filter(|_| !self.no_registrar);
        council.version = self.protocol.unwrap_or(council.version);
        Ok(council)
    }
}

fn with_limit(limits: Limits, name: &str, value: u32) -> Result<Limits> {
    let mut limits = serde_json::to_value(limits)?;
    *limits
        .get_mut(name)
        .with_context(|| format!("there is no limit named {name}"))? = value.into();
    Ok(serde_json::from_value(limits)?)
}

fn contact(text: &str) -> Result<Contact> {
    let parts = text
        .split_once('=')
        .and_then(|(name, rest)| Some((name, rest.split_once(',')?)));
    let (name, (peer, api)) = parts.ok_or_else(|| anyhow!("expected NAME=HOST:PORT,URL"))?;
    let port = peer.rsplit_once(':').map(|(_, port)| port.parse::<u16>());
    ensure!(matches!(port, Some(Ok(_))), "{peer} is not a HOST:PORT");
    tidemark_client::Server::at(api)?;
    Ok(Contact {
        name: name.into(),
        peer: peer.into(),
        api: api.into(),
    })
}

fn limit(text: &str) -> Result<(String, u32)> {
    let (name, value) = text
        .split_once('=')
        .ok_or_else(|| anyhow!("expected NAME=N"))?;
    Ok((name.into(), value.parse()?))
}
