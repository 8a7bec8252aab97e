//! Tests of what the anchor log says and takes before it knows what its disk lacks.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidemark_store::{Archive, Folder, Label};
use tidemark_types::api::{AnchorState, BatchReply, Progress, RequestCode, RollCallAnswer};
use tidemark_types::files::write_genesis;
use tidemark_types::{Charter, Epoch, Genesis, Hash, RefusalCode, Rescue, SecretKey, encode};

use crate::fixture::{Client, Network};
use crate::rescues::{chain_after, eras_after};

async fn assert_denies_nothing(log: &Client) {
    for path in [
        "/readyz",
        "/v1/batches/7",
        "/v1/batches/latest",
        "/v1/batches/7/results/0",
        "/v1/batches/latest/results/0",
        "/v1/stream",
        "/v1/handovers",
        &format!("/v1/amendments/{}", Hash::ZERO),
        "/v1/registry",
        "/v1/projects/nobody",
        "/v1/submitters/9",
    ] {
        let problem = log.get::<()>(path).await.unwrap_err();
        assert!(problem.is(RefusalCode::Recovering), "{path}: {problem:?}");
    }
}

pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn an_emptied_log_denies_nothing_until_it_is_full_again_although_it_restarts_meanwhile() {
    let network = Network::new(4);
    let (chain, eras) = (network.chain(10, 3), &network.genesis);
    let (log, running) = network.start_alone().await;
    assert_denies_nothing(&log).await;
    assert_eq!(
        network.attend(&log, 0..3, eras, 10).await,
        AnchorState::Behind
    );
    assert_eq!(log.offer(&chain[..5]).await, Ok(5));
    assert_denies_nothing(&log).await;
    running.stop().await;

    let (log, _running) = network.start_alone().await;
    assert_eq!(log.status().await.state, AnchorState::Recovering);
    assert!(log.get::<BatchReply>("/v1/batches/4").await.is_ok());
    network.attend(&log, 0..3, eras, 10).await;
    assert_eq!(log.offer(&chain).await, Ok(10));
    assert_eq!(log.request("/readyz").await.unwrap().status(), 200);
    let problem = log.get::<()>("/v1/batches/10").await.unwrap_err();
    assert!(problem.is(RequestCode::NotFinal));
}

#[tokio::test]
async fn a_backup_is_told_from_the_logs_own_folder_even_if_it_is_copied_over_that() {
    let network = Network::new(4);
    let (chain, data) = (network.chain(10, 3), &network.config.data_dir);
    let backup = data.with_file_name("backup");
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    copy(data, &backup);
    log.offer(&chain).await.unwrap();
    running.stop().await;

    // On its own folder, and with the operator's word, it needs no validator to take batches and a
    // rescue. An offer waits until it has given them their time.
    let (log, running) = network.start_trusting_the_folder().await;
    assert_eq!(log.offer(&[]).await, Ok(10));
    assert_eq!(log.status().await.state, AnchorState::Behind);
    let longer = network.chain(11, 3);
    assert_eq!(log.offer(&longer).await, Ok(11));
    assert_eq!(log.rescue(&network.rescue(&longer[10], 3)).await, Ok(11));
    running.stop().await;

    copy(&backup, data);
    network.lose_spares();
    let (log, _running) = network.start_trusting_the_folder().await;
    assert_eq!(log.status().await.state, AnchorState::Recovering);
    assert_denies_nothing(&log).await;
}

#[tokio::test]
async fn a_folder_with_no_stamp_opens_whole_and_is_not_taken_for_the_logs_own() {
    let network = Network::new(4);
    let (log, running) = network.start().await;
    log.offer(&network.chain(5, 3)).await.unwrap();
    running.stop().await;
    for file in ["stamps.records", "stamps.marks"] {
        fs::remove_file(network.config.data_dir.join(file)).unwrap();
    }
    let (log, _running) = network.start_trusting_the_folder().await;
    assert_eq!(log.offer(&[]).await, Ok(5));
    assert_eq!(log.status().await.state, AnchorState::Recovering);
}

