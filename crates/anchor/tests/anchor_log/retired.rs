//! Tests of a log that is refilled while someone has all the keys of a retired committee.

use std::fs;

use tidemark_types::api::{AnchorState, Offer, RequestCode};
use tidemark_types::*;

use crate::fixture::{Client, Network};

/// A history in which the founders hand over in epoch 5 to four newcomers, who sign from epoch 8 on.
/// The newcomers' keys follow the founders' in `network.keys`.
struct History {
    chain: Vec<Offer>,
    eras: Genesis,
}

impl History {
    /// Histories with a different number of `projects` differ from their first batch on.
    fn of(network: &mut Network, projects: u32) -> Self {
        let mut newcomers = [10, 11, 12, 13].map(|it| SecretKey::from_seed([it; 32]));
        newcomers.sort_by_key(SecretKey::public);
        let mut council = network.genesis.council().clone();
        for (member, key) in council.validators.iter_mut().zip(&newcomers) {
            member.key = key.public();
        }
        network.keys.truncate(4);
        network.keys.extend(newcomers);

        let (mut chain, mut eras) = (network.chain(12, projects), network.genesis.clone());
        let mut previous = eras.hash();
        for Offer { batch, .. } in &mut chain {
            let header = &mut batch.header;
            header.previous = previous;
            header.handover = (header.epoch == Epoch(5)).then(|| council.clone().into());
            for terms in &mut header.schedule.open {
                terms.epoch.0 += header.epoch.0 + 1;
                if terms.epoch >= Epoch(8) {
                    let (number, hash) = (1, Hash::of(b"the amendment"));
                    terms.editions.committee = Edition { number, hash };
                }
            }
            previous = header.hash();
            let era = eras.at(header.epoch);
            let keys = &network.keys[4 * era.number() as usize..];
            let sign = |id: ValidatorId| {
                let signature = keys[id.index()].sign(&era.membership, Domain::Batch, &previous);
                (id, signature)
            };
            let signatures = eras.committee().members().map(sign).collect();
            batch.signatures = Quorum::gather(&eras, &signatures).unwrap();
            eras.follow(batch).unwrap();
        }
        Self { chain, eras }
    }

    /// Shows the log one header, and returns the epoch from which it wants more.
    async fn show(&self, log: &Client, epoch: usize) -> Option<u64> {
        log.show(&[self.chain[epoch].batch.clone()]).await
    }

    fn save_handovers(&self, network: &mut Network) {
        let saved = network.config.genesis.with_file_name("handovers.json");
        let handovers = Vec::from_iter(self.eras.handovers_after(0));
        fs::write(&saved, serde_json::to_vec(&handovers).unwrap()).unwrap();
        network.config.handovers = vec![saved];
    }
}

/// A network, its real history, and a forged one.
fn histories() -> (Network, History, History) {
    let mut network = Network::new(4);
    let [real, forged] = [3, 2].map(|projects| History::of(&mut network, projects));
    (network, real, forged)
}

/// The forger goes first at every step, and the real batches come one at a time.
async fn assert_takes_only(real: &History, forged: &History, log: &Client) {
    for epoch in 0..12 {
        loop {
            assert!(log.offer(&forged.chain[epoch..=epoch]).await.is_err());
            assert_eq!(log.next().await, epoch as u64);
            let Some(wanted) = log.show(&[]).await else {
                break;
            };
            // The forger cannot sign for the newcomers.
            if wanted < 8 {
                assert_eq!(forged.show(log, wanted as usize).await, Some(wanted));
            }
            assert!(real.show(log, wanted as usize).await < Some(wanted));
        }
        log.offer(&real.chain[epoch..=epoch]).await.unwrap();
    }
}

#[tokio::test]
async fn a_forger_neither_fills_an_emptied_log_nor_keeps_it_from_being_filled() {
    let (network, real, forged) = histories();
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 4..7, &real.eras, 12).await;
    network.attend(&log, 0..4, &network.genesis, 0).await;
    let state = network.attend(&log, 0..4, &forged.eras, 0).await;
    assert_eq!(state, AnchorState::Behind);
    assert_takes_only(&real, &forged, &log).await;
    assert_eq!(log.status().await.state, AnchorState::Ready);
}

#[tokio::test]
async fn with_saved_handovers_that_holds_although_the_forger_answers_the_roll_call_first() {
    let (mut network, real, forged) = histories();
    real.save_handovers(&mut network);
    let (log, _running) = network.start_trusting_the_folder().await;
    network.attend(&log, 0..4, &network.genesis, 0).await;
    let rescue = network.rescue(&forged.chain[2], 4);
    let rescued = crate::rescues::eras_after(&network, &rescue);
    network.attend(&log, 0..4, &rescued, 0).await;
    assert_takes_only(&real, &forged, &log).await;
    assert_eq!(log.status().await.era, 1);
}

