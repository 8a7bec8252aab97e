//! The request and reply of `/v1/outcomes`, which proves what became of several submissions.
//!
//! Every submitter asks this as soon as a batch is final, so the reply is kept small. It carries
//! each signed header once, and does not repeat the claims.

use std::sync::Arc;

use crate::{
    Claim, Entry, Epoch, Fate, FinalBatch, Genesis, Invalid, Listing, ProjectResult, RangeProof,
    SignedHeader, data,
};

/// The most claims in one request for outcomes.
pub const MAX_CLAIMS: usize = 64;

data! {
    /// Asks what became of some submissions of one epoch.
    pub struct OutcomesRequest {
        /// The claims of the submissions. All must name the same epoch.
        #[schema(max_items = 64)]
        pub claims: Vec<Claim>,
        /// The validator answers once this epoch's batch is final, or after 30 s without it.
        #[serde(default)]
        pub wait_for: Option<Epoch>,
    }

    /// Proof of what the final batches say about each claim in a request.
    #[derive(Default)]
    pub struct OutcomesReply {
        /// The signed headers that the proofs refer to, for consecutive epochs from the claims'
        /// own.
        #[schema(value_type = Vec<SignedHeader>)]
        pub batches: Vec<Arc<SignedHeader>>,
        /// For each claim, in the request's order: a proof from each final batch, from the claim's
        /// own epoch up to the batch that lists it or the last that could have.
        pub proofs: Vec<Vec<ClaimProof>>,
    }

    /// What one batch says about one claim.
    pub struct ClaimProof {
        /// The pages of entries that show that the batch lists the claim, or that it does not.
        pub entries: RangeProof<Entry>,
        /// The pages of results that show the project's result. Empty unless the claim is listed as
        /// counted.
        pub results: RangeProof<ProjectResult>,
    }
}

/// What a reply's proofs establish about one claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proved {
    /// The claim's fate is known, and can no longer change, except from redeemable to late.
    Settled(Fate),
    /// No batch before this epoch lists the claim. A later one still may.
    NotBefore(Epoch),
}

impl ClaimProof {
    /// Proves what a batch says about a claim, and returns whether the batch lists it. Returns
    /// `None` for a hollow batch, which has lost its entries.
    pub fn new(batch: &FinalBatch, claim: &Claim) -> Option<(Self, bool)> {
        let entries = batch.prove_entry(claim)?;
        let mut shown = entries.0.iter().flat_map(|page| &page.items);
        let listing = shown
            .find(|entry| entry.claim == *claim)
            .map(|entry| entry.listing);
        let results = match listing {
            Some(Listing::Counted) => batch.prove_result(claim.project),
            _ => RangeProof(Vec::new()),
        };
        Some((Self { entries, results }, listing.is_some()))
    }
}

impl OutcomesReply {
    /// What the proofs establish for each of the claims that were asked about, **provided that**
    /// the caller also verifies the signatures on each of [`batches`](Self::batches). That is left
    /// to the caller, which may have verified the same headers before.
    pub fn read(&self, genesis: &Genesis, claims: &[Claim]) -> Result<Vec<Proved>, Invalid> {
        let most_batches = genesis.limits().late_window as usize + 1;
        if self.proofs.len() != claims.len() || self.batches.len() > most_batches {
            return Err(Invalid::Coverage);
        }
        let read = |(claim, proofs): (&Claim, &Vec<ClaimProof>)| {
            let mut epoch = claim.epoch;
            for (ClaimProof { entries, results }, batch) in proofs.iter().zip(&self.batches) {
                if batch.header.epoch != epoch {
                    return Err(Invalid::Coverage);
                }
                match Fate::in_batch(&batch.header, claim, entries, results)? {
                    Some(fate) => return Ok(Proved::Settled(fate)),
                    None if epoch == *claim.window(genesis).end() => {
                        return Ok(Proved::Settled(Fate::of_unlisted(genesis, claim)));
                    }
                    None => epoch = epoch.next(),
                }
            }
            Ok(Proved::NotBefore(epoch))
        };
        claims.iter().zip(&self.proofs).map(read).collect()
    }
}
