//! The registry: who may submit, with which key, and for which projects.
//!
//! Submitters and projects are numbered in the order in which they were added. A number is never
//! reused, so a submitter that changes its key is still one voter, and the numbers in an old batch
//! keep their meaning.

mod founders;
mod records;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use imbl::OrdMap;

use self::founders::Founders;
use self::records::Records;
use crate::{Claim, Limits, ProjectId, PublicKey, RefusalCode, SubmitterId, data};

data! {
    /// One project's record in the registry.
    #[serde(deny_unknown_fields)]
    pub struct Project {
        /// Its number.
        pub project: ProjectId,
        /// Its name. Once given, a name never changes and is never given to another project.
        pub name: Option<String>,
        /// Who may submit for it.
        pub access: Access,
    }

    /// Who may submit for a project.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum Access {
        /// Every submitter.
        Open,
        /// Only the submitters that are assigned to it.
        Restricted,
        /// Nobody. A retired project can never be reopened.
        Retired,
    }

    /// One submitter's record in the registry.
    #[serde(deny_unknown_fields)]
    pub struct Registration {
        /// Its number.
        pub submitter: SubmitterId,
        /// The key that it signs with. It has none if its key was revoked and not replaced.
        pub key: Option<PublicKey>,
        /// The projects that it is assigned to, in ascending order.
        pub projects: Arc<[ProjectId]>,
    }

    /// New records for the registry. Each replaces the record with the same number, or is appended
    /// if its number is the next unused one. Both lists are in ascending order of number.
    #[derive(Default)]
    #[serde(deny_unknown_fields)]
    pub struct RegistryChange {
        /// The projects that are added or changed.
        pub projects: Vec<Project>,
        /// The submitters that are added or changed.
        pub submitters: Vec<Registration>,
    }
}

impl Project {
    /// Whether this is a valid project name: one that is safe in a URL's path, and cannot be
    /// mistaken for a number.
    pub fn is_name(name: &str) -> bool {
        name.len() <= 128
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"._:-".contains(&byte))
            && !name.bytes().all(|byte| byte.is_ascii_digit())
    }
}

impl RegistryChange {
    /// Roughly how many bytes of memory a validator needs for this change: for the amendment that
    /// carries it, which is kept for ever with the most signatures that it may have, and for its
    /// records in the registry.
    pub fn weight(&self) -> u64 {
        let assignments: usize = self.submitters.iter().map(|it| it.projects.len()).sum();
        (4096 + 1024 * self.projects.len() + 320 * self.submitters.len() + 8 * assignments) as u64
    }

    /// Whether it has only submitters without keys, as a revocation has.
    pub(crate) fn is_keyless(&self) -> bool {
        self.projects.is_empty() && self.submitters.iter().all(|it| it.key.is_none())
    }

    /// Checks that each key is sound, so that only its holder can sign for it. This costs ten times
    /// as much as applying the change, so it is not repeated for an amendment that a final header
    /// names.
    pub fn check_keys(&self) -> Result<(), RegistryError> {
        let mut keys = self.submitters.iter().filter_map(|submitter| submitter.key);
        keys.find(|key| !key.is_sound())
            .map_or(Ok(()), |key| Err(RegistryError::UnsoundKey(key)))
    }
}

/// Why a record cannot go into the registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum RegistryError {
    #[error("projects and submitters must be listed once each, in ascending order of number")]
    Order,
    #[error("there is no project {0}, and a new project must take the next number")]
    NoProject(ProjectId),
    #[error("there is no submitter {0}, and a new submitter must take the next number")]
    NoSubmitter(SubmitterId),
    #[error(
        "a registry holds at most {} projects and {} submitters",
        Registry::MOST_PROJECTS,
        Registry::MOST_SUBMITTERS
    )]
    Full,
    #[error(
        "{0:?} cannot be a name: use up to 128 letters, digits and . _ : -, \
         starting with a letter or a digit, and not digits alone"
    )]
    BadName(String),
    #[error("the name {0} belongs to project {1}")]
    NameTaken(String, ProjectId),
    #[error("project {0} has a name already, and a name never changes")]
    Renamed(ProjectId),
    #[error("project {0} is retired, which cannot be undone")]
    Retired(ProjectId),
    #[error("anyone could sign for the key {0}, or nobody")]
    UnsoundKey(PublicKey),
    #[error("the key {0} has been registered before, for submitter {1}, and no key is used twice")]
    KeyTaken(PublicKey, SubmitterId),
    #[error("the projects of submitter {0} must be listed once each, in ascending order")]
    Assignments(SubmitterId),
}

