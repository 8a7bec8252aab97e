//! Tests of bundles, in clients' requests and in liars' parcels.

use tidemark_types::{Claim, ProjectId, RefusalCode, bundles};

use super::*;

pub(super) const ROOMY: Limits = Limits {
    parcel_submissions: 64,
    lane_parcels: 256,
    lane_submissions: 256,
    submitter_quota: 64,
    lead_parcels: 64,
    lead_submissions: 64,
    ..LIMITS
};

impl Scene {
    /// A submitter's claims of these hashes, under one signature.
    pub(super) fn bundle(&self, submitter: u32, hashes: &[u8]) -> Vec<Submission> {
        let claims = Vec::from_iter(hashes.iter().map(|hash| claim(submitter, 0, *hash)));
        self.network.bundle(&claims)
    }

    /// Sends a request, and lets a beat pass.
    pub(super) fn request(&mut self, submissions: &[Submission]) {
        self.submit(&self.network.parcel_of(None, submissions.to_vec()), true);
        self.cx.unix_ms += 50;
        self.run(50);
    }

    /// The submissions of each parcel of our own lane.
    pub(super) fn packed(&mut self) -> Vec<Vec<Submission>> {
        let me = self.cx.me;
        let lane = &self.open().lanes[me];
        let parcels = (0..).map_while(|height| lane.at(Height(height)));
        parcels.map(|it| it.submissions.to_vec()).collect()
    }

    /// Has our parcels certified, and returns the claim of each receipt or the code of each refusal.
    pub(super) fn answers(&mut self) -> Vec<Result<Claim, RefusalCode>> {
        for height in 0..self.packed().len() as u32 {
            self.ack(LIAR, height, true);
            self.ack(HONEST, height, true);
        }
        self.run(0);
        let answers = self.cx.out.replies.drain(..).flat_map(|it| it.answers);
        let verified = answers.map(|answer| {
            let receipt = answer.map_err(|it| it.code)?;
            receipt.verify(&self.cx.genesis).unwrap();
            Ok(*receipt.claim())
        });
        verified.collect()
    }
}

fn receipts(submissions: &[Submission]) -> Vec<Result<Claim, RefusalCode>> {
    submissions.iter().map(|it| Ok(it.claim)).collect()
}

#[test]
fn a_bundle_is_packed_once_however_often_it_is_sent() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let bundle = scene.bundle(0, &[1, 2, 3]);
    scene.request(&bundle.repeat(2));
    scene.request(&bundle);
    assert_eq!(scene.answers(), receipts(&bundle.repeat(3)));
    assert_eq!(scene.packed(), [bundle]);
}

#[test]
fn a_mangled_bundle_is_a_forgery_even_to_a_validator_that_has_checked_the_whole() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let [a, b, c] = scene.bundle(0, &[1, 2, 3]).try_into().unwrap();
    let [lone] = scene.bundle(0, &[4]).try_into().unwrap();
    let beside = |it| Submission {
        claim: claim(0, 0, 9),
        ..it
    };
    let genuine = scene.network.parcel_of(None, vec![a, b, c, lone]);
    scene.push(&genuine, true);
    assert!(
        scene
            .open()
            .lanes
            .to_check(genuine.shared())
            .signatures
            .is_empty()
    );

    let mangled: [&[_]; 8] = [
        &[a],
        &[c],
        &[a, b],
        &[b, c],
        &[a, c, b],
        &[a, b, c, c],
        &[a, b, c, beside(c)],
        &[lone, beside(lone)],
    ];
    for submissions in mangled {
        let parcel = scene.network.parcel_of(None, submissions.to_vec());
        let unchecked = scene.open().lanes.to_check(parcel.shared());
        assert!(
            !unchecked.passes_recheck(&scene.cx.genesis),
            "{submissions:?}"
        );
    }
}

#[test]
fn a_signed_claim_that_the_registry_does_not_allow_is_never_vouched_for_or_listed() {
    let unknown_project = Claim {
        project: ProjectId(9),
        ..claim(0, 0, 2)
    };
    for claims in [&[claim(0, 0, 1), unknown_project][..], &[claim(20, 0, 1)]] {
        for is_checker in [false, true] {
            let mut scene = Scene::with_limits(4, ROOMY);
            let parcel = scene.network.parcel_of(None, scene.network.bundle(claims));
            scene.push(&parcel, is_checker);
            scene.seal();
            assert!(!scene.acks().contains(&(0, true)));
            let listed = scene.open().acker.sealed().unwrap().digest.height(LANE);
            assert_eq!(listed, Height(0));
            let blame = Event::Fault(LANE, Fault::ForgedParcel);
            assert!(scene.cx.out.events.contains(&blame));
        }
    }
}

#[test]
fn half_a_bundle_gets_no_receipt_even_if_the_whole_is_packed() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let bundle = scene.bundle(0, &[1, 2, 3]);
    scene.request(&bundle);
    scene.answers();
    scene.request(&bundle[1..]);
    assert_eq!(scene.answers(), [Err(RefusalCode::BadSignature); 2]);
}

