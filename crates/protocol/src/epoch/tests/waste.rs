//! Tests of what forgeries and replays cost the desk, and of what it tells the shell about them.

use super::bundles::ROOMY;
use super::*;

impl Scene {
    fn forgery(&self, submitter: u32) -> Vec<Submission> {
        let mut forged = self.bundle(submitter, &[1]);
        forged[0].claim.hash = Hash::ZERO;
        forged
    }

    /// How many submissions the shell has been told are useful, since this was last asked.
    fn reported(&mut self) -> usize {
        self.cx.out.useful.drain(..).map(|(_, count)| count).sum()
    }
}

#[test]
fn only_what_is_genuine_new_and_within_its_quota_is_reported_before_its_receipt() {
    let limits = Limits {
        submitter_quota: 3,
        ..ROOMY
    };
    let mut scene = Scene::with_limits(4, limits);
    let useful = scene.bundle(0, &[1, 2, 3]);
    let (forged, over_quota) = (scene.forgery(1), scene.bundle(0, &[4]));
    let request = [&useful[..], &useful, &forged, &over_quota].concat();
    scene.request(&request);
    assert_eq!((scene.reported(), scene.cx.out.replies.len()), (3, 0));
    scene.request(&request);
    assert_eq!(scene.reported(), 0);
}

#[test]
fn a_submission_that_is_packed_again_after_the_cutoff_is_reported_once() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let Scene { cx, network, .. } = &scene;
    let coin = CoinKey::new(&cx.genesis, cx.me, &network.coin_shares[cx.me.index()]).unwrap();
    let terms = scene.ledger.schedule().open[1];
    let next = OpenEpoch::new(cx, terms, cx.genesis.registry().clone(), Arc::new(coin));
    scene.epochs.insert(Epoch(1), next);
    scene.request(&scene.bundle(0, &[1, 2, 3]));
    scene.seal();
    let [other, ..] = scene.chain(7);
    for peer in [LIAR, HONEST] {
        scene.hear_digest(peer, 0, &other);
    }
    scene.cx.unix_ms += 50;
    scene.run(50);
    let lane = &scene.epochs[&Epoch(1)].lanes[scene.cx.me];
    assert_eq!(lane.at(Height(0)).unwrap().submissions.len(), 3);
    assert_eq!(scene.reported(), 3);
}

#[test]
fn a_flood_of_forgeries_is_remembered_from_one_beat_to_the_next() {
    let mut scene = Scene::with_limits(4, ROOMY);
    let flood = Vec::from_iter((0..20).flat_map(|submitter| scene.forgery(submitter)));
    let [first, second] = [(); 2].map(|()| {
        Operation::StartBatch.take_count();
        scene.request(&flood);
        Operation::StartBatch.take_count()
    });
    assert!(first > 0 && second == 0, "{first}, then {second}");
    assert_eq!(scene.cx.out.replies.len(), 2);
}
