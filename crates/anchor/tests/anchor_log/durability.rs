//! Tests of what the anchor log keeps on its disk.

use std::fs;
use std::time::Duration;

use rustix::fs::{CWD, Mode, mkfifoat};
use tidemark_store::Archive;
use tidemark_types::Epoch;
use tidemark_types::api::{AnchorState, BatchReply, Offer, RequestCode};
use tokio::time::{sleep, timeout};

use crate::fixture::Network;

#[tokio::test]
async fn a_torn_or_lost_disk_is_refilled_from_where_it_stands() {
    let network = Network::new(4);
    let chain = network.chain(40, 3);
    let records = network.config.data_dir.join("batches.records");
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap();
    running.stop().await;

    let bytes = fs::read(&records).unwrap();
    fs::write(&records, &bytes[..bytes.len() - 1]).unwrap();
    let (log, running) = network.start().await;
    assert_eq!(log.next().await, 39);
    assert_eq!(log.offer(&chain[39..]).await, Ok(40));
    running.stop().await;

    fs::remove_dir_all(&network.config.data_dir).unwrap();
    let (log, _running) = network.start().await;
    assert_eq!(log.offer(&[]).await, Ok(0));
    assert_eq!(log.offer(&chain).await, Ok(40));
}

#[tokio::test]
async fn a_damaged_batch_is_never_served_and_the_log_goes_on() {
    let network = Network::new(4);
    let chain = network.chain(41, 3);
    let (log, _running) = network.start().await;
    log.offer(&chain[..40]).await.unwrap();

    let records = network.config.data_dir.join("batches.records");
    let mut bytes = fs::read(&records).unwrap();
    bytes[100] ^= 1;
    fs::write(&records, bytes).unwrap();

    assert!(
        log.get::<()>("/v1/batches/0")
            .await
            .unwrap_err()
            .is(RequestCode::Unreadable)
    );
    assert!(log.get::<BatchReply>("/v1/batches/1").await.is_ok());
    assert_eq!(log.offer(&chain[40..]).await, Ok(41));

    // Only the batch that was anchored mends it, and only with its own signatures.
    let mut unsigned = chain[0].clone();
    unsigned.batch.signatures = chain[1].batch.signatures.clone();
    for wrong in [network.chain(1, 2).remove(0), unsigned] {
        let refusal = log.offer(&[wrong]).await.unwrap_err();
        assert!(refusal.is(RequestCode::InvalidBatch), "{refusal:?}");
        assert_eq!(log.status().await.damaged, [Epoch(0)]);
    }
    assert_eq!(log.offer(&chain[..1]).await, Ok(41));
    let mended = log.get::<BatchReply>("/v1/batches/0").await.unwrap();
    assert_eq!(mended.batch, chain[0].batch);
}

#[tokio::test]
async fn one_bad_block_never_takes_the_log_back_further_than_validators_keep_batches_for_it() {
    let network = Network::new(4);
    let chain = network.chain(32, 3);
    let records = network.config.data_dir.join("batches.records");
    let (log, running) = network.start().await;
    log.offer(&chain[..16]).await.unwrap();
    let mark = fs::metadata(&records).unwrap().len() as usize;
    log.offer(&chain[16..]).await.unwrap();
    running.stop().await;

    let mut bytes = fs::read(&records).unwrap();
    bytes[mark - 100..mark + 100].fill(0xff);
    fs::write(&records, bytes).unwrap();
    // A service manager starts it again if this fails.
    drop(tidemark_anchor::run(&network.config, async {}).await);
    let (log, _running) = network.start().await;
    let next = log.next().await;
    assert!(
        next + u64::from(Archive::MOST_UNPROVED) >= 32,
        "it needs epoch {next}, which validators may have deleted"
    );

    // Signatures do not show what the damaged last batch was.
    assert_eq!(log.status().await.damaged, [Epoch(15)]);
    let rival = network.chain(16, 2).remove(15);
    log.offer(std::slice::from_ref(&rival)).await.unwrap_err();
    let mut unsigned = chain[16].clone();
    unsigned.batch.signatures = chain[17].batch.signatures.clone();
    log.offer(&[unsigned]).await.unwrap_err();

    assert_eq!(log.offer(&chain[16..]).await, Ok(32));
    log.offer(&[rival]).await.unwrap_err();
    assert_eq!(log.offer(&chain[15..16]).await, Ok(32));
    let mended = log.get::<BatchReply>("/v1/batches/15").await.unwrap();
    assert_eq!(mended.batch, chain[15].batch);
}

/// Anchors 17 batches. Once the log has stopped and `meanwhile` has run, one bad block damages the last two.
async fn damage_the_end(network: &Network, meanwhile: impl AsyncFnOnce()) -> Vec<Offer> {
    let chain = network.chain(17, 3);
    let records = network.config.data_dir.join("batches.records");
    let (log, running) = network.start().await;
    log.offer(&chain[..16]).await.unwrap();
    let mark = fs::metadata(&records).unwrap().len() as usize;
    log.offer(&chain[16..]).await.unwrap();
    running.stop().await;
    meanwhile().await;

    let mut bytes = fs::read(&records).unwrap();
    bytes[mark - 100..mark + 100].fill(0xff);
    fs::write(&records, bytes).unwrap();
    chain
}

