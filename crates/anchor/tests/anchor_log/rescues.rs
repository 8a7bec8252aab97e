//! Tests of which rescues the anchor log takes, and of its store of handovers.

use std::fs;

use tidemark_types::api::{Offer, Problem, RequestCode};
use tidemark_types::{Genesis, Handover, SignedRescue};

use crate::fixture::Network;

#[track_caller]
pub fn assert_refused(answer: Result<u64, Problem>, code: RequestCode) {
    assert_eq!(answer.map_err(|it| it.code), Err(code.into()));
}

pub fn eras_after(network: &Network, signed: &SignedRescue) -> Genesis {
    let mut eras = network.genesis.clone();
    eras.restore(&Handover::Rescue(signed.clone().into()))
        .unwrap();
    eras
}

/// Five batches that go on from a rescue.
pub fn chain_after(network: &Network, signed: &SignedRescue) -> Vec<Offer> {
    let eras = eras_after(network, signed);
    let (restart, era) = (eras.last_restart().unwrap(), eras.in_era(eras.newest()));
    let first = restart.epoch.0;
    network.chain_in(&era, restart.previous, first..first + 5, 3)
}

/// Names a file with this one rescue in the log's settings.
pub fn save(network: &mut Network, signed: &SignedRescue) {
    let path = network.config.genesis.with_file_name("handovers.json");
    fs::write(&path, serde_json::to_vec(&[signed]).unwrap()).unwrap();
    network.config.handovers = vec![path];
}

pub async fn reason_for_not_starting(network: &Network) -> String {
    let run = tidemark_anchor::run(&network.config, async {});
    run.await.unwrap_err().to_string()
}

#[tokio::test]
async fn a_rescue_is_taken_only_from_the_last_batch_and_only_from_a_quorum() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let (log, _running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();

    let mut forged = network.rescue(&chain[4], 3);
    forged.signatures[0].signature = forged.signatures[1].signature;
    for (signed, code) in [
        (network.rescue(&chain[3], 4), RequestCode::Stale),
        (network.rescue(&chain[5], 4), RequestCode::Stale),
        (network.rescue(&chain[4], 2), RequestCode::TooFewSignatures),
        (forged, RequestCode::Unauthorized),
    ] {
        assert_refused(log.rescue(&signed).await, code);
    }
    assert_eq!(log.offer(&chain[5..]).await, Ok(10));
}

#[tokio::test]
async fn once_a_rescue_is_taken_only_its_era_extends_the_log_and_it_may_be_offered_again() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let signed = network.rescue(&chain[4], 3);
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    assert_eq!(log.rescue(&signed).await, Ok(5));
    running.stop().await;

    let (log, _running) = network.start().await;
    assert_refused(log.offer(&chain).await, RequestCode::InvalidBatch);
    assert_eq!(log.offer(&chain_after(&network, &signed)).await, Ok(10));
    assert_eq!(log.rescue(&network.rescue(&chain[4], 4)).await, Ok(10));
    assert_eq!(log.get("/v1/handovers").await, Ok(vec![signed]));
}

#[tokio::test]
async fn saved_handovers_keep_replaced_batches_and_abandoned_rescues_out_of_an_empty_log() {
    let mut network = Network::new(4);
    let chain = network.chain(10, 3);
    let signed = network.rescue(&chain[4], 3);
    let (log, running) = network.start().await;
    assert_eq!(log.offer(&chain).await, Ok(10));
    running.stop().await;

    save(&mut network, &signed);
    let reason = reason_for_not_starting(&network).await;
    assert!(reason.contains("a rescue replaced"), "{reason}");
    fs::remove_dir_all(&network.config.data_dir).unwrap();
    let (log, _running) = network.start().await;
    log.offer(&chain[..3]).await.unwrap();
    let abandoned = network.rescue(&chain[2], 4);
    assert_refused(log.rescue(&abandoned).await, RequestCode::Stale);
    let too_soon = network.rescue_after(&eras_after(&network, &signed), &chain[2], 4);
    assert_refused(log.rescue(&too_soon).await, RequestCode::Stale);
    assert_refused(log.offer(&chain).await, RequestCode::InvalidBatch);
    assert_eq!(log.offer(&chain_after(&network, &signed)).await, Ok(10));
}

#[tokio::test]
async fn a_damaged_rescue_stops_the_log_until_it_is_given_a_copy_although_no_batch_follows_it() {
    assert_stops_after(|bytes| bytes[100] ^= 1, "is damaged: save").await;
}

#[tokio::test]
async fn so_does_a_rescue_that_is_gone_or_cut_short() {
    assert_stops_after(Vec::clear, "handovers are missing").await;
    assert_stops_after(|bytes| bytes.truncate(100), "handovers are missing").await;
}

/// Harms the handovers of a log that has just taken a rescue.
async fn assert_stops_after(harm: fn(&mut Vec<u8>), saying: &str) {
    let mut network = Network::new(4);
    let chain = network.chain(10, 3);
    let signed = network.rescue(&chain[4], 3);
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    log.rescue(&signed).await.unwrap();
    running.stop().await;

    let records = network.config.data_dir.join("handovers.records");
    let mut bytes = fs::read(&records).unwrap();
    harm(&mut bytes);
    fs::write(&records, bytes).unwrap();
    network.lose_spares();
    for _ in 0..2 {
        let reason = reason_for_not_starting(&network).await;
        assert!(reason.contains(saying), "{reason}");
    }
    save(&mut network, &signed);
    let (log, _running) = network.start().await;
    assert_refused(log.offer(&chain).await, RequestCode::InvalidBatch);
}

#[tokio::test]
async fn a_log_whose_batches_name_an_era_that_it_has_lost_does_not_start() {
    let network = Network::new(4);
    let chain = network.chain(5, 3);
    let signed = network.rescue(&chain[4], 3);
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    log.rescue(&signed).await.unwrap();
    log.offer(&chain_after(&network, &signed)).await.unwrap();
    running.stop().await;

    for file in ["handovers.records", "tally.records"] {
        fs::remove_file(network.config.data_dir.join(file)).unwrap();
    }
    network.lose_spares();
    let reason = reason_for_not_starting(&network).await;
    assert!(reason.contains("handovers are missing"), "{reason}");
}
