//! A run of amendments, as `POST /v1/amendments` takes them.
//!
//! Each is judged as it came, and again after it has been put in its place and properly signed, so
//! that its contents are reached. Whatever is accepted must keep the registry's rules, and a log of
//! those amendments must rebuild the same membership.

#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::network::{GENESIS, KEYS};
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_types::{
    Access, AmendmentError, AmendmentLog, Change, Charter, Council, Epoch, Genesis, Membership,
    Project, ProjectId, Registration, Registry, RegistryChange, SecretKey, SignedAmendment,
    SubmitterId, encode,
};

static REGISTRAR: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([50; 32]));

/// The usual network, with a registrar.
static START: LazyLock<Membership> = LazyLock::new(|| {
    let charter = Charter {
        registrar: Some(REGISTRAR.public().into()),
        ..GENESIS.charter().clone()
    };
    Membership::clone(&Genesis::new(charter).unwrap())
});

fuzz_target!(init: sow("amendment", seeds()), |bytes: &[u8]| check(bytes));

fn seeds() -> [Vec<u8>; 2] {
    let key = |seed| Some(SecretKey::from_seed([seed; 32]).public());
    let change = |access, submitter, key| {
        Change::Registry(RegistryChange {
            projects: vec![Project {
                project: ProjectId(4),
                name: Some("eth-usdc".into()),
                access,
            }],
            submitters: vec![Registration {
                submitter: SubmitterId(submitter),
                key,
                projects: [ProjectId(0), ProjectId(4)].into(),
            }],
        })
    };
    let changes = [
        change(Access::Restricted, 8, key(60)),
        change(Access::Open, 8, key(61)),
        change(Access::Retired, 0, None),
        change(Access::Retired, 9, key(62)),
        Change::Committee(Council {
            registrar: None,
            ..START.council().clone()
        }),
    ];
    let (mut membership, mut run) = (START.clone(), Vec::new());
    for change in changes {
        let signed = properly_signed(&membership, change);
        membership = membership.judge(&signed, Epoch(0)).unwrap();
        run.push(signed);
    }
    [encode(&run), to_json(&run)]
}

fn properly_signed(before: &Membership, change: Change) -> SignedAmendment {
    let keys = match change {
        Change::Registry(_) => std::slice::from_ref(&*REGISTRAR),
        Change::Committee(_) => &KEYS,
    };
    before.draft(change, Epoch(0)).sign(before, keys)
}

fn check(bytes: &[u8]) {
    let Some(run) = json::<Vec<SignedAmendment>>(bytes).or_else(|| binary(bytes)) else {
        return;
    };
    let (mut membership, mut log) = (START.clone(), AmendmentLog::default());
    for given in run {
        let _ = membership.judge(&given, Epoch(0));
        let signed = properly_signed(&membership, given.amendment.change);
        let Ok(after) = membership.judge(&signed, Epoch(0)) else {
            continue;
        };
        let replayed = AmendmentError::Replayed(signed.amendment.number);
        assert_eq!(after.judge(&signed, Epoch(0)).err(), Some(replayed));
        check_rules(membership.registry(), after.registry());
        log.insert(Arc::new(signed));
        membership = after;
    }

    let rebuilt = START.after(&log.path(START.editions(), membership.editions()).unwrap());
    assert_eq!(rebuilt.council(), membership.council());
    assert!(projects(rebuilt.registry()).eq(projects(membership.registry())));
    assert!(submitters(rebuilt.registry()).eq(submitters(membership.registry())));
}

/// A name and a key each stand for one number for ever, and a retired project stays as it is.
fn check_rules(before: &Registry, after: &Registry) {
    for project in projects(before).chain(projects(after)) {
        let now = after.project(project.project).unwrap();
        assert!(project.access != Access::Retired || now == project);
        if let Some(name) = &project.name {
            assert_eq!(after.find_project(name), Some(now));
            assert_eq!(now.name, project.name);
        }
    }
    for submitter in submitters(before).chain(submitters(after)) {
        let now = after.submitter(submitter.submitter).unwrap();
        assert!(now.projects.iter().all(|it| after.project(*it).is_some()));
        if let Some(key) = &submitter.key {
            assert_eq!(after.submitter_with(key), Some(now));
        }
    }
}

fn projects(registry: &Registry) -> impl Iterator<Item = &Project> {
    (0..registry.project_count()).map(|number| registry.project(ProjectId(number)).unwrap())
}

fn submitters(registry: &Registry) -> impl Iterator<Item = &Registration> {
    (0..registry.submitter_count()).map(|number| registry.submitter(SubmitterId(number)).unwrap())
}