/// The registry as it stands in some epoch.
///
/// A copy shares nearly all its memory with the original, even after a change. So each open epoch
/// can have its own, and a small change to a large registry is quick.
#[derive(Clone, Debug, Default)]
pub struct Registry {
    projects: Records<Project>,
    submitters: Records<Registration>,
    names: OrdMap<String, ProjectId>,
    founders: Founders,
    /// Every key that was registered later, so that a key that has leaked cannot be registered again.
    keys: OrdMap<PublicKey, SubmitterId>,
    former_keys: OrdMap<SubmitterId, Arc<[PublicKey]>>,
}

impl Registry {
    /// The most projects that a registry may hold. The limits are checked to allow a batch with a
    /// result for each.
    pub const MOST_PROJECTS: u32 = 1_000_000;
    /// The most submitters that a registry may hold.
    pub const MOST_SUBMITTERS: u32 = 10_000_000;

    /// Adds the submitters of a genesis, to a registry that has none. Those beyond the end of
    /// `assignments` have no projects.
    pub(crate) fn found(
        &mut self,
        keys: &[PublicKey],
        assignments: &[Arc<[ProjectId]>],
    ) -> Result<(), RegistryError> {
        let none = Arc::default();
        let assignments = assignments.iter().chain(std::iter::repeat(&none));
        for ((number, key), projects) in (0..).zip(keys).zip(assignments) {
            let new = Registration {
                submitter: SubmitterId(number),
                key: Some(*key),
                projects: projects.clone(),
            };
            self.check_numbers_in(&new)?;
            self.submitters.put(number as usize, new);
        }
        self.founders = Founders::new(keys)?;
        Ok(())
    }

    /// The registry after a change. If any record is invalid, the whole change is rejected.
    pub fn changed(&self, change: &RegistryChange) -> Result<Self, RegistryError> {
        let RegistryChange {
            projects,
            submitters,
        } = change;
        if !projects.is_sorted_by(|a, b| a.project < b.project)
            || !submitters.is_sorted_by(|a, b| a.submitter < b.submitter)
        {
            return Err(RegistryError::Order);
        }
        let mut next = self.clone();
        projects
            .iter()
            .try_for_each(|project| next.put_project(project.clone()))?;
        submitters
            .iter()
            .try_for_each(|submitter| next.put_submitter(submitter.clone()))?;
        Ok(next)
    }

    /// Whether a change takes some present keys away, and does nothing else.
    pub fn is_only_revoked_by(&self, change: &RegistryChange) -> bool {
        let revokes = |new: &Registration| {
            let old = self.submitter(new.submitter);
            old.is_some_and(|it| it.key.is_some() && it.projects == new.projects)
        };
        change.is_keyless()
            && !change.submitters.is_empty()
            && change.submitters.iter().all(revokes)
    }

    /// Adds or replaces one project's record. After an error the registry is as it was.
    pub fn put_project(&mut self, new: Project) -> Result<(), RegistryError> {
        let (number, old) = (new.project, self.project(new.project));
        match old {
            None if number.0 != self.project_count() => Err(RegistryError::NoProject(number)),
            None if number.0 == Self::MOST_PROJECTS => Err(RegistryError::Full),
            Some(old) if old.access == Access::Retired && new != *old => {
                Err(RegistryError::Retired(number))
            }
            Some(old) if old.name.is_some() && new.name != old.name => {
                Err(RegistryError::Renamed(number))
            }
            _ => Ok(()),
        }?;
        if let Some(name) = &new.name {
            if !Project::is_name(name) {
                return Err(RegistryError::BadName(name.chars().take(200).collect()));
            }
            let owner = *self.names.entry(name.clone()).or_insert(number);
            if owner != number {
                return Err(RegistryError::NameTaken(name.clone(), owner));
            }
        }
        self.projects.put(number.0 as usize, new);
        Ok(())
    }

    /// Adds or replaces one submitter's record. After an error the registry is as it was.
    pub fn put_submitter(&mut self, new: Registration) -> Result<(), RegistryError> {
        let number = new.submitter;
        self.check_numbers_in(&new)?;
        if let Some(key) = new.key.filter(|key| self.key(number) != Some(key)) {
            if let Some(owner) = self.submitter_with(&key) {
                return Err(RegistryError::KeyTaken(key, owner.submitter));
            }
            self.keys.insert(key, number);
        }
        let old = self.submitter(number).and_then(|it| it.key);
        if let Some(old) = old.filter(|it| Some(*it) != new.key) {
            let earlier = self.former_keys(number).iter().copied();
            let keys = [old].into_iter().chain(earlier).take(Self::FORMER_KEYS);
            self.former_keys.insert(number, keys.collect());
        }
        self.submitters.put(number.0 as usize, new);
        Ok(())
    }

