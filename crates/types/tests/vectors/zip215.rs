//! Tests the signatures on which Ed25519 libraries disagree. Validators that disagreed on one could
//! not agree on a batch, so our verdicts, singly and in batches, are compared with the reference
//! implementation of ZIP-215.

use std::time::Instant;

use borsh::BorshSerialize;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde_json::{Value, json};
use sha2::{Digest, Sha512};
use tidemark_types::meter::Operation;
use tidemark_types::{
    Arithmetic, Checks, Domain, Genesis, Hash, PublicKey, SecretKey, Sieve, Signature, encode,
};

use crate::network;

const PAYLOAD: Hash = Hash([7; 32]);
const ARITHMETICS: [Arithmetic; 2] = [Arithmetic::Library, Arithmetic::Dalek];

/// The bytes that plain Ed25519 signs, put together as `docs/formats.md` says.
pub fn message(genesis: &Genesis, domain: Domain, payload: &impl BorshSerialize) -> Vec<u8> {
    let tag = domain.tag().as_bytes();
    [&[tag.len() as u8], tag, &genesis.hash().0, &encode(payload)].concat()
}

#[derive(Clone, Copy, Debug)]
struct Case {
    why: &'static str,
    key: PublicKey,
    signature: Signature,
    valid: bool,
}

fn case(why: &'static str, key: [u8; 32], r: [u8; 32], s: [u8; 32], valid: bool) -> Case {
    let signature = Signature([r, s].concat().try_into().unwrap());
    Case {
        why,
        key: PublicKey(key),
        signature,
        valid,
    }
}

/// Every encoding of a point of small order: eight canonical, and six not.
fn small_order() -> Vec<[u8; 32]> {
    let past_the_prime = [0xed, 0xee].map(|low| {
        let mut y = [0xff; 32];
        y[0] = low;
        y
    });
    let with_sign = |sign: u8| {
        move |mut y: [u8; 32]| {
            y[31] = y[31] & 0x7f | sign;
            y
        }
    };
    let ys = EIGHT_TORSION
        .iter()
        .map(|point| point.compress().0)
        .chain(past_the_prime);
    let mut all: Vec<_> = ys
        .clone()
        .map(with_sign(0))
        .chain(ys.map(with_sign(0x80)))
        .collect();
    all.sort_unstable();
    all.dedup();
    assert_eq!(all.len(), 14);
    all
}

/// `s` plus the group's order: the same scalar, spelled as no signer would.
fn unreduced(s: Scalar) -> [u8; 32] {
    let (s, order_less_one) = (s.to_bytes(), (-Scalar::ONE).to_bytes());
    let mut carry = 1;
    std::array::from_fn(|index| {
        let sum = u16::from(s[index]) + u16::from(order_less_one[index]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}

fn cases(genesis: &Genesis) -> Vec<Case> {
    let message = message(genesis, Domain::Batch, &PAYLOAD);
    let (secret, nonce) = (Scalar::from(0x5ec2e7u64), Scalar::from(0x2027u64));
    let point = |scalar, torsion: usize| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion])
            .compress()
            .0
    };
    let respond = |key: [u8; 32], r: [u8; 32], nonce: Scalar| {
        let challenge = Sha512::digest([&r, &key, &*message].concat());
        nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret
    };
    let mut encodings = (2..).map(|y| std::array::from_fn(|index| if index == 0 { y } else { 0 }));
    let off_curve = encodings
        .find(|y| CompressedEdwardsY(*y).decompress().is_none())
        .unwrap();

    let (key, r) = (point(secret, 0), point(nonce, 0));
    let s = respond(key, r, nonce);
    let mut cases = vec![
        case("s is not reduced", key, r, unreduced(s), false),
        case(
            "R is not on the curve",
            key,
            off_curve,
            respond(key, off_curve, Scalar::ZERO).to_bytes(),
            false,
        ),
        case(
            "the key is not on the curve",
            off_curve,
            r,
            nonce.to_bytes(),
            false,
        ),
    ];
    for (key_torsion, r_torsion) in (0..8).flat_map(|key| (0..8).map(move |r| (key, r))) {
        let (key, r) = (point(secret, key_torsion), point(nonce, r_torsion));
        let s = respond(key, r, nonce);
        let why = match (key_torsion, r_torsion) {
            (0, 0) => "an ordinary signature",
            (0, _) => "R is of mixed order",
            _ => "the key is of mixed order",
        };
        cases.push(case(why, key, r, s.to_bytes(), true));
        cases.push(case(
            "s is off by one",
            key,
            r,
            (s + Scalar::ONE).to_bytes(),
            false,
        ));
    }
    for r in small_order() {
        cases.push(case(
            "R is of small order",
            key,
            r,
            respond(key, r, Scalar::ZERO).to_bytes(),
            true,
        ));
        for key in small_order() {
            cases.push(case(
                "R and the key are of small order",
                key,
                r,
                [0; 32],
                true,
            ));
            cases.push(case(
                "s is the group's order",
                key,
                r,
                unreduced(Scalar::ZERO),
                false,
            ));
        }
    }
    cases
}

