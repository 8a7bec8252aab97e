//! Tests of the subset by itself, with no lanes or batches around it.

mod attacks;
mod bounds;
mod hostile;
mod latency;
mod mesh;
mod patient;
mod picks;
mod plot;
mod world;

use std::num::NonZeroU32;
use std::sync::Arc;

use commonware_codec::Encode;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_utils::N3f1;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Charter, Epoch, Genesis, Limits, Member, SecretKey, ValidatorId};

use super::{CoinKey, CoinKeyError, Subset};

/// A genesis with all its validators' secrets.
struct Founders {
    genesis: Arc<Genesis>,
    keys: Vec<SecretKey>,
    shares: Vec<Vec<u8>>,
    coins: Vec<Arc<CoinKey>>,
}

impl Founders {
    fn new(size: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(size.into());
        let mut keys: Vec<_> = (0..size).map(|_| SecretKey::generate(&mut rng)).collect();
        keys.sort_by_key(SecretKey::public);
        let size = NonZeroU32::new(size).unwrap();
        let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(rng, Mode::NonZeroCounter, size);
        let member = |key: &SecretKey| Member {
            name: key.public().to_string(),
            key: key.public(),
        };
        let genesis = Genesis::new(Charter {
            start_ms: 0,
            epoch_ms: 12_000,
            limits: Limits::for_submitters(0),
            validators: keys.iter().map(member).collect(),
            coin: sharing.encode().to_vec(),
            projects: 1,
            submitters: Vec::new(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        })
        .unwrap();
        let shares: Vec<_> = shares.iter().map(|share| share.encode().to_vec()).collect();
        let coin = |me: ValidatorId| CoinKey::new(&genesis, me, &shares[me.index()]).unwrap();
        let coins = genesis
            .committee()
            .members()
            .map(coin)
            .map(Arc::new)
            .collect();
        Self {
            genesis: Arc::new(genesis),
            keys,
            shares,
            coins,
        }
    }

    fn subset(&self, me: ValidatorId, epoch: Epoch) -> Subset {
        let (key, coin) = (
            self.keys[me.index()].clone(),
            self.coins[me.index()].clone(),
        );
        Subset::new(self.genesis.clone(), epoch, key, coin)
    }
}

#[test]
fn a_coin_share_is_refused_unless_the_genesis_lists_it_for_this_validator() {
    let (ours, theirs) = (Founders::new(4), Founders::new(5));
    let error = |share: &[u8]| CoinKey::new(&ours.genesis, ValidatorId(1), share).err();
    assert_eq!(error(&ours.shares[1]), None);
    assert_eq!(error(&ours.shares[2]), Some(CoinKeyError::NotMine));
    assert_eq!(error(&theirs.shares[1]), Some(CoinKeyError::NotMine));
    assert_eq!(error(b"share"), Some(CoinKeyError::Malformed));

    let coin = theirs.genesis.charter().coin.clone();
    let muddled = Genesis::new(Charter {
        coin,
        ..ours.genesis.charter().clone()
    })
    .unwrap();
    let error = CoinKey::new(&muddled, ValidatorId(1), &theirs.shares[1]).err();
    assert_eq!(error, Some(CoinKeyError::BadSharing));
}
