//! Collects what the parts of a subset want to send and to write to disk.
//!
//! The broadcasts and agreements of all the picks add to one ballot, so that a step sends each peer
//! a single message.

use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use super::ballot::{Ballot, Note};
use crate::Mark;

/// This validator's identity, and the output that the next step will hand out.
pub(super) struct BallotWriter {
    pub me: ValidatorId,
    pub committee: Committee,
    pub ballot: Ballot,
    pub notes: Vec<Note>,
    pub marks: Vec<Mark>,
    /// The peers found to have sent a bad coin share, since the subset began.
    pub forgers: ValidatorSet,
}

impl BallotWriter {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let (ballot, notes, marks, forgers) = Default::default();
        Self {
            me,
            committee,
            ballot,
            notes,
            marks,
            forgers,
        }
    }
}
