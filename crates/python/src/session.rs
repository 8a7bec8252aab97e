//! What one Python client does with the Rust client's submitters.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::PyResult;
use tidemark_client::{Ballot, Client, Named, Submitter, Suspects, VoteError};
use tidemark_types::{
    Epoch, Hash, ProjectId, PublicKey, Receipt, SecretKey, Submission, SubmitterId, ValidatorId,
    ValidatorSet,
};

use crate::error::{failed_vote, invalid, no_receipt, raised, unsigned};
use crate::values::Project;

/// How long the look-up of a key may take.
const LOOK_UP: Duration = Duration::from_secs(30);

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
        match self {
            Self(epoch, true) => Ok(submitter.sign_another(project, Epoch(epoch), hash)),
            Self(epoch, false) => submitter
                .sign(project, Epoch(epoch), hash)
                .map_err(unsigned),
        }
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
        Terms(epoch, allows_second_hash): Terms,
    ) -> PyResult<Vec<PyResult<Receipt>>> {
        let named = projects.into_iter().map(|it| match it {
            Project::Number(number) => Named::Number(number),
            Project::Name(name) => Named::Name(name),
        });
        let hashes = &Vec::from_iter(named.zip(hashes));
        let ballot = Ballot {
            key,
            epoch: Epoch(epoch),
            hashes,
            allows_second_hash,
        };
        let (id, signed) = match Box::pin(self.client.sign_when_due(&ballot)).await {
            Err(VoteError::NoReceipt(why)) => {
                return Ok(hashes.iter().map(|_| Err(no_receipt(why))).collect());
            }
            signed => signed.map_err(failed_vote)?,
        };
        let submissions = Vec::from_iter(signed.iter().flatten().copied());
        let mut answers = self.keep(id, key).submit(&submissions).await.into_iter();
        let answer = |signed: Result<_, VoteError>| {
            signed.map_err(failed_vote)?;
            answers
                .next()
                .expect("each has an answer")
                .map_err(no_receipt)
        };
        Ok(signed.into_iter().map(answer).collect())
    }
}
