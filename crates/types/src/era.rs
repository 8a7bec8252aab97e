//! Eras. An era is a run of epochs that share one council. `docs/committee.md` explains them.
//!
//! The batch that applies a committee amendment is a *handover*. Its header carries the new council
//! and is signed by the old committee, so the handovers form a chain of trust from the genesis to
//! every later era.

use std::sync::Arc;

use crate::{Epoch, Invalid, Membership, SignedHeader};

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
    /// The header that announced it. Era 0 has none.
    pub handover: Option<Arc<SignedHeader>>,
}

impl Era {
    pub(crate) fn founding(membership: Membership) -> Self {
        Self {
            membership,
            first_epoch: Epoch(0),
            agreements_before: 0,
            handover: None,
        }
    }

    /// How many eras come before it.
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
            handover: Some(Arc::new(signed.clone())),
        })
    }
}