#[test]
fn a_lone_submission_is_served_beside_a_forgery_that_copies_its_signature() {
    for (project, code) in [
        (0, RefusalCode::BadSignature),
        (9, RefusalCode::UnknownProject),
    ] {
        let mut scene = Scene::with_limits(4, ROOMY);
        let lone = scene.bundle(0, &[1])[0];
        let mut forged = Submission {
            claim: claim(0, 0, 2),
            ..lone
        };
        forged.claim.project = ProjectId(project);
        scene.request(&[forged, lone]);
        assert_eq!(scene.answers(), [Err(code), Ok(lone.claim)]);
        assert_eq!(scene.packed(), [[lone]]);
    }
}

#[test]
fn the_good_claims_beside_a_disallowed_one_are_told_to_come_alone() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let unknown = Claim {
        project: ProjectId(9),
        ..claim(0, 0, 2)
    };
    scene.request(&scene.network.bundle(&[claim(0, 0, 1), unknown]));
    let codes = [RefusalCode::Unbundle, RefusalCode::UnknownProject];
    assert_eq!(scene.answers(), codes.map(Err));
    assert!(scene.packed().is_empty());
}

#[test]
fn a_bundle_is_packed_whole_if_only_some_of_its_claims_are_held_and_not_at_all_if_each_is() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let sent = [&[2][..], &[1, 2, 3], &[3, 2, 1]].map(|it| scene.bundle(0, it));
    sent.iter().for_each(|it| scene.request(it));
    assert_eq!(scene.packed(), sent[..2]);
    assert_eq!(scene.answers(), receipts(&sent.concat()));
}

#[test]
fn half_a_bundle_in_a_liars_lane_does_not_make_us_pack_the_other_half() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let bundle = scene.bundle(0, &[1, 2, 3]);
    scene.push(&scene.network.parcel_of(None, bundle[..2].to_vec()), false);
    assert!(scene.open().lanes.carries(&bundle[0].claim));
    scene.request(&bundle);
    assert_eq!(scene.answers(), receipts(&bundle));
    assert_eq!(scene.packed(), [bundle]);
}

#[test]
fn no_limit_cuts_a_bundle() {
    let limits = Limits {
        parcel_submissions: 4,
        lead_submissions: 8,
        submitter_quota: 5,
        ..ROOMY
    };
    let mut scene = Scene::with_limits(4, limits);
    let sent = [0, 1, 2].map(|submitter| scene.bundle(submitter, &[1, 2, 3]));
    scene.request(&sent.concat());
    assert_eq!(
        scene.packed(),
        sent[..2],
        "the third must wait for more lead"
    );
    assert_eq!(scene.answers(), []);
    scene.request(&[]);
    assert_eq!(scene.answers(), receipts(&sent.concat()));

    scene.request(&scene.bundle(0, &[4, 5, 6]));
    assert_eq!(scene.answers(), [Err(RefusalCode::OverQuota); 3]);
    scene.request(&scene.bundle(3, &[1, 2, 3, 4, 5]));
    assert_eq!(scene.answers(), [Err(RefusalCode::Unbundle); 5]);
    assert_eq!(scene.packed(), sent);
}

#[test]
fn a_parcel_costs_one_check_for_each_bundle() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let sent = Vec::from_iter((0..20).flat_map(|submitter| scene.bundle(submitter, &[1, 2, 3])));
    assert_eq!(bundles(&sent).count(), 20);
    let parcel = scene.network.parcel_of(None, sent);
    let unchecked = scene.open().lanes.to_check(parcel.shared());
    Operation::CheckInBatch.take_count();
    assert!(unchecked.passes_recheck(&scene.cx.genesis));
    assert_eq!(Operation::CheckInBatch.take_count(), 20);
}

#[test]
fn a_key_that_is_assigned_two_thousand_projects_gets_two_receipts_for_each_from_one_lane() {
    let (mut network, projects) = (Network::new(), (0..2000).map(ProjectId));
    let charter = Charter {
        limits: Limits::for_submitters(20),
        epoch_ms: 12_000,
        projects: 2000,
        assignments: vec![projects.clone().collect()],
        ..network.genesis.charter().clone()
    };
    network.genesis = Genesis::new(charter).unwrap();
    let mut scene = Scene::of(network);
    for hash in 0..2 {
        let claims = projects.clone().map(|project| Claim {
            project,
            ..claim(0, 0, hash)
        });
        for claims in Vec::from_iter(claims).chunks(250) {
            let submissions = scene.network.bundle(claims);
            scene.request(&submissions);
            assert_eq!(scene.answers(), receipts(&submissions));
        }
    }
    scene.request(&scene.bundle(0, &[2, 3, 4]));
    assert_eq!(scene.answers(), [Err(RefusalCode::OverQuota); 3]);
}
