//! Tests of the spare handovers, which the anchor log keeps apart from its data folder.

use std::fs;
use std::path::{Path, PathBuf};

use tidemark_types::api::{AnchorState, RequestCode};
use tidemark_types::{Rescue, SignedRescue};

use crate::fixture::Network;
use crate::rescues::{assert_refused, chain_after, reason_for_not_starting, save};

/// Runs the log until it has taken five batches and a rescue.
async fn take_a_rescue(network: &Network) -> SignedRescue {
    let chain = network.chain(5, 3);
    let signed = network.rescue(&chain[4], 3);
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    log.rescue(&signed).await.unwrap();
    running.stop().await;
    signed
}

/// Starts the log among validators that all deny the rescue.
async fn assert_remembers(network: &Network, signed: &SignedRescue) {
    let (log, running) = network.start().await;
    let replaced = log.offer(&network.chain(10, 3)).await;
    assert_refused(replaced, RequestCode::InvalidBatch);
    assert_eq!(log.offer(&chain_after(network, signed)).await, Ok(10));
    running.stop().await;
}

fn lose_data(network: &Network) {
    fs::remove_dir_all(&network.config.data_dir).unwrap();
}

fn spare(network: &Network) -> PathBuf {
    network.spares().join("era-1000000.json")
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[60] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn empty(file: &Path) {
    fs::write(file, "").unwrap();
}

#[tokio::test]
async fn a_log_on_a_new_disk_remembers_a_rescue_although_it_is_given_older_handovers() {
    let mut network = Network::new(4);
    let signed = take_a_rescue(&network).await;
    network.config.data_dir.set_file_name("new-disk");
    let saved = network.config.genesis.with_file_name("handovers.json");
    fs::write(&saved, "[]").unwrap();
    network.config.handovers = vec![saved];
    assert_remembers(&network, &signed).await;
}

/// They may be from a snapshot too.
#[tokio::test]
async fn spares_do_not_stand_in_for_a_quorum() {
    let network = Network::new(4);
    take_a_rescue(&network).await;
    lose_data(&network);
    let (log, _running) = network.start_alone().await;
    log.offer(&network.chain(1, 3)).await.unwrap_err();
    let status = log.status().await;
    assert_eq!(status.state, AnchorState::Recovering);
    assert_eq!(status.era, Rescue::STRIDE);
}

#[tokio::test]
async fn a_data_folder_from_before_there_were_spares_gets_them_at_its_first_start() {
    let network = Network::new(4);
    let signed = take_a_rescue(&network).await;
    network.lose_spares();
    network.start_alone().await.1.stop().await;
    lose_data(&network);
    assert_remembers(&network, &signed).await;
}

#[tokio::test]
async fn each_copy_of_a_handover_mends_the_other() {
    for harm in [flip_a_bit, empty] {
        let network = Network::new(4);
        let signed = take_a_rescue(&network).await;
        harm(&spare(&network));
        network.start_alone().await.1.stop().await;
        harm(&network.config.data_dir.join("handovers.records"));
        assert_remembers(&network, &signed).await;
    }
}

#[tokio::test]
async fn a_damaged_spare_that_is_the_only_copy_stops_the_log_until_it_is_given_another() {
    for harm in [flip_a_bit, empty] {
        let mut network = Network::new(4);
        let signed = take_a_rescue(&network).await;
        lose_data(&network);
        harm(&spare(&network));
        let reason = reason_for_not_starting(&network).await;
        assert!(reason.contains("era-1000000.json"), "{reason}");
        assert!(reason.contains("--handovers"), "{reason}");
        save(&mut network, &signed);
        assert_remembers(&network, &signed).await;
    }
}

/// The folder is a link to a disk that is not mounted, since no folder's mode keeps root out.
#[tokio::test]
async fn a_log_that_cannot_read_its_spares_does_not_start_as_if_there_were_none() {
    let network = Network::new(4);
    let signed = take_a_rescue(&network).await;
    lose_data(&network);
    let [away, mounted] = ["away", "mounted"].map(|it| network.spares().with_file_name(it));
    fs::rename(network.spares(), &away).unwrap();
    std::os::unix::fs::symlink(&mounted, network.spares()).unwrap();
    let reason = reason_for_not_starting(&network).await;
    assert!(reason.contains(".handovers"), "{reason}");
    fs::rename(away, mounted).unwrap();
    assert_remembers(&network, &signed).await;
}

#[tokio::test]
async fn a_saved_rescue_that_was_called_off_does_not_replace_the_one_that_the_log_took() {
    let mut network = Network::new(4);
    let signed = take_a_rescue(&network).await;
    lose_data(&network);
    let called_off = network.rescue(&network.chain(3, 3)[2], 3);
    save(&mut network, &called_off);
    let reason = reason_for_not_starting(&network).await;
    assert!(reason.contains("contradicts"), "{reason}");
    network.config.handovers.clear();
    assert_remembers(&network, &signed).await;
}

#[tokio::test]
async fn a_rescue_whose_spare_cannot_be_written_is_not_taken_and_the_log_stops() {
    let network = Network::new(4);
    let chain = network.chain(5, 3);
    let run = tidemark_anchor::run(&network.config, std::future::pending());
    let offer = async {
        let log = network.client().await;
        log.offer(&chain).await.unwrap();
        fs::create_dir(spare(&network)).unwrap();
        let signed = network.rescue(&chain[4], 3);
        // The log may stop before it has answered.
        let answer = tokio::spawn(async move { log.rescue(&signed).await }).await;
        assert!(!matches!(answer, Ok(Ok(_))), "it took the rescue");
    };
    let reason = tokio::join!(run, offer).0.unwrap_err().to_string();
    assert!(reason.contains("era-1000000.json"), "{reason}");
}

#[tokio::test]
async fn logs_of_one_network_and_of_another_can_run_at_once_from_one_folder() {
    let (first, mut second, mut other) = (Network::new(4), Network::new(4), Network::new(7));
    second.config.genesis.clone_from(&first.config.genesis);
    let beside = first.config.genesis.with_file_name("other.json");
    fs::copy(&other.config.genesis, &beside).unwrap();
    other.config.genesis = beside;

    let _running = second.start().await;
    take_a_rescue(&first).await;
    tidemark_types::files::write_new_network(&other.config.genesis).unwrap();
    let (log, _running) = other.start().await;
    assert_eq!(log.offer(&other.chain(10, 3)).await, Ok(10));
}

/// A file is in the way, since no folder's mode keeps root out.
#[tokio::test]
async fn a_log_that_cannot_write_beside_its_genesis_keeps_them_beside_its_data_folder() {
    let mut network = Network::new(4);
    network.config.data_dir.push("log");
    fs::write(network.spares(), "").unwrap();
    let signed = take_a_rescue(&network).await;
    lose_data(&network);
    assert_remembers(&network, &signed).await;

    // It still finds them there once it can.
    fs::remove_file(network.spares()).unwrap();
    lose_data(&network);
    assert_remembers(&network, &signed).await;
}

#[tokio::test]
async fn a_log_that_can_write_only_in_its_data_folder_still_runs() {
    let network = Network::new(4);
    fs::write(network.spares(), "").unwrap();
    let signed = take_a_rescue(&network).await;
    assert_remembers(&network, &signed).await;
}
