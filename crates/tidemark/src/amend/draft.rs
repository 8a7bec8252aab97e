//! `tidemark amend draft`: writes an unsigned amendment, by applying the changes that the options
//! name to the present council.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tidemark_client::unix_ms;
use tidemark_types::{Amendment, Change, Contact, Council, Genesis, Registrar, SignedAmendment};

use crate::ceremony::address;
use crate::ceremony_files::PublicFiles;
use crate::keys::RegistrarArgs;
use crate::mesh::MeshArgs;
use crate::output::{OutputArgs, create_json};
use crate::succession::councils::{check_against_history, councils};
use crate::succession::limits::LimitArgs;
use crate::succession::report::AmendmentReport;

/// Write an unsigned amendment to a file. Whatever the options do not mention stays as it is.
#[derive(clap::Args)]
pub struct DraftCommand {
    /// The file to write. An existing file is never replaced.
    file: PathBuf,
    /// To change the validators: the folder of a ceremony that the next committee has taken through
    /// its `close` step. The next committee is those who have a card in that folder.
    #[arg(long, value_name = "DIR")]
    ceremony: Option<PathBuf>,
    #[command(flatten)]
    change: ChangeArgs,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

/// The options for all that an amendment can change besides the validators and their coin.
#[derive(clap::Args)]
pub struct ChangeArgs {
    /// A validator's name, its address for other validators, and its URL for clients. Give this
    /// for any that has moved, and with `draft` also for each new one.
    #[arg(long, value_name = "NAME=HOST:PORT,URL", value_parser = contact)]
    address: Vec<Contact>,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    registrar: RegistrarArgs,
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
    pub expires_in: Duration,
}

impl DraftCommand {
    pub async fn run(self) -> Result<()> {
        self.change.check()?;
        let client = self.mesh.client().await?;
        let known = client.eras();
        let mut council = known.newest().membership.council().clone();
        if let Some(folder) = &self.ceremony {
            (council.validators, council.coin) = PublicFiles(folder).outcome()?;
        }
        let (next, amendment) = self.change.draft(&known, council)?;
        let (present, urls) = (
            known.newest().membership.council(),
            address::of_founders(&client),
        );
        address::amended(present, &next, &urls, &[].into())?;
        let unsigned = SignedAmendment {
            amendment,
            signatures: Vec::new(),
        };
        create_json(&self.file, &unsigned)?;
        let report = AmendmentReport::of(&client, &unsigned).await?;
        let advice = format!(
            "Each operator now runs: tidemark amend sign {}",
            self.file.display()
        );
        self.output.show(&report, format!("{report}\n{advice}"))
    }
}

impl ChangeArgs {
    /// Checks what can be checked before any server is asked.
    pub fn check(&self) -> Result<()> {
        self.registrar.checked().map(drop)
    }

    /// Applies the options to a council that has the next validators and coin. Returns the result,
    /// and the amendment that would put it in office.
    pub fn draft(&self, known: &Genesis, council: Council) -> Result<(Council, Amendment)> {
        let present = &known.newest().membership;
        let new = self.registrar.checked()?;
        for new in new.iter().flat_map(Registrar::keys) {
            let councils = councils(known).into_iter();
            let mut old = councils
                .flat_map(|it| &it.registrar)
                .flat_map(Registrar::keys);
            ensure!(
                !old.any(|old| old.if_it_were_secret() == *new || new.if_it_were_secret() == *old),
                "one of this key and an earlier registrar's is the other's secret: make a new key"
            );
        }
        let next = self.changed(council)?;
        ensure!(
            next != *present.council(),
            "this would change nothing: see --help"
        );

        let expires = known.epoch_at(unix_ms().saturating_add(self.expires_in.as_millis() as u64));
        let amendment = present.draft(Change::Committee(next.clone()), expires);
        present.apply(&amendment)?;
        check_against_history(known, &next)?;
        Ok((next, amendment))
    }

    fn changed(&self, mut council: Council) -> Result<Council> {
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
        council.limits = self.limits.applied_to(council.limits);
        council.registrar = self
            .registrar
            .checked()?
            .or(council.registrar)
            .filter(|_| !self.no_registrar);
        council.version = self.protocol.unwrap_or(council.version);
        Ok(council)
    }
}

fn contact(text: &str) -> Result<Contact> {
    let parts = text
        .split_once('=')
        .and_then(|(name, rest)| Some((name, rest.split_once(',')?)));
    let (name, (peer, api)) = parts.ok_or_else(|| anyhow!("expected NAME=HOST:PORT,URL"))?;
    Ok(Contact {
        name: name.into(),
        peer: address::peer(peer)?,
        api: address::url(api)?,
    })
}
