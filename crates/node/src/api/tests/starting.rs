//! What a client asks for when it starts.

use tidemark_types::api::{BINARY, NumbersReply, NumbersRequest};

use super::*;

#[tokio::test]
async fn the_genesis_comes_in_the_binary_encoding_to_whoever_asks_for_that() {
    let api = Fixture::start();
    let request = api.http.get(format!("{}/v1/genesis", api.url));
    let reply = request.header("accept", BINARY).send().await.unwrap();
    assert_eq!(reply.headers()["content-type"], BINARY);
    assert!(Genesis::with_hash(&reply.bytes().await.unwrap(), api.genesis().hash()).is_some());
}

#[tokio::test]
async fn a_look_up_is_signed_unless_it_is_too_large_or_the_validator_may_be_behind() {
    let api = Fixture::start();
    let request = NumbersRequest {
        nonce: Hash([1; 32]),
        keys: vec![api.keys[2].public(), PublicKey([9; 32])],
        projects: vec!["nameless".into(), "7".into()],
    };
    let ask = async |request: &NumbersRequest| {
        let json = serde_json::to_string(request).unwrap();
        parse::<NumbersReply>(api.post("/v1/numbers", json).await).await
    };
    let reply = ask(&request).await.unwrap();
    assert_eq!(reply.numbers, [Some(2), None, None, Some(7)]);
    assert_eq!(reply.approval.key, api.keys[0].public());
    assert!(request.is_answered_by(&reply, api.genesis()));

    let mut large = request.clone();
    large
        .keys
        .resize(NumbersRequest::MOST - 1, PublicKey([9; 32]));
    assert!(ask(&large).await.unwrap_err().is(RefusalCode::TooLarge));
    api.enter(Phase::Serving, false);
    assert!(ask(&request).await.unwrap_err().is(RefusalCode::Recovering));
}
