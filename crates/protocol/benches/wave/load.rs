//! The network, and what its submitters send: `wave --scale 10`, spread evenly over the validators.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{
    Access, Charter, Claim, Epoch, Genesis, Hash, Limits, Member, Project, ProjectId, SecretKey,
    Submission, SubmitterId, sign_bundles,
};

pub const EPOCH_MS: u64 = 12_000;
/// The epoch of the wave. In the one before, one submitter in a hundred sends.
pub const WAVE: Epoch = Epoch(1);
const VALIDATORS: u32 = 25;
const SUBMITTERS: u32 = 400_000;
const PROJECTS: u32 = 20_000;

pub struct Network {
    pub genesis: Arc<Genesis>,
    pub keys: Vec<SecretKey>,
    pub shares: Vec<Vec<u8>>,
}

/// What one submitter sends, and when.
pub struct Errand {
    pub at_ms: u64,
    pub submissions: Vec<Submission>,
    /// How many of the first submissions are genuine.
    pub genuine: usize,
}

fn key(kind: &str, number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::tagged(kind, &number).0)
}

impl Network {
    pub fn found() -> Self {
        let mut keys = Vec::from_iter((0..VALIDATORS).map(|it| key("validator", it)));
        keys.sort_by_key(SecretKey::public);
        let coin = tidemark_ceremony::in_memory(&keys);
        let member = |(index, key): (usize, &SecretKey)| Member {
            name: index.to_string(),
            key: key.public(),
        };
        let restricted = |number| Project {
            project: ProjectId(number),
            name: None,
            access: Access::Restricted,
        };
        let zipf = WeightedIndex::new((1..=PROJECTS).map(|it| 1.0 / f64::from(it))).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let assigned = |_| {
            let draws = (0..rng.random_range(1..=5)).map(|_| ProjectId(rng.sample(&zipf) as u32));
            BTreeSet::from_iter(draws).into_iter().collect()
        };
        let public = |number| key("submitter", number).public();
        let charter = Charter {
            start_ms: 0,
            epoch_ms: EPOCH_MS as u32,
            limits: Limits::for_network(keys.len(), SUBMITTERS as usize),
            validators: keys.iter().enumerate().map(member).collect(),
            coin: coin.public,
            projects: PROJECTS,
            submitters: (0..SUBMITTERS).map(public).collect(),
            described: (0..PROJECTS).map(restricted).collect(),
            assignments: (0..SUBMITTERS).map(assigned).collect(),
            registrar: None,
        };
        Self {
            genesis: Arc::new(Genesis::new(charter).unwrap()),
            keys,
            shares: coin.shares,
        }
    }

    /// Every errand, in order of time. 60% of an epoch's come in one second, and nearly all the rest
    /// in the next two. Of the submissions, 2% dissent, and 0.5% are joined by a forgery.
    pub fn errands(&self) -> Vec<Errand> {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        let is_steady = crate::setting("STEADY", 0) == 1;
        let errand = |(epoch, number): (Epoch, u32)| {
            let submitter = SubmitterId(number);
            let claim = |&project: &ProjectId| Claim {
                project,
                epoch,
                submitter,
                hash: Hash::tagged("snapshot", &(project, epoch, rng.random_bool(0.02))),
            };
            let record = self.genesis.registry().submitter(submitter).unwrap();
            let claims = Vec::from_iter(record.projects.iter().map(claim));
            let mut submissions = sign_bundles(&claims, &self.genesis, &key("submitter", number));
            if rng.random_bool(0.005 * claims.len() as f64) {
                submissions.push(claims[0].sign(&self.genesis, &key("forger", number)));
            }
            let within_ms = match rng.random_range(0..1000) {
                _ if is_steady => 0..EPOCH_MS,
                ..600 => 3000..4000,
                600..998 => 4000..6000,
                _ => 6000..8000,
            };
            Errand {
                at_ms: epoch.0 * EPOCH_MS + rng.random_range(within_ms),
                submissions,
                genuine: claims.len(),
            }
        };
        let early =
            (0..SUBMITTERS / 100 * crate::setting("EARLY", 1) as u32).map(|it| (Epoch(0), it));
        let all = early.chain((0..SUBMITTERS).map(|it| (WAVE, it)));
        let mut errands = Vec::from_iter(all.map(errand));
        errands.sort_by_key(|it| it.at_ms);
        errands
    }
}
