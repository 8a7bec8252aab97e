//! [`Submitter`], the usual way to use the client: it signs and submits with one key.

use parking_lot::RwLock;
use tidemark_types::{
    Access, Claim, Epoch, Fate, Hash, Membership, Project, ProjectId, PublicKey, Receipt,
    RefusalCode, Registration, SecretKey, Submission, SubmitterId, ValidatorId, sign_bundles,
};
use tokio::time::timeout;

use crate::{Client, EraRoster, Error, Failure, First, Keyring, Server, SignError};

/// One snapshotter. All the submitters of one [`Client`] share what they learn of the validators.
pub struct Submitter {
    client: Client,
    id: RwLock<SubmitterId>,
    key: SecretKey,
    /// The validator of the genesis that the caller prefers, if any.
    preferred: Option<ValidatorId>,
}

impl Client {
    /// Looks up the submitter with this key. The library chooses whom it asks first.
    pub async fn submitter(&self, key: SecretKey) -> Result<Submitter, Error> {
        Ok(self.numbered_submitter(self.submitter_number(&key.public()).await?, key))
    }

    /// Like [`submitter`](Self::submitter), without the lookup, for a caller that knows the
    /// submitter's number.
    pub fn numbered_submitter(&self, id: SubmitterId, key: SecretKey) -> Submitter {
        Submitter {
            client: self.clone(),
            id: RwLock::new(id),
            key,
            preferred: None,
        }
    }
}

impl Client {
    /// Like [`outcomes`](Self::outcomes), but first asks the validator that gave the last receipt, if
    /// any has. That takes no other connection.
    pub async fn outcomes_near(
        &self,
        claims: &[Claim],
        otherwise: ValidatorId,
    ) -> Result<Vec<Fate>, Error> {
        let roster = self.roster();
        let first = (roster.keeper.last()).unwrap_or_else(|| roster.successor(otherwise));
        self.outcomes_from(claims, roster.server(first)).await
    }
}

impl Submitter {
    /// Its index in the registry.
    pub fn id(&self) -> SubmitterId {
        *self.id.read()
    }

    /// The same submitter through another client.
    #[must_use]
    pub fn through(&self, client: &Client) -> Self {
        Self {
            preferred: self.preferred,
            ..client.numbered_submitter(self.id(), self.key.clone())
        }
    }

    /// Makes the submitter try this validator first, for example because it is the nearest.
    #[must_use]
    pub fn preferring(self, first: ValidatorId) -> Self {
        Self {
            preferred: Some(first),
            ..self
        }
    }

    /// The validator of this committee that the submitter tries first.
    pub fn home_in(&self, roster: &EraRoster) -> ValidatorId {
        let preferred = self.preferred.map(|founder| roster.successor(founder));
        preferred.unwrap_or_else(|| self.client.suspects.choice(&self.client, roster))
    }

    /// Fails if a vote that would be held until its epoch is already proved to be refused then, as for an
    /// unknown project or a revoked key. It returns before that epoch begins, and passes any vote that it
    /// cannot judge by then. It takes two small requests, so it is for a person's vote and not for a crowd's.
    pub async fn check_before_holding(
        &self,
        project: ProjectId,
        epoch: Epoch,
    ) -> Result<(), Failure> {
        let Some(early) = self.client.time_to_hold(epoch) else {
            return Ok(());
        };
        let claim = self.claims(epoch, &[(project, Hash::ZERO)])[0];
        let patience = early.min(self.client.options.patience);
        match timeout(patience, Box::pin(self.proved_refusal(&claim))).await {
            Ok(Some(code)) => Err(Failure::Refused(code.into())),
            _ => Ok(()),
        }
    }

    /// The proof takes the whole registry, so it is sought only if one validator's word suggests a refusal.
    async fn proved_refusal(&self, claim: &Claim) -> Option<RefusalCode> {
        let (client, key) = (&self.client, self.key.public());
        let ask = |server: Server| async move {
            let project = format!("projects/{}", claim.project);
            let submitter = format!("submitters/{}", claim.submitter);
            match tokio::try_join!(
                server.get_json::<Project>(&project),
                server.get_json::<Registration>(&submitter)
            ) {
                Ok((project, ours)) => {
                    let is_assigned = ours.projects.contains(&claim.project);
                    let is_open = project.access == Access::Open
                        || project.access == Access::Restricted && is_assigned;
                    Ok(Some(is_open && ours.key == Some(key)))
                }
                Err(error) if error.is_for_good() => Ok(Some(false)),
                Err(error) => Err(error),
            }
        };
        let (roster, mut servers) = (client.roster(), client.keepers());
        // The vote will use that connection too.
        let home = roster.server(self.home_in(&roster));
        servers.sort_by_key(|it| !it.is(home));
        let seems_allowed = client.first_answer(servers, ask).await.ok()??;
        if seems_allowed {
            return None;
        }
        let refusal = |it: &Membership| match it.registry().signer(claim) {
            Ok(signer) => (*signer != key).then_some(RefusalCode::BadSignature),
            Err(code) => Some(code),
        };
        let memberships = client.memberships_from(claim.epoch).await.ok()?;
        Option::<Vec<_>>::from_iter(memberships.iter().map(refusal))?.pop()
    }

