//! Tests of which amendments the anchor log takes, and when.

use tidemark_http::Library;
use tidemark_store::{Folder, Label};
use tidemark_types::api::{AnchorAmendmentsReply, Offer};
use tidemark_types::files::write_genesis;
use tidemark_types::*;

use crate::fixture::Network;

/// A network with a registrar, a signed amendment, and a first batch that applies it.
fn amended() -> (Network, SignedAmendment, Vec<Offer>) {
    let (mut network, registrar) = (Network::new(4), SecretKey::from_seed([9; 32]));
    let mut charter = network.genesis.charter().clone();
    charter.registrar = Some(registrar.public().into());
    write_genesis(&network.config.genesis, &charter).unwrap();
    network.genesis = Genesis::new(charter).unwrap();
    let genesis = &network.genesis;
    let amendment = genesis.draft(Change::Registry(Default::default()), Epoch(9));

    let mut chain = network.chain(1, 0);
    let SignedHeader { header, signatures } = &mut chain[0].batch;
    header.schedule.open[2].editions = genesis.apply(&amendment).unwrap().editions();
    for (signature, key) in signatures.signatures.iter_mut().zip(&network.keys) {
        *signature = key.sign(genesis, Domain::Batch, &header.hash());
    }
    let signed = amendment.sign(genesis, [&registrar]);
    (network, signed, chain)
}

/// Offers an amendment, and returns whether the log then lacks none.
async fn satisfies(network: &Network, offered: &SignedAmendment) -> bool {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("http://{}/v1/amendments", network.config.listen));
    let reply = request.body(encode(&vec![offered])).send().await.unwrap();
    let reply = reply.bytes().await.unwrap();
    let reply: AnchorAmendmentsReply = serde_json::from_slice(&reply).unwrap();
    reply.missing.is_none()
}

#[tokio::test]
async fn a_stored_copy_that_lacks_signatures_is_replaced_with_a_whole_one() {
    let (network, signed, chain) = amended();
    let stripped = signed.amendment.clone().sign(&network.genesis, []);
    let label = Label {
        format: tidemark_anchor::FORMAT,
        genesis: network.genesis.hash().0,
        key: None,
    };
    let folder = Folder::open(&network.config.data_dir, label).unwrap();
    let library = Library::open(&folder, &network.genesis).unwrap();
    library.add([stripped.clone().into()]).unwrap();
    drop((library, folder));

    let (log, _running) = network.start().await;
    assert_eq!(log.offer(&chain).await, Ok(1));
    assert!(!satisfies(&network, &stripped).await);
    assert!(satisfies(&network, &signed).await);
    assert!(satisfies(&network, &stripped).await);
    let route = format!("/v1/amendments/{}", signed.amendment.hash());
    assert_eq!(log.get(&route).await, Ok([signed]));
}

/// A rescue goes on from the log's last batch, and needs every amendment that it names.
#[tokio::test]
async fn a_batch_is_anchored_only_after_the_amendment_that_it_applies() {
    let (network, signed, chain) = amended();
    let (log, _running) = network.start().await;
    let refusal = log.offer(&chain).await.unwrap_err();
    assert!(refusal.is(RefusalCode::Recovering));
    assert_eq!(log.next().await, 0);
    assert!(satisfies(&network, &signed).await);
    assert_eq!(log.offer(&chain).await, Ok(1));
}

/// The log is empty, and validators have only a copy without the signature, though a quorum's batch names it.
// Open bug: journal/bugs/registry/unsigned-amendment-strands-the-log.md
#[tokio::test]
#[should_panic(expected = "it anchors nothing")]
async fn a_batch_is_anchored_although_its_amendments_signature_is_lost_everywhere() {
    let (network, signed, chain) = amended();
    let (log, _running) = network.start().await;
    drop(log.offer(&chain).await);
    satisfies(&network, &signed.amendment.sign(&network.genesis, [])).await;
    log.offer(&chain).await.expect("it anchors nothing");
}

/// An amendment's hash does not cover its signatures, and anyone may offer one.
#[tokio::test]
async fn an_amendment_is_taken_only_with_its_registrars_signature() {
    let (network, signed, chain) = amended();
    let (log, _running) = network.start().await;
    drop(log.offer(&chain).await);
    let forged = signed
        .amendment
        .clone()
        .sign(&network.genesis, [&network.keys[0]]);
    assert!(!satisfies(&network, &forged).await);
    assert!(satisfies(&network, &signed).await);
}

#[tokio::test]
async fn a_log_that_has_lost_an_amendment_which_its_batches_name_does_not_deny_it() {
    let (network, signed, chain) = amended();
    let (log, running) = network.start().await;
    log.offer(&chain).await.unwrap_err();
    assert!(satisfies(&network, &signed).await);
    assert_eq!(log.offer(&chain).await, Ok(1));
    running.stop().await;
    std::fs::remove_file(network.config.data_dir.join("amendments.records")).unwrap();

    let (log, _running) = network.start().await;
    let route = format!("/v1/amendments/{}", signed.amendment.hash());
    assert!(
        log.get::<()>(&route)
            .await
            .unwrap_err()
            .is(RefusalCode::Recovering)
    );
}
