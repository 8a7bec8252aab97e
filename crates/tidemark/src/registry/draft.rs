//! A draft: the amendments that one file of orders comes to, with the signatures gathered so far.
//!
//! Its file is a JSON list of signed amendments, each of which follows the one before. It passes
//! through other people's hands, so all that is shown of it is worked out from the amendments
//! themselves, and from the verified registry that they name by its hash.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidemark_client::{Client, unix_ms};
use tidemark_types::{
    AmendmentError, Approval, Change, Domain, Edition, Epoch, Genesis, Hash, Membership, PublicKey,
    Registrar, SecretKey, SignedAmendment,
};

use super::describe::{differences, summary};
use crate::ceremony_files::read_json;

/// A draft that the validators would take, if it had enough signatures.
#[derive(Serialize)]
pub struct Draft {
    registrar: Registrar,
    /// Those of its amendments that are in the registry's chain.
    applied: Vec<Edition>,
    /// The last of those, with the file's signatures that verify.
    #[serde(skip)]
    pub last_applied: Option<SignedAmendment>,
    /// Those that no batch has applied yet.
    pub amendments: Vec<Part>,
}

/// One amendment of a draft.
#[derive(Serialize)]
pub struct Part {
    #[serde(skip)]
    pub signed: SignedAmendment,
    pub number: u64,
    pub hash: Hash,
    expires: Epoch,
    #[serde(skip)]
    time_left: Duration,
    pub summary: String,
    changes: Vec<String>,
}

impl Draft {
    /// Reads a draft's file, and checks it against the present membership.
    pub async fn open(file: &Path, present: &Membership, client: &Client) -> Result<Self> {
        let amendments = read_json(file, "a draft from `tidemark registry draft`")?;
        Self::new(amendments, present, client)
            .await
            .with_context(|| format!("cannot use {}", file.display()))
    }

    pub async fn new(
        all: Vec<SignedAmendment>,
        present: &Membership,
        client: &Client,
    ) -> Result<Self> {
        ensure!(!all.is_empty(), "it has no amendments");
        // An interrupted `submit` may have had the first few applied.
        let chain = client.applied_in(present).await?;
        let (mut before, mut applied, mut amendments) = (present.clone(), Vec::new(), Vec::new());
        let mut last_applied = None;
        for mut signed in all {
            let amendment = &signed.amendment;
            let (number, hash) = (amendment.number, amendment.hash());
            if chain.contains(&hash) {
                ensure!(
                    amendments.is_empty(),
                    "its amendments do not follow each other"
                );
                applied.push(Edition { number, hash });
                signed.signatures.retain(|Approval { key, signature }| {
                    was_a_registrars(key, &client.eras())
                        && key.verify(present, Domain::Amendment, &hash, signature)
                });
                last_applied = Some(signed);
                continue;
            }
            let Change::Registry(change) = &amendment.change else {
                bail!("it changes the committee: see `tidemark amend`");
            };
            let after = match before.judge(&signed, amendment.expires) {
                Err(AmendmentError::TooFewSignatures { .. }) => before.judge_contents(amendment)?,
                verdict => verdict?,
            };
            client.check_expiry(amendment).await?;
            let left_ms = (present.cutoff_ms(amendment.expires)).saturating_sub(unix_ms());
            amendments.push(Part {
                number: amendment.number,
                hash: amendment.hash(),
                expires: amendment.expires,
                time_left: Duration::from_secs(left_ms / 1000),
                summary: summary(before.registry(), change),
                changes: differences(before.registry(), change, after.registry()),
                signed,
            });
            before = after;
        }
        Ok(Self {
            registrar: present.registrar()?.clone(),
            applied,
            last_applied,
            amendments,
        })
    }

    /// What its file holds.
    pub fn contents(&self) -> Vec<&SignedAmendment> {
        self.amendments.iter().map(|it| &it.signed).collect()
    }