/// Enough of each kind to cover every encoding of a point of small order.
pub fn vectors(genesis: &Genesis) -> Vec<Value> {
    let message = const_hex::encode(message(genesis, Domain::Batch, &PAYLOAD));
    let cases = cases(genesis);
    let earlier = |index: usize| {
        cases[..index]
            .iter()
            .filter(|other| other.why == cases[index].why)
            .count()
    };
    let published = cases
        .iter()
        .enumerate()
        .filter(|&(index, case)| earlier(index) < if case.valid { 14 } else { 2 });
    let vector = |(
        _,
        Case {
            why,
            key,
            signature,
            valid,
        },
    ): (_, &Case)| json!({ "why": why, "valid": valid, "key": key, "message": message, "signature": signature });
    published.map(vector).collect()
}

fn checks<'a>(genesis: &Genesis, cases: impl IntoIterator<Item = &'a Case>) -> Checks {
    let mut checks = Checks::new(genesis);
    for case in cases {
        checks.push(&case.key, Domain::Batch, &PAYLOAD, &case.signature);
    }
    checks
}

#[test]
fn each_edge_case_gets_the_verdict_of_the_reference() {
    let genesis = network::genesis();
    let message = message(&genesis, Domain::Batch, &PAYLOAD);
    for case in cases(&genesis) {
        let reference = ed25519_zebra::VerificationKey::try_from(case.key.0)
            .and_then(|key| key.verify(&case.signature.0.into(), &message));
        let ours = case
            .key
            .verify(&genesis, Domain::Batch, &PAYLOAD, &case.signature);
        assert_eq!(
            (ours, reference.is_ok()),
            (case.valid, case.valid),
            "{case:?}"
        );
    }
}

#[test]
fn each_edge_case_gets_the_same_verdict_in_a_batch_of_any_size() {
    let genesis = network::genesis();
    let cases = cases(&genesis);
    let valid: Vec<_> = cases.iter().filter(|case| case.valid).collect();
    for (index, case) in cases.iter().enumerate() {
        for size in [2, 3, 8, 17, 64, 400] {
            let mut batch: Vec<_> = valid
                .iter()
                .copied()
                .cycle()
                .skip(index)
                .take(size)
                .collect();
            batch[index % size] = case;
            for arithmetic in ARITHMETICS {
                let passes = checks(&genesis, batch.clone()).using(arithmetic).all_pass();
                assert_eq!(
                    passes, case.valid,
                    "{case:?} among {size}, by {arithmetic:?}"
                );
            }
        }
    }
    let expected: Vec<_> = cases.iter().map(|case| case.valid).collect();
    for arithmetic in ARITHMETICS {
        assert_eq!(
            checks(&genesis, &cases).using(arithmetic).verdicts(),
            expected
        );
    }
}

/// With equal weights, one `s` that is too large would make up for another that is too small.
#[test]
fn two_forgeries_do_not_cancel_in_a_batch() {
    let (genesis, key) = (network::genesis(), SecretKey::from_seed([1; 32]));
    let genuine = key.sign(&genesis, Domain::Batch, &PAYLOAD).0;
    let (r, s) = (
        *genuine.first_chunk().unwrap(),
        *genuine.last_chunk().unwrap(),
    );
    let off_by = |error: Scalar| {
        let s = Scalar::from_bytes_mod_order(s) + error;
        case(
            "s is off",
            key.public().0,
            r,
            s.to_bytes(),
            error == Scalar::ZERO,
        )
    };
    let errors = [Scalar::ONE, -Scalar::ONE]
        .into_iter()
        .chain([Scalar::ZERO; 6]);
    let cases: Vec<_> = errors.map(off_by).collect();
    for arithmetic in ARITHMETICS {
        assert!(!checks(&genesis, &cases).using(arithmetic).all_pass());
        assert!(checks(&genesis, &cases[2..]).using(arithmetic).all_pass());
    }
}

