//! The vectors for bundles: what is signed, and how a list of submissions splits.

use serde_json::{Value, json};
use tidemark_types::{Domain, Epoch, Genesis, Hash, Submission, bundles, sign_bundles};

use crate::network::{claim, genesis, submitter};
use crate::zip215::message;

pub fn signed(genesis: &Genesis) -> Vec<Value> {
    let claims = [claim(1, 0, "a"), claim(0, 0, "b")];
    let signature = sign_bundles(&claims, genesis, &submitter(0))[0].signature;
    let votes = claims.map(|it| (it.project, it.hash)).to_vec();
    let payload = (claims[0].submitter, claims[0].epoch, votes);
    assert_eq!(
        signature,
        submitter(0).sign(genesis, Domain::Bundle, &payload)
    );
    vec![json!({
        "seed": Hash(submitter(0).seed()),
        "claims": claims,
        "message": const_hex::encode(message(genesis, Domain::Bundle, &payload)),
        "signature": signature,
    })]
}

pub fn splits(genesis: &Genesis) -> Vec<Value> {
    let key = submitter(0);
    let claims = [claim(1, 0, "a"), claim(0, 0, "b")];
    let [a, b] = sign_bundles(&claims, genesis, &key).try_into().unwrap();
    let lone = claim(2, 0, "c").sign(genesis, &key);
    let case = |why: &str, submissions: &[Submission], sizes: &[usize], valid: bool| {
        assert!(
            bundles(submissions)
                .map(|it| it.len())
                .eq(sizes.iter().copied()),
            "{why}"
        );
        let passes = bundles(submissions).all(|it| it.verify(genesis, &key.public()));
        assert_eq!(passes, valid, "{why}");
        json!({ "why": why, "submissions": submissions, "sizes": sizes, "valid": valid })
    };
    let forged = Submission {
        claim: lone.claim,
        ..b
    };
    vec![
        case("a bundle, and a lone claim", &[a, b, lone], &[2, 1], true),
        case(
            "each sent twice",
            &[a, b, a, b, lone, lone],
            &[2, 2, 1, 1],
            true,
        ),
        case("half a bundle", &[a], &[1], false),
        case("in another order", &[b, a], &[2], false),
        case(
            "a claim that copies the signature",
            &[a, b, forged],
            &[3],
            false,
        ),
    ]
}

#[test]
fn any_list_of_claims_is_signed_so_that_it_splits_into_genuine_bundles() {
    let (genesis, key) = (genesis(), submitter(0));
    let mut claims = Vec::from_iter((0..20).chain([17, 16, 5, 6]).map(|it| claim(it, 0, "a")));
    claims[23].epoch = Epoch(1);
    let signed = sign_bundles(&claims, &genesis, &key);
    assert!(signed.iter().map(|it| &it.claim).eq(&claims));
    assert!(bundles(&signed).all(|it| it.verify(&genesis, &key.public())));
    assert_eq!(
        Vec::from_iter(bundles(&signed).map(|it| it.len())),
        [16, 5, 2, 1]
    );
    assert_eq!(signed[23], claims[23].sign(&genesis, &key));
}