    /// Adds the signatures of another copy.
    pub fn merge(&mut self, copy: Self) -> Result<()> {
        let last = |draft: &Self| match draft.amendments.last() {
            Some(part) => Some(part.hash),
            None => draft.applied.last().map(|it| it.hash),
        };
        ensure!(last(self) == last(&copy), "it is another draft");
        for (ours, theirs) in self.amendments.iter_mut().zip(copy.amendments) {
            ours.signed.add_signatures(theirs.signed.signatures);
        }
        if let (Some(ours), Some(theirs)) = (&mut self.last_applied, copy.last_applied) {
            ours.add_signatures(theirs.signatures);
        }
        Ok(())
    }

    pub fn sign(&mut self, present: &Membership, key: &SecretKey) -> Result<()> {
        let (public, registrar) = (key.public(), &self.registrar);
        ensure!(
            registrar.keys().contains(&public),
            "the key {public} may not sign: the registrar is {registrar}"
        );
        ensure!(!self.amendments.is_empty(), "it has been applied already");
        ensure!(
            !self.signers().contains(&public),
            "the key {public} has signed it already, and each key counts once"
        );
        for Part { signed, .. } in &mut self.amendments {
            signed.add_signatures(signed.amendment.clone().sign(present, [key]).signatures);
        }
        Ok(())
    }

    /// The keys that have signed all that is left of it, or else its last amendment.
    pub fn signers(&self) -> Vec<PublicKey> {
        if let (Some(last), []) = (&self.last_applied, &self.amendments[..]) {
            return Vec::from_iter(BTreeSet::from_iter(last.signatures.iter().map(|it| it.key)));
        }
        let has_signed = |key: &PublicKey| self.contents().iter().all(|it| it.is_signed_by(key));
        let keys = self.registrar.keys().iter().copied();
        keys.filter(has_signed).collect()
    }

    /// How many more keys must sign.
    pub fn lacking(&self) -> usize {
        match self.amendments.is_empty() {
            true => 0,
            false => (self.registrar.threshold()).saturating_sub(self.signers().len()),
        }
    }

    /// Fails unless enough keys have signed, and then names those that have not.
    pub fn check_signed(&self) -> Result<()> {
        let (signers, needed) = (self.signers(), self.registrar.threshold());
        let (signed, keys) = (signers.len(), self.registrar.keys().iter());
        let others = keys.filter(|it| !signers.contains(it));
        ensure!(
            signed >= needed,
            "{}. These keys have not signed: {}",
            AmendmentError::TooFewSignatures { signed, needed },
            Vec::from_iter(others.map(PublicKey::to_string)).join(", ")
        );
        Ok(())
    }
}

/// The registrar may have changed since an amendment was applied.
fn was_a_registrars(key: &PublicKey, eras: &Genesis) -> bool {
    let mut registrars = (eras.eras().iter()).flat_map(|it| &it.membership.council().registrar);
    registrars.any(|it| it.keys().contains(key))
}

impl fmt::Display for Draft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Edition { number, hash } in &self.applied {
            writeln!(f, "Amendment {number}, {hash}, has been applied already.")?;
        }
        if self.amendments.is_empty() {
            return f.write_str("The file holds no other.");
        }
        for part in &self.amendments {
            writeln!(f, "Amendment {} {}:", part.number, part.summary)?;
            (part.changes.iter()).try_for_each(|line| writeln!(f, "  {line}"))?;
            writeln!(
                f,
                "Its hash is {}. It is good until epoch {}, which ends in {}.",
                part.hash,
                part.expires,
                humantime::format_duration(part.time_left)
            )?;
        }
        (self.signers().iter()).try_for_each(|key| writeln!(f, "Signed by {key}."))?;
        match self.check_signed() {
            Ok(()) => f.write_str("It has all that it needs. Next: tidemark registry submit"),
            Err(lack) => write!(f, "For now, {lack}."),
        }
    }
}