#[test]
fn a_change_to_any_bit_of_a_key_or_a_signature_fails_its_batch() {
    let genesis = network::genesis();
    let genuine = |seed| {
        let key = SecretKey::from_seed([seed; 32]);
        let signature = key.sign(&genesis, Domain::Batch, &PAYLOAD);
        Case {
            why: "a bit is changed",
            key: key.public(),
            signature,
            valid: true,
        }
    };
    let batch = [1, 1, 2, 3, 4, 5].map(genuine);
    for (bit, arithmetic) in (0..8 * 96).flat_map(|bit| ARITHMETICS.map(|it| (bit, it))) {
        let mut batch = batch;
        let Case { key, signature, .. } = &mut batch[bit % 6];
        *key.0
            .iter_mut()
            .chain(&mut signature.0)
            .nth(bit / 8)
            .unwrap() ^= 1 << (bit % 8);
        assert!(
            !checks(&genesis, &batch).using(arithmetic).all_pass(),
            "{bit}, {arithmetic:?}"
        );
    }
}

/// Signatures by distinct keys, of which about `share` are genuine signatures on something else.
fn partly_forged(genesis: &Genesis, count: u32, share: f64) -> Vec<Case> {
    let mut rng = ChaCha20Rng::seed_from_u64(count.into());
    let sign = |_| {
        let (key, valid) = (SecretKey::generate(&mut rng), !rng.random_bool(share));
        let payload = if valid { PAYLOAD } else { Hash::ZERO };
        Case {
            why: "it may be on another payload",
            key: key.public(),
            signature: key.sign(genesis, Domain::Batch, &payload),
            valid,
        }
    };
    (0..count).map(sign).collect()
}

/// Before each is found, a forgery is in some batches that fail. Those checks are the waste.
#[test]
fn forgeries_are_found_exactly_and_with_few_checks_however_common_they_are() {
    let genesis = network::genesis();
    // The share that is forged, and the most checks for each signature: in a batch, and alone.
    let bounds = [(0.0, 1.0, 0.0), (0.005, 1.6, 0.05), (1.0, 0.0, 1.0)];
    for (share, in_batches, alone) in bounds {
        let cases = partly_forged(&genesis, 4096, share);
        for arithmetic in ARITHMETICS {
            let mut sieve = Sieve::default();
            let [_learning, counts] = [&cases[..2048], &cases[2048..]].map(|job| {
                let verdicts = checks(&genesis, job).using(arithmetic).sift(&mut sieve);
                assert!(job.iter().map(|it| it.valid).eq(verdicts));
                [Operation::CheckInBatch, Operation::CheckAlone]
                    .map(|it| it.take_count() as f64 / 2048.0)
            });
            assert!(
                counts[0] <= in_batches && counts[1] <= alone,
                "{share}: {counts:?}"
            );
        }
    }
}

/// Prints the table in `journal/sifting.md`.
#[test]
#[ignore = "a measurement"]
fn what_a_signature_costs_among_forgeries() {
    let genesis = network::genesis();
    for share in [0.0, 0.001, 0.005, 0.015, 0.05, 0.2, 1.0] {
        let cases = partly_forged(&genesis, 16_384, share);
        for arithmetic in ARITHMETICS {
            let time = |size| {
                let (start, mut sieve) = (Instant::now(), Sieve::default());
                for job in cases.chunks(size) {
                    let verdicts = checks(&genesis, job).using(arithmetic).sift(&mut sieve);
                    assert!(job.iter().map(|it| it.valid).eq(verdicts));
                }
                start.elapsed().as_secs_f64() * 1e6 / cases.len() as f64
            };
            let micros = [16, 128, 1024].map(time);
            println!("{share} forged, {arithmetic:?}: {micros:.1?} µs in jobs of 16, 128, 1024");
        }
    }
}