#[tokio::test]
async fn one_answer_that_shows_a_handover_keeps_the_founders_from_making_the_log_ready() {
    let (network, real, _) = histories();
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 4..5, &real.eras, 12).await;
    let state = network.attend(&log, 0..4, &network.genesis, 0).await;
    assert_eq!(state, AnchorState::Recovering);
}

#[tokio::test]
async fn the_last_batches_of_an_era_need_no_pin_until_the_next_committee_has_begun() {
    for (next, taken) in [(8, 8), (12, 6)] {
        let (network, real, _) = histories();
        let (log, _running) = network.start_alone().await;
        network.attend(&log, 4..7, &real.eras, next).await;
        let answer = log.offer(&real.chain[..8]).await;
        assert_eq!((answer.is_ok(), log.next().await), (taken == 8, taken));
    }
}

#[tokio::test]
async fn a_log_that_restarts_during_a_handover_takes_them_although_the_newcomers_are_away() {
    let (network, real, _) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain[..3]).await.unwrap();
    running.stop().await;

    let (log, _running) = network.start_trusting_the_folder().await;
    network.attend(&log, 0..4, &real.eras, 8).await;
    assert_eq!(log.offer(&real.chain[..8]).await, Ok(8));
}

/// The newcomers have long been at work. They cannot reach the log, but the forger can.
#[tokio::test]
async fn a_log_from_a_snapshot_of_a_handover_takes_no_last_batch_on_retired_signatures_alone() {
    let (network, real, _) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain[..6]).await.unwrap();
    let records = network.config.data_dir.join("batches.records");
    let snapshot = fs::read(&records).unwrap();
    log.offer(&real.chain).await.unwrap();
    running.stop().await;
    fs::write(&records, snapshot).unwrap();

    let mut forged = real.chain[6].clone();
    let SignedHeader { header, signatures } = &mut forged.batch;
    header.totals.late += 1;
    for (signature, key) in signatures.signatures.iter_mut().zip(&network.keys) {
        *signature = key.sign(&network.genesis, Domain::Batch, &header.hash());
    }
    forged.batch.verify(&real.eras).unwrap();

    let (log, _running) = network.start_alone().await;
    network.attend(&log, 0..4, &real.eras, 6).await;
    let answer = log.offer(&[forged]).await;
    assert!(answer.is_err(), "the log took a forged batch");
    network.attend(&log, 4..7, &real.eras, 12).await;
    assert_eq!(log.offer(&real.chain).await, Ok(12));
}

#[tokio::test]
async fn newcomers_alone_cannot_say_that_the_log_has_the_old_committees_last_batches() {
    let (network, real, _) = histories();
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 4..8, &real.eras, 6).await;
    assert_eq!(log.offer(&real.chain[..6]).await, Ok(6));
    assert_eq!(log.status().await.state, AnchorState::Behind);
    let state = network.attend(&log, 0..3, &real.eras, 6).await;
    assert_eq!(state, AnchorState::Ready);
}

#[tokio::test]
async fn a_log_that_was_down_for_a_handover_takes_no_rescue_from_those_who_retired() {
    let (network, real, _) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain[..3]).await.unwrap();
    running.stop().await;

    let (log, _running) = network.start_trusting_the_folder().await;
    network.attend(&log, 4..5, &real.eras, 12).await;
    let refusal = log.rescue(&network.rescue(&real.chain[2], 4)).await;
    assert!(refusal.unwrap_err().is(RequestCode::Stale));
    assert_eq!(log.offer(&real.chain).await, Ok(12));
}

#[tokio::test]
async fn retired_keys_neither_fill_nor_stop_a_log_whose_data_folder_is_lost_or_old() {
    for is_restored in [false, true] {
        let (network, real, forged) = histories();
        let data = &network.config.data_dir;
        let backup = data.with_file_name("backup");
        let (log, running) = network.start().await;
        crate::roll_calls::copy(data, &backup);
        log.offer(&real.chain).await.unwrap();
        running.stop().await;
        fs::remove_dir_all(data).unwrap();
        if is_restored {
            fs::rename(backup, data).unwrap();
        }

        let (log, _running) = network.start_alone().await;
        network.attend(&log, 0..4, &network.genesis, 0).await;
        let answer = log.offer(&forged.chain[..1]).await;
        assert!(answer.is_err(), "the log took a forged batch");
        network.attend(&log, 0..4, &forged.eras, 0).await;
        network.attend(&log, 4..7, &real.eras, 12).await;
        assert_takes_only(&real, &forged, &log).await;
        assert_eq!(log.status().await.state, AnchorState::Ready);
    }
}

