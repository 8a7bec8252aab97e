//! Tests of which offers of batches the anchor log accepts, and which it rejects.

use tidemark_types::api::{BatchReply, Offer, RequestCode, Rival};
use tidemark_types::*;

use crate::fixture::Network;

#[tokio::test]
async fn batches_are_taken_in_order_and_a_repeat_is_a_success() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let chain = network.chain(6, 3);

    assert_eq!(log.offer(&[]).await, Ok(0));
    assert!(
        log.offer(&chain[1..2])
            .await
            .unwrap_err()
            .is(RequestCode::OutOfOrder)
    );
    assert_eq!(log.offer(&chain[..3]).await, Ok(3));
    assert_eq!(log.offer(&chain[2..3]).await, Ok(3));
    assert_eq!(log.offer(&chain[..1]).await, Ok(3));
    assert_eq!(log.offer(&chain[1..5]).await, Ok(5));
}

#[tokio::test]
async fn an_unsound_batch_is_rejected_and_those_before_it_are_kept() {
    let spoilers: [fn(&mut Offer); 5] = [
        |offer| offer.batch.signatures.signatures[1].0[0] ^= 1,
        |offer| {
            offer.batch.signatures.signers.remove(ValidatorId(2));
            offer.batch.signatures.signatures.pop();
        },
        |offer| offer.batch.header.totals.late += 1,
        |offer| offer.results[0].hash = Some(Hash::ZERO),
        |offer| offer.results.truncate(2),
    ];
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    // Long enough to be checked on several threads.
    let chain = network.chain(1000, 3);
    for (spoil, epoch) in spoilers.into_iter().zip((150..).step_by(200)) {
        let mut offers = chain[..=epoch].to_vec();
        spoil(&mut offers[epoch]);
        assert!(
            log.offer(&offers)
                .await
                .unwrap_err()
                .is(RequestCode::InvalidBatch)
        );
        assert_eq!(log.next().await, epoch as u64);
    }
    assert!(
        log.post(vec![0xff; 99])
            .await
            .unwrap()
            .unwrap_err()
            .is(RefusalCode::Malformed)
    );
}

#[tokio::test]
async fn an_offer_that_is_not_one_chain_is_rejected() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let (ours, theirs) = (network.chain(3, 3), network.chain(3, 4));
    for second in [&ours[0], &ours[2], &theirs[1]] {
        let problem = log
            .offer(&[ours[0].clone(), second.clone()])
            .await
            .unwrap_err();
        assert!(problem.is(RequestCode::InvalidBatch));
    }
    assert_eq!(log.next().await, 0);
}

#[tokio::test]
async fn a_rival_is_rejected_and_recorded_once_and_for_good() {
    let network = Network::new(4);
    let (log, running) = network.start().await;
    let (ours, theirs) = (network.chain(3, 3), network.chain(3, 4));
    log.offer(&ours[..2]).await.unwrap();

    // Rivals for an old epoch, for the last one, and for the next one with a different predecessor.
    for epoch in [0, 1, 2, 1] {
        assert!(
            log.offer(&theirs[epoch..=epoch])
                .await
                .unwrap_err()
                .is(RequestCode::Rival)
        );
    }
    running.stop().await;
    let (log, _running) = network.start().await;
    assert!(log.offer(&theirs).await.unwrap_err().is(RequestCode::Rival));

    let pair = |(anchored, rejected): (usize, usize)| Rival {
        anchored: ours[anchored].batch.clone(),
        rejected: theirs[rejected].batch.clone(),
    };
    assert_eq!(
        log.get("/v1/rivals").await,
        Ok([(0, 0), (1, 1), (1, 2)].map(pair))
    );
    assert_eq!(
        log.get::<BatchReply>("/v1/batches/1").await.unwrap().batch,
        ours[1].batch
    );
    assert_eq!(log.offer(&ours).await, Ok(3));
}

#[tokio::test]
async fn a_rival_that_no_quorum_signed_is_not_recorded() {
    let network = Network::new(4);
    let (log, _running) = network.start().await;
    let mut chain = network.chain(1, 3);
    log.offer(&chain).await.unwrap();
    chain[0].batch.header.totals.late += 1;

    assert!(
        log.offer(&chain)
            .await
            .unwrap_err()
            .is(RequestCode::InvalidBatch)
    );
    assert_eq!(log.get::<Vec<Rival>>("/v1/rivals").await, Ok(Vec::new()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_days_gaps_offered_by_several_validators_at_once_are_anchored_once() {
    let network = Network::new(25);
    let (log, _running) = network.start().await;
    let gaps = network.chain(7200, 0);

    let replies = tokio::join!(log.offer(&gaps), log.offer(&gaps), log.offer(&gaps));
    assert_eq!(replies, (Ok(7200), Ok(7200), Ok(7200)));
}