#[tokio::test]
async fn a_folder_of_an_earlier_format_opens_whole_and_is_still_its_own_once_its_label_is_raised() {
    for format in ["anchor log 3", "anchor log 4"] {
        opens_whole_and_is_still_its_own(format).await;
    }
}

async fn opens_whole_and_is_still_its_own(format: &'static str) {
    let network = Network::new(4);
    let (chain, data) = (network.chain(7, 3), &network.config.data_dir);
    let label = Label {
        format,
        genesis: network.genesis.hash().0,
        key: None,
    };
    let open = |name| Archive::open(&Folder::open(data, label).unwrap(), name).unwrap();
    let [batches, _, stamps] = ["batches", "handovers", "stamps"].map(open);
    batches
        .append(&Vec::from_iter(chain[..5].iter().map(encode)))
        .unwrap();
    // The program of that format stamped its folder like this, once it was ready.
    let [labelled, filled] =
        ["LABEL", "batches.records"].map(|it| fs::metadata(data.join(it)).unwrap());
    let born = filled
        .created()
        .unwrap_or(UNIX_EPOCH)
        .duration_since(UNIX_EPOCH)
        .unwrap();
    let stamp = (
        (labelled.ino(), labelled.ctime(), labelled.ctime_nsec()),
        (filled.ino(), born.as_nanos()),
    );
    stamps.append(&[encode(&stamp)]).unwrap();

    for next in [6, 7] {
        let (log, running) = network.start_trusting_the_folder().await;
        assert_eq!(log.offer(&chain[next - 1..next]).await, Ok(next as u64));
        running.stop().await;
    }
    assert!(Folder::open(data, label).is_err());
}

/// As after a snapshot of the whole volume has been put back.
#[tokio::test]
async fn a_log_on_its_own_folder_believes_more_than_f_validators_that_it_is_behind() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    running.stop().await;

    let (log, _running) = network.start_trusting_the_folder().await;
    network.attend(&log, 0..2, &network.genesis, 10).await;
    assert_eq!(log.offer(&[]).await, Ok(5));
    assert_denies_nothing(&log).await;
    let refusal = log.rescue(&network.rescue(&chain[4], 3)).await.unwrap_err();
    assert!(refusal.is(RefusalCode::Recovering));
    log.offer(&chain).await.unwrap();
    let state = network.attend(&log, 2..3, &network.genesis, 10).await;
    assert_eq!(state, AnchorState::Ready);
}

#[tokio::test]
async fn one_liar_can_neither_hold_the_log_back_nor_make_it_ready() {
    let network = Network::new(4);
    let (chain, eras) = (network.chain(10, 3), &network.genesis);
    let (log, running) = network.start_alone().await;
    let called_off = eras_after(&network, &network.rescue(&chain[4], 3));
    network.attend(&log, 0..1, &called_off, u64::MAX).await;
    network.attend(&log, 1..4, eras, 10).await;
    assert_eq!(log.offer(&chain).await, Ok(10));
    assert_eq!(log.status().await.state, AnchorState::Ready);
    running.stop().await;

    fs::remove_dir_all(&network.config.data_dir).unwrap();
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 0..1, eras, 0).await;
    assert_eq!(
        network.attend(&log, 1..4, eras, 10).await,
        AnchorState::Behind
    );
}

#[tokio::test]
async fn neither_a_strangers_answer_nor_one_to_an_earlier_roll_call_counts() {
    let network = Network::new(4);
    let (log, running) = network.start_alone().await;
    let earlier = network.answer(&log, 0, &network.genesis, 0).await;
    running.stop().await;

    let (log, _running) = network.start_alone().await;
    let progress = Progress {
        era: 0,
        next: Epoch(0),
    };
    let (status, stranger) = (log.status().await, SecretKey::from_seed([99; 32]));
    let strangers = RollCallAnswer::new(&status, &network.genesis, progress, &stranger);
    for answer in [earlier, encode(&strangers.unwrap())] {
        let refusal = log.roll_call(answer).await.unwrap_err();
        assert!(refusal.is(RequestCode::Unauthorized));
    }
}

