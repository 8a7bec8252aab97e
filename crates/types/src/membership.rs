//! A network's membership: its council and its registry, as they stand in one epoch.
//!
//! A network's genesis hash, its start time and the length of its epochs never change. Everything
//! else is its membership, which [amendments](crate::Amendment) change. Each epoch has exactly one
//! membership, which the epoch's [terms](crate::Terms) fix before anyone acts in it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use crate::amendment_log::Weights;
use crate::{
    Amendment, AmendmentError, AmendmentKind, AmendmentLog, Approval, Change, Charter, Committee,
    Council, Domain, Edition, Editions, Epoch, GenesisError, Hash, Limits, Member, PublicKey,
    Registrar, Registry, RegistryChange, SignedAmendment, ValidatorId,
};

/// One network's council and registry, after some amendments. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Membership {
    genesis_hash: Hash,
    start_ms: u64,
    epoch_ms: u32,
    editions: Editions,
    council: Arc<Council>,
    committee: Committee,
    registry: Arc<Registry>,
    /// The registries that this network's memberships hold, by the hash of their last amendment.
    /// A validator's API and each of its seats apply the amendments, and so come to share one result.
    in_use: Arc<Mutex<BTreeMap<Hash, Weak<Registry>>>>,
    /// The most that the applied registry amendments may weigh together.
    room: u64,
    /// What they do weigh.
    room_used: Weights,
}

impl Membership {
    /// The [weight](crate::RegistryChange::weight) of amendments that a network has room for at first.
    /// It gets as much again each time that the committee names a new registrar.
    ///
    /// That is enough for 1.5 million submitters with three projects each.
    pub const ROOM_PER_REGISTRAR: u64 = 512 << 20;

    /// What the amendments that were never applied may weigh at first. A new registrar brings a whole
    /// [room](Self::ROOM_PER_REGISTRAR) for these too, since an earlier release let them fill one.
    pub const ROOM_FOR_UNAPPLIED: u64 = 128 << 20;

    /// How much more the amendments that were never applied may weigh, if the last only revokes keys.
    /// That is more than the largest amendment weighs.
    const RESERVED_FOR_REVOCATIONS: u64 = 64 << 20;

    pub(crate) fn founded_by(charter: &Charter, hash: Option<Hash>) -> Result<Self, GenesisError> {
        let (genesis_hash, council) = (
            hash.unwrap_or_else(|| Hash::tagged("tidemark/v1/genesis", charter)),
            charter.council(),
        );
        Ok(Self {
            genesis_hash,
            start_ms: charter.start_ms,
            epoch_ms: charter.epoch_ms,
            editions: Editions::founding(genesis_hash),
            committee: council.check()?,
            council: Arc::new(council),
            registry: Arc::new(charter.registry()?),
            in_use: Arc::default(),
            room: Self::ROOM_PER_REGISTRAR,
            room_used: Weights::default(),
        })
    }

    /// Makes an unsigned amendment for this change, numbered as the next of its kind.
    pub fn draft(&self, change: Change, expires: Epoch) -> Amendment {
        let unplaced = Amendment {
            number: 0,
            previous: Hash::ZERO,
            expires,
            change,
        };
        let last = self.editions.of(unplaced.kind());
        Amendment {
            number: last.number + 1,
            previous: last.hash,
            ..unplaced
        }
    }

    /// Fully validates an untrusted amendment for the batch of `epoch`: its size, its position in
    /// the chain, its expiry, its signatures and its contents. Returns the membership after it.
    pub fn judge(&self, signed: &SignedAmendment, epoch: Epoch) -> Result<Self, AmendmentError> {
        let (amendment, size) = (&signed.amendment, signed.size());
        if size > SignedAmendment::MOST_BYTES {
            return Err(AmendmentError::Oversized(size));
        }
        self.check_place(amendment)?;
        if amendment.expires < epoch {
            return Err(AmendmentError::Expired(amendment.expires));
        }
        self.authorize(signed)?;
        self.judge_contents(amendment)
    }

    /// The part of [`judge`](Self::judge) that concerns what an amendment changes, and so can be done
    /// before anyone has signed it.
    pub fn judge_contents(&self, amendment: &Amendment) -> Result<Self, AmendmentError> {
        match &amendment.change {
            Change::Registry(change) => {
                self.check_room_for(std::slice::from_ref(change))?;
                change.check_keys()?;
            }
            Change::Committee(next) => (next.missing_from(&self.council))
                .try_for_each(Member::check_name)
                .map_err(AmendmentError::Council)?,
        }
        self.apply(amendment)
    }

    /// The membership after an amendment. This checks neither the signatures nor the expiry, so use
    /// it only for an amendment that a final header names, or to preview what one would do.
    pub fn apply(&self, amendment: &Amendment) -> Result<Self, AmendmentError> {
        self.apply_all([amendment])
    }

