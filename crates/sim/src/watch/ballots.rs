//! Splits a ballot into its separate votes, so that the watch can tell when two of them conflict.

use tidemark_protocol::subset::{Ballot, View, Vote};
use tidemark_types::{Hash, ValidatorId};

/// One part of a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BallotPart {
    /// The sender's own pick.
    Pick(Hash),
    /// An echo of an owner's pick, signed or not; or, with no hash, NEVER.
    Echo(ValidatorId, Option<Hash>),
    Ready(ValidatorId, Hash),
    Vote(ValidatorId, Vote),
}

impl BallotPart {
    pub fn all_in(sender: ValidatorId, ballot: &Ballot) -> impl Iterator<Item = Self> {
        let pick = ballot
            .picks
            .get(&sender)
            .map(|pick| Self::Pick(pick.hash()));
        let echoes = ballot
            .echoes
            .iter()
            .map(|(owner, hash)| Self::Echo(*owner, Some(*hash)));
        let signed = ballot
            .endorsement
            .iter()
            .map(|it| Self::Echo(it.owner, Some(it.pick)));
        let nevers = ballot.nevers.iter().map(|owner| Self::Echo(owner, None));
        let readies = ballot
            .readies
            .iter()
            .map(|(owner, hash)| Self::Ready(*owner, *hash));
        let votes = ballot
            .votes
            .iter()
            .flat_map(|(vote, subjects)| subjects.iter().map(|subject| Self::Vote(subject, *vote)));
        pick.into_iter()
            .chain(echoes)
            .chain(signed)
            .chain(nevers)
            .chain(readies)
            .chain(votes)
    }

    /// Whether all honest validators that cast this kind of vote on one subject must cast the same
    /// one.
    pub fn is_common(self) -> bool {
        matches!(self, Self::Ready(..) | Self::Vote(_, Vote::Done(_)))
    }

    /// A key that is equal for any two parts of which an honest validator sends at most one.
    pub fn place(self) -> Self {
        let vote_place = |vote| match vote {
            Vote::Aux(round, _) => Vote::Aux(round, false),
            Vote::Conf(round, _) => Vote::Conf(round, View::Both),
            Vote::Done(_) => Vote::Done(false),
            Vote::Bval(..) | Vote::Coin(..) => vote,
        };
        match self {
            Self::Pick(_) => Self::Pick(Hash::ZERO),
            Self::Echo(owner, _) => Self::Echo(owner, None),
            Self::Ready(owner, _) => Self::Ready(owner, Hash::ZERO),
            Self::Vote(subject, vote) => Self::Vote(subject, vote_place(vote)),
        }
    }
}
