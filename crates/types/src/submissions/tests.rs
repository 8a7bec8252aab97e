use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{Claim, Epoch, Hash, MAX_BUNDLE, ProjectId, bundles, decode, encode};

/// Neighbours mostly share their fields, so that bundles of every size end for every reason.
fn random_list(rng: &mut ChaCha8Rng) -> Vec<Submission> {
    let (count, projects, mut fields) = (rng.random_range(0..80), rng.random_range(1..40), [0; 4]);
    let draw = |_| {
        if let Some(field) = fields.get_mut(rng.random_range(0..40)) {
            *field = rng.random_range(0..3u8);
        }
        let claim = Claim {
            project: ProjectId(rng.random_range(0..projects)),
            epoch: Epoch(u64::MAX - u64::from(fields[0])),
            submitter: SubmitterId(u32::MAX - u32::from(fields[1])),
            hash: Hash([fields[2]; 32]),
        };
        let signature = Signature([fields[3]; 64]);
        Submission { claim, signature }
    };
    (0..count).map(draw).collect()
}

#[test]
fn whole_or_numbered_it_reads_splits_and_encodes_as_the_plain_list_does() {
    let (mut catalogue, mut longest) = (Catalogue::default(), 0);
    for seed in 0..300 {
        let plain = random_list(&mut ChaCha8Rng::seed_from_u64(seed));
        let whole: Submissions = decode(&encode(&plain)).unwrap();
        let numbered = whole.numbered(&mut catalogue);
        let renumbered = numbered.numbered(&mut Catalogue::default());
        for list in [whole, numbered, renumbered, plain.clone().into()] {
            assert_eq!((list.len(), list.to_vec()), (plain.len(), plain.clone()));
            assert!((0..).zip(&plain).all(|(index, it)| list.at(index) == *it));
            let split = Vec::from_iter(list.bundles().map(|it| it.to_bundle().to_vec()));
            assert_eq!(split, Vec::from_iter(bundles(&plain).map(|it| it.to_vec())));
            longest = split.iter().map(Vec::len).fold(longest, usize::max);
            assert_eq!(encode(&list), encode(&plain));
            let json = serde_json::to_string(&list).unwrap();
            assert_eq!(json, serde_json::to_string(&plain).unwrap());
            assert_eq!(serde_json::from_str::<Submissions>(&json).unwrap(), list);
        }
    }
    assert_eq!(longest, MAX_BUNDLE);
}

#[test]
fn a_catalogue_stores_each_snapshot_once_whichever_lists_have_it() {
    let (mut catalogue, mut distinct) = (Catalogue::default(), std::collections::BTreeSet::new());
    for seed in 0..100 {
        let plain = random_list(&mut ChaCha8Rng::seed_from_u64(seed));
        distinct.extend(plain.iter().map(|it| Snapshot::from(&it.claim)));
        Submissions::from(plain).numbered(&mut catalogue);
        assert_eq!(catalogue.list().count(), distinct.len());
    }
}

#[test]
fn a_list_that_is_cut_short_or_claims_more_than_it_has_is_refused() {
    let mut bytes = encode(&random_list(&mut ChaCha8Rng::seed_from_u64(1)));
    assert!((0..bytes.len()).all(|end| decode::<Submissions>(&bytes[..end]).is_err()));
    bytes[..4].fill(0xff);
    assert!(decode::<Submissions>(&bytes).is_err());
}
