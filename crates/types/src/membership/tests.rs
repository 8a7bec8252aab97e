use super::*;
use crate::{
    BatchHeader, Commitment, Contact, Genesis, Invalid, Quorum, Registration, RegistryChange,
    RegistryError, Schedule, SecretKey, SignedHeader, SubmitterId, Terms, ValidatorSet,
};

fn secret(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

const REGISTRAR: u8 = 9;

fn members(seeds: impl IntoIterator<Item = u8>) -> Vec<Member> {
    let member = |seed| Member {
        name: format!("v{seed}"),
        key: secret(seed).public(),
    };
    let mut members = Vec::from_iter(seeds.into_iter().map(member));
    members.sort_by_key(|member| member.key);
    members
}

/// Four validators with the seeds below 4, and a registrar.
fn genesis(start_ms: u64) -> Genesis {
    let validators = members(0..4);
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
        registrar: Some(secret(REGISTRAR).public().into()),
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
    Change::Registry(RegistryChange {
        projects: Vec::new(),
        submitters,
    })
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
    assert_eq!(
        (
            start.registry().submitter_count(),
            after.registry().submitter_count()
        ),
        (0, 1)
    );

    assert_eq!(
        start.judge(&first, Epoch(6)).err(),
        Some(AmendmentError::Expired(Epoch(5)))
    );
    assert_eq!(error(&after, &first), AmendmentError::Replayed(1));
    assert_eq!(error(&after, &rival), AmendmentError::Stale(1));
    let second = signed(&after, adding(1..2, 22), &[REGISTRAR]);
    assert_eq!(
        error(&start, &second),
        AmendmentError::Early { number: 2, next: 1 }
    );
    assert_eq!(
        error(&start.apply(&rival.amendment).unwrap(), &second),
        AmendmentError::Stale(1)
    );
}

#[test]
fn only_the_registrar_of_this_network_can_amend_the_registry() {
    let (start, registrar) = (genesis(0), secret(REGISTRAR));
    let by = |seeds| error(&start, &signed(&start, adding(0..1, 20), seeds));
    assert_eq!(
        by(&[0, 1, 2, 3]),
        AmendmentError::Unauthorized(secret(0).public())
    );
    assert_eq!(
        by(&[]),
        AmendmentError::TooFewSignatures {
            signed: 0,
            needed: 1
        }
    );

    let elsewhere = start
        .draft(adding(0..1, 20), Epoch(5))
        .sign(&genesis(1), [&registrar]);
    let mut altered = signed(&start, adding(0..1, 20), &[REGISTRAR]);
    altered.amendment.expires = Epoch(6);
    for forged in [elsewhere, altered] {
        assert_eq!(
            error(&start, &forged),
            AmendmentError::Forged(registrar.public())
        );
    }
}

#[test]
fn a_quorum_dismisses_the_registrar_however_many_amendments_it_makes_meanwhile() {
    let start = genesis(0);
    let dismissal = Change::Committee(Council {
        registrar: None,
        ..start.council().clone()
    });
    let by = |seeds| signed(&start, dismissal.clone(), seeds);
    assert_eq!(
        error(&start, &by(&[0, 1])),
        AmendmentError::TooFewSignatures {
            signed: 2,
            needed: 3
        }
    );
    assert_eq!(
        error(&start, &by(&[0, 1, 1])),
        AmendmentError::Repeated(secret(1).public())
    );

    let busy = start
        .judge(&signed(&start, adding(0..1, 20), &[REGISTRAR]), Epoch(0))
        .unwrap();
    let after = busy.judge(&by(&[0, 1, 3]), Epoch(0)).unwrap();
    let more = signed(&after, adding(1..2, 21), &[REGISTRAR]);
    assert_eq!(error(&after, &more), AmendmentError::NoRegistrar);
}

#[test]
fn an_amendment_that_is_too_large_or_has_one_bad_record_is_refused_whole() {
    let start = genesis(0);
    let of = |numbers| signed(&start, adding(numbers, 20), &[REGISTRAR]);
    assert!(matches!(
        error(&start, &of(0..120_000)),
        AmendmentError::Oversized(_)
    ));
    assert_eq!(
        error(&start, &of(1..2)),
        RegistryError::NoSubmitter(SubmitterId(1)).into()
    );
}

/// A council of the validators with these seeds, with an address for each and a new coin.
fn council_of(before: &Membership, seeds: impl IntoIterator<Item = u8>) -> Council {
    let validators = members(seeds);
    let contact = |it: &Member| Contact {
        name: it.name.clone(),
        peer: "".into(),
        api: "".into(),
    };
    let contacts = validators.iter().map(contact).collect();
    Council {
        validators,
        contacts,
        coin: vec![1],
        ..before.council().clone()
    }
}

#[test]
fn a_new_committee_needs_a_quorum_of_each_committee_and_every_newcomer() {
    let start = genesis(0);
    let by = |next: &Council, seeds| {
        start
            .judge(
                &signed(&start, Change::Committee(next.clone()), seeds),
                Epoch(0),
            )
            .err()
    };
    let grown = &council_of(&start, [0, 1, 2, 3, 10, 11, 12]);
    assert_eq!(by(grown, &[0, 1, 2, 10, 11, 12]), None);
    assert_eq!(
        by(grown, &[0, 1, 2, 3, 10, 11]),
        Some(AmendmentError::NotReady(1))
    );
    let too_few = AmendmentError::TooFewSignatures {
        signed: 2,
        needed: 3,
    };
    assert_eq!(by(grown, &[0, 1, 10, 11, 12]), Some(too_few));

    // Nobody needs the word of a validator that is being removed.
    assert_eq!(by(&council_of(&start, [0, 1, 2, 10]), &[0, 1, 2, 10]), None);

    // A quorum agrees, but three of them are leaving, and the two that are ready are too few.
    let start = start
        .apply(&signed(&start, Change::Committee(grown.clone()), &[]).amendment)
        .unwrap();
    let shrunk = Council {
        coin: vec![2],
        ..council_of(&start, [0, 1, 2, 3])
    };
    let signed = signed(&start, Change::Committee(shrunk), &[0, 1, 10, 11, 12]);
    assert_eq!(error(&start, &signed), AmendmentError::NotReady(1));
}

#[test]
fn a_council_that_breaks_a_rule_is_refused_with_that_rule() {
    let start = genesis(0);
    type Spoil = fn(&mut Council);
    let breaks: [(Spoil, &str); 7] = [
        (|next| next.limits.window += 1, "can never change"),
        (|next| next.limits.submitter_quota = 0, "submitter_quota"),
        (|next| next.version = 0, "cannot go back"),
        (|next| next.coin.clear(), "needs a new coin"),
        (|next| next.coin = vec![0; Council::MOST_BYTES], "32 KiB"),
        (|next| next.contacts.clear(), "needs an address"),
        (
            |next| {
                next.validators
                    .iter_mut()
                    .for_each(|it| it.name = "v3".into())
            },
            "a new name",
        ),
    ];
    for (spoil, words) in breaks {
        let mut next = council_of(&start, [0, 1, 2, 10]);
        spoil(&mut next);
        let why = error(
            &start,
            &signed(&start, Change::Committee(next), &[0, 1, 2, 10]),
        );
        assert!(why.to_string().contains(words), "{why}");
    }
}

/// The header of an epoch, with `handover` if it is given, signed in `era` by the keys with these
/// seeds.
fn header(era: &Membership, epoch: u64, handover: Option<Council>, seeds: &[u8]) -> SignedHeader {
    let terms = |ahead| Terms {
        epoch: Epoch(epoch + ahead),
        barred: ValidatorSet::EMPTY,
        editions: era.editions(),
    };
    let mut open = Vec::from_iter((1..=3).map(terms));
    if let Some(council) = &handover {
        let amendment = era.draft(Change::Committee(council.clone()), Epoch(epoch));
        open[2].editions = era.apply(&amendment).unwrap().editions();
    }
    let nothing = Commitment {
        count: 0,
        root: Hash::ZERO,
    };
    let header = BatchHeader {
        epoch: Epoch(epoch),
        previous: Hash::ZERO,
        results: nothing,
        entries: nothing,
        totals: Default::default(),
        digests: ValidatorSet::EMPTY,
        schedule: Schedule {
            agreements: epoch + 1,
            open,
            ..Schedule::at_genesis(era)
        },
        handover: handover.map(Arc::new),
    };
    let mut keys = Vec::from_iter(seeds.iter().copied().map(secret));
    keys.sort_by_key(SecretKey::public);
    let signatures = Quorum {
        signers: keys
            .iter()
            .filter_map(|key| era.validator_with(&key.public()))
            .collect(),
        signatures: keys
            .iter()
            .map(|key| key.sign(era, Domain::Batch, &header.hash()))
            .collect(),
    };
    SignedHeader { header, signatures }
}

#[test]
fn a_reader_follows_a_handover_and_holds_each_epoch_to_its_own_committee() {
    let (stale, mut reader) = (genesis(0), genesis(0));
    let next = council_of(&stale, 10..14);
    assert_eq!(
        reader.follow(&header(&stale, 5, Some(next.clone()), &[0, 1])),
        Err(Invalid::Quorum)
    );
    let handover = header(&stale, 5, Some(next), &[0, 1, 2]);
    assert_eq!(
        (reader.follow(&handover), reader.follow(&handover)),
        (Ok(true), Ok(false))
    );

    let era = reader.newest();
    assert_eq!((era.first_epoch, era.agreements_before), (Epoch(8), 8));
    let old = |epoch| header(&stale, epoch, None, &[0, 1, 2]);
    let new = |epoch| header(&era.membership, epoch, None, &[10, 11, 12]);
    let holds = |signed: SignedHeader| signed.verify(&reader).is_ok();
    assert_eq!(
        [old(7), new(7), old(8), new(8)].map(holds),
        [true, false, false, true]
    );
    assert_eq!(new(8).verify(&stale), Err(Invalid::Era));
}

/// If it did, three acks from a committee of 25 could pass for a quorum of the four validators that
/// it grew from.
#[test]
fn what_validators_sign_in_one_era_means_nothing_to_a_reader_of_the_one_before() {
    let (stale, mut reader) = (genesis(0), genesis(0));
    let same = Council {
        version: 2,
        ..stale.council().clone()
    };
    reader
        .follow(&header(&stale, 5, Some(same), &[0, 1, 2]))
        .unwrap();
    let (key, later) = (secret(0), &reader.newest().membership);
    let passes = |domain| {
        key.public()
            .verify(&stale, domain, &7, &key.sign(later, domain, &7))
    };
    assert_eq!(
        [Domain::Ack, Domain::Batch, Domain::Submission].map(passes),
        [false, false, true]
    );
}

/// A heavy amendment, which adds or rewrites 110,000 submitters.
fn heavy(before: &Membership, registrar: u8) -> SignedAmendment {
    signed(before, adding(0..110_000, 20), &[registrar])
}

#[test]
fn a_registrar_runs_out_of_room_and_the_committee_can_still_replace_it() {
    let start = genesis(0);
    let (mut full, mut log) = (Membership::clone(&start), AmendmentLog::default());
    let needed = heavy(&start, REGISTRAR).amendment.weight();
    for _ in 0..Membership::ROOM_PER_REGISTRAR / needed {
        let next = heavy(&full, REGISTRAR);
        full = full.judge(&next, Epoch(5)).unwrap();
        log.insert(Arc::new(next));
    }
    assert_eq!(full.editions().registry.number, 15);
    let left = Membership::ROOM_PER_REGISTRAR % needed;
    assert_eq!(
        error(&full, &heavy(&full, REGISTRAR)),
        AmendmentError::NoRoom { needed, left }
    );

    // Only a new registrar brings more room, whether its council comes in an amendment or in a header.
    let mut naming = |registrar: Option<u8>| {
        let mut council = full.council().clone();
        council.registrar = registrar.map(|seed| secret(seed).public().into());
        council.limits.bar_epochs += 1;
        let amendment = signed(&full, Change::Committee(council.clone()), &[0, 1, 2]);
        let after = full.judge(&amendment, Epoch(5)).unwrap();
        let announced = full.under(after.editions().committee, &Arc::new(council));
        assert_eq!(
            announced.unwrap().check_room(needed),
            after.check_room(needed)
        );
        log.insert(Arc::new(amendment));
        after
    };
    assert!(naming(None).check_room(needed).is_err());
    assert!(naming(Some(REGISTRAR)).check_room(needed).is_err());
    let replaced = naming(Some(10));
    let more = heavy(&replaced, 10);
    let last = replaced.judge(&more, Epoch(5)).unwrap();

    log.insert(Arc::new(more));
    let rebuilt = start.after(&log.path(start.editions(), last.editions()).unwrap());
    assert_eq!(
        (rebuilt.room, rebuilt.room_used),
        (last.room, last.room_used)
    );
}

#[test]
fn a_revocation_fits_however_full_both_rooms_are_but_only_once_and_alone() {
    let mut full = Membership::clone(&genesis(0));
    let record = |key: Option<u8>, projects: &[u32]| Registration {
        submitter: SubmitterId(genesis(0).registry().submitter_count()),
        key: key.map(|it| secret(it).public()),
        projects: projects.iter().copied().map(crate::ProjectId).collect(),
    };
    let amend = |before: &Membership, submitters| {
        let projects = Vec::new();
        signed(
            before,
            Change::Registry(RegistryChange {
                projects,
                submitters,
            }),
            &[REGISTRAR],
        )
    };
    let added = amend(&full, vec![record(Some(77), &[])]);
    full = full.judge(&added, Epoch(5)).unwrap();
    full.room = 0;

    let log = AmendmentLog::default();
    let assert_refused = |before: &Membership, records| {
        let other = amend(before, records);
        assert!(matches!(
            error(before, &other),
            AmendmentError::NoRoom { .. }
        ));
        assert!(before.check_room_in(&log, &other.amendment).is_err());
    };
    assert_refused(&full, Vec::new());
    assert_refused(&full, vec![record(Some(78), &[])]);
    assert_refused(&full, vec![record(None, &[0])]);

    let revocation = amend(&full, vec![record(None, &[])]);
    assert_eq!(full.check_room_in(&log, &revocation.amendment), Ok(()));
    let after = full.judge(&revocation, Epoch(5)).unwrap();
    assert_refused(&after, vec![record(None, &[])]);
}

#[test]
fn there_is_room_for_a_million_and_a_half_submitters_with_three_projects_each() {
    let submitter = Registration {
        submitter: SubmitterId(0),
        key: None,
        projects: [0, 1, 2].map(crate::ProjectId).into(),
    };
    let change = RegistryChange {
        projects: Vec::new(),
        submitters: vec![submitter; 20_000],
    };
    assert_eq!(genesis(0).check_room(75 * change.weight()), Ok(()));
}

#[test]
fn a_fetched_amendment_cannot_be_padded_with_signatures() {
    let mut fetched = signed(&genesis(0), adding(0..1, 20), &[REGISTRAR]);
    let missing = crate::MissingAmendments {
        last: fetched.amendment.hash(),
        after: 0,
    };
    assert!(missing.are_met_by(&[Arc::new(fetched.clone())]));
    fetched.signatures = vec![fetched.signatures[0]; 10_000];
    assert!(!missing.are_met_by(&[Arc::new(fetched)]));
}

fn keys(seeds: impl IntoIterator<Item = u8>) -> Vec<PublicKey> {
    members(seeds).iter().map(|it| it.key).collect()
}

#[test]
fn one_key_no_longer_decides_once_the_committee_has_named_two_of_three() {
    let start = genesis(0);
    let council = Council {
        registrar: Some(Registrar::new(2, keys([REGISTRAR, 10, 11])).unwrap()),
        ..start.council().clone()
    };
    let naming = signed(&start, Change::Committee(council), &[0, 1, 2]);
    assert_eq!(crate::decode(&crate::encode(&naming)), Ok(naming.clone()));
    let after = start.judge(&naming, Epoch(0)).unwrap();

    let alone = signed(&start, adding(0..1, 20), &[REGISTRAR]);
    assert_eq!(
        error(&after, &alone),
        AmendmentError::TooFewSignatures {
            signed: 1,
            needed: 2
        }
    );
    let together = signed(&after, adding(0..1, 20), &[11, REGISTRAR]);
    assert!(after.judge(&together, Epoch(0)).is_ok());
}

#[test]
fn an_amendment_that_all_of_the_largest_registrar_signed_can_be_fetched() {
    let fetched = signed(&genesis(0), adding(0..1, 20), &Vec::from_iter(0..32));
    let (last, after) = (fetched.amendment.hash(), 0);
    assert!(crate::MissingAmendments { last, after }.are_met_by(&[Arc::new(fetched)]));
}

#[test]
fn neither_a_genesis_nor_an_amendment_may_name_a_malformed_registrar() {
    let start = genesis(0);
    let backwards = keys(0..3).into_iter().rev().collect();
    let weak = [vec![PublicKey([0; 32])], keys([1])].concat();
    for (threshold, keys, words) in [
        (0, keys(0..3), "threshold must be"),
        (4, keys(0..3), "threshold must be"),
        (0, keys([]), "threshold must be"),
        (1, keys([1]), "from 2 to 32"),
        (2, keys(0..33), "from 2 to 32"),
        (2, keys([1, 1, 2]), "twice"),
        (2, backwards, "ascending"),
        (2, weak, "anyone could sign"),
    ] {
        let mut charter = start.charter().clone();
        charter.registrar = Some(Registrar::Several { threshold, keys });
        let naming = signed(&start, Change::Committee(charter.council()), &[0, 1, 2]);
        let founding = Genesis::new(charter).unwrap_err().to_string();
        assert!(founding.contains(words), "{founding}");
        assert_eq!(error(&start, &naming).to_string(), founding);
    }
}

/// An earlier release weighed less, and kept more, so both rooms may be far more than full.
#[test]
fn a_registry_that_has_outgrown_both_rooms_opens_and_revokes_and_a_new_registrar_has_room() {
    let start = genesis(0);
    let (mut full, mut log) = (Membership::clone(&start), AmendmentLog::default());
    for number in 0..31 {
        let amendment = full.draft(adding(0..110_000, 20), Epoch(number));
        if number < 16 {
            full = full.apply(&amendment).unwrap();
        }
        log.insert(Arc::new(amendment.sign(&start, [])));
    }
    let full = start.after(&log.path(start.editions(), full.editions()).unwrap());
    let other = signed(&full, adding(1..2, 21), &[REGISTRAR]).amendment;
    assert!(full.judge_contents(&other).is_err() && full.check_room_in(&log, &other).is_err());

    let mut council = full.council().clone();
    council.registrar = Some(secret(10).public().into());
    let naming = full.draft(Change::Committee(council), Epoch(5));
    let replaced = full.apply(&naming).unwrap();
    assert!(replaced.judge_contents(&other).is_ok());
    assert_eq!(replaced.check_room_in(&log, &other), Ok(()));

    let mut change = RegistryChange::default();
    change.submitters.push(Registration {
        key: None,
        ..full.registry().submitter(SubmitterId(0)).unwrap().clone()
    });
    let (most, change) = (
        Membership::RESERVED_FOR_REVOCATIONS / change.weight(),
        Change::Registry(change),
    );
    let revocation = signed(&full, change.clone(), &[REGISTRAR]);
    assert!(full.judge(&revocation, Epoch(5)).is_ok());
    let is_kept = |expires: &u64| {
        let amendment = full.draft(change.clone(), Epoch(*expires));
        full.check_room_in(&log, &amendment).is_ok()
            && log.insert(Arc::new(amendment.sign(&start, [])))
    };
    assert_eq!((0..most + 3).filter(is_kept).count() as u64, most);
}

#[test]
fn those_who_apply_the_same_amendments_share_one_registry() {
    let start = genesis(0);
    let first = Arc::new(signed(&start, adding(0..1, 20), &[]));
    let rival = start.apply(&signed(&start, adding(0..1, 22), &[]).amendment);
    let between = start.apply(&first.amendment).unwrap();
    assert!(!Arc::ptr_eq(between.registry(), rival.unwrap().registry()));
    let second = Arc::new(signed(&between, adding(1..2, 21), &[]));
    let stepwise = between.apply(&second.amendment).unwrap();
    let at_once = start.after(&[first, second]);
    assert!(Arc::ptr_eq(stepwise.registry(), at_once.registry()));
    assert_eq!(stepwise.room_used, at_once.room_used);
}

/// A validator keeps them for ever too.
#[test]
fn an_amendments_weight_covers_its_signatures() {
    let small = signed(&genesis(0), adding(0..1, 20), &Vec::from_iter(100..132));
    let (bytes, weight) = (crate::encode(&small).len() as u64, small.amendment.weight());
    assert!(
        bytes <= weight,
        "it takes {bytes} bytes, more than it weighs"
    );
}

/// Open bug: journal/bugs/bounds/registrar-fills-memory.md. A revocation needs no room.
#[test]
#[should_panic(expected = "more than the key weighed")]
fn a_keys_weight_covers_its_revocation() {
    let amendment = |keys| signed(&genesis(0), adding(0..keys, 20), &[REGISTRAR]);
    let weight = amendment(2).amendment.weight() - amendment(1).amendment.weight();
    let bytes = (size_of::<SignedAmendment>() + amendment(1).size()) as u64;
    assert!(bytes <= weight, "{bytes} is more than the key weighed");
}

#[test]
fn a_newcomer_needs_a_plain_name_and_any_other_is_shown_escaped() {
    let start = genesis(0);
    for name in [
        "a\nb",
        "\x1b[2J",
        "a\u{2028}b",
        "\u{202e}a",
        "Ash",
        "",
        &"a".repeat(33),
    ] {
        let mut next = start.council().clone();
        next.validators[0].name = name.into();
        assert!(
            next.validators[0]
                .shown_name()
                .bytes()
                .all(|it| it.is_ascii_graphic())
        );
        let amendment = start.draft(Change::Committee(next), Epoch(5));
        let why = start.judge_contents(&amendment).unwrap_err().to_string();
        assert!(why.contains("cannot be a validator's name"), "{why}");
    }
}
