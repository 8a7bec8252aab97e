use super::*;
use crate::{Genesis, Registration, RegistryChange, RegistryError, SecretKey, SubmitterId};

fn secret(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

const REGISTRAR: u8 = 9;

/// Four validators with the seeds below 4, and a registrar.
fn genesis(start_ms: u64) -> Genesis {
    let member = |seed| Member { name: String::new(), key: secret(seed).public() };
    let mut validators = Vec::from_iter((0..4).map(member));
    validators.sort_by_key(|member| member.key);
    let charter = Charter {
        start_ms,
        epoch_ms: 1000,
        limits: Limits::for_submitters(0),
        validators,
        coin: Vec::new(),
        projects: 1,
        submitters: Vec::new(),
        described: Vec::new(),
        assignments: Vec::new(),
        registrar: Some(secret(REGISTRAR).public()),
    };
    Genesis::new(charter).unwrap()
}

/// Adds submitters with these numbers, of which only the first has a key.
fn adding(numbers: std::ops::Range<u32>, seed: u8) -> Change {
    let key = |number| (number == numbers.start).then(|| secret(seed).public());
    let register = |number| Registration {
        submitter: SubmitterId(number),
        key: key(number),
        projects: [].into(),
    };
    let submitters = numbers.clone().map(register).collect();
    Change::Registry(RegistryChange { projects: Vec::new(), submitters })
}

fn signed(before: &Membership, change: Change, seeds: &[u8]) -> SignedAmendment {
    let keys: Vec<_> = seeds.iter().copied().map(secret).collect();
    before.draft(change, Epoch(5)).sign(before, &keys)
}

fn error(before: &Membership, signed: &SignedAmendment) -> AmendmentError {
    before.judge(signed, Epoch(5)).unwrap_err()
}

#[test]
fn an_amendment_applies_once_in_its_place_and_before_it_expires() {
    let start = genesis(0);
    let first = signed(&start, adding(0..1, 20), &[REGISTRAR]);
    let rival = signed(&start, adding(0..1, 21), &[REGISTRAR]);
    let after = start.judge(&first, Epoch(5)).unwrap();
    assert_eq!((start.registry().submitter_count(), after.registry().submitter_count()), (0, 1));

    assert_eq!(start.judge(&first, Epoch(6)).err(), Some(AmendmentError::Expired(Epoch(5))));
    assert_eq!(error(&after, &first), AmendmentError::Replayed(1));
    assert_eq!(error(&after, &rival), AmendmentError::Stale(1));
    let second = signed(&after, adding(1..2, 22), &[REGISTRAR]);
    assert_eq!(error(&start, &second), AmendmentError::Early { number: 2, next: 1 });
    assert_eq!(error(&start.apply(&rival.amendment).unwrap(), &second), AmendmentError::Stale(1));
}

#[test]
fn only_the_registrar_of_this_network_can_amend_the_registry() {
    let (start, registrar) = (genesis(0), secret(REGISTRAR));
    let by = |seeds| error(&start, &signed(&start, adding(0..1, 20), seeds));
    assert_eq!(by(&[0, 1, 2, 3]), AmendmentError::Unauthorized(secret(0).public()));
    assert_eq!(by(&[]), AmendmentError::TooFewSignatures { signed: 0, needed: 1 });

    let elsewhere = start.draft(adding(0..1, 20), Epoch(5)).sign(&genesis(1), [&registrar]);
    let mut altered = signed(&start, adding(0..1, 20), &[REGISTRAR]);
    altered.amendment.expires = Epoch(6);
    for forged in [elsewhere, altered] {
        assert_eq!(error(&start, &forged), AmendmentError::Forged(registrar.public()));
    }
}

#[test]
fn a_quorum_dismisses_the_registrar_however_many_amendments_it_makes_meanwhile() {
    let start = genesis(0);
    let dismissal = Change::Committee(Council { registrar: None, ..start.council().clone() });
    let by = |seeds| signed(&start, dismissal.clone(), seeds);
    assert_eq!(
        error(&start, &by(&[0, 1])),
        AmendmentError::TooFewSignatures { signed: 2, needed: 3 }
    );
    assert_eq!(error(&start, &by(&[0, 1, 1])), AmendmentError::Unauthorized(secret(1).public()));

    let busy = start.judge(&signed(&start, adding(0..1, 20), &[REGISTRAR]), Epoch(0)).unwrap();
    let after = busy.judge(&by(&[0, 1, 3]), Epoch(0)).unwrap();
    let more = signed(&after, adding(1..2, 21), &[REGISTRAR]);
    assert_eq!(error(&after, &more), AmendmentError::NoRegistrar);
}

#[test]
fn an_amendment_that_is_too_large_or_has_one_bad_record_is_refused_whole() {
    let start = genesis(0);
    let of = |numbers| signed(&start, adding(numbers, 20), &[REGISTRAR]);
    assert!(matches!(error(&start, &of(0..120_000)), AmendmentError::Oversized(_)));
    assert_eq!(error(&start, &of(1..2)), RegistryError::NoSubmitter(SubmitterId(1)).into());
}
