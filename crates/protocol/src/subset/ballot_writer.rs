//! What the parts of a subset have to say, gathered until the next step hands it out.

use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use super::ballot::{Ballot, Note};
use crate::Mark;

/// Who we are, and what we will say at the next step.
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
