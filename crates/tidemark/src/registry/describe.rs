//! The registry's records and their changes, in words.

use tidemark_types::{Access, Project, Registration, Registry, RegistryChange};

pub const ORDERS: &str = "\
The file has one order on each line, and # starts a comment:

  project NAME open|restricted    add a project, or change who may submit for one
  name NUMBER NAME                name a project that has no name yet
  retire PROJECT                  close a project for good
  add KEY [PROJECT...]            add a submitter, assigned to these projects
  assign SUBMITTER [PROJECT...]   put these assignments in place of its present ones
  replace SUBMITTER KEY           give it a new key; the old one stops working
  revoke SUBMITTER                take its key away

Spaces, tabs, commas or semicolons separate the fields, one kind in a line, and none may be empty.
A KEY is what `tidemark keygen` prints: tidemark-public- and 64 hex digits.
A PROJECT is a name or a number. A SUBMITTER is a number, or a key that it has or once had.
A file that has been carried out does nothing the second time, so it is safe to run it again.
Nor does it ever take away a key that was given since: `revoke` takes only the key that it names,
and takes a number only for a submitter that has had no other key.";

/// How many of the submitters that change are named in a summary.
const MOST_NAMED: usize = 10;

pub fn summary(before: &Registry, change: &RegistryChange) -> String {
    let RegistryChange {
        projects,
        submitters,
    } = change;
    let new_projects = projects
        .iter()
        .filter(|it| before.project(it.project).is_none())
        .count();
    let numbers = submitters.iter().map(|it| it.submitter);
    let changed = Vec::from_iter(numbers.filter(|&it| before.submitter(it).is_some()));
    let mut named = Vec::from_iter(changed.iter().take(MOST_NAMED).map(ToString::to_string));
    named.extend((changed.len() > MOST_NAMED).then(|| "…".into()));
    format!(
        "adds {new_projects} projects and {} submitters, and changes {} projects and {} submitters{}",
        submitters.len() - changed.len(),
        projects.len() - new_projects,
        changed.len(),
        match named.len() {
            0 => String::new(),
            1 => format!(" (number {})", named[0]),
            _ => format!(" (numbers {})", named.join(", ")),
        }
    )
}

pub fn describe_project(
    Project {
        project,
        name,
        access,
    }: &Project,
) -> String {
    let access = match access {
        Access::Open => "is open to every submitter",
        Access::Restricted => "is restricted to the submitters that are assigned to it",
        Access::Retired => "is retired",
    };
    format!(
        "Project {project} ({}) {access}.",
        name.as_deref().unwrap_or("no name")
    )
}

pub fn describe_submitter(registry: &Registry, record: &Registration) -> String {
    let name = |number| {
        registry
            .project(number)
            .and_then(|it| it.name.clone())
            .unwrap_or(format!("{number}"))
    };
    let projects: Vec<_> = record.projects.iter().copied().map(name).collect();
    format!(
        "Submitter {} has {}, and is assigned to {}.",
        record.submitter,
        record
            .key
            .map_or("no key".into(), |key| format!("the key {key}")),
        if projects.is_empty() {
            "no project".into()
        } else {
            projects.join(", ")
        }
    )
}

/// A line with `+` for each record of a change, below one with `-` for the record that it replaces.
/// The registries have checked every name, so none can hold a terminal's escapes.
pub fn differences(before: &Registry, change: &RegistryChange, after: &Registry) -> Vec<String> {
    let mut lines = Vec::new();
    for new in &change.projects {
        let old = before.project(new.project);
        lines.extend(old.map(|it| format!("- {}", describe_project(it))));
        lines.push(format!("+ {}", describe_project(new)));
    }
    for new in &change.submitters {
        let old = before.submitter(new.submitter);
        lines.extend(old.map(|it| format!("- {}", describe_submitter(before, it))));
        lines.push(format!("+ {}", describe_submitter(after, new)));
    }
    lines
}
