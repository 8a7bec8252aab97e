//! An observer whose anchor log was named by one validator, who may have kept a called-off rescue.

use tidemark_types::{Domain, Quorum, SignedRescue};

use super::*;

/// A fully signed rescue that replaces epoch 4 and after, and the first header of the rescued mesh.
fn rescue() -> (Handover, Arc<SignedHeader>) {
    let network = Network::new();
    let (chain, keys) = (network.batches(5), &network.validators);
    let rescue = Rescue::after(&network.genesis, Some(chain[3].header().clone()));
    let approvals = keys.iter().map(|it| rescue.approve(&network.genesis, it));
    let signatures = approvals.collect();

    let rescued = network.rescued_after(chain[3].header());
    let (era, mut header) = (rescued.in_era(rescued.newest()), chain[4].header().clone());
    header.schedule = rescued.last_restart().unwrap().schedule.clone();
    let sign = |key: &tidemark_types::SecretKey| key.sign(&era, Domain::Batch, &header.hash());
    let signed = era.committee().members().zip(keys.iter().map(sign));
    let first = SignedHeader {
        signatures: Quorum::gather(&era, &signed.collect()).unwrap(),
        header,
    };
    let signed = SignedRescue { rescue, signatures };
    (Handover::Rescue(signed.into()), first.into())
}

impl Scene {
    fn observer(urls_are_hearsay: bool) -> Self {
        let setup = HistorySetup {
            urls_are_hearsay,
            founders: ["a", "b", "c", "d"].map(String::from).into(),
            ..HistorySetup::default()
        };
        let mut scene = Self::with(8, 8, setup, |net, _| net.genesis.clone());
        scene.follower.key = None;
        scene
    }

    /// Returns whether the rescue is then believed, and whether it is in dispute.
    fn hear_log(&mut self, handovers: &[Handover], latest: &Arc<SignedHeader>) -> (bool, bool) {
        let news = News {
            handovers: handovers.into(),
            latest: Some(latest.clone()),
        };
        let _ = self.follower.take_news(&news, true);
        let is_believed = self.follower.genesis.last_restart().is_some();
        (is_believed, self.follower.horizon.is_disputed)
    }
}

#[test]
fn it_drops_no_batch_for_a_rescue_until_the_rescued_mesh_has_signed() {
    let (mut scene, (rescue, first)) = (Scene::observer(true), rescue());
    let (last, replaced) = (scene.chain[3].signed.clone(), scene.chain[7].signed.clone());
    for padding in [
        None,
        Some(rescue.clone()),
        Some(Handover::Batch(replaced.clone())),
    ] {
        let told = Vec::from_iter([rescue.clone()].into_iter().chain(padding));
        for latest in [&last, &replaced] {
            assert_eq!(scene.hear_log(&told, latest), (false, true));
            assert_eq!(scene.hear_log(&[], &last), (false, false));
        }
    }
    assert_eq!(scene.hear_log(&[rescue], &first), (true, false));
}

#[test]
fn meanwhile_it_does_not_say_that_it_is_up_to_date() {
    let mut scene = Scene::observer(true);
    scene.confirm();
    assert!(scene.is_current());
    let last = scene.chain[3].signed.clone();
    scene.hear_log(&[rescue().0], &last);
    assert!(!scene.is_current());
}

#[test]
fn one_that_knows_the_real_log_takes_its_word() {
    let mut scene = Scene::observer(false);
    let last = scene.chain[3].signed.clone();
    assert_eq!(scene.hear_log(&[rescue().0], &last), (true, false));
}