    pub(crate) fn apply_all<'a>(
        &self,
        amendments: impl IntoIterator<Item = &'a Amendment>,
    ) -> Result<Self, AmendmentError> {
        let (mut next, mut changes) = (self.clone(), Vec::new());
        for amendment in amendments {
            next.check_place(amendment)?;
            let (number, hash) = (amendment.number, amendment.hash());
            next.editions = (next.editions).with(amendment.kind(), Edition { number, hash });
            next.room_used.add(amendment);
            match &amendment.change {
                Change::Registry(change) => changes.push(change),
                Change::Committee(council) => {
                    let committee = next.council.check_successor(council);
                    next.committee = committee.map_err(AmendmentError::Council)?;
                    next.room = next.room_under(council);
                    next.council = Arc::new(council.clone());
                }
            }
        }
        if !changes.is_empty() {
            // The lock is held throughout, or two callers would build two copies at a start.
            let mut in_use = self.in_use.lock().unwrap_or_else(PoisonError::into_inner);
            in_use.retain(|_, it| it.strong_count() > 0);
            let shared = in_use.entry(next.editions.registry.hash).or_default();
            next.registry = match shared.upgrade() {
                Some(registry) => registry,
                None => (changes.into_iter())
                    .try_fold(next.registry, |it, change| it.changed(change).map(Arc::new))?,
            };
            *shared = Arc::downgrade(&next.registry);
        }
        Ok(next)
    }

    /// Checks that there is room to apply these changes. There always is if they only revoke keys. That
    /// is bounded too, since each key can be revoked only once, and a new key needs room.
    pub fn check_room_for(&self, changes: &[RegistryChange]) -> Result<(), AmendmentError> {
        if changes
            .iter()
            .all(|it| self.registry.is_only_revoked_by(it))
        {
            return Ok(());
        }
        self.check_room(changes.iter().map(RegistryChange::weight).sum())
    }

    /// Checks that there is room to apply amendments of this weight.
    ///
    /// [`apply`](Self::apply) leaves this out. Whoever rebuilds a membership applies all the registry's
    /// amendments first, before those of the committee that made room for them.
    pub fn check_room(&self, needed: u64) -> Result<(), AmendmentError> {
        let left = self.room.saturating_sub(self.room_used.all);
        if needed > left {
            return Err(AmendmentError::NoRoom { needed, left });
        }
        Ok(())
    }

    /// Checks that a log has room to keep a valid amendment, which may never be applied. A validator
    /// keeps those for ever too, so they have a [room](Self::ROOM_FOR_UNAPPLIED) of their own.
    pub fn check_room_in(
        &self,
        log: &AmendmentLog,
        amendment: &Amendment,
    ) -> Result<(), AmendmentError> {
        let only_revokes = matches!(&amendment.change, Change::Registry(it) if self.registry.is_only_revoked_by(it));
        let room = (self.room + Self::ROOM_FOR_UNAPPLIED).saturating_sub(Self::ROOM_PER_REGISTRAR);
        let (held, applied) = (log.weights, self.room_used);
        let unapplied = held.all.saturating_sub(applied.all);
        let left = if only_revokes {
            // What an earlier release has kept beyond the room takes nothing from the reserve.
            let keyless = held.keyless.saturating_sub(applied.keyless);
            let taken = unapplied.saturating_sub(room).min(keyless);
            Self::RESERVED_FOR_REVOCATIONS.saturating_sub(taken)
        } else {
            room.saturating_sub(unapplied)
        };
        if amendment.weight() > left && log.get(&amendment.hash()).is_none() {
            return Err(AmendmentError::TooManyUnapplied);
        }
        Ok(())
    }

    /// The room once this council has taken over.
    fn room_under(&self, next: &Council) -> u64 {
        let has_new_registrar =
            next.registrar.is_some() && next.registrar != self.council.registrar;
        self.room + u64::from(has_new_registrar) * Self::ROOM_PER_REGISTRAR
    }

    /// Checks that an amendment is the next in its chain.
    fn check_place(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        let (last, number) = (self.editions.of(amendment.kind()), amendment.number);
        if amendment.follows() == last {
            Ok(())
        } else if number > last.number + 1 {
            Err(AmendmentError::Early {
                number,
                next: last.number + 1,
            })
        } else if number == last.number && amendment.hash() == last.hash {
            Err(AmendmentError::Replayed(number))
        } else {
            Err(AmendmentError::Stale(last.number))
        }
    }

    /// Checks that an amendment has enough valid signatures, and none by a key that may not sign
    /// it.
    pub fn authorize(&self, signed: &SignedAmendment) -> Result<(), AmendmentError> {
        let (signers, needed): (BTreeSet<_>, _) = match signed.amendment.kind() {
            AmendmentKind::Registry => {
                let registrar = self.registrar()?;
                (
                    registrar.keys().iter().copied().collect(),
                    registrar.threshold(),
                )
            }
            AmendmentKind::Committee => (
                self.council.validators.iter().map(|it| it.key).collect(),
                self.committee.quorum(),
            ),
        };
        let mut allowed = signers.clone();
        if let Change::Committee(next) = &signed.amendment.change {
            allowed.extend(
                next.validators
                    .iter()
                    .take(*Committee::SIZES.end())
                    .map(|it| it.key),
            );
        }
        let (hash, mut seen) = (signed.amendment.hash(), BTreeSet::new());
        for Approval { key, signature } in &signed.signatures {
            if !allowed.contains(key) {
                return Err(AmendmentError::Unauthorized(*key));
            }
            if !seen.insert(key) {
                return Err(AmendmentError::Repeated(*key));
            }
            if !key.verify(self, Domain::Amendment, &hash, signature) {
                return Err(AmendmentError::Forged(*key));
            }
        }
        let agreed = signers
            .iter()
            .filter(|key| signed.is_signed_by(key))
            .count();
        if agreed < needed {
            return Err(AmendmentError::TooFewSignatures {
                signed: agreed,
                needed,
            });
        }
        match self.unready(signed) {
            (newcomers, 0) if newcomers.is_empty() => Ok(()),
            (newcomers, more) => Err(AmendmentError::NotReady(more.max(newcomers.len()))),
        }
    }

    /// What a committee amendment still needs from the next committee, whose signatures say that
    /// they are ready. Returns the newcomers that have not signed, and how many more signatures
    /// would make a quorum of that committee.
    pub fn unready<'a>(&'a self, signed: &'a SignedAmendment) -> (Vec<&'a Member>, usize) {
        let Change::Committee(next) = &signed.amendment.change else {
            return (Vec::new(), 0);
        };
        let quorum = Committee::new(next.validators.len()).map_or(0, Committee::quorum);
        let ready = next
            .validators
            .iter()
            .filter(|member| signed.is_signed_by(&member.key));
        let newcomers = next.missing_from(&self.council);
        let silent = newcomers.filter(|member| !signed.is_signed_by(&member.key));
        (silent.collect(), quorum.saturating_sub(ready.count()))
    }

    /// This membership with its council replaced by the one that a final header announces.
    pub(crate) fn under(&self, edition: Edition, council: &Arc<Council>) -> Option<Self> {
        Some(Self {
            editions: self.editions.with(AmendmentKind::Committee, edition),
            committee: Committee::new(council.validators.len())?,
            council: council.clone(),
            room: self.room_under(council),
            ..self.clone()
        })
    }

    /// The same membership in the new era that a rescue begins.
    pub(crate) fn renamed(&self, edition: Edition) -> Self {
        Self {
            editions: self.editions.with(AmendmentKind::Committee, edition),
            ..self.clone()
        }
    }

    /// This membership's registry, with the council of an [era](crate::Era).
    #[must_use]
    pub fn with_council_of(&self, era: &Self) -> Self {
        Self {
            editions: era
                .editions
                .with(AmendmentKind::Registry, self.editions.registry),
            registry: self.registry.clone(),
            room_used: self.room_used,
            ..era.clone()
        }
    }

    /// The hash that a signature in this domain covers besides its payload. For a validator's
    /// signature it identifies the era. Otherwise a reader that knew only an earlier, smaller
    /// committee could mistake too few signatures for a quorum.
    pub(crate) fn scope(&self, domain: Domain) -> Hash {
        if domain.outlasts_eras() {
            self.genesis_hash
        } else {
            self.editions.committee.hash
        }
    }

    /// The network's identity, which every signature covers.
    pub fn genesis_hash(&self) -> Hash {
        self.genesis_hash
    }

    /// The last amendment of each kind that this membership includes.
    pub fn editions(&self) -> Editions {
        self.editions
    }

    /// The validators, their coin, the limits and the registrar.
    pub fn council(&self) -> &Council {
        &self.council
    }

    /// Who may amend the registry. Fails if nobody may.
    pub fn registrar(&self) -> Result<&Registrar, AmendmentError> {
        let registrar = self.council.registrar.as_ref();
        registrar.ok_or(AmendmentError::NoRegistrar)
    }

    /// The submitters and the projects.
    pub fn registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// The mesh's size and thresholds.
    pub fn committee(&self) -> Committee {
        self.committee
    }

    /// The limits that decide whether a parcel or a batch is valid.
    pub fn limits(&self) -> &Limits {
        &self.council.limits
    }

    /// A validator's key.
    pub fn validator_key(&self, validator: ValidatorId) -> Option<&PublicKey> {
        self.council
            .validators
            .get(validator.index())
            .map(|member| &member.key)
    }

    /// The validator with this key.
    pub fn validator_with(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.committee
            .members()
            .find(|&validator| self.validator_key(validator) == Some(key))
    }

    /// The epoch in progress at a time. Before the start, epoch 0.
    pub fn epoch_at(&self, unix_ms: u64) -> Epoch {
        Epoch(unix_ms.saturating_sub(self.start_ms) / u64::from(self.epoch_ms))
    }

    /// When an epoch begins, in milliseconds since the Unix epoch.
    pub fn start_ms(&self, epoch: Epoch) -> u64 {
        epoch
            .0
            .saturating_mul(self.epoch_ms.into())
            .saturating_add(self.start_ms)
    }

    /// When an epoch ends, in milliseconds since the Unix epoch.
    pub fn cutoff_ms(&self, epoch: Epoch) -> u64 {
        self.start_ms(epoch.next())
    }
}
