//! What a ballot commits its sender to.

use tidemark_protocol::subset::{Ballot, Note, Vote};
use tidemark_types::{Hash, ValidatorId};

/// One part of a ballot, about one validator's broadcast or agreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Statement {
    Echo(ValidatorId, Hash),
    Ready(ValidatorId, Hash),
    Vote(ValidatorId, Vote),
}

impl Statement {
    pub fn all_in(ballot: &Ballot) -> impl Iterator<Item = Self> {
        let echoes = ballot.echoes.iter().map(|(owner, hash)| Self::Echo(*owner, *hash));
        let readies = ballot.readies.iter().map(|(owner, hash)| Self::Ready(*owner, *hash));
        let votes = ballot
            .votes
            .iter()
            .flat_map(|(vote, subjects)| subjects.iter().map(|subject| Self::Vote(subject, *vote)));
        echoes.chain(readies).chain(votes)
    }

    pub fn is_in(self, Note::Said(ballot): &Note) -> bool {
        Self::all_in(ballot).any(|other| other == self)
    }

    /// The same for any two statements of which an honest validator makes at most one.
    pub fn place(self) -> Self {
        match self {
            Self::Echo(owner, _) => Self::Echo(owner, Hash::ZERO),
            Self::Ready(owner, _) => Self::Ready(owner, Hash::ZERO),
            Self::Vote(subject, Vote::Aux(round, _)) => {
                Self::Vote(subject, Vote::Aux(round, false))
            }
            Self::Vote(subject, Vote::Conf(round, _)) => {
                Self::Vote(subject, Vote::Conf(round, tidemark_protocol::subset::View::Both))
            }
            Self::Vote(subject, Vote::Done(_)) => Self::Vote(subject, Vote::Done(false)),
            Self::Vote(..) => self,
        }
    }

    /// The digest that its sender claims to hold in full.
    pub fn vouches_for(self) -> Option<Hash> {
        match self {
            Self::Echo(_, hash) => Some(hash),
            _ => None,
        }
    }
}
