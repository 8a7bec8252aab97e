//! Splits a change of the registry that is too long for one amendment.
//!
//! Each amendment is in force for at least an epoch before the next, or for as long as the command is
//! interrupted, and results are signed meanwhile. So the records go in an order that keeps two rules
//! after any number of them:
//!
//! - A submitter that may vote for a project both before and after the whole change may vote for it.
//! - One that may do so neither before nor after may not.

use std::collections::BTreeMap;

use tidemark_types::{
    Access, Project, ProjectId, Registration, Registry, RegistryChange, SubmitterId, encode,
};

/// The change as parts, each with records of at most `most_bytes`, to be applied in this order.
pub fn split(before: &Registry, whole: RegistryChange, most_bytes: usize) -> Vec<RegistryChange> {
    let was_open = |it: &Project| {
        let old = before.project(it.project);
        old.is_some_and(|old| old.access == Access::Open)
    };
    let (closing, projects): (Vec<_>, Vec<_>) = (whole.projects.into_iter())
        .partition(|it| it.access == Access::Restricted && was_open(it));
    let (present, joining): (Vec<_>, Vec<_>) =
        (whole.submitters.into_iter()).partition(|it| before.key(it.submitter).is_some());
    let mut parts = Parts {
        all: Vec::new(),
        room: 0,
        most_bytes,
    };

    // Keys are revoked before any project opens. Their new assignments may name a new project, and wait.
    let mut reassigned = Vec::new();
    for new in present {
        let old = before.submitter(new.submitter).expect("it has a key");
        if new.key.is_none() {
            parts.put_submitter(Registration {
                key: None,
                ..old.clone()
            });
        }
        if new.key.is_some() || new.projects != old.projects {
            reassigned.push(new);
        }
    }
    // A project opens before its assignments are dropped, and is restricted after they are made.
    projects.into_iter().for_each(|it| parts.put_project(it));
    (reassigned.into_iter()).for_each(|it| parts.put_submitter(it));
    closing.into_iter().for_each(|it| parts.put_project(it));
    // Until now, a newcomer could have voted for a project that is not meant for it.
    joining.into_iter().for_each(|it| parts.put_submitter(it));

    let change = |part: Part| RegistryChange {
        projects: part.projects.into_values().collect(),
        submitters: part.submitters.into_values().collect(),
    };
    parts.all.into_iter().map(change).collect()
}

/// One amendment's records, which all come into force at once.
#[derive(Default)]
struct Part {
    projects: BTreeMap<ProjectId, Project>,
    submitters: BTreeMap<SubmitterId, Registration>,
}

struct Parts {
    all: Vec<Part>,
    /// How many more bytes fit in the last part.
    room: usize,
    most_bytes: usize,
}

impl Parts {
    fn put_project(&mut self, record: Project) {
        let part = self.with_room(encode(&record).len());
        part.projects.insert(record.project, record);
    }

    fn put_submitter(&mut self, record: Registration) {
        let part = self.with_room(encode(&record).len());
        part.submitters.insert(record.submitter, record);
    }

    fn with_room(&mut self, bytes: usize) -> &mut Part {
        if bytes > self.room {
            self.all.push(Part::default());
            self.room = self.most_bytes;
        }
        self.room = self.room.saturating_sub(bytes);
        self.all.last_mut().expect("a record takes some bytes")
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_types::{Claim, Epoch, Hash, PublicKey, SecretKey};

    use super::*;

    /// A change that adds two projects and three submitters, and may do anything to the others.
    fn any_change(
        before: &Registry,
        keys: &mut impl Iterator<Item = PublicKey>,
        rng: &mut StdRng,
    ) -> RegistryChange {
        let mut change = RegistryChange::default();
        let projects = || (0..before.project_count() + 2).map(ProjectId);
        for project in projects() {
            let old = before.project(project).map(|it| it.access);
            let access =
                [Access::Open, Access::Restricted, Access::Retired][rng.random_range(0..5) % 3];
            if old != Some(Access::Retired) && old != Some(access) {
                change.projects.push(Project {
                    project,
                    name: None,
                    access,
                });
            }
        }
        for submitter in (0..before.submitter_count() + 3).map(SubmitterId) {
            let key = match rng.random_range(0..4) {
                0 => None,
                1 => keys.next(),
                _ => before.key(submitter).copied().or_else(|| keys.next()),
            };
            change.submitters.push(Registration {
                submitter,
                key,
                projects: projects().filter(|_| rng.random()).collect(),
            });
        }
        change
    }

    fn may_vote(registry: &Registry, submitter: u32, project: u32) -> bool {
        let claim = Claim {
            project: ProjectId(project),
            epoch: Epoch(0),
            submitter: SubmitterId(submitter),
            hash: Hash::ZERO,
        };
        registry.signer(&claim).is_ok()
    }

    #[test]
    fn no_part_of_a_change_shuts_a_voter_out_or_lets_a_stranger_in() {
        let keys = Vec::from_iter((0..32).map(|it| SecretKey::from_seed([it; 32]).public()));
        for seed in 0..500 {
            let (keys, rng) = (&mut keys.iter().copied(), &mut StdRng::seed_from_u64(seed));
            let mut before = Registry::default();
            for _ in 0..2 {
                before = before.changed(&any_change(&before, keys, rng)).unwrap();
            }
            let whole = any_change(&before, keys, rng);
            let (after, mut now) = (before.changed(&whole).unwrap(), before.clone());
            for part in split(&before, whole, rng.random_range(1..400)) {
                now = now.changed(&part).unwrap();
                for (submitter, project) in (0..9).flat_map(|s| (0..6).map(move |p| (s, p))) {
                    let [then, now, later] =
                        [&before, &now, &after].map(|it| may_vote(it, submitter, project));
                    assert!(then != later || now == then, "seed {seed}");
                }
            }
            assert!(
                (0..9)
                    .map(SubmitterId)
                    .all(|it| now.submitter(it) == after.submitter(it))
            );
            assert!(
                (0..6)
                    .map(ProjectId)
                    .all(|it| now.project(it) == after.project(it))
            );
        }
    }
}
