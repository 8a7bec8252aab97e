//! What one Python client does with the Rust client's submitters.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use pyo3::PyResult;
use tidemark_client::{Client, Submitter, Suspects};
use tidemark_types::{
    Epoch, Hash, MAX_BUNDLE, ProjectId, PublicKey, Receipt, SecretKey, Submission, SubmitterId,
    ValidatorId, ValidatorSet,
};
use tokio::task::coop::consume_budget;
use tokio::time::Instant;

use crate::error::{invalid, no_receipt, raised, unsigned};
use crate::values::Project;

/// How long the look-up of a key may take, or those of all the names in one call.
const LOOK_UP: Duration = Duration::from_secs(30);
/// How many names are looked up at once. Each takes a request to every validator.
const NAMES_AT_ONCE: usize = 8;

pub struct Session {
    pub client: Client,
    /// The validator that the caller prefers. Otherwise each submitter draws its own.
    preferred: Option<ValidatorId>,
    /// The validator to ask first in what is done without a key, and what that has taught us.
    pub home: ValidatorId,
    suspects: Suspects,
    /// They are kept here, so that a program may ask for its submitter anew each time and lose
    /// nothing that it has learned.
    submitters: Mutex<HashMap<PublicKey, Arc<Submitter>>>,
}

/// What a call to sign or submit says besides its hashes.
#[derive(Clone, Copy, pyo3::FromPyObject)]
pub struct Terms(u64, bool);

impl Terms {
    pub fn sign(
        self,
        submitter: &Submitter,
        project: ProjectId,
        hash: Hash,
    ) -> PyResult<Submission> {
        self.sign_all(submitter, &[(project, hash)]).remove(0)
    }

    fn sign_all(
        self,
        submitter: &Submitter,
        hashes: &[(ProjectId, Hash)],
    ) -> Vec<PyResult<Submission>> {
        let Self(epoch, allows_second_hash) = self;
        if allows_second_hash {
            return Vec::from_iter(
                submitter
                    .sign_others(Epoch(epoch), hashes)
                    .into_iter()
                    .map(Ok),
            );
        }
        let signed = submitter.sign_all(Epoch(epoch), hashes).into_iter();
        signed.map(|it| it.map_err(unsigned)).collect()
    }
}

impl Session {
    pub fn new(client: Client, preferred: Option<ValidatorId>) -> Self {
        let drawn = rand::random_range(0..client.genesis().committee().size() as u8);
        Self {
            client,
            preferred,
            home: preferred.unwrap_or(ValidatorId(drawn)),
            suspects: Suspects::default(),
            submitters: Mutex::default(),
        }
    }

    /// The same for the child of a fork.
    pub fn reopened(&self) -> Self {
        let mut session = Self::new(self.client.reopened(), self.preferred);
        for (key, submitter) in self.submitters.lock().iter() {
            let submitter = Arc::new(submitter.through(&session.client));
            session.submitters.get_mut().insert(*key, submitter);
        }
        session
    }

    /// The submitter with a key that has been looked up, or is in the genesis.
    pub fn known_submitter(&self, key: &SecretKey) -> PyResult<Arc<Submitter>> {
        if let Some(submitter) = self.submitters.lock().get(&key.public()) {
            return Ok(submitter.clone());
        }
        match self
            .client
            .genesis()
            .registry()
            .submitter_with(&key.public())
        {
            Some(founding) => Ok(self.keep(founding.submitter, key)),
            None => Err(invalid(
                "the genesis does not have this key: first await look_up()",
            )),
        }
    }

    /// The submitter with any key. Its number is checked, since a rescue can change it.
    pub async fn submitter(&self, key: &SecretKey) -> PyResult<Arc<Submitter>> {
        Ok(self.keep(self.submitter_number(key.public(), LOOK_UP).await?, key))
    }

    fn keep(&self, id: SubmitterId, key: &SecretKey) -> Arc<Submitter> {
        let mut submitters = self.submitters.lock();
        if let Some(kept) = submitters.get(&key.public()).filter(|it| it.id() == id) {
            return kept.clone();
        }
        let new = self.client.numbered_submitter(id, key.clone());
        let new = Arc::new(match self.preferred {
            Some(first) => new.preferring(first),
            None => new,
        });
        submitters.insert(key.public(), new.clone());
        new
    }

    pub async fn submitter_number(
        &self,
        key: PublicKey,
        patience: Duration,
    ) -> PyResult<SubmitterId> {
        let client = self.client.with_patience(patience);
        client
            .keep_trying(|| client.submitter_number(&key))
            .await
            .map_err(raised)
    }

    pub async fn project(&self, project: Project, patience: Duration) -> PyResult<ProjectId> {
        match project {
            Project::Number(number) => Ok(number),
            Project::Name(name) => {
                let client = self.client.with_patience(patience);
                Box::pin(client.keep_trying(|| client.existing_project(&name)))
                    .await
                    .map_err(raised)
            }
        }
    }

    pub async fn send(
        &self,
        submissions: &[Submission],
        patience: Duration,
    ) -> Vec<PyResult<Receipt>> {
        let (client, first) = (
            self.client.with_patience(patience),
            ValidatorSet::of(self.home),
        );
        let answers = client.submit(submissions, first, &self.suspects).await;
        answers
            .into_iter()
            .map(|it| it.map_err(no_receipt))
            .collect()
    }

    /// Signs and sends a hash for each project. One that cannot be looked up or signed fails alone.
    pub async fn submit(
        &self,
        key: &SecretKey,
        projects: Vec<Project>,
        hashes: Vec<Hash>,
        terms: Terms,
    ) -> PyResult<Vec<PyResult<Receipt>>> {
        let submitter = self.submitter(key).await?;
        if let Err(why) = self.client.check_not_too_early(Epoch(terms.0)).await {
            return Ok(projects.iter().map(|_| Err(no_receipt(why))).collect());
        }
        let give_up_at = Instant::now() + LOOK_UP;
        let numbers =
            stream::iter(projects).map(|it| self.project(it, give_up_at - Instant::now()));
        let numbers: Vec<_> = numbers.buffered(NAMES_AT_ONCE).collect().await;

        let found = numbers.iter().zip(hashes);
        let found = Vec::from_iter(found.filter_map(|(it, hash)| Some((*it.as_ref().ok()?, hash))));
        let mut signed = Vec::new();
        for bundle in found.chunks(MAX_BUNDLE) {
            signed.extend(terms.sign_all(&submitter, bundle));
            // The client's other calls go on while thousands are signed.
            consume_budget().await;
        }
        let submissions = Vec::from_iter(signed.iter().flatten().copied());
        let answers = submitter.submit(&submissions).await.into_iter();
        let answers = answers.map(|it| it.map_err(no_receipt)).collect();
        Ok(in_place_of_successes(
            numbers,
            in_place_of_successes(signed, answers),
        ))
    }
}

/// The failures of one step, with the results of the next step in the places of its successes.
fn in_place_of_successes<A, B>(
    first: Vec<PyResult<A>>,
    next: Vec<PyResult<B>>,
) -> Vec<PyResult<B>> {
    let mut next = next.into_iter();
    let mut take = |_| next.next().expect("each success has a result");
    first.into_iter().map(|it| it.and_then(&mut take)).collect()
}