fn lose_landmarks(network: &Network) {
    fs::remove_file(network.config.data_dir.join("landmarks.records")).unwrap();
}

#[tokio::test]
async fn a_damaged_last_batch_is_mended_although_nobody_has_the_next() {
    for is_upgraded in [false, true] {
        let network = Network::new(4);
        let upgrade = async || {
            if is_upgraded {
                lose_landmarks(&network);
                network.start_alone().await.1.stop().await;
            }
        };
        let chain = damage_the_end(&network, upgrade).await;
        let (log, _running) = network.start().await;
        let rivals = network.chain_in(&network.genesis, chain[14].batch.header.hash(), 15..17, 2);
        log.offer(&rivals[..1]).await.unwrap_err();
        log.offer(&rivals[1..]).await.unwrap_err();
        let mended = log.offer(&chain[15..16]).await;
        mended.expect("no rescue can name the last batch");
        assert_eq!(log.rescue(&network.rescue(&chain[15], 3)).await, Ok(16));
    }
}

#[tokio::test]
async fn a_rival_history_that_follows_a_damaged_last_batch_is_recorded_and_mends_nothing() {
    let network = Network::new(4);
    let rivals = network.chain(17, 2);
    damage_the_end(&network, async || lose_landmarks(&network)).await;
    let (log, _running) = network.start().await;
    log.offer(&rivals[16..]).await.unwrap_err();
    let refusal = log.offer(&rivals[15..16]).await.unwrap_err();
    assert!(refusal.is(RequestCode::Rival), "{refusal:?}");
    let status = log.status().await;
    assert_eq!((status.next, status.damaged), (Epoch(16), vec![Epoch(15)]));
}

#[tokio::test]
async fn a_log_that_lost_its_last_hash_goes_on_once_copies_lead_back_to_a_sound_batch() {
    let network = Network::new(4);
    let chain = damage_the_end(&network, async || lose_landmarks(&network)).await;
    let records = network.config.data_dir.join("batches.records");
    let mut bytes = fs::read(&records).unwrap();
    let each = bytes.len() / chain.len();
    bytes[13 * each + 100..].fill(0xff);
    fs::write(&records, bytes).unwrap();
    let (log, _running) = network.start().await;

    // Validators keep offering the next batch, and each copy that the log asks for.
    for epoch in [15, 14, 13] {
        log.offer(&chain[16..]).await.unwrap_err();
        assert_eq!(log.status().await.damaged, [Epoch(epoch as u64)]);
        assert_eq!(log.offer(&chain[epoch..=epoch]).await, Ok(16));
    }
    assert_eq!(log.offer(&chain[16..]).await, Ok(17));
    for Offer { batch, .. } in &chain[13..] {
        let path = format!("/v1/batches/{}", batch.header.epoch);
        assert_eq!(log.get::<BatchReply>(&path).await.unwrap().batch, *batch);
    }
}

#[tokio::test]
async fn a_taken_port_changes_nothing_on_disk() {
    let network = Network::new(4);
    let _taken = std::net::TcpListener::bind(network.config.listen).unwrap();
    let error = tidemark_anchor::run(&network.config, async {})
        .await
        .unwrap_err();
    assert!(error.to_string().contains("free that port"), "{error}");
    assert!(!network.config.data_dir.exists());
}

#[tokio::test]
async fn a_stream_gives_the_batches_before_a_damaged_one() {
    let network = Network::new(4);
    let (log, running) = network.start().await;
    log.offer(&network.chain(40, 3)).await.unwrap();
    running.stop().await;
    let file = network.config.data_dir.join("batches.records");
    let mut bytes = std::fs::read(&file).unwrap();
    let place = bytes.len() / 5 + 100;
    bytes[place] ^= 1;
    std::fs::write(file, bytes).unwrap();

    let (log, _running) = network.start().await;
    let stream = log.request("/v1/stream?from=0&to=30").await.unwrap();
    assert_eq!(stream.text().await.unwrap().lines().count(), 8);
}

/// A named pipe stands in for the disk, since opening one hangs until its other end is opened.
#[tokio::test]
async fn a_log_whose_disk_hangs_is_not_ready_until_the_write_ends() {
    let network = Network::new(4);
    let chain = network.chain(5, 3);
    let (log, _running) = network.start().await;
    log.offer(&chain).await.unwrap();
    let pipe = network.spares().join("era-1000000.json");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();

    let meanwhile = async {
        let until_noticed = async {
            while log.status().await.state == AnchorState::Ready {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let noticed = timeout(Duration::from_secs(30), until_noticed).await;
        let mut codes = Vec::new();
        for path in [
            "/readyz",
            "/v1/batches/latest",
            "/v1/batches/5",
            "/v1/batches/4",
        ] {
            codes.push(log.request(path).await.unwrap().status().as_u16());
        }
        fs::write(&pipe, "").unwrap();
        noticed.expect("it says that it is ready");
        assert_eq!(codes, [503, 503, 503, 200]);
    };
    let signed = network.rescue(&chain[4], 3);
    assert_eq!(tokio::join!(log.rescue(&signed), meanwhile).0, Ok(5));
    assert_eq!(log.status().await.state, AnchorState::Ready);
}
