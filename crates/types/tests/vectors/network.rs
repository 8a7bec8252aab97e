//! A network of four validators with one parcel and two batches, in which every fate occurs.

use tidemark_types::merkle::Tree;
use tidemark_types::*;

pub struct Network {
    pub genesis: Genesis,
    pub submissions: Vec<Submission>,
    pub parcel: AckedParcel,
    pub batches: Vec<FinalBatch>,
}

pub fn validators() -> Vec<SecretKey> {
    let mut keys: Vec<_> = (0..4)
        .map(|index| SecretKey::from_seed([0xa0 + index; 32]))
        .collect();
    keys.sort_by_key(SecretKey::public);
    keys
}

pub fn submitter(index: u32) -> SecretKey {
    SecretKey::from_seed([index as u8 + 1; 32])
}

pub fn registrar() -> SecretKey {
    SecretKey::from_seed([0xb0; 32])
}

/// Adds a project and a submitter, retires a project, and revokes a key.
pub fn amendment(genesis: &Genesis) -> SignedAmendment {
    let projects = vec![
        Project {
            project: ProjectId(0),
            name: None,
            access: Access::Retired,
        },
        Project {
            project: ProjectId(20),
            name: Some("btc-usd".into()),
            access: Access::Restricted,
        },
    ];
    let submitters = vec![
        Registration {
            submitter: SubmitterId(3),
            key: None,
            projects: [].into(),
        },
        Registration {
            submitter: SubmitterId(5),
            key: Some(submitter(5).public()),
            projects: [ProjectId(2), ProjectId(20)].into(),
        },
    ];
    let change = Change::Registry(RegistryChange {
        projects,
        submitters,
    });
    genesis
        .draft(change, Epoch(50))
        .sign(genesis, [&registrar()])
}

/// A claim about epoch 0.
pub fn claim(project: u32, submitter: u32, content: &str) -> Claim {
    Claim {
        project: ProjectId(project),
        epoch: Epoch(0),
        submitter: SubmitterId(submitter),
        hash: Hash::of(content.as_bytes()),
    }
}

pub fn genesis() -> Genesis {
    let member = |(name, key): (&str, SecretKey)| Member {
        name: name.into(),
        key: key.public(),
    };
    let charter = Charter {
        start_ms: 1_800_000_000_000,
        epoch_ms: 12_000,
        limits: Limits {
            window: 3,
            late_window: 1,
            parcel_submissions: 4096,
            lane_parcels: 2048,
            lane_submissions: 200_000,
            submitter_quota: 64,
            lead_parcels: 32,
            lead_submissions: 25_000,
            bar_epochs: 7200,
            compute_ms: 0,
        },
        validators: ["ash", "birch", "cedar", "elm"]
            .into_iter()
            .zip(validators())
            .map(member)
            .collect(),
        coin: b"opaque to clients".into(),
        projects: 20,
        submitters: (0..5).map(|index| submitter(index).public()).collect(),
        described: vec![Project {
            project: ProjectId(2),
            name: Some("eth-usdc".into()),
            access: Access::Restricted,
        }],
        assignments: vec![[ProjectId(2)].into(), [ProjectId(1), ProjectId(2)].into()],
        registrar: Some(registrar().public().into()),
    };
    Genesis::new(charter).unwrap()
}

/// Acks by `signers`, of whom the `checkers` say "valid". Nothing sees to it that they are enough.
pub fn acks(genesis: &Genesis, signers: &[u8], checkers: &[u8], parcel: Hash) -> Acks {
    let set = |ids: &[u8]| ids.iter().copied().map(ValidatorId).collect();
    let domain = |signer| {
        if checkers.contains(signer) {
            Domain::Ack
        } else {
            Domain::Stored
        }
    };
    let signatures = signers
        .iter()
        .flat_map(|it| sign(genesis, &[*it], domain(it), parcel).signatures);
    Acks {
        signers: set(signers),
        signatures: signatures.collect(),
        checkers: set(checkers),
    }
}

pub fn sign(genesis: &Genesis, signers: &[u8], domain: Domain, hash: Hash) -> Quorum {
    let keys = validators();
    let signers: ValidatorSet = signers.iter().copied().map(ValidatorId).collect();
    let signatures = signers
        .iter()
        .map(|signer| keys[signer.index()].sign(genesis, domain, &hash));
    Quorum {
        signers,
        signatures: signatures.collect(),
    }
}

