//! The coin of a test network, whose keys are all in one place.

use commonware_codec::{Copying, Decode, Encode};
use commonware_cryptography::bls12381::primitives::group::{
    G2, Private, Scalar, ScalarReadCfg, Share,
};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_math::algebra::Additive;
use commonware_math::poly::Poly;
use commonware_utils::Participant;
use tidemark_types::{Committee, SecretKey};

use crate::{Card, CeremonySecret, Operator, Roster};

/// The coin's public key and all of its shares, as [`in_memory`] returns them.
pub struct CeremonyCoin {
    /// The public polynomial, for the charter.
    pub public: Vec<u8>,
    /// Each validator's secret share, in the order of the genesis.
    pub shares: Vec<Vec<u8>>,
}

/// What a ceremony by hand would give if everyone were honest. It only adds up the dealings, since
/// nearly all of a ceremony's time goes on checking them. Each key serves as its own ceremony
/// secret, so the same keys always give the same shares.
///
/// # Panics
///
/// Unless there are 4 to 100 distinct keys.
pub fn in_memory(keys: &[SecretKey]) -> CeremonyCoin {
    add_up(keys).expect("a ceremony among enough honest operators succeeds")
}

fn add_up(keys: &[SecretKey]) -> Result<CeremonyCoin, Box<dyn std::error::Error>> {
    let mut keys = keys.to_vec();
    keys.sort_by_key(SecretKey::public);
    let secret = |key: &SecretKey| CeremonySecret(key.seed());
    let card = |(index, key): (usize, _)| Card::new(&index.to_string(), key, &secret(key));
    let cards: Result<_, _> = keys.iter().enumerate().map(card).collect();
    let roster = Roster::new(cards?)?;
    let committee = Committee::new(keys.len()).expect("the roster has checked its size");

    let (mut public, mut shares) = (Poly::<G2>::zero(), vec![Scalar::zero(); keys.len()]);
    // The library takes the first quorum of dealers, and shows their numbers only as bytes.
    for key in &keys[..committee.quorum()] {
        let (_, commitment, dealt) = Operator::new(&roster, key, &secret(key))?.dealer();
        public += &Poly::decode_cfg(Copying(&commitment.encode()), &((..).into(), ()))?;
        for (share, (_, part)) in shares.iter_mut().zip(dealt) {
            *share += &Scalar::decode_cfg(Copying(&part.encode()), &ScalarReadCfg::RejectZero)?;
        }
    }
    let share = |(index, sum)| Share::new(Participant::new(index), Private::new(sum));
    let sharing = (Mode::NonZeroCounter, keys.len() as u32, public);
    Ok(CeremonyCoin {
        public: sharing.encode().to_vec(),
        shares: Vec::from_iter((0..).zip(shares).map(|it| share(it).encode().to_vec())),
    })
}
