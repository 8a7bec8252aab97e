//! Tests of the operator's word, and of the empty log that waits for it.

use std::fs;

use tidemark_anchor::Word;
use tidemark_types::api::AnchorState;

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
    network.vouch(&log, Word::Moved).await.unwrap_err();
    network.vouch(&log, Word::Current).await.unwrap();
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
    network.vouch(&log, Word::Current).await.unwrap();
    log.offer(&network.chain(3, 1)).await.unwrap_err();
    assert!(log.status().await.is_copy);
}

#[tokio::test]
async fn a_log_says_that_it_is_a_copy_until_its_operator_says_that_it_was_only_moved() {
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
    network.vouch(&log, Word::Current).await.unwrap_err();
    assert!(log.status().await.is_copy);
    network.vouch(&log, Word::Moved).await.unwrap();
    let status = log.status().await;
    assert_eq!(
        (status.is_copy, status.state),
        (false, AnchorState::Recovering)
    );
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
    network.vouch_for(earlier, Word::Current).await.unwrap_err();
    log.offer(&chain).await.expect_err("it took the word again");
    network.vouch(&log, Word::Current).await.unwrap();
    assert_eq!(log.offer(&chain).await, Ok(3));
}
