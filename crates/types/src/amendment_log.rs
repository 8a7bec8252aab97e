//! A collection of amendments, indexed by hash.
//!
//! A final header names the last amendment of each kind, and each amendment names the one before.
//! So whoever has one recent header can fetch both chains backwards from anyone, check every
//! amendment by its hash alone, and rebuild the membership without reading any old batch.

use std::sync::Arc;

use imbl::OrdMap;

use crate::{
    Amendment, AmendmentKind, Change, Committee, Edition, Editions, Genesis, Handover, Hash,
    Membership, Registrar, SignedAmendment,
};

/// The amendments that a server or client holds, whether or not they have been applied. It is cheap
/// to clone.
#[derive(Clone, Debug, Default)]
pub struct AmendmentLog {
    by_hash: OrdMap<Hash, Arc<SignedAmendment>>,
    pub(crate) weights: Weights,
}

/// What some amendments [weigh](Amendment::weight) together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Weights {
    pub all: u64,
    /// That of those which may be revocations.
    pub keyless: u64,
}

impl Weights {
    pub fn add(&mut self, amendment: &Amendment) {
        self.all += amendment.weight();
        if matches!(&amendment.change, Change::Registry(it) if it.is_keyless()) {
            self.keyless += amendment.weight();
        }
    }
}

/// A range of one chain of amendments that the requester lacks.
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
    /// The hash of the newest amendment that is missing.
    pub last: Hash,
    /// The amendments up to this number are not needed.
    pub after: u64,
}

impl AmendmentLog {
    /// Stores an amendment. Returns false if exactly this one was already stored.
    pub fn insert(&mut self, signed: Arc<SignedAmendment>) -> bool {
        let old = self.by_hash.insert(signed.amendment.hash(), signed.clone());
        if old.is_none() {
            self.weights.add(&signed.amendment);
        }
        old.is_none_or(|old| old != signed)
    }

    /// The amendment with this hash.
    pub fn get(&self, hash: &Hash) -> Option<&Arc<SignedAmendment>> {
        self.by_hash.get(hash)
    }

    /// Every amendment, in order of hash.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<SignedAmendment>> {
        self.by_hash.values()
    }

    /// The amendments that name these editions as their predecessors. They may be invalid.
    pub fn successors(&self, editions: Editions) -> impl Iterator<Item = &Arc<SignedAmendment>> {
        self.iter()
            .filter(move |it| it.amendment.follows() == editions.of(it.amendment.kind()))
    }

    /// The amendments that lead from one pair of editions to a later one, in the order to apply
    /// them.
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

    /// The missing amendments that this log can supply, newest first, as many as fit in one reply.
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
    /// Checks by their hashes that `answer` holds one or more of the missing amendments, newest
    /// first and with none skipped.
    pub fn are_met_by(&self, answer: &[Arc<SignedAmendment>]) -> bool {
        let mut expected = self.last;
        let mut is_next = |signed: &Arc<SignedAmendment>| {
            std::mem::replace(&mut expected, signed.amendment.previous) == signed.amendment.hash()
                && signed.size() <= SignedAmendment::MOST_BYTES
                // The hash does not cover the signatures, so a liar could pad each amendment with them.
                && signed.signatures.len() <= most_signatures(signed.amendment.kind())
        };
        !answer.is_empty() && answer.iter().all(&mut is_next)
    }
}

/// A committee amendment is signed by the present committee and by the next.
fn most_signatures(kind: AmendmentKind) -> usize {
    match kind {
        AmendmentKind::Committee => 2 * Committee::SIZES.end(),
        AmendmentKind::Registry => Registrar::MOST_KEYS,
    }
}

impl Genesis {
    /// Whether an amendment has the signatures that it needed when it was applied. Its hash does not
    /// cover them, so a copy that matches a final header may still have lost them.
    ///
    /// A handover names the last amendments before it, so an amendment's number shows whose it was to sign.
    pub fn has_authorized(&self, signed: &SignedAmendment) -> bool {
        let (kind, number) = (signed.amendment.kind(), signed.amendment.number);
        let in_office = self.eras().iter().rfind(|era| match &era.handover {
            Some(Handover::Batch(it)) => {
                it.header.schedule.newest().editions.of(kind).number < number
            }
            // A rescue keeps the council that it finds.
            _ => era.number() == 0,
        });
        in_office.is_some_and(|era| era.membership.authorize(signed).is_ok())
    }
}

impl Membership {
    /// The membership that results from applying a [path](AmendmentLog::path) of amendments that
    /// leads to the editions of a final header.
    ///
    /// # Panics
    /// If one of them does not apply. That cannot happen for a final header, because an honest
    /// validator checked each amendment before any header named it.
    pub fn after(&self, path: &[Arc<SignedAmendment>]) -> Self {
        self.apply_all(path.iter().map(|it| &it.amendment))
            .expect("a final header names only valid amendments")
    }
}
