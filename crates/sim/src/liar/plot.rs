//! The liars' shared plan: which liar makes which attacks, and when.

use tidemark_types::{Epoch, PublicKey, SecretKey, SubmitterId, ValidatorId, ValidatorSet};

use super::Attack::{self, *};
use super::{Relics, Tactics};

/// All that liars need in order to collude.
#[derive(Clone, Debug)]
pub struct Plot {
    /// Fixes their choice of victims.
    pub seed: u64,
    /// The keys of all the liars. Their numbers would change with the committee.
    pub accomplices: Vec<PublicKey>,
    /// They are honest until this epoch begins.
    pub from: Epoch,
    /// The registered submitters whose keys they hold.
    pub submitters: Vec<(SubmitterId, SecretKey)>,
    /// Which liar makes which attacks.
    pub plan: AttackPlan,
    /// What this liar has kept from earlier eras.
    pub relics: Relics,
}

/// Which liar makes which attacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AttackPlan {
    /// All the [general](Attack::GENERAL) attacks at once, divided so that as many liars as
    /// possible stay undetected.
    Mix,
    /// In each epoch, one liar makes the attacks that cost the most time. The rest behave well
    /// until one of them is the favourite.
    Turns,
    /// These attacks.
    Only(Vec<Attack>),
    /// The same attacks with the same aim in every epoch. The other plans draw their aim each
    /// epoch.
    Fixed(Tactics),
}

/// The groups of attacks in the `Mix` plan. A liar that is detected gets muted, and then does no
/// more harm than a crashed validator. So the attacks that can be detected are confined to the last
/// two groups.
const CREWS: [&[Attack]; 4] = [
    &[
        Replay, LastMoment, Lure, NoAcks, SplitVotes, BadShares, Abdicate,
    ],
    &[
        Replay, ShowFew, Dump, Hoard, NoAcks, Parrot, JustInTime, FalseClock, Frame,
    ],
    &[
        ForkLane, ForkDigest, ForkPick, NoAcks, SplitVotes, BadShares, Flood,
    ],
    &[
        BadParcels,
        Phantom,
        BadSignatures,
        FalsePositions,
        FalseHistory,
        Flood,
        ReadSlowly,
    ],
];

/// The index in `CREWS` for each liar in turn.
const ROSTER: [usize; 8] = [0, 1, 2, 3, 0, 1, 0, 0];

impl AttackPlan {
    /// The attacks of one of the `accomplices`, around the cutoff of an epoch.
    pub(super) fn attacks(
        &self,
        me: ValidatorId,
        accomplices: ValidatorSet,
        epoch: Epoch,
    ) -> Vec<Attack> {
        let rank = accomplices.iter().take_while(|other| *other < me).count();
        let count = accomplices.len();
        match self {
            Self::Only(attacks) => attacks.clone(),
            Self::Fixed(tactics) => tactics.attacks(rank, count).to_vec(),
            // Fewer liars than crews change crews from epoch to epoch.
            Self::Mix if count < CREWS.len() => {
                CREWS[(rank + epoch.0 as usize * count) % CREWS.len()].to_vec()
            }
            Self::Mix => CREWS[ROSTER[rank % ROSTER.len()]].to_vec(),
            Self::Turns if epoch.0 as usize % count == rank => CREWS[0].to_vec(),
            Self::Turns => vec![Abdicate],
        }
    }
}

impl std::str::FromStr for AttackPlan {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(tactics) = Tactics::named().get(text) {
            return Ok(Self::Fixed(tactics.clone()));
        }
        match text {
            "mix" => Ok(Self::Mix),
            "turns" => Ok(Self::Turns),
            _ if text.ends_with(".toml") => {
                let file = std::fs::read_to_string(text).map_err(|error| error.to_string())?;
                toml::from_str(&file)
                    .map(Self::Fixed)
                    .map_err(|error| error.to_string())
            }
            _ => {
                let attacks: Result<_, _> = text.split(',').map(str::parse).collect();
                let plans = Vec::from_iter(Tactics::named().keys());
                attacks.map(Self::Only).map_err(|error| {
                    format!("{error}; or mix, turns, a .toml file or one of {plans:?}")
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mix_has_every_general_attack() {
        assert!(
            Attack::GENERAL
                .iter()
                .all(|attack| CREWS.concat().contains(attack))
        );
    }
}
