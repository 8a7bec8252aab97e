//! Finds the submitters of the genesis by their keys.
//!
//! Every client builds this when it starts. For a million keys, sorting them once takes a tenth of the
//! time of putting each in a map.

use std::sync::Arc;

use crate::{PublicKey, RegistryError, SubmitterId};

/// In ascending order of key.
#[derive(Clone, Debug, Default)]
pub(super) struct Founders(Arc<Vec<(PublicKey, SubmitterId)>>);

impl Founders {
    /// Numbers these keys from 0.
    pub fn new(keys: &[PublicKey]) -> Result<Self, RegistryError> {
        let mut sorted = Vec::from_iter(keys.iter().copied().zip((0..).map(SubmitterId)));
        // Comparing numbers is far quicker than comparing bytes, and gives the same order.
        let head = |key: &PublicKey| key.0.first_chunk().copied().map(u64::from_be_bytes);
        sorted.sort_unstable_by(|a, b| head(&a.0).cmp(&head(&b.0)).then_with(|| a.cmp(b)));
        match sorted.array_windows().find(|[a, b]| a.0 == b.0) {
            Some(&[(key, owner), _]) => Err(RegistryError::KeyTaken(key, owner)),
            None => Ok(Self(sorted.into())),
        }
    }

    pub fn get(&self, key: &PublicKey) -> Option<SubmitterId> {
        let place = self.0.binary_search_by(|it| it.0.cmp(key)).ok()?;
        Some(self.0[place].1)
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.0.iter().map(|it| &it.0)
    }
}