#[tokio::test]
async fn an_emptied_log_learns_of_a_rescue_before_it_takes_any_batch_from_one_who_slept_through_it()
{
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let signed = network.rescue(&chain[4], 3);
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 3..4, &network.genesis, 10).await;
    assert!(
        log.offer(&chain)
            .await
            .unwrap_err()
            .is(RefusalCode::Recovering)
    );

    network
        .attend(&log, 0..2, &eras_after(&network, &signed), 10)
        .await;
    assert!(
        log.offer(&chain)
            .await
            .unwrap_err()
            .is(RequestCode::InvalidBatch)
    );
    assert_eq!(log.offer(&chain_after(&network, &signed)).await, Ok(10));
    assert_eq!(log.status().await.state, AnchorState::Ready);
}

#[tokio::test]
async fn a_log_that_is_half_refilled_takes_no_rescue_that_was_called_off() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let (log, _running) = network.start_alone().await;
    network.attend(&log, 0..4, &network.genesis, 10).await;
    log.offer(&chain[..5]).await.unwrap();
    let refusal = log.rescue(&network.rescue(&chain[4], 3)).await.unwrap_err();
    assert!(refusal.is(RefusalCode::Recovering));
    assert_eq!(log.offer(&chain).await, Ok(10));
}

/// The network may be new, or the clock may be wrong.
#[tokio::test]
async fn an_empty_log_denies_no_batch_although_its_clock_says_that_no_epoch_has_ended() {
    let network = Network::new(4);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let charter = Charter {
        start_ms: now.as_millis() as u64 + 3_600_000,
        ..network.genesis.charter().clone()
    };
    fs::remove_file(&network.config.genesis).unwrap();
    write_genesis(&network.config.genesis, &charter).unwrap();
    let (log, _running) = network.start_alone().await;
    let refusal = log.get::<BatchReply>("/v1/batches/0").await.unwrap_err();
    assert!(refusal.is(RefusalCode::Recovering), "{refusal}");
    assert_eq!(log.request("/readyz").await.unwrap().status(), 503);

    let eras = Genesis::new(charter).unwrap();
    network.attend(&log, 0..3, &eras, 0).await;
    assert_eq!(log.request("/readyz").await.unwrap().status(), 200);
}

#[tokio::test]
async fn saved_handovers_from_before_a_rescue_do_not_let_a_liar_be_quicker_than_the_validators() {
    let mut network = Network::new(4);
    let chain = network.chain(10, 3);
    let rescued = eras_after(&network, &network.rescue(&chain[4], 3));
    let saved = network.config.genesis.with_file_name("handovers.json");
    fs::write(&saved, "[]").unwrap();
    network.config.handovers = vec![saved];

    let (log, _running) = network.start_alone().await;
    let (taken, _) = tokio::join!(log.offer(&chain), network.attend(&log, 0..3, &rescued, 10));
    assert!(taken.unwrap_err().is(RequestCode::InvalidBatch));
}

#[tokio::test]
async fn a_log_that_has_cut_off_a_damaged_end_denies_none_of_it() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    running.stop().await;
    let records = network.config.data_dir.join("batches.records");
    let mut bytes = fs::read(&records).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&records, bytes).unwrap();

    let (log, _running) = network.start_trusting_the_folder().await;
    assert!(log.offer(&[]).await.unwrap() < 7);
    assert_denies_nothing(&log).await;
    assert_eq!(log.offer(&chain).await, Ok(10));
}