#[tokio::test]
async fn a_rescue_undoes_a_handover_only_once_a_quorum_of_the_new_committee_has_given_it_up() {
    let (network, real, _) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain).await.unwrap();
    running.stop().await;
    fs::remove_dir_all(&network.config.data_dir).unwrap();

    let (log, running) = network.start_alone().await;
    let rescue = Rescue::after(&network.genesis, None);
    let approve = |key| rescue.approve(&network.genesis, key);
    let signatures = network.keys[..4].iter().map(approve).collect();
    network.attend(&log, 0..6, &network.genesis, 0).await;
    network.attend(&log, 6..8, &real.eras, 12).await;
    log.rescue(&SignedRescue { rescue, signatures })
        .await
        .unwrap_err();
    log.offer(&real.chain[..3]).await.unwrap_err();

    // The batches that are left are kept, although no headers lead back to them from the handover.
    network.attend(&log, 6..7, &real.eras, 3).await;
    assert_eq!(log.offer(&real.chain[..3]).await, Ok(3));
    let signed = network.rescue(&real.chain[2], 3);
    assert_eq!(log.rescue(&signed).await, Ok(3));
    running.stop().await;

    // The spare of the handover does not bring it back.
    for is_lost in [false, true] {
        if is_lost {
            fs::remove_dir_all(&network.config.data_dir).unwrap();
        }
        let (log, running) = network.start_alone().await;
        assert_eq!(log.get("/v1/handovers").await, Ok(vec![signed.clone()]));
        running.stop().await;
    }
}

/// The log loses its data folder just after the handover, and hears the newcomers before they have any batch.
#[tokio::test]
async fn newcomers_who_were_only_slow_to_catch_up_have_not_given_up_their_handover() {
    let (network, real, forged) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain[..6]).await.unwrap();
    running.stop().await;
    fs::remove_dir_all(&network.config.data_dir).unwrap();

    let (log, _running) = network.start_alone().await;
    network.attend(&log, 4..8, &real.eras, 0).await;
    network.attend(&log, 4..8, &real.eras, 12).await;
    let state = network.attend(&log, 0..4, &network.genesis, 0).await;
    assert_takes_only(&real, &forged, &log).await;
    assert_eq!(state, AnchorState::Behind);
}

#[tokio::test]
async fn nor_have_they_if_their_first_answers_come_last() {
    let (network, real, forged) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain[..6]).await.unwrap();
    running.stop().await;
    fs::remove_dir_all(&network.config.data_dir).unwrap();

    let (log, _running) = network.start_alone().await;
    let mut first = Vec::new();
    for newcomer in 4..8 {
        first.push(network.answer(&log, newcomer, &real.eras, 0).await);
    }
    network.attend(&log, 4..8, &real.eras, 12).await;
    // Each is delayed, and then played back as well.
    for answer in first.iter().chain(&first) {
        log.roll_call(answer.clone()).await.unwrap();
    }
    network.attend(&log, 0..4, &network.genesis, 0).await;
    assert_takes_only(&real, &forged, &log).await;
}

/// The log has lost its spare handovers as well as its data folder. All that it sees is what it would
/// see if the founders had never retired.
#[tokio::test]
async fn retired_keys_that_answer_an_empty_logs_roll_call_first_plant_nothing() {
    let (network, _, forged) = histories();
    network.start().await.1.stop().await;
    network.lose_both_folders();
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 0..4, &network.genesis, 0).await;
    let answer = log.offer(&forged.chain[..1]).await;
    assert!(answer.is_err(), "the log took a forged batch");
}

/// A limit of the fault model. This log has lost nothing, but has been cut off since the network began.
#[tokio::test]
#[should_panic(expected = "the log took a forged batch")]
async fn nor_do_they_in_a_log_that_has_heard_of_no_handover() {
    let (network, _, forged) = histories();
    let (log, _running) = network.start().await;
    let answer = log.offer(&forged.chain[..1]).await;
    assert!(answer.is_err(), "the log took a forged batch");
}

/// A log that has taken the handover is set up again from the files with which the network was founded.
// A limit of the fault model: journal/copies.md#what-is-left
#[tokio::test]
#[should_panic(expected = "the log took a forged batch")]
async fn nor_in_one_that_has_lost_both_folders_and_is_told_again_that_the_network_is_new() {
    let (network, real, forged) = histories();
    let (log, running) = network.start().await;
    log.offer(&real.chain).await.unwrap();
    running.stop().await;
    network.lose_both_folders();
    files::write_new_network(&network.config.genesis).unwrap();
    let (log, _running) = network.start().await;
    let answer = log.offer(&forged.chain[..1]).await;
    assert!(answer.is_err(), "the log took a forged batch");
}
