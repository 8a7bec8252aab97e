//! The list of projects, with how many submitters may vote on each.

use std::ops::Range;

use super::json;
use crate::{Access, ProjectId, Registry, SubmitterId};

json! {
    /// Consecutive projects of the registry.
    pub struct ProjectsReply {
        /// How many projects there are in all, the retired included.
        pub total: u32,
        /// The projects.
        pub projects: Vec<ListedProject>,
    }

    /// A project's record, with its number of voters.
    pub struct ListedProject {
        /// Its number.
        pub project: ProjectId,
        /// Its name, if it has one.
        pub name: Option<String>,
        /// Who may submit for it.
        pub access: Access,
        /// How many submitters that is, leaving out the revoked.
        pub voters: u32,
    }
}

impl ListedProject {
    /// The voters of each project, by its number. This visits every submitter.
    pub fn count_voters(registry: &Registry) -> Vec<u32> {
        let (mut everyone, mut assigned) = (0, vec![0; registry.project_count() as usize]);
        let submitters = (0..).map_while(|it| registry.submitter(SubmitterId(it)));
        for submitter in submitters.filter(|it| it.key.is_some()) {
            everyone += 1;
            for project in submitter.projects.iter() {
                assigned[project.0 as usize] += 1;
            }
        }
        let projects = (0..).map_while(|it| registry.project(ProjectId(it)));
        let voters = projects
            .zip(assigned)
            .map(|(it, assigned)| match it.access {
                Access::Open => everyone,
                Access::Restricted => assigned,
                Access::Retired => 0,
            });
        voters.collect()
    }

    /// Those of these projects that exist, given the registry's [voters](Self::count_voters).
    pub fn list(registry: &Registry, voters: &[u32], numbers: Range<u32>) -> Vec<Self> {
        let records = numbers.map_while(|it| registry.project(ProjectId(it)));
        Vec::from_iter(records.map(|it| Self {
            project: it.project,
            name: it.name.clone(),
            access: it.access,
            voters: voters[it.project.0 as usize],
        }))
    }
}