#[tokio::test]
async fn a_validator_that_has_signed_the_next_rescue_since_it_answered_still_counts() {
    let network = Network::new(4);
    let (log, _running) = network.start_alone().await;
    for validator in 0..3 {
        for era in [0, Rescue::STRIDE - 1] {
            let progress = Progress {
                era,
                next: Epoch(1),
            };
            let key = &network.keys[validator];
            let answer = RollCallAnswer::new(&log.status().await, &network.genesis, progress, key);
            log.roll_call(encode(&answer.unwrap())).await.unwrap();
        }
    }
    assert_eq!(log.status().await.state, AnchorState::Behind);
}

/// A snapshot of the whole volume is put back, and no validator can reach the log.
#[tokio::test]
async fn a_log_from_a_snapshot_denies_nothing_although_it_hears_no_validator() {
    let network = Network::new(4);
    let (chain, data) = (network.chain(10, 3), &network.config.data_dir);
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    let records = data.join("batches.records");
    let snapshot = fs::read(&records).unwrap();
    log.offer(&chain).await.unwrap();
    running.stop().await;
    // The file keeps its number and its time of birth, as in a snapshot.
    fs::write(&records, snapshot).unwrap();

    let (log, _running) = network.start_alone().await;
    assert_eq!(log.offer(&[]).await, Ok(5));
    let problem = log.get::<()>("/v1/batches/7").await.unwrap_err();
    let is_unsure = problem.is(RefusalCode::Recovering);
    assert!(is_unsure, "it denies a batch that it once anchored");
    assert_denies_nothing(&log).await;
}

/// Its folder is as a snapshot from before the rescue would be.
#[tokio::test]
async fn a_log_that_hears_of_a_rescue_takes_no_more_batches_and_serves_none_that_it_replaced() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let rescued = eras_after(&network, &network.rescue(&chain[4], 3));
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    running.stop().await;

    let (log, _running) = network.start_trusting_the_folder().await;
    log.offer(&chain[..7]).await.unwrap();
    network.attend(&log, 0..1, &rescued, 10).await;
    assert!(log.offer(&chain).await.is_err());
    network.attend(&log, 1..2, &rescued, 10).await;
    assert!(log.get::<BatchReply>("/v1/batches/4").await.is_ok());
    let problem = log.get::<BatchReply>("/v1/batches/5").await.unwrap_err();
    assert!(problem.is(RefusalCode::Recovering));
}

#[tokio::test]
async fn nor_does_it_serve_them_after_a_restart_unless_they_have_gone() {
    let network = Network::new(4);
    let (chain, data) = (network.chain(10, 3), &network.config.data_dir);
    let rescue = network.rescue(&chain[4], 3);
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    running.stop().await;
    let (log, running) = network.start_alone().await;
    let rescued = eras_after(&network, &rescue);
    network.attend(&log, 0..2, &rescued, 10).await;
    running.stop().await;

    let (log, running) = network.start_alone().await;
    assert!(log.get::<BatchReply>("/v1/batches/4").await.is_ok());
    let replaced = log.get::<BatchReply>("/v1/batches/5").await;
    assert!(replaced.is_err(), "it serves a replaced batch again");
    let metrics = log.request("/metrics").await.unwrap().text().await.unwrap();
    assert!(metrics.contains("\ntidemark_anchor_log_holds_replaced 1\n"));
    running.stop().await;

    // A good backup that is copied over the folder leaves the note in place.
    let note = fs::read(data.join("replaced.records")).unwrap();
    fs::remove_dir_all(data).unwrap();
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    log.rescue(&rescue).await.unwrap();
    log.offer(&chain_after(&network, &rescue)).await.unwrap();
    running.stop().await;
    fs::write(data.join("replaced.records"), note).unwrap();
    let (log, _running) = network.start_alone().await;
    assert!(log.get::<BatchReply>("/v1/batches/5").await.is_ok());
}

