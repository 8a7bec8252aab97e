//! Tests of the operator's word, and of the empty log that waits for it.

use std::fs;

use crate::fixture::Network;
use crate::roll_calls::copy;

#[tokio::test]
async fn a_log_that_has_lost_both_folders_waits_for_its_operator_however_often_it_starts() {
    let network = Network::new(4);
    let chain = network.chain(3, 1);
    network.start().await.1.stop().await;
    network.lose_both_folders();
    network.start().await.1.stop().await;

    let (log, running) = network.start().await;
    assert!(log.status().await.awaits_operator);
    let refusal = log.offer(&chain).await.unwrap_err();
    assert!(refusal.message.contains("tidemark vouch"), "{refusal}");
    network.vouch(&log).await.unwrap();
    assert_eq!(log.offer(&chain).await, Ok(3));
    running.stop().await;

    // Its spares now show that there has been no handover.
    fs::remove_dir_all(&network.config.data_dir).unwrap();
    let (log, _running) = network.start().await;
    assert_eq!(log.offer(&chain).await, Ok(3));
}

#[tokio::test]
async fn the_word_for_an_empty_log_does_not_spare_it_the_roll_call() {
    let network = Network::new(4);
    network.start().await.1.stop().await;
    network.lose_both_folders();
    let (log, _running) = network.start_alone().await;
    network.vouch(&log).await.unwrap();
    log.offer(&network.chain(3, 1)).await.unwrap_err();
    assert!(log.status().await.is_copy);
}

#[tokio::test]
async fn a_log_says_that_it_is_a_copy_until_a_quorum_has_answered() {
    let mut network = Network::new(4);
    let (log, running) = network.start().await;
    log.offer(&network.chain(3, 1)).await.unwrap();
    running.stop().await;
    let (log, running) = network.start_alone().await;
    assert!(!log.status().await.is_copy);
    running.stop().await;

    let moved = network.config.data_dir.with_file_name("moved");
    copy(&network.config.data_dir, &moved);
    network.config.data_dir = moved;
    let (log, _running) = network.start_alone().await;
    network.vouch(&log).await.unwrap_err();
    assert!(log.status().await.is_copy);
    network.client().await;
    assert!(!log.status().await.is_copy);
}

/// `rsync --inplace` leaves the label alone, and writes into the files that have changed.
#[tokio::test]
async fn so_does_one_whose_backup_has_been_written_into_its_own_files() {
    let network = Network::new(4);
    let (chain, data) = (network.chain(6, 1), &network.config.data_dir);
    let (log, running) = network.start().await;
    log.offer(&chain[..3]).await.unwrap();
    running.stop().await;
    let files = fs::read_dir(data).unwrap().map(|it| it.unwrap().path());
    let backup = Vec::from_iter(files.filter_map(|it| Some((fs::read(&it).ok()?, it))));
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    running.stop().await;

    for (bytes, file) in backup {
        if fs::read(&file).unwrap() != bytes {
            fs::write(file, bytes).unwrap();
        }
    }
    let (log, _running) = network.start_alone().await;
    let status = log.status().await;
    assert!(status.is_copy && status.next.0 == 3, "{status:?}");
}

#[tokio::test]
async fn the_operators_word_is_not_taken_again_if_it_was_left_in_a_services_file() {
    assert_is_not_taken_again(false).await;
}

#[tokio::test]
async fn nor_on_a_snapshot_from_before_it_was_given() {
    assert_is_not_taken_again(true).await;
}

async fn assert_is_not_taken_again(is_put_back: bool) {
    let network = Network::new(4);
    let chain = network.chain(3, 1);
    network.start().await.1.stop().await;
    let stamps = network.config.data_dir.join("stamps.records");
    let snapshot = fs::read(&stamps).unwrap();
    let (log, running) = network.start_trusting_the_folder().await;
    let earlier = log.status().await.roll_call.unwrap();
    network.client().await;
    running.stop().await;

    if is_put_back {
        fs::write(stamps, snapshot).unwrap();
    }
    let (log, _running) = network.start_alone().await;
    network.vouch_for(earlier).await.unwrap_err();
    log.offer(&chain).await.expect_err("it took the word again");
    network.vouch(&log).await.unwrap();
    assert_eq!(log.offer(&chain).await, Ok(3));
}
