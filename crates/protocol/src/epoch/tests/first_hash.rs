//! Tests of requests that mean to cancel no earlier vote.

use tidemark_types::{Claim, ProjectId, RefusalCode};

use super::bundles::ROOMY;
use super::*;

/// Submitter 0's claim for a project.
fn vote(project: u32, hash: u8) -> Claim {
    Claim {
        project: ProjectId(project),
        ..claim(0, 0, hash)
    }
}

impl Scene {
    fn with_projects(projects: u32) -> Self {
        let mut network = Network::of(4);
        let charter = Charter {
            limits: ROOMY,
            projects,
            ..network.genesis.charter().clone()
        };
        network.genesis = Genesis::new(charter).unwrap();
        Self::of(network)
    }

    /// Sends one bundle, and lets a beat pass.
    fn send(&mut self, claims: &[Claim], keeps_first: bool) {
        let request = Request {
            submissions: self.network.bundle(claims),
            keeps_first,
            ..self.votes(0, 0, None)
        };
        self.offer_request(request);
        self.cx.unix_ms += 50;
        self.run(50);
    }
}

#[test]
fn a_second_hash_gets_the_receipt_of_the_first_however_many_parcels_its_submitter_is_in() {
    let mut scene = Scene::with_projects(8);
    for project in 0..8 {
        scene.send(&[vote(project, 1)], true);
        assert_eq!(scene.answers(), [Ok(vote(project, 1))]);
    }
    for project in 0..8 {
        scene.send(&[vote(project, 2)], true);
        assert_eq!(scene.answers(), [Ok(vote(project, 1))]);
    }
    assert_eq!(scene.packed().len(), 8);
}

#[test]
fn a_second_hash_that_is_meant_is_packed_once_and_each_hash_then_gets_its_own_receipt() {
    let mut scene = Scene::with_projects(8);
    let firsts = (0..6).map(|project| vote(project, 1));
    let both = [vote(0, 1), vote(0, 2), vote(5, 1), vote(5, 2)];
    let meant = firsts.chain([vote(0, 2), vote(5, 2)]).map(|it| (it, false));
    for (claim, keeps_first) in meant.chain(both.map(|it| (it, true))) {
        scene.send(&[claim], keeps_first);
        assert_eq!(scene.answers(), [Ok(claim)]);
    }
    assert_eq!(scene.packed().len(), 8);
}

#[test]
fn the_rest_of_a_second_hashs_bundle_must_be_signed_alone() {
    let mut scene = Scene::with_projects(2);
    scene.send(&[vote(1, 1)], true);
    scene.answers();
    scene.send(&[vote(0, 2), vote(1, 2)], true);
    assert_eq!(
        scene.answers(),
        [Err(RefusalCode::Unbundle), Ok(vote(1, 1))]
    );
}

#[test]
fn a_hash_in_another_lane_holds_a_second_back_only_if_it_is_genuine() {
    for is_genuine in [true, false] {
        let mut scene = Scene::with_projects(1);
        let mut first = scene.network.bundle(&[vote(0, 1)]);
        first[0].claim.hash.0[0] ^= u8::from(!is_genuine);
        scene.push(&scene.network.parcel_of(None, first), false);
        scene.send(&[vote(0, 2)], true);
        assert_eq!(scene.packed().is_empty(), is_genuine);
        if is_genuine {
            // Its certificate never comes.
            scene.run(5000);
            scene.cx.unix_ms += 100;
            scene.run(100);
            assert_eq!(scene.answers(), [Err(RefusalCode::Recovering)]);
        }
    }
}
