//! `tidemark amend`: the commands with which operators change the council, which is the validators,
//! the limits, the registrar and the protocol's version. See `docs/committee.md`.

mod draft;
mod propose;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidemark_types::files::read_key;
use tidemark_types::{Era, SignedAmendment};

use self::draft::DraftCommand;
use self::propose::ProposeCommand;
use crate::ceremony::address;
use crate::ceremony_files::{PrivateFiles, PublicFiles, read_json, write_json_whole};
use crate::config::ValidatorFlags;
use crate::mesh::{MeshArgs, await_settling};
use crate::output::OutputArgs;
use crate::succession::councils::{check_against_history, council_of};
use crate::succession::ready;
use crate::succession::ready::Bench;
use crate::succession::report::{AmendmentReport, show_applied};

/// Change the validators, the limits, the registrar or the protocol's version.
///
/// Such a change is called an amendment. One operator runs `propose`, and then each runs `tidemark
/// ceremony join`. The other commands do the same by hand: one operator drafts it, each signs it on
/// their own machine, and then anyone submits it.
#[derive(clap::Subcommand)]
pub enum Amend {
    Propose(Box<ProposeCommand>),
    Draft(DraftCommand),
    /// Show what an amendment does, whose signatures it still lacks, and whom it would bench.
    ///
    /// Exits with 0 if it can be submitted, and 1 otherwise.
    Show(Copies),
    Sign(Box<Sign>),
    /// Send a signed amendment to the validators, and wait until a batch has applied it.
    Submit {
        #[command(flatten)]
        copies: Copies,
        // Off by default, because each benched validator uses up one of the f faults that the mesh
        // can bear. Turn it on if the change cannot wait for an operator who is away. The gain was
        // not measured. See journal/bugs/early.md, on submitting with the fewest signatures.
        /// Go on although some validators of the next committee could not take their seats, for want
        /// of their disk, their new coin share or a newer program, or do not answer. The validators
        /// still wait for a quorum of it.
        #[arg(long)]
        allow_benching: bool,
    },
    Share(Box<ShareCommand>),
}

