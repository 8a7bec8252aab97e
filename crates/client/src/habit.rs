//! Foresees whether the caller will await the outcome of the votes that it is sending.

use tidemark_types::api::StatementRequest;
use tidemark_types::{Epoch, Submission};

/// What one client's caller has done after its votes.
#[derive(Default)]
pub(crate) struct Habit {
    /// The latest epoch that it has voted in, and the one before.
    voted: [Option<Epoch>; 2],
    /// The latest epoch for which it has awaited one submitter's outcomes.
    awaited: Option<Epoch>,
}

impl Habit {
    pub fn note_awaited(&mut self, request: &StatementRequest) {
        if request.submitters.len() == 1 {
            self.awaited = self.awaited.max(Some(request.epoch));
        }
    }

    /// The request that is likely to follow these votes. A member of a crowd is taken to await its first,
    /// since a wave of newcomers is shortest of packets.
    pub fn foresee(
        &mut self,
        votes: &[Submission],
        is_in_a_crowd: bool,
    ) -> Option<StatementRequest> {
        let voter = |it: &Submission| (it.claim.epoch, it.claim.submitter);
        let (epoch, submitter) = voter(votes.first()?);
        if self.voted[0] < Some(epoch) {
            self.voted = [Some(epoch), self.voted[0]];
        }
        let is_likely = self.voted[1].map_or(is_in_a_crowd, |last| self.awaited >= Some(last));
        let is_lone = votes.iter().all(|it| voter(it) == (epoch, submitter));
        (is_likely && is_lone && self.awaited < Some(epoch)).then(|| StatementRequest {
            epoch,
            submitters: vec![submitter],
        })
    }
}
