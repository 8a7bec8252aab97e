//! Eras. An era is a run of epochs that share one council. `docs/committee.md` explains them.
//!
//! The batch that applies a committee amendment is a *handover*. Its header carries the new council
//! and is signed by the old committee, so the handovers form a chain of trust from the genesis to
//! every later era. A [rescue](crate::Rescue) is a link in that chain too.

use std::sync::Arc;

use crate::{Epoch, Invalid, Membership, Restart, SignedHeader, SignedRescue, data};

data! {
    /// What ends one era and begins the next.
    #[serde(untagged)]
    pub enum Handover {
        /// The header of a batch that applies an amendment of the council.
        Batch(Arc<SignedHeader>),
        /// A rescue that the anchor log has taken.
        Rescue(Arc<SignedRescue>),
    }

    /// What a server knows of the chain. None of it has been verified.
    #[derive(Default)]
    pub struct News {
        /// The handovers after the era that the asker knows, oldest first.
        pub handovers: Vec<Handover>,
        /// The server's last header, if it has any.
        pub latest: Option<Arc<SignedHeader>>,
    }
}

/// Who gave a list of handovers. That matters only for a rescue.
#[derive(Clone, Copy, Debug)]
pub enum Teller<'a> {
    /// The anchor log, which decides whether a rescue happens.
    Log,
    /// Anyone else, with the last header that they have.
    Other(Option<&'a SignedHeader>),
}

/// One era. It lasts until the next begins.
#[derive(Debug)]
pub struct Era {
    /// The era's council, paired with the registry of the genesis. For the registry that is in
    /// force in an epoch, use that epoch's terms.
    pub membership: Membership,
    /// Its first epoch, which may be a gap.
    pub first_epoch: Epoch,
    /// How many batches were agreed in earlier eras, not counting gaps.
    pub agreements_before: u64,
    /// What announced it. Era 0 has none, and nor has the second of two that one rescue begins.
    pub handover: Option<Handover>,
    /// If a rescue began it, the state from which the mesh went on.
    pub restart: Option<Arc<Restart>>,
}

impl Era {
    pub(crate) fn founding(membership: Membership) -> Self {
        Self {
            membership,
            first_epoch: Epoch(0),
            agreements_before: 0,
            handover: None,
            restart: None,
        }
    }

    /// Its number. A handover adds one to it, and a rescue [much more](crate::Rescue::STRIDE).
    pub fn number(&self) -> u64 {
        self.membership.editions().committee.number
    }

    /// The next era, as the handover `signed` announces it. The caller must verify the signatures.
    pub(crate) fn next(&self, signed: &SignedHeader) -> Result<Self, Invalid> {
        let header = &signed.header;
        let (Some(council), [.., last_old, first_new]) = (&header.handover, &*header.schedule.open)
        else {
            return Err(Invalid::Contents);
        };
        let edition = first_new.editions.committee;
        let first_epoch = last_old.epoch.next();
        if edition.number != self.number() + 1
            || !(self.first_epoch..first_epoch).contains(&header.epoch)
        {
            return Err(Invalid::Coverage);
        }
        let still_open = header.schedule.open.len() as u64 - 1;
        Ok(Self {
            membership: self
                .membership
                .under(edition, council)
                .ok_or(Invalid::Contents)?,
            first_epoch,
            agreements_before: header.schedule.agreements.saturating_add(still_open),
            handover: Some(Handover::Batch(Arc::new(signed.clone()))),
            restart: None,
        })
    }
}