#[tokio::test]
async fn nor_after_it_has_cut_off_the_last_of_them_as_damaged() {
    let network = Network::new(4);
    let chain = network.chain(10, 3);
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    running.stop().await;
    let (log, running) = network.start_alone().await;
    let rescued = eras_after(&network, &network.rescue(&chain[4], 3));
    network.attend(&log, 0..2, &rescued, 10).await;
    running.stop().await;

    let records = network.config.data_dir.join("batches.records");
    let bytes = fs::read(&records).unwrap();
    fs::write(&records, &bytes[..bytes.len() - 1]).unwrap();
    let (log, _running) = network.start_alone().await;
    let replaced = log.get::<BatchReply>("/v1/batches/5").await;
    assert!(replaced.is_err(), "it serves a replaced batch again");
}

/// The snapshot is from before a rescue, and only the validator that slept through that reaches the log.
#[tokio::test]
async fn a_log_from_a_snapshot_takes_nothing_that_a_later_rescue_replaced() {
    let network = Network::new(4);
    let (chain, data) = (network.chain(10, 3), &network.config.data_dir);
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    let files = ["handovers", "tally"].map(|it| data.join(format!("{it}.records")));
    let snapshot = files.each_ref().map(|it| fs::read(it).unwrap());
    log.rescue(&network.rescue(&chain[4], 3)).await.unwrap();
    running.stop().await;
    for (file, bytes) in files.iter().zip(snapshot) {
        fs::write(file, bytes).unwrap();
    }
    network.lose_spares();

    let (log, _running) = network.start_alone().await;
    let answer = log.offer(&chain).await;
    assert!(answer.is_err(), "it anchors batches that a rescue replaced");
}

#[tokio::test]
async fn nor_do_handovers_that_have_stayed_in_its_settings_since_a_refill_let_it_take_them() {
    let mut network = Network::new(4);
    let chain = network.chain(10, 3);
    let saved = network.config.genesis.with_file_name("handovers.json");
    fs::write(&saved, "[]").unwrap();
    network.config.handovers = vec![saved];
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    running.stop().await;

    let (log, _running) = network.start_alone().await;
    let refusal = log.offer(&chain).await.unwrap_err();
    assert!(refusal.is(RefusalCode::Recovering));
    network.attend(&log, 0..3, &network.genesis, 10).await;
    assert_eq!(log.offer(&chain).await, Ok(10));
}

/// The log has lost both its folders, and only the validator that slept through the rescue reaches it.
#[tokio::test]
async fn an_emptied_log_with_handovers_from_before_a_rescue_takes_nothing_that_it_replaced() {
    let mut network = Network::new(4);
    let chain = network.chain(10, 3);
    let (log, running) = network.start().await;
    log.offer(&chain[..5]).await.unwrap();
    log.rescue(&network.rescue(&chain[4], 3)).await.unwrap();
    running.stop().await;
    fs::remove_dir_all(&network.config.data_dir).unwrap();
    network.lose_spares();
    let saved = network.config.genesis.with_file_name("handovers.json");
    fs::write(&saved, "[]").unwrap();
    network.config.handovers = vec![saved];

    let (log, _running) = network.start_alone().await;
    while log.status().await.state == AnchorState::Starting {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    network.attend(&log, 3..4, &network.genesis, 10).await;
    let answer = log.offer(&chain).await;
    assert!(answer.is_err(), "it anchors batches that a rescue replaced");
}

/// A rescue was signed just after the snapshot, and called off when the log moved on.
#[tokio::test]
async fn a_log_from_a_snapshot_takes_no_rescue_that_was_called_off() {
    let network = Network::new(4);
    let chain = network.chain(5, 3);
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    running.stop().await;

    let (log, _running) = network.start_alone().await;
    let refusal = log.rescue(&network.rescue(&chain[4], 3)).await.unwrap_err();
    assert!(refusal.is(RefusalCode::Recovering));
}
