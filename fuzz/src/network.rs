//! Four validators and eight submitters, under limits low enough for a fuzzer to reach.

use std::sync::{Arc, LazyLock};

use tidemark_types::{
    Charter, Claim, Epoch, Genesis, Hash, Limits, Member, ProjectId, SecretKey, Submission,
    SubmitterId,
};

/// The length of an epoch.
pub const EPOCH_MS: u32 = 1000;
const SUBMITTERS: u8 = 8;

/// The validators' keys, in the order of the genesis.
pub static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| {
    let mut keys: Vec<_> = (0..4)
        .map(|seed| SecretKey::from_seed([seed; 32]))
        .collect();
    keys.sort_by_key(SecretKey::public);
    keys
});

/// Their coin.
pub static COIN: LazyLock<tidemark_ceremony::CeremonyCoin> =
    LazyLock::new(|| tidemark_ceremony::in_memory(&KEYS));

/// The network.
pub static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| {
    let member = |(index, key): (usize, &SecretKey)| Member {
        name: index.to_string(),
        key: key.public(),
    };
    let charter = Charter {
        // The mesh must serve by then, or its first epoch is void and the seeds have no results.
        start_ms: EPOCH_MS.into(),
        epoch_ms: EPOCH_MS,
        limits: Limits {
            late_window: 2,
            parcel_submissions: 4,
            lane_parcels: 32,
            lane_submissions: 48,
            submitter_quota: 8,
            lead_parcels: 4,
            lead_submissions: 12,
            ..Limits::for_submitters(SUBMITTERS.into())
        },
        validators: KEYS.iter().enumerate().map(member).collect(),
        coin: COIN.public.clone(),
        projects: 4,
        submitters: (0..SUBMITTERS)
            .map(|index| submitter(index).public())
            .collect(),
        described: Vec::new(),
        assignments: Vec::new(),
        registrar: None,
    };
    Arc::new(Genesis::new(charter).unwrap())
});

fn submitter(index: u8) -> SecretKey {
    SecretKey::from_seed([100 + index; 32])
}

/// One of an epoch's 256 signed submissions. They share submitters, projects and hashes.
pub fn submission(epoch: Epoch, number: u8) -> Submission {
    let claim = Claim {
        project: ProjectId((number / SUBMITTERS % 4).into()),
        epoch,
        submitter: SubmitterId((number % SUBMITTERS).into()),
        hash: Hash([number / SUBMITTERS / 4; 32]),
    };
    claim.sign(&GENESIS, &submitter(number % SUBMITTERS))
}
