use tidemark_types::{
    Claim, Epoch, Fate, Hash, ProjectId, Receipt, SecretKey, Submission, SubmitterId, ValidatorId,
    ValidatorSet,
};

use crate::{Client, Error, Failure, Suspects};

/// One snapshotter: its key, and what it has learned of the validators.
pub struct Submitter {
    client: Client,
    id: SubmitterId,
    key: SecretKey,
    first: ValidatorId,
    suspects: Suspects,
}

impl Client {
    /// The submitter with this key. It tries a validator drawn at random first.
    pub async fn submitter(&self, key: SecretKey) -> Result<Submitter, Error> {
        Ok(self.numbered_submitter(self.submitter_number(&key.public()).await?, key))
    }

    /// The same for a submitter that knows its number already.
    pub fn numbered_submitter(&self, id: SubmitterId, key: SecretKey) -> Submitter {
        let first = ValidatorId(rand::random_range(0..self.genesis().committee().size() as u8));
        Submitter { client: self.clone(), id, key, first, suspects: Suspects::default() }
    }
}

impl Submitter {
    /// Its index in the registry.
    pub fn id(&self) -> SubmitterId {
        self.id
    }

    /// Tries this validator first, for one that is known to be near.
    #[must_use]
    pub fn preferring(self, first: ValidatorId) -> Self {
        Self { first, ..self }
    }

    /// Signs a snapshot's hash.
    pub fn sign(&self, project: ProjectId, epoch: Epoch, hash: Hash) -> Submission {
        Claim { project, epoch, submitter: self.id, hash }.sign(self.client.genesis(), &self.key)
    }

    /// Gets a verified receipt for each submission, or the reason why not. Sending again is safe.
    pub async fn submit(&self, submissions: &[Submission]) -> Vec<Result<Receipt, Failure>> {
        let (signer, first) = (Some((self.id, self.key.public())), ValidatorSet::of(self.first));
        self.client.submit_as(signer, submissions, first, &self.suspects).await
    }

    /// Waits for the proved fate of each submission. See [`Client::outcomes`].
    pub async fn outcomes(&self, claims: &[Claim]) -> Result<Vec<Fate>, Error> {
        self.client.outcomes(claims, self.first).await
    }
}
