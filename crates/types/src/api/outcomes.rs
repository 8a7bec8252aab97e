//! The requests that wait for a batch, and prove what became of several submissions.
//!
//! `/v1/statement` answers with an [`OutcomeProof`](crate::outcome::OutcomeProof), but only for the latest
//! batches. `/v1/outcomes` answers for any batch, from the batch's own trees, in about nine times the bytes.

use std::sync::Arc;

use crate::{
    Claim, Entry, Epoch, Fate, FinalBatch, Genesis, Invalid, Listing, ProjectResult, RangeProof,
    SignedHeader, SubmitterId, data,
};

/// The most claims in one request for outcomes.
pub const MAX_CLAIMS: usize = 64;

data! {
    /// Asks what one batch says of some submitters.
    pub struct StatementRequest {
        /// The batch's epoch. The validator waits for that batch, for up to 30 s.
        pub epoch: Epoch,
        /// The submitters, in any order.
        #[schema(min_items = 1, max_items = 1024)]
        pub submitters: Vec<SubmitterId>,
    }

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

impl StatementRequest {
    /// The most submitters in one request.
    pub const MOST: usize = 1024;
    /// The most entries that the batch may have of those submitters, all together.
    pub const MOST_ROWS: usize = 8192;
}

/// What a reply's proofs establish about one claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proved {
    /// The claim's fate is known, and can no longer change, except from redeemable to late.
    Settled(Fate),
    /// No batch before this epoch lists the claim. A later one still may.
    NotBefore(Epoch),
}

impl Proved {
    /// What follows from the batch of `epoch`, which lists a claim with this fate or does not, if no earlier
    /// batch lists it. `Absent` holds only if the claim's own epoch was not [given up](crate::BatchHeader::is_given_up).
    pub fn by(eras: &Genesis, claim: &Claim, epoch: Epoch, listed: Option<Fate>) -> Self {
        match listed {
            Some(fate) => Self::Settled(fate),
            None if epoch < *claim.window(eras).end() => Self::NotBefore(epoch.next()),
            None => Self::Settled(Fate::of_unlisted(eras, claim, &[])),
        }
    }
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
                let listed = Fate::in_batch(&batch.header, claim, entries, results)?;
                match Proved::by(genesis, claim, epoch, listed) {
                    Proved::NotBefore(next) => epoch = next,
                    settled => return Ok(settled),
                }
            }
            Ok(Proved::NotBefore(epoch))
        };
        claims.iter().zip(&self.proofs).map(read).collect()
    }
}
