//! What a client sends: the bodies of both submit routes, and a hash as hex or as a CID.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::network::submission;
use tidemark_fuzz::{json, sow, to_json};
use tidemark_types::api::{OutcomesRequest, RedeemRequest, SubmitRequest};
use tidemark_types::{Epoch, Hash, Submission, decode, encode};

fuzz_target!(init: sow("request", seeds()), |bytes: &[u8]| {
    json::<SubmitRequest>(bytes);
    json::<Submission>(bytes);
    json::<Hash>(bytes);
    json::<OutcomesRequest>(bytes);
    json::<RedeemRequest>(bytes);
    let _ = decode::<RedeemRequest>(bytes);
    let _ = (decode::<SubmitRequest>(bytes), decode::<OutcomesRequest>(bytes));
});

fn seeds() -> [Vec<u8>; 6] {
    let one = submission(Epoch(0), 0);
    [
        to_json(&SubmitRequest {
            submissions: vec![one; 2],
            sole: true,
        }),
        encode(&SubmitRequest {
            submissions: vec![one; 2],
            sole: true,
        }),
        encode(&OutcomesRequest {
            claims: vec![one.claim],
            wait_for: Some(Epoch(0)),
        }),
        to_json(&one),
        to_json(&Hash::ZERO),
        to_json(&"bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e"),
    ]
}