    fn check_numbers_in(&self, new: &Registration) -> Result<(), RegistryError> {
        let number = new.submitter;
        if number.0 > self.submitter_count() {
            return Err(RegistryError::NoSubmitter(number));
        }
        if number.0 == Self::MOST_SUBMITTERS {
            return Err(RegistryError::Full);
        }
        if !new.projects.is_sorted_by(|a, b| a < b) {
            return Err(RegistryError::Assignments(number));
        }
        if let Some(&unknown) = new
            .projects
            .last()
            .filter(|last| self.project(**last).is_none())
        {
            return Err(RegistryError::NoProject(unknown));
        }
        Ok(())
    }

    /// The key that must have signed a claim, or the reason why the registry does not allow the
    /// claim at all.
    pub fn signer(&self, claim: &Claim) -> Result<&PublicKey, RefusalCode> {
        let submitter = self
            .submitter(claim.submitter)
            .ok_or(RefusalCode::UnknownSubmitter)?;
        let project = self
            .project(claim.project)
            .ok_or(RefusalCode::UnknownProject)?;
        let key = submitter.key.as_ref().ok_or(RefusalCode::Revoked)?;
        match project.access {
            Access::Retired => Err(RefusalCode::Retired),
            Access::Restricted if submitter.projects.binary_search(&claim.project).is_err() => {
                Err(RefusalCode::NotAssigned)
            }
            Access::Open | Access::Restricted => Ok(key),
        }
    }

    /// Brings these submitters' records into the processor's cache, ahead of [`signer`](Self::signer).
    /// In a large registry each takes two misses, and only a loop as tight as this lets them overlap.
    pub fn prefetch(&self, submitters: impl Iterator<Item = SubmitterId>) {
        for record in submitters.filter_map(|it| self.submitters.get(it.0 as usize)) {
            std::hint::black_box((record.key, record.projects.first().copied()));
        }
    }

    /// How many of this submitter's submissions one lane may carry in an epoch. That is two for
    /// each assigned project plus two, up to one `submitter_quota` for every 32 projects or part of 32.
    /// A submitter with no assignments gets one quota.
    pub fn allowance(&self, submitter: SubmitterId, limits: &Limits) -> u32 {
        /// The default quota is two submissions for each of so many projects.
        const PROJECTS_PER_QUOTA: u32 = 32;
        match self
            .submitter(submitter)
            .map_or(0, |submitter| submitter.projects.len() as u32)
        {
            0 => limits.submitter_quota,
            assigned => {
                let quotas = assigned.div_ceil(PROJECTS_PER_QUOTA);
                quotas
                    .saturating_mul(limits.submitter_quota)
                    .min(2 * assigned + 2)
            }
        }
    }

    /// How many projects there are, the retired included.
    pub fn project_count(&self) -> u32 {
        self.projects.len() as u32
    }

    /// How many submitters there are, those without a key included.
    pub fn submitter_count(&self) -> u32 {
        self.submitters.len() as u32
    }

    /// How many submitters have a key, and so can vote.
    pub fn key_count(&self) -> u32 {
        let all = (0..self.submitter_count()).map(SubmitterId);
        all.filter(|it| self.key(*it).is_some()).count() as u32
    }

    /// How many of a submitter's former keys are remembered. A forgery may be checked against each.
    const FORMER_KEYS: usize = 8;

    /// The last few keys that a submitter had before its present one, newest first.
    pub fn former_keys(&self, submitter: SubmitterId) -> &[PublicKey] {
        self.former_keys.get(&submitter).map_or(&[], |it| it)
    }

    /// Every key that a submitter has, or once had.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.founders.keys().chain(self.keys.keys())
    }

    /// The project with this number.
    pub fn project(&self, project: ProjectId) -> Option<&Project> {
        self.projects.get(project.0 as usize)
    }

    /// The project that a name or a number stands for. No name can be mistaken for a number.
    pub fn find_project(&self, name_or_number: &str) -> Option<&Project> {
        let number = name_or_number.parse().ok();
        self.project(number.or_else(|| self.names.get(name_or_number).copied())?)
    }

    /// The submitter with this number.
    pub fn submitter(&self, submitter: SubmitterId) -> Option<&Registration> {
        self.submitters.get(submitter.0 as usize)
    }

    /// The submitter that has this key, or once had it.
    pub fn submitter_with(&self, key: &PublicKey) -> Option<&Registration> {
        let later = || self.keys.get(key).copied();
        self.submitter(self.founders.get(key).or_else(later)?)
    }

    /// The submitter that a key or a number stands for.
    pub fn find_submitter(&self, key_or_number: &str) -> Option<&Registration> {
        match key_or_number.parse() {
            Ok(key) => self.submitter_with(&key),
            Err(_) => self.submitter(key_or_number.parse().ok()?),
        }
    }

    /// A submitter's present key.
    pub fn key(&self, submitter: SubmitterId) -> Option<&PublicKey> {
        self.submitter(submitter)?.key.as_ref()
    }
}
