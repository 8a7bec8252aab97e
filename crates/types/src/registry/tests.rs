use super::*;
use crate::{Epoch, Hash, SecretKey};

fn key(seed: u8) -> PublicKey {
    SecretKey::from_seed([seed; 32]).public()
}

fn project(number: u32, name: &str, access: Access) -> Project {
    Project {
        project: ProjectId(number),
        name: Some(name.into()),
        access,
    }
}

fn submitter(number: u32, key: Option<PublicKey>, projects: &[u32]) -> Registration {
    let projects = projects.iter().copied().map(ProjectId).collect();
    Registration {
        submitter: SubmitterId(number),
        key,
        projects,
    }
}

/// One project of each kind, a submitter that is assigned to two, one that is not, and a revoked
/// one.
fn registry() -> Registry {
    let first = RegistryChange {
        projects: vec![
            project(0, "open", Access::Open),
            project(1, "restricted", Access::Restricted),
            project(2, "retired", Access::Retired),
        ],
        submitters: vec![
            submitter(0, Some(key(0)), &[1, 2]),
            submitter(1, Some(key(1)), &[]),
            submitter(2, Some(key(2)), &[1]),
        ],
    };
    let mut registry = Registry::default().changed(&first).unwrap();
    registry.put_submitter(submitter(2, None, &[1])).unwrap();
    registry
}

#[test]
fn a_claim_needs_a_submitter_with_a_key_and_a_project_that_it_may_submit_for() {
    let signer = |submitter, project| {
        let (project, submitter) = (ProjectId(project), SubmitterId(submitter));
        registry()
            .signer(&Claim {
                project,
                epoch: Epoch(0),
                submitter,
                hash: Hash::ZERO,
            })
            .copied()
    };
    assert_eq!(
        [signer(0, 0), signer(0, 1), signer(1, 0)],
        [Ok(key(0)), Ok(key(0)), Ok(key(1))]
    );
    assert_eq!(signer(1, 1), Err(RefusalCode::NotAssigned));
    assert_eq!(signer(0, 2), Err(RefusalCode::Retired));
    assert_eq!(signer(2, 1), Err(RefusalCode::Revoked));
    assert_eq!(signer(3, 0), Err(RefusalCode::UnknownSubmitter));
    assert_eq!(signer(0, 3), Err(RefusalCode::UnknownProject));
}

#[test]
fn a_key_is_never_used_twice_even_after_it_is_revoked() {
    for (number, seed) in [(3, 0), (3, 2), (2, 2), (1, 0)] {
        let taken = RegistryError::KeyTaken(key(seed), SubmitterId(seed.into()));
        assert_eq!(
            registry().put_submitter(submitter(number, Some(key(seed)), &[])),
            Err(taken)
        );
    }
    let mut registry = registry();
    registry
        .put_submitter(submitter(2, Some(key(9)), &[]))
        .unwrap();
    assert_eq!(
        registry.submitter_with(&key(2)),
        registry.submitter_with(&key(9))
    );
}

#[test]
fn a_name_stands_for_one_project_for_ever() {
    let put = |number, name, access| registry().put_project(project(number, name, access));
    assert_eq!(
        put(0, "other", Access::Open),
        Err(RegistryError::Renamed(ProjectId(0)))
    );
    assert_eq!(
        put(2, "retired", Access::Open),
        Err(RegistryError::Retired(ProjectId(2)))
    );
    let taken = RegistryError::NameTaken("retired".into(), ProjectId(2));
    assert_eq!(put(3, "retired", Access::Open), Err(taken));
    assert_eq!(put(0, "open", Access::Restricted), Ok(()));
    assert_eq!(
        registry().find_project("restricted"),
        registry().find_project("1")
    );
}

#[test]
fn a_name_cannot_pass_for_a_number_or_break_a_path() {
    for name in ["", "7", "+7", "..", "a/b", "a b", "é", &"a".repeat(129)] {
        let put = registry().put_project(project(3, name, Access::Open));
        assert_eq!(put, Err(RegistryError::BadName(name.into())));
    }
    assert_eq!(
        registry().put_project(project(3, "0xAb:pool_v2.eth-usdc", Access::Open)),
        Ok(())
    );
}

#[test]
fn numbers_leave_no_holes_and_assignments_name_real_projects_in_order() {
    let put = |number, projects| registry().put_submitter(submitter(number, None, projects));
    assert_eq!(put(4, &[]), Err(RegistryError::NoSubmitter(SubmitterId(4))));
    assert_eq!(put(3, &[0, 3]), Err(RegistryError::NoProject(ProjectId(3))));
    assert_eq!(
        put(3, &[1, 1]),
        Err(RegistryError::Assignments(SubmitterId(3)))
    );
    let far = registry().put_project(project(4, "far", Access::Open));
    assert_eq!(far, Err(RegistryError::NoProject(ProjectId(4))));

    let twice = RegistryChange {
        submitters: vec![submitter(0, None, &[]); 2],
        projects: vec![],
    };
    assert_eq!(registry().changed(&twice).err(), Some(RegistryError::Order));
}
