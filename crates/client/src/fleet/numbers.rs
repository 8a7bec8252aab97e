//! Finds the numbers of many keys or names with one reading of the proved registry.

use std::sync::Arc;

use tidemark_types::{Project, ProjectId, PublicKey, Registry};
use tokio::sync::OnceCell;

use super::{Shared, VoteError};
use crate::{Client, Error};

impl Shared {
    pub(super) fn lacks_number(&self, key: &PublicKey) -> bool {
        self.keys.contains_key(key) && !self.numbers.lock().contains_key(key)
    }

    /// A number is kept until validators refuse it. A wrong one does no harm, since the signature
    /// then fails.
    pub(super) fn learn_numbers(&self, registry: &Registry) {
        let number = |&key| Some((key, registry.submitter_with(&key)?.submitter));
        let numbers = self.keys.keys().filter_map(number);
        self.numbers.lock().extend(numbers);
    }

    /// Looks up every key, and returns the explanation for any that still has no number.
    pub(super) async fn look_up_numbers(&self) -> impl Fn(PublicKey) -> VoteError + use<> {
        let client = &self.client;
        let found = Box::pin(client.keep_trying(|| client.newest_membership())).await;
        if let Ok((membership, _)) = &found {
            self.learn_numbers(membership.registry());
        }
        let is_current = found.map(|(_, is_current)| is_current).map_err(Arc::new);
        move |key| match &is_current {
            Ok(true) => Arc::new(Error::Unregistered(key)).into(),
            Ok(false) => Arc::new(Error::Stale).into(),
            Err(why) => why.clone().into(),
        }
    }
}

impl Client {
    /// Like [`project`](Self::project), for many names at the cost of one. A name has no number if
    /// the newest registry that any server can prove lacks it.
    pub async fn projects(&self, names: &[&str]) -> Result<Vec<Option<ProjectId>>, Error> {
        let (newest, mut numbers) = (OnceCell::new(), Vec::new());
        for name in names {
            let find = |registry: &Registry| registry.find_project(name).map(|it| it.project);
            let known = (name.parse().ok()).or_else(|| find(self.genesis().registry()));
            if known.is_some() || !Project::is_name(name) {
                numbers.push(known);
                continue;
            }
            let look_up = async {
                let (membership, _) = newest.get_or_try_init(|| self.newest_membership()).await?;
                Ok(find(membership.registry()).map(|it| it.0))
            };
            let number = self
                .remembered(&format!("projects/{name}"), look_up)
                .await?;
            numbers.push(number.map(ProjectId));
        }
        Ok(numbers)
    }
}
