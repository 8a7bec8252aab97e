//! The rows of a batch: an entry for each submission, and a result for each project.

use crate::{Claim, Hash, ProjectId, data};

data! {
    /// One submission in a batch.
    #[derive(Copy)]
    pub struct Entry {
        /// The submission's identity.
        pub claim: Claim,
        /// How it was treated.
        pub listing: Listing,
    }

    /// How a batch treats a submission.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum Listing {
        /// It was on time, and is its submitter's only hash for the project. It counts as a vote
        /// for that hash.
        Counted,
        /// It names an earlier epoch, or the batch's epoch is void. It changes no result.
        Late,
        /// It was on time, but its submitter also sent another hash for the project. Neither counts
        /// as a vote.
        Conflict,
    }

    /// The outcome of one project's vote in one epoch.
    #[derive(Copy)]
    pub struct ProjectResult {
        /// The project.
        pub project: ProjectId,
        /// The hash that a strict majority backed. It is none for no-consensus, and if a troubled
        /// epoch withholds the hash.
        pub hash: Option<Hash>,
        /// How many submitters backed the hash with the most votes.
        pub backers: u32,
        /// How many distinct submitters were on time, those in conflict included.
        pub submitters: u32,
    }
}

impl Listing {
    /// Each listing, at the index of its encoding.
    pub(crate) const ALL: [Self; 3] = [Self::Counted, Self::Late, Self::Conflict];
}

impl ProjectResult {
    /// The result of a project that nobody submitted for, and that the batch therefore leaves out.
    pub fn unsubmitted(project: ProjectId) -> Self {
        Self {
            project,
            hash: None,
            backers: 0,
            submitters: 0,
        }
    }

    /// Whether most of the counted submitters back one hash, but too many votes may be missing to publish it.
    pub fn is_withheld(&self) -> bool {
        self.hash.is_none() && self.backers > self.submitters / 2
    }

    /// Whether a hash won, with at least this many backers.
    pub fn is_agreed_by(&self, backers: u32) -> bool {
        self.hash.is_some() && self.backers >= backers
    }
}
