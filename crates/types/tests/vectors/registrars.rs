//! A genesis whose registrar is two keys of three, and which signatures satisfy it.

use serde_json::{Value, json};
use tidemark_types::AmendmentError::{Forged, Repeated, TooFewSignatures, Unauthorized};
use tidemark_types::{Genesis, Registrar, SecretKey, SignedAmendment};

use crate::network;

pub fn vectors() -> Vec<Value> {
    let [a, b, c, stranger] = &[0xb0, 0xb1, 0xb2, 0xb3].map(|it| SecretKey::from_seed([it; 32]));
    let mut charter = network::genesis().charter().clone();
    let keys = [a, b, c].map(SecretKey::public);
    charter.registrar = Some(Registrar::new(2, keys.into()).unwrap());
    let genesis = Genesis::new(charter).unwrap();

    let amendment = network::amendment(&genesis).amendment;
    let by = |keys: &[&SecretKey]| amendment.clone().sign(&genesis, keys.iter().copied());
    let mut forged = by(&[a, stranger]);
    forged.signatures[1].key = b.public();
    let (signed, needed) = (1, 2);
    let cases = [
        ("two of the keys", by(&[a, b]), None),
        ("two others, in another order", by(&[c, b]), None),
        ("all three", by(&[a, b, c]), None),
        (
            "only one",
            by(&[a]),
            Some(TooFewSignatures { signed, needed }),
        ),
        ("one key twice", by(&[a, a]), Some(Repeated(a.public()))),
        (
            "enough, and a stranger",
            by(&[a, b, stranger]),
            Some(Unauthorized(stranger.public())),
        ),
        (
            "a stranger in a key's name",
            forged,
            Some(Forged(b.public())),
        ),
    ];
    let judged = |(why, signed, error): (&str, SignedAmendment, Option<_>)| {
        assert_eq!(
            genesis.judge(&signed, amendment.expires).err(),
            error,
            "{why}"
        );
        json!({ "why": why, "signed": signed, "valid": error.is_none() })
    };
    let mut case = crate::hashed(genesis.charter(), genesis.hash());
    case["amendments"] = json!(cases.map(judged));
    vec![case]
}
