//! Amendments by their hashes.
//!
//! A final header names the last amendment of each kind, and each amendment names the one before.
//! So whoever has one recent header can fetch both chains backwards from anyone, check every
//! amendment by its hash alone, and rebuild the membership without reading any old batch.

use std::sync::Arc;

use imbl::OrdMap;

use crate::{AmendmentKind, Edition, Editions, Hash, Membership, SignedAmendment};

/// The amendments that somebody holds, applied or not. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct AmendmentLog(OrdMap<Hash, Arc<SignedAmendment>>);

/// A stretch of one chain that a log lacks.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    serde::Serialize,
    serde::Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    utoipa::ToSchema,
)]
pub struct MissingAmendments {
    /// The hash of the last amendment that is lacking.
    pub last: Hash,
    /// The amendments up to this number are not needed.
    pub after: u64,
}

impl AmendmentLog {
    /// Keeps an amendment, and says whether that changed anything.
    pub fn insert(&mut self, signed: Arc<SignedAmendment>) -> bool {
        self.0
            .insert(signed.amendment.hash(), signed.clone())
            .is_none_or(|old| old != signed)
    }

    /// The amendment with this hash.
    pub fn get(&self, hash: &Hash) -> Option<&Arc<SignedAmendment>> {
        self.0.get(hash)
    }

    /// Every amendment, in no useful order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<SignedAmendment>> {
        self.0.values()
    }

    /// The amendments that claim to come next after these editions.
    pub fn successors(&self, editions: Editions) -> impl Iterator<Item = &Arc<SignedAmendment>> {
        self.iter()
            .filter(move |it| it.amendment.follows() == editions.of(it.amendment.kind()))
    }

    /// The amendments that lead from one pair of editions to a later one, in the order to apply them.
    pub fn path(
        &self,
        from: Editions,
        to: Editions,
    ) -> Result<Vec<Arc<SignedAmendment>>, MissingAmendments> {
        let mut path = Vec::new();
        for kind in AmendmentKind::ALL {
            let (
                after,
                Edition {
                    mut number,
                    hash: mut last,
                },
            ) = (from.of(kind).number, to.of(kind));
            while number > after {
                let signed = self.get(&last).ok_or(MissingAmendments { last, after })?;
                (number, last) = (number - 1, signed.amendment.previous);
                path.push(signed.clone());
            }
        }
        path.reverse();
        Ok(path)
    }

    /// As much of a stretch as one answer holds, last first.
    pub fn answer(&self, missing: MissingAmendments) -> Vec<Arc<SignedAmendment>> {
        let mut bytes = 0;
        let chain = std::iter::successors(self.get(&missing.last), |it| {
            self.get(&it.amendment.previous)
        });
        let fits = |signed: &&Arc<SignedAmendment>| {
            bytes += signed.size();
            signed.amendment.number > missing.after && bytes <= SignedAmendment::MOST_BYTES
        };
        chain.take_while(fits).cloned().collect()
    }
}

impl MissingAmendments {
    /// Whether these are some of the missing amendments, last first, as their hashes prove.
    pub fn are_met_by(&self, answer: &[Arc<SignedAmendment>]) -> bool {
        let mut expected = self.last;
        let mut is_next = |signed: &Arc<SignedAmendment>| {
            std::mem::replace(&mut expected, signed.amendment.previous) == signed.amendment.hash()
                && signed.size() <= SignedAmendment::MOST_BYTES
        };
        !answer.is_empty() && answer.iter().all(&mut is_next)
    }
}

impl Membership {
    /// The membership at the end of a [path](AmendmentLog::path) to the editions of a final header.
    ///
    /// # Panics
    /// If one of them does not apply. An honest validator judged each before any header named it.
    pub fn after(&self, path: &[Arc<SignedAmendment>]) -> Self {
        path.iter().fold(self.clone(), |before, signed| {
            before
                .apply(&signed.amendment)
                .expect("a final header names only valid amendments")
        })
    }
}