    /// Signs a snapshot's hash for an epoch, which should be [its block's](Client::epoch_at).
    ///
    /// The same hash may be signed again. Another for the same project and epoch is refused, since
    /// the submitter would then back neither. That holds across all the clones of one [`Client`],
    /// and all that have [the shared record](Client::with_shared_record).
    pub fn sign(
        &self,
        project: ProjectId,
        epoch: Epoch,
        hash: Hash,
    ) -> Result<Submission, SignError> {
        self.sign_all(epoch, &[(project, hash)]).remove(0)
    }

    /// Like [`sign`](Self::sign), but signs even a second hash. If the batch of their epoch lists
    /// both, it marks them as a conflict, and counts neither.
    pub fn sign_another(&self, project: ProjectId, epoch: Epoch, hash: Hash) -> Submission {
        self.sign_others(epoch, &[(project, hash)]).remove(0)
    }

    /// Signs a hash for each of several projects, by the rule of [`sign`](Self::sign). One that is
    /// refused does not stop the others.
    ///
    /// Up to 16 share each signature, which costs the validators far less. So submit them all
    /// together, in this order.
    pub fn sign_all(
        &self,
        epoch: Epoch,
        hashes: &[(ProjectId, Hash)],
    ) -> Vec<Result<Submission, SignError>> {
        let claims = self.client.record_all(&self.claims(epoch, hashes));
        let allowed = Vec::from_iter(claims.iter().flatten().copied());
        let mut signed = sign_bundles(&allowed, self.client.genesis(), &self.key).into_iter();
        let mut next = |_| signed.next().expect("each is signed");
        claims.into_iter().map(|it| it.map(&mut next)).collect()
    }

    /// Like [`sign_all`](Self::sign_all), by the rule of [`sign_another`](Self::sign_another).
    pub fn sign_others(&self, epoch: Epoch, hashes: &[(ProjectId, Hash)]) -> Vec<Submission> {
        let claims = self.claims(epoch, hashes);
        self.client.record_second_hashes(&claims);
        sign_bundles(&claims, self.client.genesis(), &self.key)
    }

    fn claims(&self, epoch: Epoch, hashes: &[(ProjectId, Hash)]) -> Vec<Claim> {
        let submitter = self.id();
        let claim = |&(project, hash): &_| Claim {
            project,
            epoch,
            submitter,
            hash,
        };
        hashes.iter().map(claim).collect()
    }

    /// Gets a verified receipt for each submission, or the reason why not. Sending again is safe.
    /// If a validator cannot take a bundle whole, its claims are signed alone and sent on.
    ///
    /// A rescue can undo the amendment that gave the key its number. What was signed with that number
    /// is then refused, and this looks the key up again. If [`id`](Self::id) has changed, sign afresh.
    pub async fn submit(&self, submissions: &[Submission]) -> Vec<Result<Receipt, Failure>> {
        use RefusalCode::{BadSignature, NotAssigned, Revoked, UnknownSubmitter};
        let first = self.preferred.map_or(First::Any, First::One);
        let answers = self
            .client
            .submit_to(self, submissions, first, &self.client.suspects)
            .await
            .answers;
        let doubts_number = |answer: &Result<_, _>| {
            matches!(answer, Err(Failure::Refused(it))
                if matches!(it.code, BadSignature | NotAssigned | Revoked | UnknownSubmitter))
        };
        if answers.iter().any(doubts_number)
            && self.client.eras().last_restart().is_some()
            // If this fails, the next refusal tries again.
            && let Ok(id) = Box::pin(self.client.submitter_number(&self.key.public())).await
        {
            *self.id.write() = id;
        }
        answers
    }

    /// Waits for the proved fate of each submission, from the validator that gave the last receipt. See [`Client::outcomes`].
    pub async fn outcomes(&self, claims: &[Claim]) -> Result<Vec<Fate>, Error> {
        let roster = self.client.roster();
        let first = (roster.keeper.last()).unwrap_or_else(|| self.home_in(&roster));
        (self.client.outcomes_from(claims, roster.server(first))).await
    }
}

impl Keyring for &Submitter {
    fn public_key(&self, submitter: SubmitterId) -> Option<PublicKey> {
        (submitter == self.id()).then(|| self.key.public())
    }

    fn sign_alone(&self, claim: Claim) -> Option<Submission> {
        Some(claim.sign(self.client.genesis(), &self.key))
    }
}