#[derive(clap::Args)]
pub struct Copies {
    /// The amendment's file. If operators signed separate copies, name them all to merge their
    /// signatures.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

/// Add this operator's signature to an amendment.
///
/// If your validator is in the next committee, your signature also says that it is ready. So the
/// validator must be running, and must itself say that it is up to date, speaks the protocol's
/// version and holds its share of the coin. If the amendment has a new coin, that share is first
/// written next to your present one.
#[derive(clap::Args)]
pub struct Sign {
    /// The amendment's file. The signature is added to it.
    file: PathBuf,
    /// The folder of the ceremony's public files. It is needed if the amendment has a new coin key.
    #[arg(long, value_name = "DIR")]
    ceremony: Option<PathBuf>,
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

/// Write your secret share of a new committee's coin key, as `sign` does, but sign nothing.
#[derive(clap::Args)]
pub struct ShareCommand {
    /// The folder of the ceremony's public files.
    #[arg(long, value_name = "DIR")]
    ceremony: PathBuf,
    #[command(flatten)]
    flags: ValidatorFlags,
    #[command(flatten)]
    output: OutputArgs,
}

impl Amend {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Propose(propose) => propose.run().await?,
            Self::Draft(draft) => draft.run().await?,
            Self::Show(copies) => return copies.show().await,
            Self::Sign(sign) => sign.run().await?,
            Self::Share(share) => share.run()?,
            Self::Submit {
                copies,
                allow_benching,
            } => copies.submit(allow_benching).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

const IF_BENCHED: &str = "wait until they are ready, or add --allow-benching. A newcomer whose disk is new gets ready \
                          only after `tidemark init`, on an empty data folder";

impl Copies {
    async fn show(self) -> Result<ExitCode> {
        let (client, signed) = (self.mesh.client().await?, self.merged()?);
        let mut report = AmendmentReport::of(&client, &signed).await?;
        let bench = Bench::of(&client, &signed).await?;
        if !bench.is_harmless {
            report.obstacle.get_or_insert(IF_BENCHED.into());
        }
        report.bench = Some(bench);
        self.output.show(&report, &report)?;
        Ok(if report.obstacle.is_none() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }

    async fn submit(self, allow_benching: bool) -> Result<()> {
        let (client, signed) = (self.mesh.client().await?, self.merged()?);
        let (known, era) = (client.eras(), signed.amendment.number);
        let is_ours =
            |it: &&Era| it.membership.editions().committee.hash == signed.amendment.hash();
        let first = if let Some(applied) = known.numbered(era).filter(is_ours) {
            applied.first_epoch
        } else {
            let present = &known.newest().membership;
            present.apply(&signed.amendment)?;
            client.check_expiry(&signed.amendment).await?;
            present.judge(&signed, signed.amendment.expires)?;
            ensure!(
                allow_benching || !client.urls_are_hearsay(),
                "one validator named the others, and could hide that some are not ready: give \
                 --mesh a mesh.json, or add --allow-benching"
            );
            if !allow_benching {
                let bench = Bench::of(&client, &signed).await?;
                match bench.warning() {
                    Some(it) if bench.is_harmless => eprintln!("Going on, although {it}."),
                    Some(it) => bail!("{it}: {IF_BENCHED}"),
                    None => {}
                }
            }
            client.amend(&signed).await?
        };
        await_settling(&client, &signed.amendment).await?;
        show_applied(&self.output, era, first)
    }

    fn merged(&self) -> Result<SignedAmendment> {
        let mut merged = open(&self.files[0])?;
        for file in &self.files[1..] {
            let copy = open(file)?;
            ensure!(
                copy.amendment == merged.amendment,
                "{} is another amendment",
                file.display()
            );
            merged.add_signatures(copy.signatures);
        }
        Ok(merged)
    }
}

impl Sign {
    async fn run(self) -> Result<()> {
        let (client, config) = (self.mesh.client().await?, self.flags.resolve()?);
        let (mut signed, key) = (open(&self.file)?, read_key(&config.key)?);
        let known = client.eras();
        let (present, next) = (&known.newest().membership, council_of(&signed)?);
        let future = present.apply(&signed.amendment)?;
        check_against_history(&known, next)?;
        address::amended(
            present.council(),
            next,
            &address::of_founders(&client),
            &config.peers,
        )
        .context("not signed")?;
        if future.validator_with(&key.public()).is_some() {
            ready::keep_share(&config, (present.council(), next), self.ceremony.as_deref())?;
            ready::check(&client, &config, &key, &future)
                .await
                .context("not signed")?;
        } else if present.validator_with(&key.public()).is_none() {
            bail!(
                "the key in {} is in neither committee",
                config.key.display()
            );
        }
        signed
            .signatures
            .retain(|approval| approval.key != key.public());
        signed
            .signatures
            .extend(signed.amendment.clone().sign(present, [&key]).signatures);
        // The file may be the only copy of the draft, and of the others' signatures.
        write_json_whole(&self.file.canonicalize()?, &signed)?;
        let report = AmendmentReport::of(&client, &signed).await?;
        let text = format!(
            "{report}\nYour signature is now in {}.",
            self.file.display()
        );
        self.output.show(&report, text)
    }
}

impl ShareCommand {
    fn run(self) -> Result<()> {
        let config = self.flags.resolve()?;
        let public = PublicFiles(&self.ceremony);
        let file = config.share_of(&public.outcome()?.1);
        PrivateFiles::beside(&config.key)?.keep_share(public, &file)?;
        let text = format!(
            "Wrote {}. Back it up. A running validator finds it by itself.",
            file.display()
        );
        self.output.show(&json!({ "file": file }), text)
    }
}

fn open(file: &Path) -> Result<SignedAmendment> {
    read_json(file, "an amendment")
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use tidemark_types::{Genesis, SecretKey};

    use crate::succession::councils::check_newcomers;

    #[test]
    fn a_former_validators_name_does_not_pass_to_another_key() {
        let vectors: Value = include_str!("../../../../docs/vectors.json")
            .parse()
            .unwrap();
        let charter = serde_json::from_value(vectors["genesis"][0]["value"].clone()).unwrap();
        let founders = Genesis::new(charter).unwrap().council().clone();
        let (mut present, mut next) = (founders.clone(), founders.clone());
        present.validators.remove(0);
        next.validators[0].key = SecretKey::from_seed([77; 32]).public();
        assert!(check_newcomers(&[&founders, &present], &next).is_err());
        // A network in which that has happened already can still be amended.
        check_newcomers(&[&founders, &present, &next], &next).unwrap();
        next.validators[0].name = "a new name".into();
        check_newcomers(&[&founders, &present], &next).unwrap();
    }
}
