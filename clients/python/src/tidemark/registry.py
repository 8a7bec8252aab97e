"""Says whether the registry allows a submission, as a validator would."""

from .codec import encode
from .keys import is_valid
from .shapes import Access, Project, Registration, RegistryChange, Submission
from .verify import Genesis


def objection(
    genesis: Genesis, changes: list[RegistryChange], submission: Submission
) -> str | None:
    """The code with which it must be refused after these changes, which are given newest first."""
    charter, claim = genesis.charter, submission.claim
    submitters = [it for c in changes for it in c.submitters if it.submitter == claim.submitter]
    if claim.submitter < len(charter.submitters):
        assigned = next(iter(charter.assignments[claim.submitter :]), [])
        key = charter.submitters[claim.submitter]
        submitters.append(Registration(claim.submitter, key, assigned))
    described = [*(it for change in changes for it in change.projects), *charter.described]
    projects = [it for it in described if it.project == claim.project]
    if claim.project < charter.projects:
        projects.append(Project(claim.project, None, Access.OPEN))

    if not submitters:
        return "unknown_submitter"
    if not projects:
        return "unknown_project"
    submitter, access = submitters[0], projects[0].access
    if submitter.key is None:
        return "revoked"
    if access == Access.RETIRED:
        return "retired"
    if access == Access.RESTRICTED and claim.project not in submitter.projects:
        return "not_assigned"
    message = genesis.message("submission", encode(claim))
    return None if is_valid(submitter.key, message, submission.signature) else "bad_signature"
