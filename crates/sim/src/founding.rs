//! Networks to simulate. Founding one costs more than a run, so runs share them.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tidemark_protocol::subset::CoinKey;
use tidemark_types::{Charter, Genesis, Limits, Member, SecretKey};

use crate::dice::Dice;

/// The length of every simulated epoch.
pub const EPOCH_MS: u64 = 6_000;
pub(crate) const SUBMITTERS: u32 = 8;
const PROJECTS: u32 = 3;
const START_MS: u64 = 1_800_000_000_000;

/// A genesis and all its secrets.
pub(crate) struct Founding {
    pub genesis: Arc<Genesis>,
    pub keys: Vec<SecretKey>,
    pub coins: Vec<CoinKey>,
    pub submitters: Vec<SecretKey>,
}

impl Founding {
    /// How many sets of limits there are. The first is the default, and the rest are tight.
    pub const VARIANTS: u64 = 16;

    pub fn get(size: usize, variant: u64) -> Arc<Self> {
        static FOUNDED: LazyLock<Mutex<BTreeMap<usize, Vec<Arc<Founding>>>>> =
            LazyLock::new(Mutex::default);
        FOUNDED.lock().entry(size).or_insert_with(|| Self::all(size))[variant as usize].clone()
    }

    fn all(size: usize) -> Vec<Arc<Self>> {
        let mut dice = Dice::new("keys", size as u64);
        let mut key = |_| SecretKey::from_seed(dice.bytes());
        let submitters: Vec<_> = (0..SUBMITTERS as usize).map(&mut key).collect();
        let mut keys: Vec<_> = (0..size).map(key).collect();
        keys.sort_by_key(SecretKey::public);
        let coin = tidemark_ceremony::in_memory(&keys);

        let found = |variant| {
            let member = |(index, key): (usize, &SecretKey)| Member {
                name: format!("v{index}"),
                key: key.public(),
            };
            let charter = Charter {
                start_ms: START_MS,
                epoch_ms: EPOCH_MS as u32,
                limits: limits(variant),
                validators: keys.iter().enumerate().map(member).collect(),
                coin: coin.public.clone(),
                projects: PROJECTS,
                submitters: submitters.iter().map(SecretKey::public).collect(),
            };
            let genesis = Arc::new(Genesis::new(charter).expect("the charter is sound"));
            let coins = genesis.committee().members().zip(&coin.shares).map(|(id, share)| {
                CoinKey::new(&genesis, id, share).expect("the ceremony dealt this share")
            });
            let (coins, keys, submitters) = (coins.collect(), keys.clone(), submitters.clone());
            Arc::new(Self { genesis, keys, coins, submitters })
        };
        (0..Self::VARIANTS).map(found).collect()
    }
}

/// Limits that a handful of clients can reach.
fn limits(variant: u64) -> Limits {
    if variant == 0 {
        return Limits::for_submitters(SUBMITTERS as usize);
    }
    let mut dice = Dice::new("limits", variant);
    let parcel_submissions = dice.pick(&[1, 2, 4, 16]);
    let lead_submissions = parcel_submissions * dice.pick(&[1, 2, 8]);
    let window = dice.pick(&[2, 3, 3, 4]);
    Limits {
        window,
        late_window: dice.pick(&[1, 2, 4]).min(window + 1),
        parcel_submissions,
        lane_parcels: dice.pick(&[4, 8, 64]),
        lane_submissions: lead_submissions.max(4) * dice.pick(&[1, 4]),
        submitter_quota: dice.pick(&[1, 3, 8]),
        lead_parcels: dice.pick(&[1, 2, 4]),
        lead_submissions,
        bar_epochs: dice.pick(&[1, 5, 100]),
    }
}
