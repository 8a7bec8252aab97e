//! The roster: the verified cards of everyone who takes part in one ceremony.

use commonware_cryptography::bls12381::dkg::feldman_desmedt::{Info, Reveal};
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_cryptography::ed25519;
use commonware_utils::{N3f1, ordered::Set};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidemark_types::{Committee, GenesisError, Hash, Member, PublicKey};

use crate::{Blame, Card, Error, FileProblem, card};

/// The checked cards of everyone in a ceremony, in the order of the genesis.
#[derive(Debug)]
pub struct Roster {
    cards: Vec<Card>,
    hash: Hash,
    pub(crate) identities: Vec<ed25519::PublicKey>,
    pub(crate) info: Info<MinSig, ed25519::PublicKey>,
}

impl Roster {
    /// Checks the cards, given in any order.
    pub fn new(mut cards: Vec<Card>) -> Result<Self, Error> {
        Committee::new(cards.len()).ok_or(GenesisError::Size(cards.len()))?;
        cards
            .iter()
            .try_for_each(|card| card::check_name(&card.name))?;
        cards.sort_by_key(|card| card.key);
        let identities = blame(
            &cards,
            "card",
            cards.iter().map(|card| {
                let alike = cards
                    .iter()
                    .filter(|other| other.name == card.name || other.key == card.key);
                if alike.count() > 1 {
                    Err(FileProblem::Repeated)
                } else {
                    card.signer().ok_or(FileProblem::Unsigned)
                }
            }),
        )?;

        let hash = Hash::tagged("tidemark/v1/roster", &cards);
        let everyone = Set::from_iter_dedup(identities.iter().cloned());
        assert!(
            everyone.iter().eq(&identities),
            "a share's index must be its validator's"
        );
        let info = Info::new::<N3f1>(
            &hash.0,
            0,
            None,
            Mode::NonZeroCounter,
            Reveal::V1,
            everyone.clone(),
            everyone,
        )
        .expect("a first ceremony needs only somebody to take part");
        Ok(Self {
            cards,
            hash,
            identities,
            info,
        })
    }

    /// The cards, in ascending order of key.
    pub fn cards(&self) -> &[Card] {
        &self.cards
    }

    /// The card with this key, and its place among the cards.
    pub fn card_of(&self, key: &PublicKey) -> Result<(usize, &Card), Error> {
        let mut cards = self.cards.iter().enumerate();
        cards
            .find(|(_, card)| card.key == *key)
            .ok_or(Error::Stranger)
    }

    /// The hash of all the cards. Every letter includes it, which shows that the operators hold the
    /// same cards.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The validators, as the charter lists them.
    pub fn members(&self) -> Vec<Member> {
        self.cards
            .iter()
            .map(|card| Member {
                name: card.name.clone(),
                key: card.key,
            })
            .collect()
    }
}

/// The random weights with which the closings are checked together. A fuzzer's run must repeat.
pub(crate) fn weights() -> ChaCha20Rng {
    ChaCha20Rng::from_seed(if cfg!(fuzzing) {
        [0; 32]
    } else {
        rand::random()
    })
}

/// Collects one result for each card. If any failed, the error names every operator at fault, so
/// that all the problems can be fixed at once.
pub(crate) fn blame<T>(
    cards: &[Card],
    file: &'static str,
    results: impl IntoIterator<Item = Result<T, FileProblem>>,
) -> Result<Vec<T>, Error> {
    let (mut values, mut blamed) = (Vec::new(), Vec::new());
    for (card, result) in cards.iter().zip(results) {
        match result {
            Ok(value) => values.push(value),
            Err(fault) => blamed.push(Blame {
                name: card.name.clone(),
                file,
                fault,
            }),
        }
    }
    if blamed.is_empty() {
        Ok(values)
    } else {
        Err(Error::Blame(blamed))
    }
}
