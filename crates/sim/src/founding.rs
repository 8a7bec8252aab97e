//! The genesis and the secret keys of a simulated network. The key ceremony costs more than a run,
//! so each network is made once and shared by all runs.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tidemark_protocol::subset::CoinKey;
use tidemark_types::{Charter, Genesis, Limits, Member, SecretKey, SubmitterId};

use crate::dice::Dice;
use crate::scenario::{Scale, Scenario};

/// The length of an epoch in a [toy](Scale::Toy) run.
pub const EPOCH_MS: u64 = 6_000;
const START_MS: u64 = 1_800_000_000_000;

/// A genesis and all its secrets.
pub(crate) struct Founding {
    pub genesis: Arc<Genesis>,
    pub keys: Vec<SecretKey>,
    pub coins: Vec<CoinKey>,
    /// The honest submitters' keys, and then those that the liars hold.
    pub submitters: Vec<SecretKey>,
    pub honest_submitters: u32,
}

impl Founding {
    /// How many sets of limits there are. The first is the default, and the rest are tight.
    pub const VARIANTS: u64 = 16;

    pub fn of(scenario: &Scenario) -> Arc<Self> {
        type Founded = BTreeMap<(usize, u32), Vec<Arc<Founding>>>;
        static FOUNDED: LazyLock<Mutex<Founded>> = LazyLock::new(Mutex::default);
        let (size, scale) = (scenario.roles.len(), scenario.scale);
        let submitters = match (scenario.workload, scale) {
            (Some(workload), _) => workload.spec(size, 1).submitters,
            (None, Scale::Toy) => 8,
            (None, Scale::Full { .. }) => 48,
        };
        let mut founded = FOUNDED.lock();
        let all = founded
            .entry((size, submitters))
            .or_insert_with(|| Self::all(size, scale, submitters));
        all[scenario.limits as usize].clone()
    }

    /// The submitters whose keys the liars hold.
    pub fn liars_submitters(&self) -> Vec<(SubmitterId, SecretKey)> {
        let all = (0..).map(SubmitterId).zip(self.submitters.iter().cloned());
        all.skip(self.honest_submitters as usize).collect()
    }

    fn all(size: usize, scale: Scale, honest_submitters: u32) -> Vec<Arc<Self>> {
        let (lying_submitters, projects, variants) = match scale {
            Scale::Toy => (1, 3, Self::VARIANTS),
            Scale::Full { .. } => (200, 2_000, 1),
        };
        let mut dice = Dice::new("keys", size as u64);
        let mut key = |_| SecretKey::from_seed(dice.bytes());
        let submitters: Vec<_> = (0..honest_submitters as usize + lying_submitters)
            .map(&mut key)
            .collect();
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
                epoch_ms: scale.epoch_ms() as u32,
                limits: limits(variant, submitters.len()),
                validators: keys.iter().enumerate().map(member).collect(),
                coin: coin.public.clone(),
                projects,
                submitters: submitters.iter().map(SecretKey::public).collect(),
                described: Vec::new(),
                assignments: Vec::new(),
                registrar: Some(crate::guests::registrar_key().public()),
            };
            let genesis = Arc::new(Genesis::new(charter).expect("the charter is sound"));
            let coins = genesis
                .committee()
                .members()
                .zip(&coin.shares)
                .map(|(id, share)| {
                    CoinKey::new(&genesis, id, share).expect("the ceremony dealt this share")
                });
            let (coins, keys, submitters) = (coins.collect(), keys.clone(), submitters.clone());
            Arc::new(Self {
                genesis,
                keys,
                coins,
                submitters,
                honest_submitters,
            })
        };
        (0..variants).map(found).collect()
    }
}

/// Variant 0 is the default limits. The others are so low that a handful of clients can reach them.
pub(crate) fn limits(variant: u64, submitters: usize) -> Limits {
    if variant == 0 {
        return Limits::for_submitters(submitters);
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
