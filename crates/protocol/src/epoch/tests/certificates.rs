//! Tests of which certificates a lane shows, and of the checks that they save its peers.

use super::*;
use crate::fixtures::submitter_key;

/// Each has a parcel of its own, with as many votes as a certificate is worth.
const SUBMITTERS: u32 = 12;

impl Scene {
    /// The start of a long epoch among 16 validators, whose tails may hold ten such parcels.
    fn roomy() -> Self {
        let mut network = Network::of(16);
        let limits = Limits {
            submitter_quota: WORTH_SHOWING,
            lane_submissions: 1_000_000,
            lead_submissions: 32 * 10 * WORTH_SHOWING,
            ..Limits::for_submitters(20)
        };
        let charter = Charter {
            limits,
            epoch_ms: 12_000,
            ..network.genesis.charter().clone()
        };
        network.genesis = Genesis::new(charter).unwrap();
        let mut scene = Self::of(network);
        scene.cx.tuning.silence_ms = 1500;
        scene
    }

    fn long_chain(&self) -> Vec<Authentic> {
        let mut last = None;
        let parcel = |submitter| {
            let vote =
                |hash| claim(submitter, 0, hash).sign(&self.cx.genesis, &submitter_key(submitter));
            let parcel = (self.network).parcel_of(last.as_ref(), (0..=u8::MAX).map(vote).collect());
            last.insert(parcel).clone()
        };
        (0..SUBMITTERS).map(parcel).collect()
    }

    /// Packs a parcel every `gap_ms`, and has each acked at once. Returns those that show a certificate.
    fn shown_in(&mut self, parcels: &[Authentic], gap_ms: u64) -> Vec<u32> {
        let me = self.cx.me;
        let shows = |parcel: &Authentic| {
            let height = self.open().lanes[me].next_height();
            self.run(gap_ms);
            self.pack(std::slice::from_ref(parcel));
            (self.cx.peers().iter()).for_each(|peer| self.ack(peer, height.0, true));
            let packed = self.open().lanes[me].at(height).unwrap();
            packed.shown.is_some().then_some(height.0)
        };
        parcels.iter().filter_map(shows).collect()
    }

    fn lone_certificates(&mut self) -> Vec<u32> {
        let height = |it| match it {
            Message::Quorum(_, height, _) => Some(height.0),
            _ => None,
        };
        let sent = self.sent(height).into_iter();
        sent.filter(|it| it.0 == HONEST).map(|it| it.1).collect()
    }

    fn certificate_of(&self, parcel: &Authentic) -> Message {
        let ack = |key| Ack::sign(&self.cx.genesis, key, parcel.hash(), true);
        let acks = (self.cx.committee().members()).zip(self.network.validators.iter().map(ack));
        let acks = Acks::gather(&self.cx.genesis, &acks.collect()).unwrap();
        Message::Quorum(Epoch(0), parcel.header().height, acks)
    }
}

#[test]
fn a_lane_shows_a_certificate_only_for_a_long_tail_after_a_second_or_near_the_cutoff() {
    let chain = Scene::roomy().long_chain();
    assert_eq!(Scene::roomy().shown_in(&chain, 40), [1, 6, 11]);
    assert_eq!(Scene::roomy().shown_in(&chain, 350), [1, 4, 7, 10]);
    let mut scene = Scene::roomy();
    scene.cx.unix_ms = 10_000;
    assert_eq!(scene.shown_in(&chain[..4], 40), [1, 2, 3]);
}

#[test]
fn a_lane_that_falls_idle_sends_its_last_certificate_once() {
    let mut scene = Scene::roomy();
    scene.shown_in(&scene.long_chain()[..4], 40);
    let after = [300, 100, 100].map(|ms| {
        scene.run(ms);
        scene.lone_certificates()
    });
    assert_eq!(after, [vec![], vec![3], vec![]]);
}

#[test]
fn a_closed_lane_sends_each_certificate_that_saves_checks() {
    let mut scene = Scene::roomy();
    scene.pack(&scene.long_chain()[..2]);
    let open = scene.epochs.get_mut(&Epoch(0)).unwrap();
    open.pack(&mut scene.cx, Vec::new(), true);
    for height in 0..2 {
        (scene.cx.peers().iter()).for_each(|peer| scene.ack(peer, height, true));
        scene.run(1);
        assert_eq!(scene.lone_certificates(), [height]);
    }
}

#[test]
fn a_certificate_that_overtakes_queued_rechecks_saves_them() {
    let mut scene = Scene::roomy();
    let chain = scene.long_chain();
    chain[..4].iter().for_each(|it| scene.push(it, false));
    scene.hear(LANE, Message::AskAck(Epoch(0), Height(3)));
    let open = scene.epochs.get_mut(&Epoch(0)).unwrap();
    open.carry(&mut scene.cx, &mut scene.shared);

    scene.hear(LANE, scene.certificate_of(&chain[2]));
    Operation::CheckInBatch.take_count();
    scene.run(1);
    assert_eq!(Operation::CheckInBatch.take_count(), 256);
    assert_eq!(scene.open().lanes[LANE].valid_height(), Height(4));
}

#[test]
fn a_certificate_for_another_branch_shows_nothing_to_be_valid() {
    let mut scene = Scene::roomy();
    let first = scene.long_chain().remove(0);
    scene.push(&first, false);
    scene.hear(LANE, scene.certificate_of(&scene.chain(0)[0]));
    assert_eq!(scene.open().lanes[LANE].valid_height(), Height(0));
    assert!(scene.cx.out.blamed.contains(LANE));
}

#[test]
fn small_parcels_that_come_together_are_checked_in_one_pass() {
    let mut scene = Scene::roomy();
    for parcel in scene.chain(0) {
        let (rewinds, check) = (0, true);
        scene.hear(
            LANE,
            Message::Parcel(parcel.shared(), Push { rewinds, check }),
        );
    }
    scene.cx.now += 20;
    scene.shared.queue.dispatch(&mut scene.cx);
    let checked = scene.cx.out.jobs.iter().map(|it| it.checked_submissions());
    assert_eq!(Vec::from_iter(checked), [3]);
}