impl Network {
    pub fn new() -> Self {
        let genesis = genesis();
        let submissions: Vec<_> = (0..5)
            .map(|index| {
                claim(1, index, if index == 3 { "b" } else { "a" })
                    .sign(&genesis, &submitter(index))
            })
            .collect();
        let header = ParcelHeader {
            epoch: Epoch(0),
            lane: ValidatorId(2),
            height: Height(3),
            previous: Hash::of(b"the parcel before"),
            count: 5,
            root: Tree::new(&submissions).root(),
            shown: Some(Hash::of(b"a certificate")),
            closes: false,
        };
        let parcel = AckedParcel {
            header,
            acks: acks(&genesis, &[0, 2, 3], &[0, 2], header.hash()),
        };

        // Project 1 has a majority, in project 2 a conflict spoils one, and from 4 on each has a
        // lone submitter. Both lists fill two pages.
        let entry = |listing| move |claim| Entry { claim, listing };
        let mut entries: Vec<_> = submissions
            .iter()
            .map(|s| s.claim)
            .map(entry(Listing::Counted))
            .collect();
        entries.push(entry(Listing::Counted)(claim(2, 0, "a")));
        entries.extend([claim(2, 1, "a"), claim(2, 1, "b")].map(entry(Listing::Conflict)));
        entries.extend(
            (4..20)
                .map(|project| claim(project, 0, "a"))
                .map(entry(Listing::Counted)),
        );
        entries.sort_by_key(|entry| entry.claim);
        let result = |project, backers, submitters| ProjectResult {
            project: ProjectId(project),
            hash: (2 * backers > submitters).then(|| Hash::of(b"a")),
            backers,
            submitters,
        };
        let mut results = vec![result(1, 4, 5), result(2, 1, 2)];
        results.extend((4..20).map(|project| result(project, 1, 1)));

        let first = batch(&genesis, Epoch(0), genesis.hash(), results, entries);
        let late = vec![entry(Listing::Late)(claim(3, 4, "a"))];
        let second = batch(&genesis, Epoch(1), first.header().hash(), Vec::new(), late);
        Self {
            genesis,
            submissions,
            parcel,
            batches: vec![first, second],
        }
    }
}

fn batch(
    genesis: &Genesis,
    epoch: Epoch,
    previous: Hash,
    results: Vec<ProjectResult>,
    entries: Vec<Entry>,
) -> FinalBatch {
    let listed = |listing| {
        entries
            .iter()
            .filter(|entry| entry.listing == listing)
            .count() as u32
    };
    let totals = Totals {
        late: listed(Listing::Late),
        conflict: listed(Listing::Conflict),
        no_consensus: results
            .iter()
            .filter(|result| result.hash.is_none())
            .count() as u32,
    };
    let forker = ValidatorId(1);
    let amended = genesis
        .apply(&amendment(genesis).amendment)
        .unwrap()
        .editions();
    let terms = |ahead| {
        let epoch = epoch.plus(ahead);
        let barred = (epoch >= Epoch(3)).then_some(forker).into_iter().collect();
        let editions = if epoch >= Epoch(4) {
            amended
        } else {
            genesis.editions()
        };
        Terms {
            epoch,
            barred,
            editions,
        }
    };
    let (results, entries) = (
        Paged::new(results),
        tidemark_types::Entries::from_iter(entries),
    );
    let header = BatchHeader {
        handover: None,
        epoch,
        previous,
        results: results.commitment(),
        entries: entries.commitment(),
        totals,
        digests: [0, 2, 3].map(ValidatorId).into_iter().collect(),
        schedule: Schedule {
            agreements: epoch.0 + 1,
            floor: Epoch(0),
            open: (1..=3).map(terms).collect(),
            order: [2, 0, 3, 1].map(ValidatorId).into(),
            handicaps_ms: vec![0, 1250, 0, 700],
            bars: vec![Bar {
                lane: forker,
                until: Epoch(7200),
            }],
        },
    };
    let signatures = sign(genesis, &[0, 1, 3], Domain::Batch, header.hash());
    Batch {
        header,
        results,
        entries,
    }
    .with_signatures(signatures)
}
