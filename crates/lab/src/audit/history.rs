//! Joins what clients sent with what batches list, claim by claim.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use foldhash::fast::FixedState;
use tidemark_types::{Claim, Entry, Epoch, Listing};

use crate::record::{RunRecord, SendOutcome, Sent};

/// All that the record knows of one claim.
pub(super) struct ClaimHistory<'a> {
    pub claim: &'a Claim,
    /// Its earliest send with a real signature.
    pub first_send: Option<&'a Sent>,
    /// Whether it was sent with a forged signature.
    pub forged: bool,
    /// When a client first held a receipt for it.
    pub receipted_ms: Option<u64>,
    /// How long that client had waited.
    pub wait_us: Option<u32>,
    /// The earliest deadline of its receipts.
    pub deadline: Option<Epoch>,
    /// The first batch that lists it.
    pub listed: Option<Epoch>,
    /// Another that does.
    pub listed_again: Option<Epoch>,
    /// Whether its own epoch's batch lists it, and not as late.
    pub is_on_time: bool,
}

impl<'a> ClaimHistory<'a> {
    fn new(claim: &'a Claim) -> Self {
        Self {
            claim,
            first_send: None,
            forged: false,
            receipted_ms: None,
            wait_us: None,
            deadline: None,
            listed: None,
            listed_again: None,
            is_on_time: false,
        }
    }

    fn add_send(&mut self, sent: &'a Sent) {
        if sent.forged {
            self.forged = true;
        } else if self.first_send.is_none_or(|first| sent.at_ms < first.at_ms) {
            self.first_send = Some(sent);
        }
        if let Some((held_ms, deadline)) = receipt(sent) {
            if let SendOutcome::Receipt { wait_us, .. } = sent.outcome
                && self
                    .receipted_ms
                    .is_none_or(|earliest_ms| held_ms < earliest_ms)
            {
                (self.receipted_ms, self.wait_us) = (Some(held_ms), Some(wait_us));
            }
            self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
        }
    }

    fn add_listing(&mut self, batch: Epoch, listing: Listing) {
        self.is_on_time |= batch == self.claim.epoch && listing != Listing::Late;
        match self.listed {
            None => self.listed = Some(batch),
            Some(_) => self.listed_again = Some(batch),
        }
    }
}

/// When a send's receipt was held, and its deadline.
pub(super) fn receipt(sent: &Sent) -> Option<(u64, Epoch)> {
    match sent.outcome {
        SendOutcome::Receipt { wait_us, deadline } => {
            Some((sent.at_ms + u64::from(wait_us / 1000), deadline))
        }
        SendOutcome::Refused(_) | SendOutcome::Unanswered => None,
    }
}

/// Visits each claim that was sent or listed, in an order that depends only on the record.
pub(super) fn for_each<'a>(record: &'a RunRecord, mut visit: impl FnMut(&ClaimHistory<'a>)) {
    // One named epoch at a time, so that the table stays small however long the run was.
    type Mentions<'a> = (Vec<&'a Sent>, Vec<(Epoch, &'a Entry)>);
    let mut epochs = BTreeMap::<Epoch, Mentions>::new();
    for sent in &record.sends {
        epochs.entry(sent.claim.epoch).or_default().0.push(sent);
    }
    for batch in &record.batches {
        for entry in batch.entries.iter().flatten() {
            let listing = (batch.header.epoch, entry);
            epochs.entry(entry.claim.epoch).or_default().1.push(listing);
        }
    }

    for (sends, listings) in epochs.into_values() {
        let mut histories = HashMap::with_capacity_and_hasher(sends.len(), FixedState::default());
        for sent in sends {
            let claim = &sent.claim;
            histories
                .entry(claim)
                .or_insert_with(|| ClaimHistory::new(claim))
                .add_send(sent);
        }
        for (batch, Entry { claim, listing }) in listings {
            histories
                .entry(claim)
                .or_insert_with(|| ClaimHistory::new(claim))
                .add_listing(batch, *listing);
        }
        histories.values().for_each(&mut visit);
    }
}

/// A claim as evidence names it.
pub(super) struct Named<'a>(pub &'a Claim);

impl fmt::Display for Named<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Claim {
            project,
            epoch,
            submitter,
            hash,
        } = self.0;
        write!(
            f,
            "(submitter {submitter}, project {project}, epoch {epoch}, hash {hash})"
        )
    }
}
