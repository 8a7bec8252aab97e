//! Tests of offers of wanted batches, from honest senders and from strangers.

use std::sync::atomic::Ordering::SeqCst;

use tidemark_api::Uploads;
use tidemark_client::Server;
use tidemark_protocol::ShellInput;
use tidemark_types::api::{Piece, Wanted};

use super::*;

const PIECE: usize = 512 << 10;

/// The compact form of a batch for epoch 0, which takes four pieces. Its header allows for five.
fn large_batch(api: &Fixture) -> Vec<u8> {
    let entry = |number: u32| {
        let mut claim = claim(0, 0, 0);
        claim.hash.0[..4].copy_from_slice(&number.to_be_bytes());
        (claim, Listing::Conflict)
    };
    let batch = api.batch(&Vec::from_iter((0..48_000).map(entry)), &[]);
    batch.to_bytes()
}

fn pieces(batch: &[u8], upload: u32) -> Vec<Piece> {
    let piece = |(bytes, offset): (&[u8], u64)| Piece {
        upload: Hash::of(&encode(&upload)),
        total: batch.len() as u64,
        offset,
        bytes: bytes.to_vec(),
    };
    let offsets = (0..).step_by(PIECE);
    batch.chunks(PIECE).zip(offsets).map(piece).collect()
}

const EPOCH_0: [Wanted; 1] = [Wanted {
    from: Epoch(0),
    to: Epoch(0),
}];

#[tokio::test]
async fn strangers_can_neither_hold_the_room_for_uploads_nor_spoil_an_honest_one() {
    let api = Fixture::start();
    let (batch, mut uploads) = (large_batch(&api), Uploads::default());
    let mut add = |piece: Piece| uploads.add(piece, &EPOCH_0, api.genesis()).ok();
    let first = |upload| pieces(&batch[..2 * PIECE], upload).remove(0);
    (1..300).for_each(|upload| assert_eq!(add(first(upload)), Some(None)));
    assert_eq!(add(pieces(&batch[..2 * PIECE], 1).remove(1)), None);

    let mut whole = None;
    for (piece, other) in pieces(&batch, 0).into_iter().zip(300..) {
        add(first(other));
        whole = add(piece.clone()).unwrap();
        add(piece);
    }
    assert!(whole == Some(batch));
}

#[tokio::test]
async fn an_upload_that_is_dropped_to_make_room_counts_as_turned_away() {
    let api = Fixture::start();
    let (batch, mut uploads) = (large_batch(&api), Uploads::default());
    for upload in 1..300 {
        let first = pieces(&batch[..2 * PIECE], upload).remove(0);
        assert!(uploads.add(first, &EPOCH_0, api.genesis()).is_ok());
        assert_eq!(uploads.have_overflowed, upload > 257);
    }
}

#[tokio::test]
async fn an_upload_needs_a_signed_header_that_is_wanted_and_allows_for_its_length() {
    let api = Fixture::start();
    let piece = pieces(&large_batch(&api), 0).remove(0);
    let [mut forged, mut long, mut short] = [(); 3].map(|()| piece.clone());
    forged.bytes[10] ^= 1;
    long.total *= 2;
    short.bytes.truncate(Piece::LEAST_BYTES - 1);
    let add = |piece, wanted| Uploads::default().add(piece, wanted, api.genesis());
    for piece in [forged, long, short] {
        assert!(add(piece, &EPOCH_0).is_err());
    }
    assert!(add(piece.clone(), &[]).is_err() && add(piece, &EPOCH_0).is_ok());
}

/// The protocol would drop the second offer.
#[tokio::test]
async fn an_offer_waits_until_the_one_before_it_has_been_checked() {
    let api = Fixture::start();
    let report = &api.handle.report;
    report.wanted.lock().push(Epoch(0)..Epoch(1));
    let server = Server::at(&api.url).unwrap();
    server.offer_wanted(&[vec![1]]).await.unwrap();
    assert!(server.offer_wanted(&[vec![2]]).await.is_err());
    report.offers_done.store(1, SeqCst);
    server.offer_wanted(&[vec![3]]).await.unwrap();

    let mut news = Vec::new();
    while news.len() < 3 {
        news.extend(api.turn().await.news);
    }
    use ShellInput::{Offer, OfferTurnedAway};
    assert!(matches!(&news[..], [Offer(_), OfferTurnedAway, Offer(last)] if last[0] == [3]));
}

/// An open bug: see journal/bugs/history/one-stranger-holds-validators-at-voting.md.
#[tokio::test]
#[should_panic(expected = "junk began the wait for entries again")]
async fn junk_that_finds_no_turn_does_not_put_off_the_end_of_the_wait_for_entries() {
    let api = Fixture::start();
    let report = &api.handle.report;
    report.wanted.lock().push(Epoch(0)..Epoch(1));
    let stranger = Server::at(&api.url).unwrap();
    stranger.offer_wanted(&[vec![1]]).await.unwrap();
    api.post("/v1/wanted", serde_json::json!("x")).await;
    report.offers_done.store(1, SeqCst);
    stranger.offer_wanted(&[vec![2]]).await.unwrap();

    let mut news = Vec::new();
    while !matches!(news.last(), Some(ShellInput::Offer(run)) if run[0] == [2]) {
        news.extend(api.turn().await.news);
    }
    let has_begun_again = (news.iter()).any(|it| matches!(it, ShellInput::OfferTurnedAway));
    assert!(!has_begun_again, "junk began the wait for entries again");
}

/// The first connection stalls after 600 kB.
#[tokio::test]
async fn a_sender_says_that_entries_are_coming_and_sends_less_at_a_time_if_they_do_not_arrive() {
    assert_a_large_batch_arrives_in_small_pieces(&[600_000, u64::MAX]).await;
}

/// The second connection carries nothing, so the word that entries are coming is lost too.
#[tokio::test]
async fn it_goes_on_with_less_although_saying_so_fails() {
    assert_a_large_batch_arrives_in_small_pieces(&[600_000, 0, u64::MAX]).await;
}

/// Each connection in turn carries so many bytes, and then stalls.
async fn assert_a_large_batch_arrives_in_small_pieces(rooms: &'static [u64]) {
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    let (sender, api) = (Fixture::start(), Fixture::start());
    let batch = large_batch(&sender);
    sender.archive(FinalBatch::from_bytes(&batch).unwrap());
    api.handle.report.wanted.lock().push(Epoch(0)..Epoch(1));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = Server::at(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let far = api.url.replace("http://", "");
    tokio::spawn(async move {
        for &room in rooms {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(&far).await.unwrap();
            tokio::spawn(async move {
                let ((requests, mut back), (mut replies, mut on)) = (near.split(), far.split());
                let mut requests = requests.take(room);
                _ = tokio::join!(
                    tokio::io::copy(&mut requests, &mut on),
                    tokio::io::copy(&mut replies, &mut back)
                );
            });
        }
    });
    let sent = crate::offering::offer_wanted(&sender.handle.history, &server);
    sent.await.unwrap();

    let mut news = Vec::new();
    while !matches!(news.last(), Some(ShellInput::Offer(_))) {
        news.extend(api.turn().await.news);
    }
    assert!(news.len() > 8, "it came in only {} requests", news.len());
    assert!(matches!(news.pop(), Some(ShellInput::Offer(run)) if run == [batch]));
}
